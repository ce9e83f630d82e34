#include "algorithm/solver/solver_relocation.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "kernels/distance.h"
#include "kernels/distance_lanes.h"

namespace coreset {
namespace {

// Larger clusters are estimated from a sample of about this size.
constexpr std::size_t kMaxMemberCount = 4096;
constexpr std::size_t kPrefetchRowCount = 4;

struct Member {
  std::span<const float> row;
  double weight;
  float cost;  // To the cluster's mean.
  std::uint32_t second_center;
};

void add_difference(std::span<const float> row, std::span<const float> origin, float factor, std::span<float> sums) {
  for (std::size_t column = 0; column < row.size(); ++column) {
    sums[column] = std::fma(factor, row[column] - origin[column], sums[column]);
  }
}

double compute_squared_norm(std::span<const float> values) {
  return sum_terms(values.size(), [&](std::size_t index, std::size_t count, __m256 sums) {
    const __m256 lanes = load_lanes(&values[index], count);
    return _mm256_fmadd_ps(lanes, lanes, sums);
  });
}

// The rows of one cluster. Member weights are fractions of the cluster's weight, so that float32 sums cannot overflow.
class ClusterAnalysis {
 public:
  ClusterAnalysis(const ClusteringView& clustering, std::size_t cluster, std::span<const std::size_t> rows,
                  RandomStream random)
      : moments_(clustering.moments),
        mean_(moments_.means.get_row(cluster)),
        weight_(moments_.weights[cluster]),
        random_(random),
        sums_(mean_.size()),
        direction_(mean_.size()) {
    members_.reserve(rows.size());
    for (const std::size_t row : rows) {
      members_.push_back({.row = clustering.points.get_row(row),
                          .weight = clustering.weights[row] / weight_,
                          .cost = 0,
                          .second_center = clustering.tracker.get_second_center(row)});
    }
    for (std::size_t index = 0; index < members_.size(); ++index) {
      if (index + kPrefetchRowCount < members_.size()) prefetch_values(members_[index + kPrefetchRowCount].row);
      members_[index].cost = compute_squared_distance(members_[index].row, mean_);
      mean_cost_ += members_[index].weight * members_[index].cost;
    }
    if (members_.size() > kMaxMemberCount) sample_members();
  }

  void estimate_split(RelocationEstimate& estimate) {
    if (mean_cost_ == 0) return;
    // A cut through the mean finds the halves of one wide cluster; a cut near a far row finds a separate small one.
    try_split(/*cut_fraction=*/0, /*iteration_count=*/3, estimate);
    for (int trial = 0; trial < 2; ++trial) try_split(/*cut_fraction=*/0.5, /*iteration_count=*/2, estimate);
  }

  void estimate_removal(RelocationEstimate& estimate) {
    std::ranges::stable_sort(members_, {}, &Member::second_center);
    double loss = 0;
    double receiver_weight = -1;
    for (auto member = members_.begin(); member != members_.end();) {
      const std::uint32_t center = member->second_center;
      const std::span<const float> center_mean = moments_.means.get_row(center);
      std::ranges::fill(sums_, 0.0F);
      double moved_weight = 0;
      for (; member != members_.end() && member->second_center == center; ++member) {
        loss += member->weight * (compute_squared_distance(member->row, center_mean) - member->cost);
        add_difference(member->row, center_mean, static_cast<float>(member->weight), sums_);
        moved_weight += member->weight;
      }
      if (moved_weight > 0) loss -= compute_squared_norm(sums_) / (moved_weight + moments_.weights[center] / weight_);
      if (moved_weight > receiver_weight) {
        receiver_weight = moved_weight;
        estimate.receiver = center;
      }
    }
    estimate.removal_loss = std::max(loss, 0.0) * weight_;
  }

 private:
  // Systematic sampling, half by weight and half by cost, which keeps far rows.
  void sample_members() {
    double position = random_.draw_uniform();
    std::size_t count = 0;
    for (Member member : members_) {
      const double share = member.weight * (1 + (mean_cost_ > 0 ? member.cost / mean_cost_ : 1)) / 2;
      const double probability = std::min(1.0, share * kMaxMemberCount);
      position += probability;
      if (position < 1) continue;
      position -= 1;
      member.weight /= probability;
      members_[count++] = member;
    }
    members_.resize(count);
  }

  const Member& draw_member_by_cost() {
    double remaining_cost = random_.draw_uniform() * mean_cost_;
    for (const Member& member : members_) {
      remaining_cost -= member.weight * member.cost;
      if (remaining_cost < 0) return member;
    }
    return members_.back();
  }

  // Runs 2-means from a cut at `cut_fraction` of the way from the mean to a random row. Only the outer part is summed:
  // the other part follows from the cluster's mean.
  void try_split(double cut_fraction, int iteration_count, RelocationEstimate& estimate) {
    const Member& start = draw_member_by_cost();
    std::ranges::transform(start.row, mean_, direction_.begin(), std::minus{});
    double threshold = cut_fraction * start.cost;
    double previous_weight = 0;
    for (int iteration = 0; iteration < iteration_count; ++iteration) {
      std::ranges::fill(sums_, 0.0F);
      double outer_weight = 0;
      double inner_weight = 0;
      for (const Member& member : members_) {
        if (compute_centered_product(member.row, mean_, direction_) > threshold) {
          add_difference(member.row, mean_, static_cast<float>(member.weight), sums_);
          outer_weight += member.weight;
        } else {
          inner_weight += member.weight;
        }
      }
      // A heavy outer part sums to almost zero, and rounding errors would dominate the inner part's mean.
      if (outer_weight < 1e-30 || inner_weight < 1e-4 * outer_weight) return;
      const auto outer_factor = static_cast<float>(1 / outer_weight);
      for (std::size_t column = 0; column < sums_.size(); ++column) direction_[column] = sums_[column] * outer_factor;
      // The parts' means are mean + direction and mean - ratio * direction.
      const double ratio = outer_weight / inner_weight;
      const double squared_length = compute_squared_norm(direction_);
      const double gain = std::min(squared_length * outer_weight * (1 + ratio), mean_cost_) * weight_;
      if (gain > estimate.split_gain) store_split(gain, static_cast<float>(ratio), estimate);
      if (std::exchange(previous_weight, outer_weight) == outer_weight) return;
      threshold = squared_length * (1 - ratio) / 2;
    }
  }

