#include "model/predictor.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "base/value_scale.h"
#include "features/origin.h"
#include "features/row_values.h"
#include "kernels/nearest/nearest_so_far.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockValueCount = std::size_t{1} << 17U;
constexpr std::size_t kMaxBlockRowCount = 4096;
// The squared distances of larger scaled values could overflow float32.
constexpr float kMaxSearchedMagnitude = 0x1p50F;
// With at most this many values in all centers, computing every distance is faster than the index.
constexpr std::size_t kMaxExhaustiveValueCount = 256;
constexpr double kNan = std::numeric_limits<double>::quiet_NaN();

Model get_checked_model(Model model) {
  check_model(model);
  return model;
}

Float64Matrix convert_centers(Float64Matrix centers, std::span<const double> origin, double scale) {
  for (std::size_t center = 0; center < centers.get_row_count(); ++center) {
    const std::span<double> values = centers.get_row(center);
    for (std::size_t column = 0; column < values.size(); ++column)
      values[column] = (values[column] - origin[column]) * scale;
  }
  return centers;
}

// Holds consecutive rows transposed, so that each has one SIMD lane and a center is loaded once for all of them.
class RowTile {
 public:
  static constexpr std::size_t kRowCount = 32;
  using Lanes = std::array<double, kRowCount>;

  explicit RowTile(std::size_t dimension) : columns_(dimension) {}

  // Returns the number of rows that it loaded.
  template <typename T>
  std::size_t load_rows(BasicMatrixView<const T> rows, std::size_t first_row) {
    const std::size_t lane_count = std::min(kRowCount, rows.row_count - first_row);
    for (std::size_t column = 0; column < rows.dimension; ++column) {
      for (std::size_t lane = 0; lane < lane_count; ++lane)
        columns_[column][lane] = rows.get_row(first_row + lane)[column];
    }
    return lane_count;
  }

  [[nodiscard]] Lanes compute_costs(std::span<const double> center) const {
    Lanes sums{};
    for (std::size_t column = 0; column < center.size(); ++column) {
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kRowCount; ++lane) {
        const double difference = columns_[column][lane] - center[column];
        sums[lane] = std::fma(difference, difference, sums[lane]);
      }
    }
    return sums;
  }

 private:
  std::vector<Lanes> columns_;
};

template <typename T>
void search_in_float64(BasicMatrixView<const T> rows, Float64MatrixView centers, std::span<std::int64_t> labels) {
  RowTile tile(rows.dimension);
  for (std::size_t begin = 0; begin < rows.row_count; begin += RowTile::kRowCount) {
    const std::size_t lane_count = tile.load_rows(rows, begin);
    RowTile::Lanes min_costs = tile.compute_costs(centers.get_row(0));
    std::array<std::int64_t, RowTile::kRowCount> nearest{};
    for (std::size_t center = 1; center < centers.row_count; ++center) {
      const RowTile::Lanes costs = tile.compute_costs(centers.get_row(center));
      for (std::size_t lane = 0; lane < costs.size(); ++lane) {
        nearest[lane] = std::max(nearest[lane], costs[lane] < min_costs[lane] ? static_cast<std::int64_t>(center) : 0);
        min_costs[lane] = std::min(costs[lane], min_costs[lane]);
      }
    }
    std::copy_n(nearest.begin(), lane_count, &labels[begin]);
  }
}

// Returns the nearest of the centers `label` and `others`. It sums as RowTile does, so both give a row the same label.
template <typename T>
std::uint32_t break_tie(std::span<const T> row, Float64MatrixView centers, std::uint32_t label,
                        std::span<const std::uint32_t> others) {
  if (others.empty()) return label;
  const auto rank_center = [&](std::uint32_t center) {
    double cost = 0;
    for (std::size_t column = 0; column < row.size(); ++column) {
      const double difference = row[column] - centers.get_row(center)[column];
      cost = std::fma(difference, difference, cost);
    }
    return std::pair(cost, center);
  };
  std::pair nearest = rank_center(label);
  for (const std::uint32_t center : others) nearest = std::min(nearest, rank_center(center));
  return nearest.second;
}

}  // namespace

Predictor::Predictor(Model model)
    : model_(get_checked_model(std::move(model))),
      origin_(choose_origin(model_.centers.get_view())),
      scale_(
          compute_value_scale(find_max_magnitude(convert_centers(model_.centers, origin_, 1).get_view().get_values()))),
      has_raw_units_(scale_ == 1 && std::ranges::all_of(origin_, [](double value) { return value == 0; })),
      index_(convert_centers(model_.centers, origin_, scale_).get_view(), SearchAccuracy::kExact) {}

