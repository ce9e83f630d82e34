#pragma once

#include <cstdint>
#include <vector>

#include "base/matrix.h"

namespace coreset {

// Where a reservoir row can be fetched again.
struct RowOrigin {
  std::uint32_t site_index;  // Within the region.
  std::uint32_t sample_index;
};

// One region's sensitivity sample of distinct rows, ordered by cell. It may be empty. Every container has one entry
// per row. A row of rate r is sampled if its key is below r. Equal rows are merged, and one of them, chosen
// independently of the keys, is their representative.
struct Reservoir {
  // For statistics that size a sample. A row that is sampled with certainty adds no variance, so it counts as one
  // sample.
  [[nodiscard]] double get_sampled_weight(std::size_t row) const {
    return weights[row] / (relative_variances[row] > 0 ? 1 : sample_counts[row]);
  }

  Matrix points;
  // The sum of the merged rows' own weights over min(1, r), before the cells' rescaling.
  std::vector<double> weights;
  // The sum of the merged rows' max(1, r).
  std::vector<float> sample_counts;
  // The sampling variance of the weight over its square: 1 - r for a single row, and 0 if all rates are at least 1.
  std::vector<float> relative_variances;
  // The expected squared quantization error, which every cost must exclude.
  std::vector<float> noise_costs;
  std::vector<std::uint32_t> cells;
  // The rest describe the representative. Its key over min(1, r), which is uniform on [0, 1).
  std::vector<float> relative_keys;
  // Uniform, and independent of the key. A function of the row's identity and the job's seed.
  std::vector<std::uint16_t> dither_seeds;
  std::vector<RowOrigin> origins;
};

}  // namespace coreset
