#include "algorithm/solver/solver_relocation.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <ranges>
#include <utility>

#include "algorithm/clusters/center_arithmetic.h"
#include "base/parallel.h"
#include "base/random.h"
#include "kernels/distance.h"
#include "kernels/distance_lanes.h"
#include "kernels/row_batches.h"

namespace coreset {
namespace {

// Larger clusters are estimated from a sample of about this size.
constexpr std::size_t kMaxMemberCount = 1024;
constexpr std::size_t kPrefetchRowCount = 4;
constexpr std::size_t kMinGroupedRowCount = 16384;

struct Member {
  std::size_t row;
  double weight;  // A fraction of the cluster's weight, so that float32 sums cannot overflow.
  std::uint32_t second_center;
  float cost;  // The squared distance from the cluster's mean.
};

void add_multiple(std::span<const float> values, double factor, std::span<float> sums) {
  const auto rounded_factor = static_cast<float>(factor);
  for (std::size_t column = 0; column < values.size(); ++column)
    sums[column] = std::fma(rounded_factor, values[column], sums[column]);
}

void write_split_mean(const Clustering& clustering, std::size_t cluster, const RelocationEstimate& estimate,
                      std::size_t part, std::span<double> output) {
  std::ranges::transform(
      clustering.get_clusters().means.get_row(cluster), estimate.split_direction, output.begin(),
      [factor = estimate.split_factors[part]](double mean, float direction) { return mean + factor * direction; });
}

// The rows of one non-empty cluster, relative to its mean.
class ClusterAnalysis {
 public:
  ClusterAnalysis(const Clustering& clustering, std::size_t cluster, RandomStream random)
      : clustering_(clustering),
        clusters_(clustering.get_clusters()),
        mean_(clusters_.means.get_row(cluster)),
        weight_(clusters_.weights[cluster]),
        normalization_cost_(clustering.get_normalization_cost(cluster)),
        random_(random),
        sums_(mean_.size()),
        direction_(mean_.size()) {
    const WeightedView rows = clustering.get_rows();
    const NearestCenterTracker& tracker = clustering.get_tracker();
    members_.reserve(clustering.get_members(cluster).size());
    for (const std::size_t row : clustering.get_members(cluster))
      members_.push_back({.row = row, .weight = rows.weights[row] / weight_});
    if (members_.size() > kMaxMemberCount) sample_members(tracker.get_assignment().costs);
    rows.points.request_rows(members_ | std::views::transform(&Member::row));
    for (Member& member : members_) member.second_center = tracker.get_second_center(member.row);

    std::ranges::sort(members_, {}, [](const Member& member) { return std::pair(member.second_center, member.row); });
    load_residuals(rows.points);
  }

  void estimate_split(RelocationEstimate& estimate) {
    if (mean_cost_ == 0) return;
    // A cut through the mean finds the halves of one wide cluster; a cut near a far row finds a separate small one.
    try_split(/*cut_fraction=*/0, /*iteration_count=*/3, estimate);
    for (int trial = 0; trial < 2; ++trial) try_split(/*cut_fraction=*/0.5, /*iteration_count=*/2, estimate);
  }

  // Returns the gain of dividing the rows between two `centers`.
  double measure_split(const Float64Matrix& centers) {
    std::ranges::transform(centers.get_row(1), centers.get_row(0), direction_.begin(), std::minus());
    const double threshold =
        (compute_float64_cost(centers.get_row(1), mean_) - compute_float64_cost(centers.get_row(0), mean_)) / 2;
    return cut_members(threshold).value_or(Cut{}).gain;
  }

  void estimate_removal(RelocationEstimate& estimate) {
    double loss = -normalization_cost_ / weight_;
    double receiver_weight = -1;
    std::ranges::iota(selected_, 0U);
    for (std::size_t begin = 0, end = 0; begin < members_.size(); begin = end) {
      const std::uint32_t center = members_[begin].second_center;
      while (end < members_.size() && members_[end].second_center == center) ++end;
      if (end < members_.size()) prefetch_values(clusters_.means.get_row(members_[end].second_center));
      const std::span<const double> second_mean = clusters_.means.get_row(center);
      std::transform(second_mean.begin(), second_mean.end(), mean_.begin(), direction_.begin(), std::minus());
      const std::span<const std::uint32_t> group = std::span(selected_).subspan(begin, end - begin);
      compute_squared_distances(direction_, residuals_, group, products_);
      double moved_weight = 0;
      for (const std::uint32_t index : group) {
        loss += members_[index].weight * (products_[index - begin] - members_[index].cost);
        moved_weight += members_[index].weight;
      }
      sum_weighted_rows(residuals_, rounded_weights_, group, sums_);
      add_multiple(direction_, -moved_weight, sums_);
      if (moved_weight > 0) {
        const double new_weight = moved_weight + clusters_.weights[center] / weight_;
        loss -= compute_squared_norm(sums_) / new_weight;
        loss += compute_normalization_cost(new_weight, second_mean, 1 / new_weight, sums_) -
                clustering_.get_normalization_cost(center) / weight_;
      }
      if (moved_weight > receiver_weight) {
        receiver_weight = moved_weight;
        estimate.receiver = center;
      }
    }
    estimate.removal_loss = std::max(loss, 0.0) * weight_;
  }

