#include "algorithm/analytics/center_matching.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "algorithm/analytics/constant_columns.h"
#include "algorithm/clusters/center_arithmetic.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "base/random.h"
#include "base/value_scale.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

// A round pairs about half of the remaining centers, but on a chain of growing gaps only one.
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

}  // namespace

Float64Matrix align_to_successors(Float64Matrix previous, std::span<const double> previous_sizes,
                                  Float64MatrixView centers, std::span<const double> sizes,
                                  std::span<const std::size_t> constant_columns, std::vector<double> column_factors) {
  if (constant_columns.empty()) return previous;
  const Float64Matrix projected_previous = clear_columns(previous, constant_columns);
  const Float64Matrix projected_centers = clear_columns(Float64Matrix(centers), constant_columns);
  const auto find_labels = make_label_finder(projected_previous, projected_centers);
  std::vector<std::uint32_t> successors = find_labels(projected_previous, projected_centers);
  const std::vector<std::uint32_t> nearest_ids = find_labels(projected_centers, projected_previous);
  std::vector<double> expected_sizes(successors.size());
  for (const auto [id, size] : std::views::zip(nearest_ids, sizes))
    expected_sizes[id] = std::max(expected_sizes[id], size);
  for (auto [expected_size, previous_size] : std::views::zip(expected_sizes, previous_sizes))
    expected_size = std::min(expected_size, previous_size);
  // If most rows still have a column's previous value, a center that has shifted in it is a new segment.
  const std::vector<ColumnShift> shifts = measure_column_shifts(previous.get_row(0), centers, sizes);
  column_factors.resize(centers.dimension, 1);
  const double min_center_distance = find_min_center_distance(scale_columns(previous, column_factors));
  const auto is_late = [&](std::uint32_t center) {
    return std::ranges::any_of(constant_columns, [&](std::size_t column) {
      const double shift = std::abs(centers.get_row(center)[column] - previous.get_row(0)[column]);
      return column_factors[column] * (shifts[column].median - shift) > min_center_distance;
    });
  };
  std::vector<double> min_distances(successors.size(), std::numeric_limits<double>::infinity());
  for (std::uint32_t center = 0; center < centers.row_count; ++center) {
    const std::uint32_t id = nearest_ids[center];
    // A few late rows with the previous constant must not take the ID from the rest of their segment.
    if (2 * sizes[center] < expected_sizes[id] && is_late(center)) continue;
    double squared_shift = 0;
    for (const std::size_t column : constant_columns) {
      const double difference = centers.get_row(center)[column] - previous.get_row(id)[column];
      squared_shift += difference * difference;
    }
    // A sum of squares would multiply the noise in the constant columns by the shift.
    const double distance = std::sqrt(squared_shift) + std::sqrt(compute_float64_cost(projected_centers.get_row(center),
                                                                                      projected_previous.get_row(id)));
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
  auto next_center = open_centers.begin();
  for (std::size_t& center : matching.order) {
    if (center == unmatched) center = *next_center++;
  }
  return matching;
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
