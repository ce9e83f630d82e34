#include "algorithm/segments/segment_matching.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>

#include "algorithm/segments/constant_columns.h"
#include "algorithm/segments/label_overlap.h"
#include "algorithm/solver/row_solver.h"
#include "base/matrix_operations.h"
#include "base/random.h"
#include "base/value_scale.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

// No changed share is reported if quantization noise alone decides the outcome for a larger share of the rows.
constexpr double kMaxUncertainShare = 0.01;
// The largest scaled magnitude. More noise, on a row of tiny weight, could overflow float32 distances.
constexpr double kMaxNoiseDeviation = 0x1p45;
// So many rows estimate that share to within a sixth.
constexpr std::size_t kSimulatedRowCount = 4096;

float find_max_row_magnitude(RowView points) {
  constexpr std::size_t kBlockRowCount = 128;
  std::vector<float> maxima(points.row_count / kBlockRowCount + 1);
  run_parallel_blocks(points.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Matrix block(end - begin, points.dimension);
    points.read_rows(begin, end, block.get_mutable_view());
    maxima[begin / kBlockRowCount] = find_max_magnitude(block);
  });
  return std::ranges::max(maxima);
}

double compute_share(std::span<const double> weights, const auto& is_counted) {
  double weight = 0;
  for (std::size_t row = 0; row < weights.size(); ++row) weight += is_counted(row) ? weights[row] : 0;
  return weight > 0 ? weight / std::accumulate(weights.begin(), weights.end(), 0.0) : 0;
}

// Omits the changed constants of `centers` from `factors`, and returns whether there were any.
bool omit_changed_constants(Float64MatrixView centers, Float64MatrixView others, ColumnFactors& factors) {
  const std::vector<std::size_t> columns =
      find_changed_constants(scale_columns(centers, factors), scale_columns(others, factors));
  for (const std::size_t column : columns) factors[column] = 0;
  return !columns.empty();
}

// Omits the columns that have become constant, and returns true, if the other columns tell the earlier segments apart.
bool omit_new_constants(Float64MatrixView previous, Float64MatrixView centers, ColumnFactors& factors) {
  ColumnFactors remaining = factors;
  if (!omit_changed_constants(centers, previous, remaining) ||
      kMaxCostRatio * std::ranges::min(find_neighbor_costs(scale_columns(previous, remaining))) <=
          std::ranges::min(find_neighbor_costs(scale_columns(centers, remaining)))) {
    return false;
  }
  factors = std::move(remaining);
  return true;
}

// Returns whether `centers_if_standardized` fit the rows almost as well as `centers`, and better than earlier.centers.
bool is_already_standardized(WeightedView rows, const EarlierSegments& earlier, Float64MatrixView centers) {
  if (earlier.centers_if_standardized.get_row_count() == 0) return false;
  const auto find_median_cost = [&](Float64MatrixView candidates) {
    const ColumnFactors factors(centers.dimension, 1);
    return Labeling(rows, candidates, find_labels(rows.points, candidates, factors), factors).find_median_cost();
  };
  const double cost = find_median_cost(earlier.centers_if_standardized);
  return cost < 0.9 * find_median_cost(earlier.centers) && cost <= 1.5 * find_median_cost(centers);
}

// Returns the share of the weight for which noise decides whether the label is kept, if each row lay on its new center.
// As in a coreset, the weighted sum of squared errors is divided equally among the rows.
double simulate_uncertain_share(WeightedView rows, const RowLabels& ids, Float64MatrixView previous,
                                Float64MatrixView ordered, const ColumnFactors& factors, double noise_cost) {
  if (noise_cost == 0) return 0;
  const std::size_t stride = ids.size() / kSimulatedRowCount + 1;
  const std::size_t sample_size = ids.size() / stride;
  const double total_weight = std::accumulate(rows.weights.begin(), rows.weights.end(), 0.0);
  const double value_noise_cost = noise_cost * total_weight / static_cast<double>(ids.size() * ordered.dimension);
  Matrix points(2 * sample_size, ordered.dimension);  // Each row without and with noise.
  run_parallel(sample_size, [&](std::size_t index) {
    const std::size_t row = index * stride;
    RandomStream random{row};
    const double deviation = rows.weights[row] > 0 ? std::sqrt(value_noise_cost / rows.weights[row]) : 0;
    for (auto [exact_value, noisy_value, center_value] :
         std::views::zip(points.get_row(2 * index), points.get_row(2 * index + 1), ordered.get_row(ids[row]))) {
      exact_value = static_cast<float>(center_value);
      noisy_value = static_cast<float>(center_value + std::min(deviation, kMaxNoiseDeviation) * random.draw_normal());
    }
  });
  const RowLabels labels = find_labels(points, previous, factors);
  double weight = 0;
  for (std::size_t index = 0; index < sample_size; ++index) {
    const std::uint32_t id = ids[index * stride];
    if ((labels[2 * index] == id) != (labels[2 * index + 1] == id)) weight += rows.weights[index * stride];
  }
  return weight * static_cast<double>(stride) / total_weight;
}

