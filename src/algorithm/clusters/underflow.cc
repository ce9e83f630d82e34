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

std::vector<double> resolve_underflows(RowView rows, Float64MatrixView centers, Assignment& assignment) {
  std::vector<double> costs(assignment.costs.begin(), assignment.costs.end());
  const auto has_underflow = [&](double cost) { return cost < compute_min_resolved_cost(rows.dimension); };
  if (std::ranges::none_of(costs, has_underflow)) return costs;
  run_parallel_blocks(costs.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Matrix buffer = rows.make_buffer();
    for (std::size_t row = begin; row < end; ++row) {
      if (!has_underflow(costs[row])) continue;
      const std::span<const float> values = rows.read_row(row, buffer);
      if (std::ranges::equal(values, centers.get_row(assignment.labels[row]))) continue;
      costs[row] = std::numeric_limits<double>::infinity();
      for (std::uint32_t center = 0; center < centers.row_count; ++center) {
        const double cost = compute_bounded_cost(values, centers.get_row(center), costs[row]);
        if (cost < costs[row]) assignment.labels[row] = center;
        costs[row] = std::min(costs[row], cost);
      }
    }
  });
  return costs;
}

}  // namespace coreset
