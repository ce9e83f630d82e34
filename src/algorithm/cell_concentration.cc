#include "algorithm/cell_concentration.h"

#include <algorithm>
#include <vector>

#include "kernels/distance.h"

namespace coreset {
namespace {

constexpr std::size_t kMinRowCount = 12;
constexpr int kTrialCount = 192;

}  // namespace

double estimate_concentration(MatrixView points, std::span<const std::size_t> rows, RandomStream random) {
  if (rows.size() < kMinRowCount) return 1;
  std::vector<std::size_t> order(rows.begin(), rows.end());
  std::vector<float> difference(points.dimension);
  double sum = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    for (std::size_t index = 0; index < 4; ++index)
      std::swap(order[index], order[index + random.draw_index(order.size() - index)]);
    const auto get_row = [&](std::size_t index) { return points.get_row(order[index]); };
    std::ranges::transform(get_row(2), get_row(3), difference.begin(), std::minus());
    const double product = compute_centered_product(get_row(0), get_row(1), difference);
    const double norms =
        double{compute_squared_distance(get_row(0), get_row(1))} * compute_squared_distance(get_row(2), get_row(3));
    sum += norms > 0 ? product * product / norms : 1;
  }
  return sum / kTrialCount;
}

}  // namespace coreset
