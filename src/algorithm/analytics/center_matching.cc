#include "algorithm/analytics/center_matching.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "algorithm/analytics/constant_columns.h"
#include "algorithm/analytics/greedy_pairing.h"
#include "algorithm/clusters/center_arithmetic.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "base/random.h"
#include "base/value_scale.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

// A round pairs about half of the remaining centers, but on a chain of growing gaps only one. pair_closest_rows pairs
// the rest.
constexpr std::size_t kMaxRoundCount = 32;
// The largest scaled magnitude. More noise, on a row of tiny weight, could overflow float32 distances.
constexpr double kMaxNoiseDeviation = 0x1p45;

std::vector<std::uint32_t> find_float32_labels(Float64MatrixView queries, Float64MatrixView targets,
                                               double value_scale) {
  const auto scale_rows = [&](Float64MatrixView source) {
    Matrix rows = convert_matrix<float>(source);
    scale_values(rows.get_mutable_view(), value_scale);
    return rows;
  };
  const Assignment assignment = find_nearest_centers(scale_rows(queries), scale_rows(targets));
  return {assignment.labels.begin(), assignment.labels.end()};
}

// Compares all pairs, because the kernels take only float32 queries. Ties go to the lowest label.
std::vector<std::uint32_t> find_float64_labels(Float64MatrixView queries, Float64MatrixView targets) {
  std::vector<std::uint32_t> labels(queries.row_count);
  run_parallel(queries.row_count, [&](std::size_t index) {
    const std::span<const double> query = queries.get_row(index);
    double min_cost = std::numeric_limits<double>::infinity();
    for (std::uint32_t label = 0; label < targets.row_count; ++label) {
      const double cost = compute_float64_cost(query, targets.get_row(label));
      if (cost >= min_cost) continue;
      min_cost = cost;
      labels[index] = label;
    }
  });
  return labels;
}

template <typename T>
BasicMatrix<T> scale_columns(BasicMatrix<T> matrix, std::span<const double> column_factors, double divisor = 1) {
  for (std::size_t row = 0; row < matrix.get_row_count(); ++row) {
    for (auto [value, factor] : std::views::zip(matrix.get_row(row), column_factors))
      value = static_cast<T>(value * (factor / divisor));
  }
  return matrix;
}

Assignment find_scaled_nearest_centers(Matrix points, Float64MatrixView centers,
                                       std::span<const double> column_factors) {
  // Only the factors' ratios matter, and none above 1 keeps the distances within float32.
  const double max_factor = column_factors.empty() ? 1 : std::ranges::max(column_factors);
  return find_nearest_centers(scale_columns(std::move(points), column_factors, max_factor),
                              scale_columns(Float64Matrix(centers), column_factors, max_factor));
}

double compute_changed_share(std::span<const double> weights, const Assignment& before, const Assignment& after) {
  double changed_weight = 0;
  for (std::size_t row = 0; row < weights.size(); ++row)
    changed_weight += before.labels[row] == after.labels[row] ? 0 : weights[row];
  return changed_weight > 0 ? changed_weight / std::accumulate(weights.begin(), weights.end(), 0.0) : 0;
}

// Returns a function that finds each query's nearest target, for rows of `previous` and `centers`.
auto make_label_finder(Float64MatrixView previous, Float64MatrixView centers) {
  float max_magnitude = 0;
  for (const Float64MatrixView rows : {previous, centers}) {
    for (const double value : rows.get_values())
      max_magnitude = std::max(max_magnitude, std::abs(static_cast<float>(value)));
  }
  const double value_scale = compute_value_scale(max_magnitude);
  const bool needs_float64 = !is_float32(centers);
  return [=](Float64MatrixView queries, Float64MatrixView targets) {
    return needs_float64 ? find_float64_labels(queries, targets) : find_float32_labels(queries, targets, value_scale);
  };
}

Float64Matrix clear_columns(Float64Matrix rows, std::span<const std::size_t> columns) {
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    for (const std::size_t column : columns) rows.get_row(row)[column] = 0;
  }
  return rows;
}

// Returns each ID's previous size times the median growth of all IDs. Without `previous_sizes`, all were equal.
std::vector<double> predict_sizes(std::span<const double> previous_sizes, std::span<const double> max_sizes) {
  std::vector<double> sizes(std::from_range, previous_sizes);
  sizes.resize(max_sizes.size(), 1);
  std::vector<double> ratios;
  for (const auto [size, max_size] : std::views::zip(sizes, max_sizes)) {
    if (size > 0 && max_size > 0) ratios.push_back(max_size / size);
  }
  if (ratios.empty()) return sizes;
  std::ranges::sort(ratios);
  for (double& size : sizes) size *= ratios[(ratios.size() - 1) / 2];
  return sizes;
}