 private:
  // The parts' means are mean + direction_ and mean - ratio * direction_.
  struct Cut {
    double ratio;
    double squared_length;
    double gain;
  };

  void load_residuals(RowView points) {
    const std::vector<float> origin(mean_.begin(), mean_.end());
    std::vector<float> offset(mean_.size());
    std::ranges::transform(mean_, origin, offset.begin(), std::minus());
    residuals_ = Matrix(members_.size(), mean_.size());
    rounded_weights_.resize(members_.size());
    products_.resize(members_.size());
    selected_.resize(members_.size());
    Matrix buffer = points.make_buffer();
    const auto rows = members_ | std::views::transform(&Member::row);
    for (std::size_t index = 0; index < std::min(kPrefetchRowCount, members_.size()); ++index)
      points.prefetch_row(rows, index);
    for (std::size_t index = 0; index < members_.size(); ++index) {
      points.prefetch_row(rows, index + kPrefetchRowCount);
      Member& member = members_[index];
      const std::span<const float> values = points.read_row(member.row, buffer);
      const std::span<float> residual = residuals_.get_row(index);
      for (std::size_t column = 0; column < values.size(); ++column)
        residual[column] = (values[column] - origin[column]) - offset[column];
      member.cost = compute_squared_norm(residual);
      rounded_weights_[index] = static_cast<float>(member.weight);
    }
    for (const Member& member : members_) mean_cost_ += member.weight * member.cost;
  }

  // Of a cluster whose mean is origin + factor * offset.
  [[nodiscard]] double compute_normalization_cost(double weight, std::span<const double> origin, double factor,
                                                  std::span<const float> offset) const {
    return clustering_.compute_normalization_cost(
        weight, [&](std::size_t column) { return origin[column] + factor * offset[column]; });
  }

  // Systematic sampling, half by weight and half by cost, which keeps far rows.
  void sample_members(std::span<const float> costs) {
    double mean_cost = 0;
    for (Member& member : members_) {
      member.cost = costs[member.row];
      mean_cost += member.weight * member.cost;
    }
    double position = random_.draw_uniform();
    std::size_t count = 0;
    for (Member member : members_) {
      const double share = member.weight * (1 + (mean_cost > 0 ? member.cost / mean_cost : 1)) / 2;
      const double probability = std::min(1.0, share * kMaxMemberCount);
      position += probability;
      if (position < 1) continue;
      position -= 1;
      member.weight /= probability;
      members_[count++] = member;
    }
    members_.resize(count);
  }

  std::size_t draw_member_by_cost() {
    double remaining_cost = random_.draw_uniform() * mean_cost_;
    for (std::size_t index = 0; index < members_.size(); ++index) {
      remaining_cost -= members_[index].weight * members_[index].cost;
      if (remaining_cost < 0) return index;
    }
    return members_.size() - 1;
  }