template <typename T, typename Body>
void Predictor::visit_blocks(const PredictorInput<T>& input, const Body& body) const {
  const std::size_t dimension = model_.centers.get_dimension();
  check_argument(input.rows.dimension == dimension, "the rows have dimension={}, expected {} as in the model",
                 input.rows.dimension, dimension);
  const std::size_t block_row_count = std::clamp<std::size_t>(kBlockValueCount / dimension, 1, kMaxBlockRowCount);
  run_parallel_blocks(input.rows.row_count, block_row_count, [&](std::size_t begin, std::size_t end) {
    const BasicMatrixView<const T> raw_rows = input.rows.slice_rows(begin, end - begin);
    const float max_magnitude = check_rows_are_finite(raw_rows, begin);
    std::vector<std::size_t> zero_rows;
    if (model_.transform.is_identity()) return body(raw_rows, begin, max_magnitude, zero_rows);
    Float64Matrix rows = convert_matrix<double>(raw_rows);
    for (std::size_t row = begin; row < end; ++row) {
      const std::uint64_t row_index = input.row_indexes.empty() ? row : input.row_indexes[row];
      if (!model_.transform.transform_row(rows.get_row(row - begin), row_index)) zero_rows.push_back(row);
    }
    body(rows.get_view(), begin, max_magnitude, zero_rows);
  });
}

template <typename T>
double Predictor::compute_cost(std::span<const T> row, std::size_t center) const {
  const std::span<const double> values = model_.centers.get_row(center);
  return sum_squares(row.size(), [&](std::size_t column) { return row[column] - values[column]; });
}

std::vector<std::uint32_t> Predictor::list_near_rows(MatrixView rows, std::span<const double> max_costs,
                                                     float rounding_error) const {
  // No searched row is farther from a center.
  const double max_distance = 2 * kMaxSearchedMagnitude * std::sqrt(rows.dimension);
  std::vector<float> bounds(rows.row_count);
  std::vector<std::uint32_t> near_rows;
  for (std::uint32_t row = 0; row < rows.row_count; ++row) {
    if (max_costs[row] < 0) continue;
    near_rows.push_back(row);
    const double distance =
        std::min(std::sqrt(max_costs[row] / get_cost_factor()) * scale_ + rounding_error, max_distance);
    const float radius = NearestSoFar::bound_distance_above(static_cast<float>(distance * distance), rows.dimension);
    bounds[row] = radius * radius;
  }
  if (near_rows.empty()) return near_rows;
  std::vector<std::uint8_t> is_near(rows.row_count);
  index_.search_rows(
      {.rows = rows, .row_indexes = near_rows, .needs_alternatives = false, .bound_factor = 1, .max_costs = bounds},
      [&](std::size_t row, const NearCenters& nearest) { is_near[row] = nearest.cost <= bounds[row] ? 1 : 0; });
  std::erase_if(near_rows, [&](std::uint32_t row) { return is_near[row] == 0; });
  return near_rows;
}