// Returns `previous`, whose rows agree in `constant_columns`, with each row's values there taken from its successor.
// An ID's candidates are the `centers` whose nearest previous center it is, which those columns cannot affect. Its
// successor is the closest that does not hold late rows, or else the nearest of all `centers` in the other columns.
Float64Matrix align_to_successors(Float64Matrix previous, std::span<const double> previous_sizes,
                                  Float64MatrixView centers, std::span<const double> sizes, double spread,
                                  std::span<const std::size_t> constant_columns,
                                  std::span<const double> column_factors) {
  if (constant_columns.empty()) return previous;
  const Float64Matrix projected_previous = clear_columns(previous, constant_columns);
  const Float64Matrix projected_centers = clear_columns(Float64Matrix(centers), constant_columns);
  const auto find_labels = make_label_finder(projected_previous, projected_centers);
  std::vector<std::uint32_t> successors = find_labels(projected_previous, projected_centers);
  const std::vector<std::uint32_t> nearest_ids = find_labels(projected_centers, projected_previous);
  std::vector<double> projected_distances;
  std::vector<double> max_sizes(successors.size());
  // Of the candidates that continue the ID's segment in the other columns.
  std::vector<double> max_near_sizes(successors.size());
  for (const auto [center, id] : std::views::enumerate(nearest_ids)) {
    projected_distances.push_back(
        std::sqrt(compute_float64_cost(projected_centers.get_row(center), projected_previous.get_row(id))));
    max_sizes[id] = std::max(max_sizes[id], sizes[center]);
    if (2 * projected_distances[center] <= spread) max_near_sizes[id] = std::max(max_near_sizes[id], sizes[center]);
  }
  // Rows beyond an ID's predicted size are new, and do not show whether the previous segments have shifted.
  const std::vector<double> predicted_sizes = predict_sizes(previous_sizes, max_sizes);
  std::vector<double> capped_sizes;
  for (const auto [id, size] : std::views::zip(nearest_ids, sizes))
    capped_sizes.push_back(std::min(size, predicted_sizes[id]));
  const std::vector<ColumnShift> segment_shifts = measure_column_shifts(previous.get_row(0), centers, capped_sizes);
  const std::vector<ColumnShift> row_shifts = measure_column_shifts(previous.get_row(0), centers, sizes);
  const double min_center_distance = find_min_center_distance(scale_columns(previous, column_factors));
  const auto is_late = [&](std::size_t center, std::span<const ColumnShift> shifts) {
    return std::ranges::any_of(constant_columns, [&](std::size_t column) {
      const double shift = std::abs(centers.get_row(center)[column] - previous.get_row(0)[column]);
      return column_factors[column] * (shifts[column].median - shift) > min_center_distance;
    });
  };
  const auto is_behind_most_segments = [&](std::size_t center) {
    return is_late(center, row_shifts) && is_late(center, segment_shifts);
  };
  std::vector<double> min_shifted_distances(successors.size(), std::numeric_limits<double>::infinity());
  for (const auto [center, id] : std::views::enumerate(nearest_ids)) {
    if (!is_behind_most_segments(center))
      min_shifted_distances[id] = std::min(min_shifted_distances[id], projected_distances[center]);
  }
  std::vector<double> min_distances(successors.size(), std::numeric_limits<double>::infinity());
  for (std::uint32_t center = 0; center < centers.row_count; ++center) {
    const std::uint32_t id = nearest_ids[center];
    // The less shows that the constant has advanced, the fewer larger candidates are the same segment and not a new
    // one.
    double expected_size = previous_sizes.empty() ? 0 : std::min(max_near_sizes[id], predicted_sizes[id]);
    if (is_late(center, row_shifts)) expected_size = max_near_sizes[id];
    if (is_behind_most_segments(center)) expected_size = max_sizes[id];
    if (!previous_sizes.empty()) expected_size = std::min(expected_size, previous_sizes[id]);
    if (2 * sizes[center] < expected_size) continue;
    // A center with the late rows of several segments lies between them.
    if (is_behind_most_segments(center) && projected_distances[center] > min_shifted_distances[id] + spread) continue;
    double squared_shift = 0;
    for (const std::size_t column : constant_columns) {
      const double difference = centers.get_row(center)[column] - previous.get_row(id)[column];
      squared_shift += difference * difference;
    }
    // A sum of squares would multiply the noise in the constant columns by the shift.
    const double distance = std::sqrt(squared_shift) + projected_distances[center];
    if (distance >= min_distances[id]) continue;
    min_distances[id] = distance;
    successors[id] = center;
  }
  for (std::size_t id = 0; id < successors.size(); ++id) {
    for (const std::size_t column : constant_columns)
      previous.get_row(id)[column] = centers.get_row(successors[id])[column];
  }
  return previous;
}

}  // namespace

