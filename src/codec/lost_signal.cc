#include "codec/lost_signal.h"

#include <algorithm>
#include <vector>

#include "codec/trellis_quantizer.h"

namespace coreset {
namespace {

// Sums over the coordinates of one class. A product is a value times its error.
struct ClassSums {
  Lanes<float> value_square{};
  Lanes<float> product{};
  Lanes<float> product_square{};
  double coordinate_count = 0;
};

}  // namespace

double estimate_lost_signal(const Tile& values, std::span<const Lanes<std::int16_t>> symbols,
                            const QuantizedCoordinates& coordinates) {
  std::vector<ClassSums> classes(static_cast<std::size_t>(std::ranges::max(coordinates.classes)) + 1);
  for (std::size_t coordinate = 0; coordinate < values.size(); ++coordinate) {
    ClassSums& sums = classes[static_cast<std::size_t>(coordinates.classes[coordinate])];
    ++sums.coordinate_count;
    const float gain = coordinates.gains[coordinate];
    for (std::size_t lane = 0; lane < kTileRowCount; ++lane) {
      const float value = values[coordinate][lane];
      const auto level = static_cast<float>(get_level(symbols[coordinate][lane]));
      const float product = value * (coordinates.mean_slope * value - gain * level);
      sums.value_square[lane] += value * value;
      sums.product[lane] += product;
      sums.product_square[lane] += product * product;
    }
  }
  double lost_signal = 0;
  for (const ClassSums& sums : classes) {
    for (std::size_t lane = 0; lane < kTileRowCount; ++lane) {
      const double value_square = sums.value_square[lane];
      if (value_square == 0) continue;
      // Without the products' own squares, independent errors add nothing to the squared loss of slope.
      const double cross_products = double{sums.product[lane]} * sums.product[lane] - sums.product_square[lane];
      const double squared_loss = std::clamp(cross_products / (value_square * value_square), -1.0, 1.0);
      lost_signal += squared_loss * (value_square - sums.coordinate_count * coordinates.noise_variance);
    }
  }
  return lost_signal;
}

}  // namespace coreset