SegmentMatching match_known_segments(WeightedRows rows, EarlierSegments earlier, Float64MatrixView centers,
                                     double noise_cost) {
  const std::vector<std::uint32_t> erased_ids = std::exchange(earlier.erased_ids, {});
  // The known IDs come first, and then the erased and the new ones. A series may have fewer centers than before.
  std::vector ids(std::from_range, std::views::iota(0UZ, centers.row_count));
  const auto earlier_ids = std::span(ids).first(std::min(centers.row_count, earlier.centers.get_row_count()));
  const auto listed_ids = std::ranges::stable_partition(
      earlier_ids, [&](std::size_t id) { return !std::ranges::binary_search(erased_ids, id); });
  const auto known_ids = earlier_ids.first(earlier_ids.size() - listed_ids.size());
  SegmentMatching matching{.order = ids};
  if (!known_ids.empty()) {
    for (Float64Matrix* matrix : {&earlier.centers, &earlier.centers_if_standardized}) {
      if (matrix->get_row_count() > 0) *matrix = gather_rows<double>(*matrix, known_ids);
    }
    matching = match_segments(std::move(rows), std::move(earlier), centers, noise_cost);
  }
  const std::vector<std::size_t> order = matching.order;
  for (const auto [id, center] : std::views::zip(ids, order)) matching.order[id] = center;
  for (std::uint32_t& id : matching.relocated_ids) id = ids[id];
  matching.relocated_ids.append_range(listed_ids);
  std::ranges::sort(matching.relocated_ids);
  // The rows of the erased centers have no known earlier label.
  matching.changed_row_share.reset();
  return matching;
}

}  // namespace

SegmentMatching match_segments(WeightedRows rows, EarlierSegments earlier, Float64MatrixView unscaled_centers,
                               double noise_cost) {
  if (!earlier.erased_ids.empty())
    return match_known_segments(std::move(rows), std::move(earlier), unscaled_centers, noise_cost);
  if (std::ranges::equal(earlier.centers.get_view().get_values(), unscaled_centers.get_values()) &&
      std::ranges::all_of(earlier.column_factors, [](double factor) { return factor == 1; })) {
    return {.order = {std::from_range, std::views::iota(0UZ, unscaled_centers.row_count)}, .changed_row_share = 0};
  }
  const double scale = compute_value_scale(find_max_row_magnitude(rows.points));
  rows.points = rows.points.scale_rows(scale);
  earlier.centers = scale_centers(earlier.centers, scale);
  earlier.centers_if_standardized = scale_centers(earlier.centers_if_standardized, scale);
  const Float64MatrixView previous = earlier.centers;
  const Float64Matrix centers = scale_centers(unscaled_centers, scale);
  const RowLabels labels = find_nearest_centers(rows.points, centers).labels;

  // Each column has the larger of its two scales, since a smaller one would amplify the rows' quantization noise.
  earlier.column_factors.resize(previous.dimension, 1);
  ColumnFactors factors = earlier.column_factors;
  for (double& factor : factors) factor = std::min(factor, 1.0);
  factors = normalize_factors(factors);
  const ColumnFactors all_factors = factors;
  omit_changed_constants(previous, centers, factors);
  std::optional<LabelOverlap> comparison(std::in_place, rows, previous, centers, labels, factors, all_factors);
  // If most rows are described with such a column, the earlier centers that differ in it may have lost their rows.
  const bool has_new_constants = !comparison->is_valid() && omit_new_constants(previous, centers, factors);
  if (has_new_constants) comparison.emplace(rows, previous, centers, labels, factors, all_factors);
  const LabelOverlap& overlap = *comparison;
  SegmentMatching matching = overlap.match_labels();

  if (const bool is_standardized = is_already_standardized(rows, earlier, centers);
      is_standardized || !overlap.is_valid()) {
    const std::array columns = overlap.find_mismatch_columns();
    std::vector<double> sizes(centers.get_row_count());
    for (const auto [label, weight] : std::views::zip(labels, rows.weights)) sizes[label] += weight;
    for (const std::size_t column : columns) {
      const std::optional<double> shift =
          find_majority_shift({scale_columns(previous, factors), earlier.sizes},
                              {scale_columns(centers.get_view(), factors), sizes}, column);
      if (!shift || is_standardized || factors[column] == 0) continue;
      Float64Matrix shifted(previous);
      for (std::size_t id = 0; id < previous.row_count; ++id) shifted.get_row(id)[column] += *shift / factors[column];
      const LabelOverlap advanced(rows, shifted, centers, labels, factors, all_factors);
      if (advanced.is_valid()) return advanced.match_labels();
    }
    SegmentMismatch mismatch{columns.front(), is_standardized};
    // The other columns prove no ID, but give the best order if they pass the check.
    for (const std::size_t column : columns) {
      ColumnFactors remaining = factors;
      remaining[column] = 0;
      const LabelOverlap partial(rows, previous, centers, labels, remaining, all_factors);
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

  ColumnFactors& exact_factors = earlier.column_factors;
  // An omitted column counts too: a new scale can flatten one that decided the earlier labels.
  const double max_factor = std::ranges::max(exact_factors);
  for (auto [exact_factor, factor] : std::views::zip(exact_factors, factors))
    exact_factor = factor > 0 ? exact_factor : 0;
  const bool is_too_coarse = earlier.mean_cost > 0 && noise_cost * max_factor * max_factor > earlier.mean_cost;
  if (has_new_constants || is_too_coarse) return matching;
  exact_factors = normalize_factors(exact_factors);
  std::vector<std::uint32_t> center_ids(matching.order.size());
  for (const auto [id, center] : std::views::enumerate(matching.order)) center_ids[center] = id;
  RowLabels ids = labels;
  for (std::uint32_t& id : ids) id = center_ids[id];
  if (simulate_uncertain_share(rows, ids, previous, gather_rows<double>(centers, matching.order), exact_factors,
                               noise_cost * scale * scale) > kMaxUncertainShare) {
    return matching;
  }
  const RowLabels before =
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

}  // namespace coreset
