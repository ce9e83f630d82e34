#include "algorithm/segments/labeling.h"

#include <array>
#include <map>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/matrix_operations.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockRowCount = 1024;

double compute_column_cost(float value, double center_value, double factor) {
  const double difference = factor * (value - center_value);
  return difference * difference;
}

double compute_row_cost(std::span<const float> row, std::span<const double> center, const ColumnFactors& factors) {
  // Independent sums vectorize, and their order is the same for every instruction set.
  std::array<double, 8> sums{};
  std::size_t column = 0;
  for (; column + sums.size() <= row.size(); column += sums.size()) {
    for (std::size_t lane = 0; lane < sums.size(); ++lane)
      sums[lane] += compute_column_cost(row[column + lane], center[column + lane], factors[column + lane]);
  }
  for (; column < row.size(); ++column) sums[0] += compute_column_cost(row[column], center[column], factors[column]);
  return std::accumulate(sums.begin(), sums.end(), 0.0);
}

class ScaledColumns final : public RowDecoder {
 public:
  ScaledColumns(RowView points, std::span<const double> factors) : points_(points), factors_(factors) {}

  void decode_row(std::size_t index, std::span<float> output) const override {
    points_.copy_row(index, output);
    for (std::size_t column = 0; column < output.size(); ++column)
      output[column] = static_cast<float>(output[column] * factors_[column]);
  }
  void prefetch_row(std::size_t index, std::size_t later_index) const override {
    points_.prefetch_row(std::array{index, later_index}, 0);
  }

 private:
  RowView points_;
  std::span<const double> factors_;
};

// Searches `row_indexes`, unless there is no row or no center.
void search_rows(RowView points, std::span<const std::uint32_t> row_indexes, CenterSet centers,
                 const NearCentersSink& sink) {
  if (row_indexes.empty() || centers.get_count() == 0) return;
  CenterIndex(std::move(centers), SearchAccuracy::kExact, {.row_count = row_indexes.size()})
      .search_rows({.rows = points, .row_indexes = row_indexes, .needs_alternatives = false}, sink);
}

}  // namespace

ColumnFactors normalize_factors(ColumnFactors factors) {
  const double max_factor = std::ranges::max(factors);
  for (double& factor : factors) factor = factor > 0 ? factor / max_factor : 0;
  return factors;
}

RowLabels find_labels(RowView points, Float64MatrixView centers, const ColumnFactors& factors) {
  if (std::ranges::min(factors) == 1) return find_nearest_centers(points, centers).labels;
  const ScaledColumns scaled(points, factors);
  return find_nearest_centers({scaled, points.row_count, points.dimension}, scale_columns(centers, factors)).labels;
}

std::vector<std::uint32_t> find_equal_rows(Float64MatrixView rows, Float64MatrixView others) {
  const auto is_less = [](auto left, auto right) { return std::ranges::lexicographical_compare(left, right); };
  std::map<std::span<const double>, std::uint32_t, decltype(is_less)> indexes;
  for (std::uint32_t index = 0; index < others.row_count; ++index) indexes.emplace(others.get_row(index), index);
  std::vector<std::uint32_t> result(rows.row_count, kNoCenter);
  run_parallel(rows.row_count, [&](std::size_t row) {
    if (const auto entry = indexes.find(rows.get_row(row)); entry != indexes.end()) result[row] = entry->second;
  });
  return result;
}

RowLabels find_previous_labels(RowView points, const RowLabels& labels, Float64MatrixView previous,
                               std::span<const std::uint32_t> equal_ids) {
  const CenterSet centers(previous);
  std::vector<std::uint32_t> changed_ids(std::from_range, std::views::iota(0UZ, previous.row_count));
  for (const std::uint32_t id : equal_ids) {
    if (id != kNoCenter) changed_ids[id] = kNoCenter;
  }
  std::erase(changed_ids, kNoCenter);
  RowLabels ids(labels.size());
  std::vector<std::uint32_t> unchanged_center_rows;
  std::vector<std::uint32_t> other_rows;
  for (std::uint32_t row = 0; row < labels.size(); ++row) {
    ids[row] = equal_ids[labels[row]];
    (ids[row] != kNoCenter ? unchanged_center_rows : other_rows).push_back(row);
  }
  // No other unchanged center is nearer to these rows than their own.
  search_rows(points, unchanged_center_rows, centers.gather_centers(changed_ids),
              [&](std::size_t row, const NearCenters& nearest) {
                ids[row] = std::min(std::pair(centers.compute_cost(points.read_row(row), ids[row]), ids[row]),
                                    std::pair(nearest.cost, changed_ids[nearest.label]))
                               .second;
              });
  search_rows(points, other_rows, centers,
              [&](std::size_t row, const NearCenters& nearest) { ids[row] = nearest.label; });
  return ids;
}

Labeling::Labeling(WeightedView labeled_rows, Float64MatrixView label_centers, RowLabels row_labels,
                   const ColumnFactors& factors)
    : rows(labeled_rows), centers(label_centers), labels(std::move(row_labels)), costs(labels.size()) {
  run_parallel_blocks(labels.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Matrix buffer = rows.points.make_buffer();
    for (std::size_t row = begin; row < end; ++row)
      costs[row] = compute_row_cost(rows.points.read_row(row, buffer), centers.get_row(labels[row]), factors);
  });
}

std::size_t Labeling::find_costliest_column(const ColumnFactors& factors) const {
  std::vector<double> shares(factors.size());
  Matrix buffer = rows.points.make_buffer();
  for (std::size_t row = 0; row < costs.size(); ++row) {
    if (costs[row] == 0) continue;
    for (auto [share, value, center_value, factor] :
         std::views::zip(shares, rows.points.read_row(row, buffer), centers.get_row(labels[row]), factors))
      share += rows.weights[row] * (compute_column_cost(value, center_value, factor) / costs[row]);
  }
  return std::ranges::max_element(shares) - shares.begin();
}

double Labeling::find_median_cost(std::span<const std::size_t> row_indexes) const {
  std::vector<std::pair<double, double>> weighted_costs;
  double remaining_weight = 0;
  for (const std::size_t row : row_indexes) {
    weighted_costs.emplace_back(costs[row], rows.weights[row]);
    remaining_weight += rows.weights[row] / 2;
  }
  std::span candidates = weighted_costs;
  while (candidates.size() > 1) {
    const auto lower_half = candidates.first(candidates.size() / 2);
    std::ranges::nth_element(candidates, lower_half.end());
    const double weight = std::ranges::fold_left(lower_half | std::views::values, 0.0, std::plus());
    candidates = weight >= remaining_weight ? lower_half : candidates.subspan(lower_half.size());
    if (weight < remaining_weight) remaining_weight -= weight;
  }
  return candidates.empty() ? 0 : candidates.front().first;
}

double Labeling::find_median_cost() const {
  return find_median_cost(std::vector(std::from_range, std::views::iota(0UZ, costs.size())));
}

}  // namespace coreset
