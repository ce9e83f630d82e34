#include "algorithm/solver/value_range.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/error.h"
#include "base/parallel.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockRowCount = 1024;

template <typename T>
void check_values(std::span<const T> values, const char* name) {
  const auto is_invalid = [](T value) { return !(std::abs(value) <= static_cast<T>(kMaxValueMagnitude)); };
  // Unlike a search, the count vectorizes.
  if (std::ranges::count_if(values, is_invalid) == 0) return;
  throw Error(ErrorCode::kInvalidArgument, "cannot cluster a {} with scaled value={}: expected a magnitude up to {:g}",
              name, *std::ranges::find_if(values, is_invalid), kMaxValueMagnitude);
}

void check_weight(double weight, const char* name) {
  check_argument(weight >= 1 / kMaxWeight && weight <= kMaxWeight,
                 "cannot cluster a {} with weight={}: expected {:g} to {:g}", name, weight, 1 / kMaxWeight, kMaxWeight);
}

}  // namespace

void check_row_range(WeightedView rows) {
  run_parallel_blocks(rows.weights.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Matrix buffer = rows.points.make_buffer();
    for (std::size_t row = begin; row < end; ++row) {
      check_weight(rows.weights[row], "row");
      check_values(rows.points.read_row(row, buffer), "row");
    }
  });
}

void check_moment_range(const Float64Moments& clusters) {
  constexpr double kMaxCost = kMaxWeight * std::numeric_limits<float>::max();
  run_parallel_blocks(clusters.weights.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t cluster = begin; cluster < end; ++cluster) {
      if (clusters.weights[cluster] != 0) check_weight(clusters.weights[cluster], "mean");
      check_values(clusters.means.get_row(cluster), "mean");
      check_argument(clusters.costs[cluster] <= kMaxCost, "cannot cluster a mean with cost={}: expected at most {:g}",
                     clusters.costs[cluster], kMaxCost);
    }
  });
}

}  // namespace coreset
