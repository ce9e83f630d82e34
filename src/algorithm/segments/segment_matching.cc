#include "algorithm/segments/segment_matching.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <utility>

#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/segments/constant_columns.h"
#include "algorithm/segments/weighted_matching.h"
#include "algorithm/solver/row_solver.h"
#include "base/matrix_operations.h"
#include "base/random.h"
#include "base/value_scale.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

// The earlier centers describe rows whose median cost under them is at most this multiple of that under the new ones.
constexpr double kMaxCostRatio = 4;
// A new segment's rows have an earlier label too. They count so little that they leave a smaller neighbor its ID.
constexpr double kNewSegmentWeight = 0.05;
// An unchanged center's own overlap counts twice, plus this many mean rows, so that sampling noise cannot take its ID.
constexpr double kUnchangedRowCount = 4;
// No changed share is reported if quantization noise alone decides the outcome for a larger share of the rows.
constexpr double kMaxUncertainShare = 0.01;
// The largest scaled magnitude. More noise, on a row of tiny weight, could overflow float32 distances.
constexpr double kMaxNoiseDeviation = 0x1p45;
constexpr std::size_t kBlockRowCount = 1024;

using Labels = Buffer<std::uint32_t>;
// Multiplies each column in a distance. 0 omits it, and none exceeds 1, which keeps the distances within float32.
using Factors = std::vector<double>;

Factors normalize_factors(Factors factors) {
  const double max_factor = std::ranges::max(factors);
  for (double& factor : factors) factor = factor > 0 ? factor / max_factor : 0;
  return factors;
}

template <typename T>
BasicMatrix<T> scale_columns(BasicMatrixView<const T> rows, const Factors& factors) {
  BasicMatrix<T> scaled(rows.row_count, rows.dimension);
  run_parallel_blocks(rows.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      std::ranges::transform(rows.get_row(row), factors, scaled.get_row(row).begin(),
                             [](T value, double factor) { return static_cast<T>(value * factor); });
    }
  });
  return scaled;
}

Labels find_labels(MatrixView points, Float64MatrixView centers, const Factors& factors) {
  if (std::ranges::min(factors) == 1) return find_nearest_centers(points, centers).labels;
  return find_nearest_centers(scale_columns(points, factors), scale_columns(centers, factors)).labels;
}

double compute_share(std::span<const double> weights, const auto& is_counted) {
  double weight = 0;
  for (std::size_t row = 0; row < weights.size(); ++row) weight += is_counted(row) ? weights[row] : 0;
  return weight > 0 ? weight / std::accumulate(weights.begin(), weights.end(), 0.0) : 0;
}

// Returns for each of `rows` the index of the first equal one of `others`, or kNoCenter.
std::vector<std::uint32_t> find_equal_rows(Float64MatrixView rows, Float64MatrixView others) {
  const auto is_less = [](auto left, auto right) { return std::ranges::lexicographical_compare(left, right); };
  std::map<std::span<const double>, std::uint32_t, decltype(is_less)> indexes;
  for (std::uint32_t index = 0; index < others.row_count; ++index) indexes.emplace(others.get_row(index), index);
  std::vector<std::uint32_t> result(rows.row_count, kNoCenter);
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    if (const auto entry = indexes.find(rows.get_row(row)); entry != indexes.end()) result[row] = entry->second;
  }
  return result;
}

// Each row's label under one set of centers, and its float64 cost.
struct Labeling {
  Labeling(const WeightedPoints& labeled_rows, Float64MatrixView label_centers, Labels row_labels,
           const Factors& factors)
      : rows(labeled_rows), centers(label_centers), labels(std::move(row_labels)), costs(labels.size()) {
    run_parallel_blocks(labels.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
      for (std::size_t row = begin; row < end; ++row) {
        for (std::size_t column = 0; column < factors.size(); ++column)
          costs[row] += compute_cost(row, column, factors);
      }
    });
  }

  [[nodiscard]] double compute_cost(std::size_t row, std::size_t column, const Factors& factors) const {
    const double difference =
        factors[column] * (rows.points.get_row(row)[column] - centers.get_row(labels[row])[column]);
    return difference * difference;
  }

  // Returns the column with the largest mean share of a row's cost. Unlike in a total, a few extreme rows do not
  // decide.
  [[nodiscard]] std::size_t find_costliest_column(const Factors& factors) const {
    std::vector<double> shares(factors.size());
    for (std::size_t row = 0; row < costs.size(); ++row) {
      for (std::size_t column = 0; costs[row] > 0 && column < shares.size(); ++column)
        shares[column] += rows.weights[row] * (compute_cost(row, column, factors) / costs[row]);
    }
    return std::ranges::max_element(shares) - shares.begin();
  }

  // Returns the lower weighted median, or 0 without rows.
  [[nodiscard]] double find_median_cost(const auto& row_indexes) const {
    std::vector<std::pair<double, double>> weighted_costs;
    double remaining_weight = 0;
    for (const std::size_t row : row_indexes) {
      weighted_costs.emplace_back(costs[row], rows.weights[row]);
      remaining_weight += rows.weights[row] / 2;
    }
    std::ranges::sort(weighted_costs);
    for (const auto& [cost, weight] : weighted_costs) {
      remaining_weight -= weight;
      if (remaining_weight <= 0) return cost;
    }
    return 0;
  }
  [[nodiscard]] double find_median_cost() const { return find_median_cost(std::views::iota(0UZ, costs.size())); }

  const WeightedPoints& rows;
  Float64MatrixView centers;
  Labels labels;
  std::vector<double> costs;
};