  // Separates the rows whose product with direction_ exceeds `threshold`, and sets direction_ to their mean. Only that
  // outer part is summed: the other part follows from the cluster's mean.
  std::optional<Cut> cut_members(double threshold) {
    compute_dot_products(direction_, residuals_, products_);
    double outer_weight = 0;
    double inner_weight = 0;
    std::size_t outer_count = 0;
    // A branch would be unpredictable.
    for (std::uint32_t index = 0; index < members_.size(); ++index) {
      const auto is_outer = static_cast<std::uint32_t>(products_[index] > threshold);
      selected_[outer_count] = index;
      outer_count += is_outer;
      outer_weight += members_[index].weight * is_outer;
      inner_weight += members_[index].weight * (1 - is_outer);
    }
    // A heavy outer part sums to almost zero, and rounding errors would dominate the inner part's mean.
    if (outer_weight < 1e-30 || inner_weight < 1e-4 * outer_weight) return std::nullopt;
    sum_weighted_rows(residuals_, rounded_weights_, std::span(selected_).first(outer_count), sums_);
    const auto outer_factor = static_cast<float>(1 / outer_weight);
    for (std::size_t column = 0; column < sums_.size(); ++column) direction_[column] = sums_[column] * outer_factor;
    const double ratio = outer_weight / inner_weight;
    const double squared_length = compute_squared_norm(direction_);
    const double normalization_gain = normalization_cost_ -
                                      compute_normalization_cost(weight_ * ratio / (1 + ratio), mean_, 1, direction_) -
                                      compute_normalization_cost(weight_ / (1 + ratio), mean_, -ratio, direction_);
    return Cut{ratio, squared_length,
               std::min(squared_length * outer_weight * (1 + ratio), mean_cost_) * weight_ + normalization_gain};
  }

  // Runs 2-means from a cut at `cut_fraction` of the way from the mean to a random row.
  void try_split(double cut_fraction, int iteration_count, RelocationEstimate& estimate) {
    const std::size_t start = draw_member_by_cost();
    std::ranges::copy(residuals_.get_row(start), direction_.begin());
    double threshold = cut_fraction * members_[start].cost;
    double previous_ratio = 0;
    for (int iteration = 0; iteration < iteration_count; ++iteration) {
      const std::optional<Cut> cut = cut_members(threshold);
      if (!cut) return;
      if (cut->gain > estimate.split_gain) store_split(*cut, estimate);
      if (std::exchange(previous_ratio, cut->ratio) == cut->ratio) return;
      threshold = cut->squared_length * (1 - cut->ratio) / 2;
    }
  }

  void store_split(const Cut& cut, RelocationEstimate& estimate) const {
    estimate.split_gain = cut.gain;
    estimate.split_factors = cut.ratio > 1 ? std::array{1.0, -cut.ratio} : std::array{-cut.ratio, 1.0};
    estimate.split_direction.assign(direction_.begin(), direction_.end());
  }