CenterAlignment align_previous_centers(Float64Matrix previous, std::span<const double> previous_sizes,
                                       Float64MatrixView centers, std::span<const double> sizes, double cost,
                                       std::vector<double> column_factors) {
  column_factors.resize(centers.dimension, 1);
  const double spread = std::sqrt(cost / std::accumulate(sizes.begin(), sizes.end(), 0.0));
  const auto align_centers = [&](Float64Matrix source, std::span<const double> source_sizes, Float64MatrixView targets,
                                 std::span<const double> target_sizes) -> CenterAlignment {
    const std::vector<std::size_t> columns =
        find_changed_constants(source, measure_column_shifts(source.get_row(0), targets, target_sizes), column_factors);
    return {.centers = align_to_successors(std::move(source), source_sizes, targets, target_sizes, spread, columns,
                                           column_factors),
            .constant_columns = columns};
  };
  const InlierCenters inliers = find_inlier_centers(previous, previous_sizes, centers, sizes);
  if (inliers.previous_ids.size() > 1 && inliers.previous_ids.size() < previous.get_row_count() &&
      !inliers.center_indexes.empty()) {
    const auto gather_sizes = [](std::span<const double> all_sizes, std::span<const std::size_t> indexes) {
      std::vector<double> selected_sizes;
      if (all_sizes.empty()) return selected_sizes;
      for (const std::size_t index : indexes) selected_sizes.push_back(all_sizes[index]);
      return selected_sizes;
    };
    const CenterAlignment alignment = align_centers(
        gather_rows<double>(previous, inliers.previous_ids), gather_sizes(previous_sizes, inliers.previous_ids),
        gather_rows<double>(centers, inliers.center_indexes), gather_sizes(sizes, inliers.center_indexes));
    // Unless most segments reappear at the new value, its rows are new segments.
    const std::vector<std::uint32_t> labels = make_label_finder(alignment.centers, centers)(alignment.centers, centers);
    std::size_t advanced_count = 0;
    for (const auto [index, label] : std::views::enumerate(labels)) {
      const std::span<const double> center = alignment.centers.get_row(index);
      const bool has_advanced = std::ranges::all_of(inliers.constants, [&](const ConstantChange& change) {
        return std::abs(center[change.column] - change.value) < std::abs(center[change.column] - change.previous_value);
      });
      if (has_advanced && compute_float64_cost(center, centers.get_row(label)) <= spread * spread) ++advanced_count;
    }
    if (2 * advanced_count > inliers.previous_ids.size()) {
      for (const auto [index, id] : std::views::enumerate(inliers.previous_ids))
        std::ranges::copy(alignment.centers.get_row(index), previous.get_row(id).begin());
      return {.centers = std::move(previous), .has_outliers = true};
    }
  }
  return align_centers(std::move(previous), previous_sizes, centers, sizes);
}

CenterMatching match_centers(Float64MatrixView previous, Float64MatrixView centers) {
  const auto find_labels = make_label_finder(previous, centers);
  const std::size_t unmatched = centers.row_count;
  CenterMatching matching{.order = std::vector<std::size_t>(centers.row_count, unmatched)};
  std::vector<bool> is_taken(centers.row_count);
  std::vector<std::size_t> open_ids(previous.row_count);
  std::vector<std::size_t> open_centers(centers.row_count);
  std::ranges::iota(open_ids, 0);
  std::ranges::iota(open_centers, 0);

  const auto pair_center = [&](std::size_t id, std::size_t center) {
    matching.order[id] = center;
    is_taken[center] = true;
  };
  const auto close_pairs = [&] {
    std::erase_if(open_ids, [&](std::size_t id) { return matching.order[id] != unmatched; });
    std::erase_if(open_centers, [&](std::size_t center) { return is_taken[center]; });
  };
  // Pairs the open IDs and centers that are each other's nearest among `ids` and `candidates`.
  const auto pair_nearest = [&](const std::vector<std::size_t>& ids, const std::vector<std::size_t>& candidates) {
    if (open_ids.empty()) return;
    const auto forward = find_labels(gather_rows<double>(previous, open_ids), gather_rows<double>(centers, candidates));
    const auto backward = find_labels(gather_rows<double>(centers, open_centers), gather_rows<double>(previous, ids));
    std::vector<std::size_t> nearest_ids(centers.row_count, unmatched);
    for (std::size_t index = 0; index < open_centers.size(); ++index)
      nearest_ids[open_centers[index]] = ids[backward[index]];
    for (std::size_t index = 0; index < open_ids.size(); ++index) {
      if (nearest_ids[candidates[forward[index]]] == open_ids[index])
        pair_center(open_ids[index], candidates[forward[index]]);
    }
    close_pairs();
  };

  const std::vector<std::size_t> all_ids = open_ids;
  const std::vector<std::size_t> all_centers = open_centers;
  for (const std::size_t id : all_ids) {
    if (std::ranges::equal(previous.get_row(id), centers.get_row(id))) pair_center(id, id);
  }
  close_pairs();
  // Then the centers are in their previous order, and a relocated one has the index of the center that it replaces.
  const bool is_ordered = 2 * open_ids.size() <= all_ids.size();
  pair_nearest(all_ids, all_centers);
  matching.relocated_ids.assign(open_ids.begin(), open_ids.end());
  for (const std::size_t id : open_ids) {
    if (is_ordered && !is_taken[id]) pair_center(id, id);
  }
  close_pairs();
  for (std::size_t round = 1; round < kMaxRoundCount; ++round) pair_nearest(open_ids, open_centers);
  const std::vector<std::size_t> indexes =
      pair_closest_rows(gather_rows<double>(previous, open_ids), gather_rows<double>(centers, open_centers));
  for (const auto [id, index] : std::views::zip(open_ids, indexes)) pair_center(id, open_centers[index]);
  close_pairs();
  auto next_center = open_centers.begin();
  for (std::size_t& center : matching.order) {
    if (center == unmatched) center = *next_center++;
  }
  return matching;
}