  void store_split(double gain, float ratio, RelocationEstimate& estimate) const {
    if (estimate.split_gain == 0) estimate.split_centers = Matrix(2, mean_.size());
    estimate.split_gain = gain;
    const std::span<float> outer_mean = estimate.split_centers.get_row(ratio > 1 ? 0 : 1);
    const std::span<float> inner_mean = estimate.split_centers.get_row(ratio > 1 ? 1 : 0);
    for (std::size_t column = 0; column < mean_.size(); ++column) {
      outer_mean[column] = mean_[column] + direction_[column];
      inner_mean[column] = mean_[column] - ratio * direction_[column];
    }
  }

  const ClusterMoments& moments_;
  std::span<const float> mean_;
  double weight_;
  RandomStream random_;
  std::vector<Member> members_;
  double mean_cost_ = 0;
  std::vector<float> sums_;
  std::vector<float> direction_;
};

// A row's second center is often that of a heavy, wide cluster, which cannot move toward it. Merging with a light
// cluster that is farther away can then cost less.
void estimate_merge(const ClusteringView& clustering, std::size_t cluster, RelocationEstimate& estimate) {
  const ClusterMoments& moments = clustering.moments;
  const std::span<const float> mean = moments.means.get_row(cluster);
  // Where all rows have the same second center, the two losses differ only by rounding.
  double max_loss = 0.99 * estimate.removal_loss;
  for (const std::uint32_t partner : clustering.mean_tracker.get_candidates(cluster)) {
    if (partner == cluster || partner == NearestCenterTracker::kNoCenter || moments.weights[partner] == 0) continue;
    const std::span<const float> partner_mean = moments.means.get_row(partner);
    const double share = moments.weights[cluster] / (moments.weights[cluster] + moments.weights[partner]);
    const double loss = share * moments.weights[partner] * compute_squared_distance(mean, partner_mean);
    if (loss >= max_loss) continue;
    max_loss = estimate.removal_loss = loss;
    estimate.receiver = partner;
    estimate.merged_mean.assign(partner_mean.begin(), partner_mean.end());
    add_difference(mean, partner_mean, static_cast<float>(share), estimate.merged_mean);
  }
}

template <typename Key>
std::vector<std::uint32_t> sort_clusters(std::span<const RelocationEstimate> estimates, const Key& get_key) {
  std::vector<std::uint32_t> clusters(estimates.size());
  std::ranges::iota(clusters, 0U);
  std::ranges::stable_sort(clusters, {}, [&](std::uint32_t cluster) { return get_key(estimates[cluster]); });
  return clusters;
}

}  // namespace

RelocationEstimate estimate_relocation(const ClusteringView& clustering, std::size_t cluster,
                                       std::span<const std::size_t> rows, RandomStream random) {
  RelocationEstimate estimate;
  if (clustering.moments.weights[cluster] == 0) return estimate;
  ClusterAnalysis analysis(clustering, cluster, rows, random);
  analysis.estimate_split(estimate);
  analysis.estimate_removal(estimate);
  estimate_merge(clustering, cluster, estimate);
  return estimate;
}

std::size_t relocate_centers(std::span<const RelocationEstimate> estimates, double loss_factor,
                             MutableMatrixView centers) {
  // The estimates assume that nothing else changes, so a cluster has at most one role.
  enum class Role : std::uint8_t { kNone, kSplit, kRemoved, kReceiver };
  std::vector<Role> roles(estimates.size(), Role::kNone);
  const auto splits = sort_clusters(estimates, [](const RelocationEstimate& entry) { return -entry.split_gain; });
  const auto removals = sort_clusters(estimates, [](const RelocationEstimate& entry) { return entry.removal_loss; });
  std::size_t relocation_count = 0;
  auto split = splits.begin();
  for (const std::uint32_t removed : removals) {
    const std::uint32_t receiver = estimates[removed].receiver;
    const bool has_receiver = receiver != NearestCenterTracker::kNoCenter;
    if (roles[removed] != Role::kNone || (has_receiver && roles[receiver] == Role::kRemoved)) continue;
    while (split != splits.end() && roles[*split] != Role::kNone) ++split;
    if (split == splits.end() || estimates[*split].split_gain <= loss_factor * estimates[removed].removal_loss) break;
    if (*split == removed) continue;
    if (!estimates[removed].merged_mean.empty()) {
      if (roles[receiver] != Role::kNone || *split == receiver) continue;
      std::ranges::copy(estimates[removed].merged_mean, centers.get_row(receiver).begin());
    }
    roles[removed] = Role::kRemoved;
    if (has_receiver) roles[receiver] = Role::kReceiver;
    roles[*split] = Role::kSplit;
    std::ranges::copy(estimates[*split].split_centers.get_row(0), centers.get_row(*split).begin());
    std::ranges::copy(estimates[*split].split_centers.get_row(1), centers.get_row(removed).begin());
    ++relocation_count;
  }
  return relocation_count;
}

}  // namespace coreset
