#include "algorithm/clusters/underflow.h"

#include <algorithm>
#include <limits>

#include "base/parallel.h"
#include "base/value_scale.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockRowCount = 1024;

// Returns the squared distance, or a value of at least `max_cost` if it reaches that.
double compute_bounded_cost(std::span<const float> row, std::span<const double> center, double max_cost) {
  double cost = 0;
  for (std::size_t column = 0; column < row.size() && cost < max_cost; ++column) {
    const double difference = row[column] - center[column];
    cost += difference * difference;
  }
  return cost;
}

}  // namespace

double resolve_underflow(std::span<const float> row, Float64MatrixView centers, std::uint32_t& label) {
  if (std::ranges::equal(row, centers.get_row(label))) return 0;
  double min_cost = std::numeric_limits<double>::infinity();
  for (std::uint32_t center = 0; center < centers.row_count; ++center) {
    const double cost = compute_bounded_cost(row, centers.get_row(center), min_cost);
    if (cost < min_cost) label = center;
    min_cost = std::min(min_cost, cost);
  }
  return min_cost;
}

std::vector<double> resolve_underflows(RowView rows, Float64MatrixView centers, Assignment& assignment) {
  std::vector<double> costs(assignment.costs.begin(), assignment.costs.end());
  const auto has_underflow = [&](double cost) { return cost < compute_min_resolved_cost(rows.dimension); };
  if (std::ranges::none_of(costs, has_underflow)) return costs;
  run_parallel_blocks(costs.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Matrix buffer = rows.make_buffer();
    for (std::size_t row = begin; row < end; ++row) {
      if (has_underflow(costs[row]))
        costs[row] = resolve_underflow(rows.read_row(row, buffer), centers, assignment.labels[row]);
    }
  });
  return costs;
}

}  // namespace coreset