CenterMatching match_scaled_centers(Float64MatrixView previous, Float64MatrixView centers,
                                    std::span<const double> column_factors) {
  return match_centers(scale_columns(Float64Matrix(previous), column_factors),
                       scale_columns(Float64Matrix(centers), column_factors));
}

double find_min_center_distance(Float64MatrixView centers) {
  std::vector<double> min_costs(centers.row_count, std::numeric_limits<double>::infinity());
  run_parallel(centers.row_count, [&](std::size_t row) {
    for (std::size_t other_row = 0; other_row < row; ++other_row) {
      const double cost = compute_float64_cost(centers.get_row(row), centers.get_row(other_row));
      if (cost > 0) min_costs[row] = std::min(min_costs[row], cost);
    }
  });
  return std::sqrt(std::ranges::min(min_costs));
}

double measure_changed_share(const WeightedPoints& rows, Float64MatrixView previous, Float64MatrixView centers,
                             std::span<const double> column_factors) {
  return compute_changed_share(rows.weights, find_scaled_nearest_centers(rows.points, previous, column_factors),
                               find_nearest_centers(rows.points, centers));
}

double measure_float64_changed_share(const WeightedPoints& rows, Float64MatrixView previous, Float64MatrixView centers,
                                     std::span<const double> column_factors) {
  const std::vector<std::uint32_t> labels =
      find_float64_labels(scale_columns(convert_matrix<double>(rows.points.get_view()), column_factors),
                          scale_columns(Float64Matrix(previous), column_factors));
  return compute_changed_share(rows.weights, {.labels = {labels.begin(), labels.end()}},
                               find_nearest_centers(rows.points, centers));
}

double simulate_relabeled_share(const WeightedPoints& rows, Float64MatrixView centers, double noise_cost,
                                std::span<const double> column_factors) {
  if (noise_cost == 0) return 0;
  const Assignment before = find_scaled_nearest_centers(rows.points, centers, column_factors);
  Matrix points(rows.weights.size(), centers.dimension);
  const double value_noise_cost = noise_cost / static_cast<double>(rows.weights.size() * centers.dimension);
  run_parallel(rows.weights.size(), [&](std::size_t row) {
    RandomStream random{row};
    const double deviation = rows.weights[row] > 0 ? std::sqrt(value_noise_cost / rows.weights[row]) : 0;
    for (auto [value, center_value] : std::views::zip(points.get_row(row), centers.get_row(before.labels[row])))
      value = static_cast<float>(center_value + std::min(deviation, kMaxNoiseDeviation) * random.draw_normal());
  });
  return compute_changed_share(rows.weights, before,
                               find_scaled_nearest_centers(std::move(points), centers, column_factors));
}

double measure_changed_cost_share(WeightedPoints rows, Float64MatrixView previous, Float64MatrixView centers) {
  const Assignment assignment = find_nearest_centers(rows.points, centers);
  for (std::size_t row = 0; row < rows.weights.size(); ++row) rows.weights[row] *= assignment.costs[row];
  return measure_changed_share(rows, previous, centers);
}

}  // namespace coreset