  const Clustering& clustering_;
  const Float64Moments& clusters_;
  std::span<const double> mean_;
  double weight_;
  double normalization_cost_;
  RandomStream random_;
  std::vector<Member> members_;  // In order of their second centers.
  // These have one entry for each member.
  Matrix residuals_;  // From the cluster's mean.
  std::vector<float> rounded_weights_;
  std::vector<float> products_;
  std::vector<std::uint32_t> selected_;
  double mean_cost_ = 0;
  Buffer<float> sums_;
  Buffer<float> direction_;
};

// Returns clusters near a non-empty `cluster`: the alternatives of its most central row.
const Alternatives& list_partners(const Clustering& clustering, std::size_t cluster) {
  const NearestCenterTracker& tracker = clustering.get_tracker();
  return tracker.get_alternatives(std::ranges::min(
      clustering.get_members(cluster), {}, [&](std::size_t row) { return tracker.get_assignment().costs[row]; }));
}

// A row's second center is often that of a heavy, wide cluster, which cannot move toward it. Merging with a light
// cluster that is farther away can then cost less.
void estimate_merge(const Clustering& clustering, std::size_t cluster, RelocationEstimate& estimate) {
  const Float64Moments& clusters = clustering.get_clusters();
  const std::span<const double> mean = clusters.means.get_row(cluster);
  // Where all rows have the same second center, the two losses differ only by rounding.
  double max_loss = 0.99 * estimate.removal_loss;
  for (const std::uint32_t partner : list_partners(clustering, cluster)) {
    if (partner == cluster || partner == kNoCenter || clusters.weights[partner] == 0) continue;
    const std::span<const double> partner_mean = clusters.means.get_row(partner);
    const double weight = clusters.weights[cluster] + clusters.weights[partner];
    const double share = clusters.weights[cluster] / weight;
    const auto get_merged_mean = [&](std::size_t column) {
      return partner_mean[column] + share * (mean[column] - partner_mean[column]);
    };
    const double loss = share * clusters.weights[partner] * compute_float64_cost(mean, partner_mean) +
                        clustering.compute_normalization_cost(weight, get_merged_mean) -
                        clustering.get_normalization_cost(cluster) - clustering.get_normalization_cost(partner);
    if (loss >= max_loss) continue;
    max_loss = estimate.removal_loss = loss;
    estimate.receiver = partner;
    estimate.merged_mean.resize(mean.size());
    for (std::size_t column = 0; column < mean.size(); ++column) estimate.merged_mean[column] = get_merged_mean(column);
  }
}

// Returns, per cluster, the rows of other clusters that have it as their second center.
ClusterRows list_neighbor_rows(const Clustering& clustering) {
  const std::size_t k = clustering.get_cluster_count();
  return {k, k > 1 ? clustering.get_rows().weights.size() : 0, kMinGroupedRowCount,
          [&](std::size_t begin, std::size_t end, const auto& emit) {
            for (std::size_t row = begin; row < end; ++row) emit(clustering.get_tracker().get_second_center(row), row);
          }};
}

// Returns what `neighbor_rows` gain from the lighter part of a split, at `center_set`. A tight group between two
// centers may be divided between their clusters, each of which then sees only its share of the gain.
double measure_neighbor_gain(const Clustering& clustering, const CenterSet& center_set,
                             std::span<const std::size_t> neighbor_rows) {
  const auto [points, weights] = clustering.get_rows();
  const Buffer<float>& costs = clustering.get_tracker().get_assignment().costs;
  double gain = 0;
  points.request_rows(neighbor_rows);
  Matrix buffer = points.make_buffer();
  for (std::size_t index = 0; index < std::min(kPrefetchRowCount, neighbor_rows.size()); ++index)
    points.prefetch_row(neighbor_rows, index);
  for (std::size_t index = 0; index < neighbor_rows.size(); ++index) {
    points.prefetch_row(neighbor_rows, index + kPrefetchRowCount);
    const std::size_t row = neighbor_rows[index];
    gain += weights[row] * std::max(0.0F, costs[row] - center_set.compute_cost(points.read_row(row, buffer), 0));
  }
  return gain;
}

// A split that another clustering has found.
struct Proposal {
  const Clustering& clustering;
  const RelocationEstimate& estimate;
};

// If `proposal` is not null, measures its split instead of searching for one.
RelocationEstimate estimate_relocation(const Clustering& clustering, std::size_t cluster, const ClusterRows& neighbors,
                                       std::uint64_t seed, const Proposal* proposal = nullptr) {
  RelocationEstimate estimate;
  if (clustering.get_cluster_count() == 1 || clustering.get_clusters().weights[cluster] == 0) return estimate;
  ClusterAnalysis analysis(clustering, cluster, {seed, cluster});
  analysis.estimate_removal(estimate);
  estimate_merge(clustering, cluster, estimate);
  if (proposal == nullptr) {
    analysis.estimate_split(estimate);
  } else if (proposal->estimate.split_gain > 0) {
    Float64Matrix centers(2, clustering.get_rows().points.dimension);
    for (const std::size_t part : {0, 1})
      write_split_mean(proposal->clustering, cluster, proposal->estimate, part, centers.get_row(part));
    estimate.split_gain = analysis.measure_split(centers);
  }
  if (estimate.split_gain <= 0) return estimate;
  const Proposal split = proposal == nullptr ? Proposal{clustering, estimate} : *proposal;
  estimate.split_gain += measure_neighbor_gain(clustering, make_split_center(split.clustering, cluster, split.estimate),
                                               neighbors.get_items(cluster));
  return estimate;
}

// Returns the clusters in order of their median rows. If the rows are sorted, consecutive clusters read the same rows
// and means.
std::vector<std::uint32_t> order_clusters(const Clustering& clustering) {
  const std::size_t k = clustering.get_cluster_count();
  std::vector<std::uint32_t> clusters(k);
  std::ranges::iota(clusters, 0U);
  std::vector<std::uint32_t> keys(k);
  for (const std::uint32_t cluster : clusters) {
    const std::span<const std::size_t> rows = clustering.get_members(cluster);
    if (!rows.empty()) keys[cluster] = rows[rows.size() / 2] * k / clustering.get_rows().weights.size();
  }
  return sort_by_label(clusters, keys, k);
}

template <typename Key>
std::vector<std::uint32_t> sort_clusters(std::span<const RelocationEstimate> estimates, const Key& get_key) {
  std::vector<std::pair<double, std::uint32_t>> entries;
  entries.reserve(estimates.size());
  for (const RelocationEstimate& estimate : estimates) entries.emplace_back(get_key(estimate), entries.size());
  std::ranges::sort(entries);
  return entries | std::views::values | std::ranges::to<std::vector>();
}

}  // namespace

CenterSet make_split_center(const Clustering& clustering, std::size_t cluster, const RelocationEstimate& estimate) {
  Float64Matrix center(1, estimate.split_direction.size());
  write_split_mean(clustering, cluster, estimate, 1, center.get_row(0));
  clustering.round_cluster_center(cluster, center.get_row(0));
  return center;
}

std::vector<RelocationEstimate> estimate_relocations(const Clustering& clustering, std::uint64_t seed) {
  std::vector<RelocationEstimate> estimates(clustering.get_cluster_count());
  const ClusterRows neighbors = list_neighbor_rows(clustering);
  const std::vector<std::uint32_t> clusters = order_clusters(clustering);
  run_parallel(clusters.size(), [&](std::size_t index) {
    estimates[clusters[index]] = estimate_relocation(clustering, clusters[index], neighbors, seed);
  });
  return estimates;
}

void update_confirmed_estimates(const Clustering& training, const Clustering& held_out, std::uint64_t seed,
                                std::span<RelocationEstimate> estimates) {
  const auto has_changed = [&](std::size_t cluster) {
    return cluster == kNoCenter || training.has_changed(cluster) || held_out.has_changed(cluster);
  };
  const ClusterRows training_neighbors = list_neighbor_rows(training);
  const ClusterRows held_out_neighbors = list_neighbor_rows(held_out);
  run_parallel(estimates.size(), [&](std::size_t cluster) {
    RelocationEstimate& estimate = estimates[cluster];
    if (!has_changed(cluster) && !has_changed(estimate.receiver)) return;
    estimate = estimate_relocation(training, cluster, training_neighbors, seed);
    const Proposal proposal{training, estimate};
    RelocationEstimate other = estimate_relocation(held_out, cluster, held_out_neighbors, seed, &proposal);
    estimate.split_gain = std::min(estimate.split_gain, other.split_gain);
    if (other.receiver == kNoCenter || other.removal_loss < estimate.removal_loss) return;
    estimate.removal_loss = other.removal_loss;
    estimate.receiver = other.receiver;
    estimate.merged_mean = std::move(other.merged_mean);
  });
}

std::vector<std::uint32_t> apply_relocations(const Clustering& clustering,
                                             std::span<const RelocationEstimate> estimates, RelocationRule rule,
                                             Float64Matrix& centers) {
  // The estimates assume that nothing else changes, so a cluster has at most one role.
  enum class Role : std::uint8_t { kNone, kSplit, kRemoved, kReceiver };
  std::vector<Role> roles(estimates.size(), Role::kNone);
  const auto get_min_gain = [&](const RelocationEstimate& removal) {
    return removal.receiver == kNoCenter ? 0 : rule.loss_factor * removal.removal_loss + rule.min_gain;
  };
  std::vector<std::uint32_t> splits;
  std::vector<std::uint32_t> removals;
  run_parallel(2, [&](std::size_t task) {
    if (task == 0) splits = sort_clusters(estimates, [](const RelocationEstimate& entry) { return -entry.split_gain; });
    if (task == 1) removals = sort_clusters(estimates, get_min_gain);
  });
  std::vector<std::uint32_t> split_centers;
  std::vector<std::uint32_t> removed_centers;
  auto split = splits.begin();
  for (const std::uint32_t removed : removals) {
    const std::uint32_t receiver = estimates[removed].receiver;
    const bool has_receiver = receiver != kNoCenter;
    if (roles[removed] != Role::kNone || (has_receiver && roles[receiver] == Role::kRemoved)) continue;
    while (split != splits.end() && roles[*split] != Role::kNone) ++split;
    if (split == splits.end() || estimates[*split].split_gain <= get_min_gain(estimates[removed])) break;
    if (*split == removed) continue;
    if (!estimates[removed].merged_mean.empty()) {
      if (roles[receiver] != Role::kNone || *split == receiver) continue;
      std::ranges::copy(estimates[removed].merged_mean, centers.get_row(receiver).begin());
    }
    roles[removed] = Role::kRemoved;
    if (has_receiver) roles[receiver] = Role::kReceiver;
    roles[*split] = Role::kSplit;
    split_centers.push_back(*split);
    removed_centers.push_back(removed);
  }
  run_parallel(split_centers.size(), [&](std::size_t index) {
    const std::uint32_t cluster = split_centers[index];
    write_split_mean(clustering, cluster, estimates[cluster], 0, centers.get_row(cluster));
    write_split_mean(clustering, cluster, estimates[cluster], 1, centers.get_row(removed_centers[index]));
  });
  return removed_centers;
}

}  // namespace coreset