// Searches in float32, and compares in float64 the centers that rounding or underflow may have put in the wrong order.
// A row with more of those than the search returns, or one that would overflow, is compared with all centers.
template <typename T>
void Predictor::search_index(BasicMatrixView<const T> rows, float max_magnitude, std::span<const double> max_costs,
                             std::span<std::int64_t> labels) const {
  MatrixView searched_rows;
  if constexpr (std::is_same_v<T, float>) {
    if (has_raw_units_ && max_magnitude <= kMaxSearchedMagnitude) searched_rows = rows;
  }
  Matrix rounded_rows;
  double max_squared_error = 0;
  std::vector<std::uint8_t> is_unresolved(rows.row_count);
  if (searched_rows.data == nullptr) {
    rounded_rows = Matrix(rows.row_count, rows.dimension);
    searched_rows = rounded_rows;
    for (std::size_t row = 0; row < rows.row_count; ++row) {
      const std::span<float> rounded = rounded_rows.get_row(row);
      const auto convert_value = [values = rows.get_row(row), origin = origin_.data(), scale = scale_](
                                     std::size_t column) { return (values[column] - origin[column]) * scale; };
      for (std::size_t column = 0; column < rounded.size(); ++column)
        rounded[column] = static_cast<float>(convert_value(column));
      if (find_max_magnitude<float>(rounded) <= kMaxSearchedMagnitude) {
        const auto compute_error = [&](std::size_t column) { return convert_value(column) - rounded[column]; };
        max_squared_error = std::max(max_squared_error, sum_squares(rounded.size(), compute_error));
      } else {
        std::ranges::fill(rounded, 0);
        is_unresolved[row] = 1;
      }
    }
  }
  // Rounding a row changes each of two distances by at most its error.
  const auto tie_margin = static_cast<float>(2 * std::sqrt(max_squared_error));
  const auto select_label = [&](std::size_t row, const NearCenters& near_centers) {
    const float radius = NearestSoFar::bound_distance_above(near_centers.cost, rows.dimension) + tie_margin;
    const auto end = std::ranges::find_if(near_centers.alternatives, [&](std::uint32_t center) {
      return center == kNoCenter ||
             index_.get_centers().compute_cost(searched_rows.get_row(row), center) > radius * radius;
    });
    if (end == near_centers.alternatives.end()) is_unresolved[row] = 1;
    labels[row] = break_tie(rows.get_row(row), model_.centers, near_centers.label,
                            std::span(near_centers.alternatives.begin(), end));
  };
  std::vector<std::uint32_t> near_rows;
  if (!max_costs.empty()) {
    std::fill_n(labels.begin(), rows.row_count, -1);
    near_rows = list_near_rows(searched_rows, max_costs, tie_margin);
  }
  if (max_costs.empty() || !near_rows.empty()) {
    index_.search_rows(
        {.rows = searched_rows, .row_indexes = near_rows, .needs_alternatives = false, .tie_margin = tie_margin},
        select_label);
  }
  std::vector<std::size_t> unresolved_rows;
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    if (is_unresolved[row] != 0) unresolved_rows.push_back(row);
  }
  if (unresolved_rows.empty()) return;
  std::vector<std::int64_t> exact_labels(unresolved_rows.size());
  search_in_float64(gather_rows<T>(rows, unresolved_rows).get_view(), model_.centers, exact_labels);
  for (std::size_t index = 0; index < exact_labels.size(); ++index)
    labels[unresolved_rows[index]] = exact_labels[index];
}

template <typename T>
void Predictor::find_labels(const PredictorInput<T>& input, std::span<std::int64_t> labels,
                            std::span<double> costs) const {
  visit_blocks(input,
               [&](auto rows, std::size_t first_row, float max_magnitude, std::span<const std::size_t> zero_rows) {
                 if (model_.centers.get_view().get_values().size() <= kMaxExhaustiveValueCount) {
                   search_in_float64(rows, model_.centers, labels.subspan(first_row));
                 } else {
                   search_index(rows, max_magnitude, input.max_costs.subspan(input.max_costs.empty() ? 0 : first_row),
                                labels.subspan(first_row));
                 }
                 for (std::size_t row = 0; row < rows.row_count && !costs.empty(); ++row) {
                   const std::int64_t label = labels[first_row + row];
                   costs[first_row + row] = label < 0 ? std::numeric_limits<double>::infinity()
                                                      : get_cost_factor() * compute_cost(rows.get_row(row), label);
                 }
                 for (const std::size_t row : zero_rows) {
                   labels[row] = -1;
                   if (!costs.empty()) costs[row] = kNan;
                 }
               });
}

template <typename T>
void Predictor::compute_distances(const PredictorInput<T>& input, BasicMatrixView<double> distances) const {
  visit_blocks(input,
               [&](auto rows, std::size_t first_row, float /*max_magnitude*/, std::span<const std::size_t> zero_rows) {
                 RowTile tile(rows.dimension);
                 for (std::size_t begin = 0; begin < rows.row_count; begin += RowTile::kRowCount) {
                   const std::size_t lane_count = tile.load_rows(rows, begin);
                   for (std::size_t center = 0; center < distances.dimension; ++center) {
                     RowTile::Lanes sums = tile.compute_costs(model_.centers.get_row(center));
                     const bool is_cosine = model_.transform.is_cosine;
                     for (double& sum : sums) sum = is_cosine ? sum / 2 : std::sqrt(sum);
                     for (std::size_t lane = 0; lane < lane_count; ++lane)
                       distances.get_row(first_row + begin + lane)[center] = sums[lane];
                   }
                 }
                 for (const std::size_t row : zero_rows) std::ranges::fill(distances.get_row(row), kNan);
               });
}

template void Predictor::find_labels(const PredictorInput<float>&, std::span<std::int64_t>, std::span<double>) const;
template void Predictor::find_labels(const PredictorInput<double>&, std::span<std::int64_t>, std::span<double>) const;
template void Predictor::compute_distances(const PredictorInput<float>&, BasicMatrixView<double>) const;
template void Predictor::compute_distances(const PredictorInput<double>&, BasicMatrixView<double>) const;

}  // namespace coreset
