#include "algorithm/clusters/float64_centers.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <map>
#include <ranges>
#include <utility>

#include "algorithm/clusters/cluster_groups.h"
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

template <typename T>
double sum_squared_differences(std::span<const T> row, std::span<const double> center) {
  return sum_terms(row.size(), [&](std::size_t column) {
    const double difference = row[column] - center[column];
    return difference * difference;
  });
}

std::size_t find_widest_column(MatrixView rows) {
  std::vector<float> minima(rows.dimension, std::numeric_limits<float>::max());
  std::vector<float> maxima(rows.dimension, std::numeric_limits<float>::lowest());
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    std::ranges::transform(minima, rows.get_row(row), minima.begin(), std::ranges::min);
    std::ranges::transform(maxima, rows.get_row(row), maxima.begin(), std::ranges::max);
  }
  std::ranges::transform(maxima, minima, maxima.begin(), std::minus());
  return std::ranges::max_element(maxima) - maxima.begin();
}

// Orders indexes by the value of one column. Separate clusters each have a frame, and without this index every frame
// would be compared with every center.
class ColumnIndex {
 public:
  explicit ColumnIndex(MatrixView centers) : column_(find_widest_column(centers)) {}

  void add_entry(std::span<const float> center, std::size_t index) { entries_.emplace(center[column_], index); }

  // Includes every entry whose float32 distance from `center` is at most `radius`.
  [[nodiscard]] auto list_near_entries(std::span<const float> center, double radius) const {
    const double margin = kRadiusFactor * radius + kMinRadius;
    return std::views::values(std::ranges::subrange(entries_.lower_bound(center[column_] - margin),
                                                    entries_.upper_bound(center[column_] + margin)));
  }

 private:
  std::size_t column_;
  std::multimap<double, std::size_t> entries_;
};

// Returns, in ascending order, the centers that may be within a radius of a frame's origin.
using CandidateFunction = std::function<std::vector<std::size_t>(double radius)>;

// Searches for `rows` among the centers that the triangle inequality does not exclude.
void search_frame(MatrixView points, std::span<const std::size_t> rows, Float64MatrixView centers,
                  std::span<const float> origin, const CandidateFunction& list_candidates, Assignment& assignment) {
  const Matrix translated_rows = gather_translated_rows(points, rows, origin);
  double radius = 0;
  for (const std::size_t row : rows) {
    radius = std::max(radius, std::sqrt(double{compute_squared_distance(points.get_row(row), origin)}) +
                                  std::sqrt(double{assignment.costs[row]}));
  }
  const std::vector<std::size_t> candidates = list_candidates(kRadiusFactor * radius + kMinRadius);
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
  ColumnIndex frame_index(centers);
  for (std::size_t center = 0; center < centers.row_count; ++center) {
    const std::span<const float> values = centers.get_row(center);
    const auto is_near = [&](std::size_t frame) {
      return compute_squared_distance(values, centers.get_row(frames.origin_indexes[frame])) <= max_costs[center];
    };
    // A center without a limit takes the first frame, and need not list the others.
    std::size_t first_frame = center > 0 && is_near(0) ? 0 : frames.origin_indexes.size();
    if (first_frame > 0) {
      for (const std::size_t frame : frame_index.list_near_entries(values, std::sqrt(max_costs[center]))) {
        if (frame < first_frame && is_near(frame)) first_frame = frame;
      }
    }
    frames.frame_indexes.push_back(static_cast<std::uint32_t>(first_frame));
    if (first_frame < frames.origin_indexes.size()) continue;
    frames.origin_indexes.push_back(center);
    frame_index.add_entry(values, first_frame);
  }
  return frames;
}

double compute_float64_cost(std::span<const float> row, std::span<const double> center) {
  return sum_squared_differences(row, center);
}

double compute_float64_cost(std::span<const double> row, std::span<const double> center) {
  return sum_squared_differences(row, center);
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
  const double max_rounding_error = kRadiusFactor * std::ranges::max(rounding_errors);
  ColumnIndex center_index(rounded_centers);
  for (std::size_t center = 0; center < centers.row_count; ++center)
    center_index.add_entry(rounded_centers.get_row(center), center);
  run_parallel(frames.origin_indexes.size(), [&](std::size_t frame) {
    const std::span<const float> origin = rounded_centers.get_row(frames.origin_indexes[frame]);
    const auto list_candidates = [&](double radius) {
      std::vector<std::size_t> candidates;
      for (const std::size_t center : center_index.list_near_entries(origin, radius + max_rounding_error)) {
        const double distance = std::sqrt(double{compute_squared_distance(rounded_centers.get_row(center), origin)});
        if (distance - kRadiusFactor * rounding_errors[center] <= radius) candidates.push_back(center);
      }
      std::ranges::sort(candidates);
      return candidates;
    };
    const std::span<const std::size_t> rows = frame_rows.get_items(frame);
    run_parallel_blocks(rows.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
      search_frame(points, rows.subspan(begin, end - begin), centers, origin, list_candidates, assignment);
    });
  });
}

Assignment find_nearest_centers(MatrixView points, Float64MatrixView centers) {
  Assignment assignment = find_nearest_centers(points, convert_matrix<float>(centers));
  correct_assignment(points, centers, assignment);
  return assignment;
}

}  // namespace coreset
