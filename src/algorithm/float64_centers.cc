#include "algorithm/float64_centers.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <utility>

#include "algorithm/cluster_groups.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "codec/ordered_sum.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

// A cluster's squared distance from its origin, over its mean cost. Translation rounds to 2^-24 of that distance.
constexpr double kMaxOriginCostRatio = 0x1p12;
// Covers the rounding errors of float32 distances, and their underflow.
constexpr double kRadiusFactor = 1.01;
constexpr double kMinRadius = 1e-17;
constexpr std::size_t kBlockRowCount = 4096;

template <typename T>
Matrix gather_translated_rows(BasicMatrixView<const T> source, std::span<const std::size_t> row_indexes,
                              std::span<const float> origin) {
  Matrix rows(row_indexes.size(), source.dimension);
  for (std::size_t index = 0; index < row_indexes.size(); ++index) {
    std::ranges::transform(source.get_row(row_indexes[index]), origin, rows.get_row(index).begin(),
                           [](T value, float shift) { return static_cast<float>(value - shift); });
  }
  return rows;
}

// Searches for `rows` among the centers that the triangle inequality does not exclude.
void search_frame(MatrixView points, std::span<const std::size_t> rows, Float64MatrixView centers,
                  std::span<const float> origin, std::span<const double> min_distances, Assignment& assignment) {
  const Matrix translated_rows = gather_translated_rows(points, rows, origin);
  double radius = 0;
  for (const std::size_t row : rows) {
    radius = std::max(radius, std::sqrt(double{compute_squared_distance(points.get_row(row), origin)}) +
                                  std::sqrt(double{assignment.costs[row]}));
  }
  std::vector<std::size_t> candidates;
  for (std::size_t center = 0; center < centers.row_count; ++center) {
    if (min_distances[center] <= kRadiusFactor * radius + kMinRadius) candidates.push_back(center);
  }
  const Assignment nearest = find_nearest_centers(translated_rows, gather_translated_rows(centers, candidates, origin));
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const auto label = static_cast<std::uint32_t>(candidates[nearest.labels[index]]);
    const std::size_t row = rows[index];
    if (label == assignment.labels[row]) continue;
    const auto cost = static_cast<float>(compute_float64_cost(points.get_row(row), centers.get_row(label)));
    if (std::pair(cost, label) > std::pair(assignment.costs[row], assignment.labels[row])) continue;
    assignment.labels[row] = label;
    assignment.costs[row] = cost;
  }
}

}  // namespace

bool is_float32(Float64MatrixView centers) {
  return std::ranges::all_of(centers.get_values(), [](double value) { return static_cast<float>(value) == value; });
}

Float64Matrix add_origins(MatrixView origins, MatrixView offsets) {
  Float64Matrix centers = convert_matrix<double>(offsets);
  const std::span<double> values = centers.get_mutable_view().get_values();
  std::ranges::transform(values, origins.get_values(), values.begin(), std::plus());
  return centers;
}

Matrix subtract_origins(Float64MatrixView centers, MatrixView origins) {
  Matrix offsets(centers.row_count, centers.dimension);
  std::ranges::transform(centers.get_values(), origins.get_values(), offsets.get_mutable_view().data,
                         [](double value, float origin) { return static_cast<float>(value - origin); });
  return offsets;
}

Frames group_centers(MatrixView centers, std::span<const double> max_costs) {
  Frames frames;
  for (std::size_t center = 0; center < centers.row_count; ++center) {
    const auto origin = std::ranges::find_if(frames.origin_indexes, [&](std::size_t index) {
      return compute_squared_distance(centers.get_row(center), centers.get_row(index)) <= max_costs[center];
    });
    frames.frame_indexes.push_back(static_cast<std::uint32_t>(origin - frames.origin_indexes.begin()));
    if (origin == frames.origin_indexes.end()) frames.origin_indexes.push_back(center);
  }
  return frames;
}

double compute_float64_cost(std::span<const float> row, std::span<const double> center) {
  return sum_terms(row.size(), [&](std::size_t column) {
    const double difference = row[column] - center[column];
    return difference * difference;
  });
}

void correct_assignment(MatrixView points, Float64MatrixView centers, Assignment& assignment) {
  if (is_float32(centers)) return;
  const ClusterRows clusters = group_rows_by_label(assignment.labels, centers.row_count);
  const Matrix rounded_centers = convert_matrix<float>(centers);
  std::vector<double> max_costs(centers.row_count, std::numeric_limits<double>::infinity());
  std::vector<double> rounding_errors(centers.row_count);
  run_parallel(centers.row_count, [&](std::size_t center) {
    rounding_errors[center] = std::sqrt(compute_float64_cost(rounded_centers.get_row(center), centers.get_row(center)));
    const std::span<const std::size_t> rows = clusters.get_items(center);
    double cost = 0;
    for (const std::size_t row : rows) {
      assignment.costs[row] = static_cast<float>(compute_float64_cost(points.get_row(row), centers.get_row(center)));
      cost += assignment.costs[row];
    }
    if (cost > 0) max_costs[center] = kMaxOriginCostRatio * cost / static_cast<double>(rows.size());
  });

  const Frames frames = group_centers(rounded_centers, max_costs);
  const ClusterRows frame_rows(frames.origin_indexes.size(), points.row_count, kBlockRowCount,
                               [&](std::size_t begin, std::size_t end, const auto& emit) {
                                 for (std::size_t row = begin; row < end; ++row) {
                                   if (assignment.costs[row] > 0)
                                     emit(frames.frame_indexes[assignment.labels[row]], row);
                                 }
                               });
  run_parallel(frames.origin_indexes.size(), [&](std::size_t frame) {
    const std::span<const float> origin = rounded_centers.get_row(frames.origin_indexes[frame]);
    std::vector<double> min_distances(centers.row_count);
    for (std::size_t center = 0; center < centers.row_count; ++center) {
      min_distances[center] = std::sqrt(double{compute_squared_distance(rounded_centers.get_row(center), origin)}) -
                              kRadiusFactor * rounding_errors[center];
    }
    const std::span<const std::size_t> rows = frame_rows.get_items(frame);
    run_parallel_blocks(rows.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
      search_frame(points, rows.subspan(begin, end - begin), centers, origin, min_distances, assignment);
    });
  });
}

Assignment find_nearest_centers(MatrixView points, Float64MatrixView centers) {
  Assignment assignment = find_nearest_centers(points, convert_matrix<float>(centers));
  correct_assignment(points, centers, assignment);
  return assignment;
}

}  // namespace coreset