// The earlier and the new labels of the rows, with costs in the same columns and units.
class LabelOverlap {
 public:
  LabelOverlap(const WeightedPoints& rows, Float64MatrixView previous, Float64MatrixView centers, const Labels& labels,
               const Factors& factors)
      : factors_(normalize_factors(factors)),
        before_(rows, previous, find_labels(rows.points, previous, factors_), factors_),
        after_(rows, centers, labels, factors_),
        median_cost_(after_.find_median_cost()),
        negligible_cost_(kNegligibleCostShare * find_min_center_cost(scale_columns(previous, factors_))) {}

  [[nodiscard]] const Labels& get_earlier_labels() const { return before_.labels; }
  [[nodiscard]] bool is_valid() const { return is_described(before_.find_median_cost(), median_cost_); }

  // Returns the column that contributes most to the rows' distances from the earlier centers, and the one that does
  // so in the other direction. They differ if the rows have moved to the value of another earlier center.
  [[nodiscard]] std::array<std::size_t, 2> find_mismatch_columns() const {
    const WeightedPoints previous{convert_matrix<float>(before_.centers), std::vector(before_.centers.row_count, 1.0)};
    const Labeling reverse(previous, after_.centers, find_labels(previous.points, after_.centers, factors_), factors_);
    return {before_.find_costliest_column(factors_), reverse.find_costliest_column(factors_)};
  }

  [[nodiscard]] SegmentMatching match_labels() const {
    const std::size_t k = after_.centers.row_count;
    const std::size_t id_count = std::min(k, before_.centers.row_count);
    const std::vector<double>& weights = before_.rows.weights;
    const double mean_weight =
        std::accumulate(weights.begin(), weights.end(), 0.0) / static_cast<double>(weights.size());
    const std::vector<std::uint32_t> equal_ids =
        find_equal_rows(scale_columns(after_.centers, factors_), scale_columns(before_.centers, factors_));
    std::vector<std::vector<WeightedEdge>> edges(k);
    std::vector<WeightedEdge> largest_by_id(before_.centers.row_count);
    // For each center that continues an earlier segment, the ID of most of its rows.
    std::vector<std::size_t> continued_ids(k, k);
    const ClusterRows clusters = group_rows_by_label(after_.labels, k);
    for (std::uint32_t center = 0; center < k; ++center) {
      const std::span<const std::size_t> members = clusters.get_items(center);
      std::map<std::uint32_t, double> overlaps;
      for (const std::size_t row : members) overlaps[before_.labels[row]] += weights[row];
      if (const std::uint32_t id = equal_ids[center]; id != kNoCenter)
        overlaps[id] = 2 * overlaps[id] + kUnchangedRowCount * mean_weight;
      const bool is_new =
          !is_described(before_.find_median_cost(members), std::max(median_cost_, after_.find_median_cost(members)));
      double max_overlap = 0;
      for (const auto [id, overlap] : overlaps) {
        // A new segment with over twice the rows may instead be the earlier one, which has moved and left some behind.
        const double claim = is_new ? overlap / 2 : overlap;
        if (claim > largest_by_id[id].weight) largest_by_id[id] = {center, claim};
        if (overlap > max_overlap && !is_new) continued_ids[center] = id;
        max_overlap = std::max(max_overlap, overlap);
        if (id < id_count) edges[id].push_back({center, is_new ? kNewSegmentWeight * overlap : overlap});
      }
    }
    std::vector<bool> is_taken(k);
    SegmentMatching matching{.order = find_max_weight_matching(edges, k)};
    for (std::uint32_t id = 0; id < id_count; ++id) {
      const std::size_t center = matching.order[id];
      const bool is_kept = center < k && center == largest_by_id[id].target && continued_ids[center] == id;
      if (!is_kept) matching.relocated_ids.push_back(id);
      if (center < k) is_taken[center] = true;
    }
    // A warm search gives a relocated center the index of the one that it replaces.
    for (std::size_t id = 0; id < k; ++id) {
      if (matching.order[id] < k || is_taken[id]) continue;
      matching.order[id] = id;
      is_taken[id] = true;
    }
    std::size_t next_center = 0;
    for (std::size_t& center : matching.order) {
      if (center < k) continue;
      while (is_taken[next_center]) ++next_center;
      center = next_center++;
    }
    return matching;
  }

