#pragma once

#include <cstdint>
#include <span>

#include "codec/tile.h"

namespace coreset {

struct QuantizedCoordinates {
  std::span<const std::int32_t> classes;  // From 0, without gaps. A class has coordinates of similar variance.
  std::span<const float> gains;           // From level to decoded value.
  float mean_slope = 1;                   // Of the decoded values on the original ones.
  float noise_variance = 0;               // Of each original value. Losing it does not count.
};

// A row's values that are all smaller than the step decode as noise, whatever structure they had. Returns an estimate
// of the squared norm so lost, summed over the tile's rows. It is found per row and class, because other rows may be
// large in the same coordinates, and may be negative if nothing is lost.
double estimate_lost_signal(const Tile& values, std::span<const Lanes<std::int16_t>> symbols,
                            const QuantizedCoordinates& coordinates);

}  // namespace coreset
