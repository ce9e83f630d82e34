#pragma once

#include <cstdint>
#include <vector>

#include "base/matrix.h"

namespace coreset {

// One region's sensitivity sample of distinct rows. Every container has one entry per row.
struct Reservoir {
  Matrix points;
  std::vector<double> weights;
  // The number of samples that a row stands for: 1, unless its probability was capped or duplicates were merged.
  std::vector<float> scores;
  // The expected squared quantization error, which every cost must exclude.
  std::vector<float> noise_costs;
  std::vector<std::uint32_t> cells;
  double unresolved_cost = 0;  // The sum of SampledRows.unresolved_cost.
};

}  // namespace coreset