 private:
  [[nodiscard]] bool is_described(double earlier_cost, double cost) const {
    return earlier_cost <= kMaxCostRatio * cost + negligible_cost_;
  }

  Factors factors_;
  Labeling before_;
  Labeling after_;
  double median_cost_;
  double negligible_cost_;
};

// Omits the changed constants of `centers` from `factors`, and returns whether there were any.
bool omit_changed_constants(Float64MatrixView centers, Float64MatrixView others, Factors& factors) {
  const Float64Matrix scaled = scale_columns(centers, factors);
  const std::vector<std::size_t> columns =
      find_changed_constants(scaled, find_min_center_cost(scaled), scale_columns(others, factors));
  for (const std::size_t column : columns) factors[column] = 0;
  return !columns.empty();
}

// Omits the columns that have become constant, and returns true, if the other columns tell the earlier segments apart.
bool omit_new_constants(Float64MatrixView previous, Float64MatrixView centers, Factors& factors) {
  Factors remaining = factors;
  if (!omit_changed_constants(centers, previous, remaining) ||
      kMaxCostRatio * find_min_center_cost(scale_columns(previous, remaining)) <=
          find_min_center_cost(scale_columns(centers, remaining))) {
    return false;
  }
  factors = std::move(remaining);
  return true;
}

// Returns whether `centers_if_standardized` fit the rows almost as well as `centers`, and better than earlier.centers.
bool is_already_standardized(const WeightedPoints& rows, const EarlierSegments& earlier, Float64MatrixView centers) {
  if (earlier.centers_if_standardized.get_row_count() == 0) return false;
  const auto find_median_cost = [&](Float64MatrixView candidates) {
    const Factors factors(centers.dimension, 1);
    return Labeling(rows, candidates, find_labels(rows.points, candidates, factors), factors).find_median_cost();
  };
  const double cost = find_median_cost(earlier.centers_if_standardized);
  return cost < 0.9 * find_median_cost(earlier.centers) && cost <= 1.5 * find_median_cost(centers);
}

// Returns the share of the weight for which noise decides whether the label is kept, if each row lay on its new center.
// As in a coreset, the weighted sum of squared errors is divided equally among the rows.
double simulate_uncertain_share(const WeightedPoints& rows, const Labels& ids, Float64MatrixView previous,
                                Float64MatrixView ordered, const Factors& factors, double noise_cost) {
  if (noise_cost == 0) return 0;
  Matrix points(ids.size(), ordered.dimension);
  const double value_noise_cost = noise_cost * std::accumulate(rows.weights.begin(), rows.weights.end(), 0.0) /
                                  static_cast<double>(ids.size() * ordered.dimension);
  run_parallel(ids.size(), [&](std::size_t row) {
    RandomStream random{row};
    const double deviation = rows.weights[row] > 0 ? std::sqrt(value_noise_cost / rows.weights[row]) : 0;
    for (auto [value, center_value] : std::views::zip(points.get_row(row), ordered.get_row(ids[row])))
      value = static_cast<float>(center_value + std::min(deviation, kMaxNoiseDeviation) * random.draw_normal());
  });
  const Labels exact = find_labels(convert_matrix<float>(ordered), previous, factors);
  const Labels noisy = find_labels(points, previous, factors);
  return compute_share(rows.weights,
                       [&](std::size_t row) { return (exact[ids[row]] == ids[row]) != (noisy[row] == ids[row]); });
}

}  // namespace

SegmentMatching match_segments(WeightedPoints rows, EarlierSegments earlier, Float64MatrixView unscaled_centers,
                               double noise_cost) {
  if (std::ranges::equal(earlier.centers.get_view().get_values(), unscaled_centers.get_values()) &&
      std::ranges::all_of(earlier.column_factors, [](double factor) { return factor == 1; })) {
    return {.order = {std::from_range, std::views::iota(0UZ, unscaled_centers.row_count)}, .changed_row_share = 0};
  }
  const double scale = compute_value_scale(find_max_magnitude(rows.points));
  scale_values(rows.points.get_mutable_view(), scale);
  earlier.centers = scale_centers(earlier.centers, scale);
  earlier.centers_if_standardized = scale_centers(earlier.centers_if_standardized, scale);
  const Float64MatrixView previous = earlier.centers;
  const Float64Matrix centers = scale_centers(unscaled_centers, scale);
  const Labels labels = find_nearest_centers(rows.points, centers).labels;

  // Each column has the larger of its two scales, since a smaller one would amplify the rows' quantization noise.
  earlier.column_factors.resize(previous.dimension, 1);
  Factors factors = earlier.column_factors;
  for (double& factor : factors) factor = std::min(factor, 1.0);
  factors = normalize_factors(factors);
  omit_changed_constants(previous, centers, factors);
  const bool has_new_constants = omit_new_constants(previous, centers, factors);
  const LabelOverlap overlap(rows, previous, centers, labels, factors);
  SegmentMatching matching = overlap.match_labels();

  if (const bool is_standardized = is_already_standardized(rows, earlier, centers);
      is_standardized || !overlap.is_valid()) {
    const std::array columns = overlap.find_mismatch_columns();
    SegmentMismatch mismatch{columns.front(), is_standardized};
    // The other columns prove no ID, but give the best order if they pass the check.
    for (const std::size_t column : columns) {
      Factors remaining = factors;
      remaining[column] = 0;
      const LabelOverlap partial(rows, previous, centers, labels, remaining);
      if (std::ranges::max(remaining) == 0 || !partial.is_valid()) continue;
      matching = partial.match_labels();
      mismatch.column = column;
      break;
    }
    matching.relocated_ids.assign_range(
        std::views::iota(0UZ, std::min(previous.row_count, unscaled_centers.row_count)));
    matching.mismatch = mismatch;
    return matching;
  }

  Factors& exact_factors = earlier.column_factors;
  // An omitted column counts too: a new scale can flatten one that decided the earlier labels.
  const double max_factor = std::ranges::max(exact_factors);
  for (auto [exact_factor, factor] : std::views::zip(exact_factors, factors))
    exact_factor = factor > 0 ? exact_factor : 0;
  const bool is_too_coarse = earlier.mean_cost > 0 && noise_cost * max_factor * max_factor > earlier.mean_cost;
  if (has_new_constants || is_too_coarse) return matching;
  exact_factors = normalize_factors(exact_factors);
  std::vector<std::uint32_t> center_ids(matching.order.size());
  for (const auto [id, center] : std::views::enumerate(matching.order)) center_ids[center] = id;
  Labels ids = labels;
  for (std::uint32_t& id : ids) id = center_ids[id];
  if (simulate_uncertain_share(rows, ids, previous, gather_rows<double>(centers, matching.order), exact_factors,
                               noise_cost * scale * scale) > kMaxUncertainShare) {
    return matching;
  }
  const Labels before =
      max_factor > 1 ? find_labels(rows.points, previous, exact_factors) : overlap.get_earlier_labels();
  matching.changed_row_share = compute_share(rows.weights, [&](std::size_t row) { return before[row] != ids[row]; });
  return matching;
}

std::string describe_mismatch(SegmentMismatch mismatch, std::span<const std::string> feature_names,
                              bool has_initial_centers) {
  constexpr std::string_view kOutcome = "segment IDs may have changed, and relocated_ids lists all of them";
  constexpr std::string_view kUnits =
      "; initial centers must be in the rows' original units: multiply standardized ones by feature_scale and add "
      "feature_mean";
  if (mismatch.is_already_standardized)
    return fmt::format("{}: the initial centers are in standardized units{}", kOutcome, kUnits);
  return fmt::format("{}: the earlier centers do not describe the rows, mostly because of column {}{}", kOutcome,
                     mismatch.column < feature_names.size() ? fmt::format("{:?}", feature_names[mismatch.column])
                                                            : fmt::to_string(mismatch.column),
                     has_initial_centers ? kUnits : "");
}

double measure_changed_share(const WeightedPoints& rows, Float64MatrixView previous, Float64MatrixView centers) {
  const Labels before = find_nearest_centers(rows.points, previous).labels;
  const Labels after = find_nearest_centers(rows.points, centers).labels;
  return compute_share(rows.weights, [&](std::size_t row) { return before[row] != after[row]; });
}

}  // namespace coreset
