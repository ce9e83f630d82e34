#pragma once

#include <cstdint>
#include <vector>

#include "algorithm/reservoir/reservoir_rows.h"
#include "base/buffer.h"

namespace coreset {

// Where a reservoir row can be fetched again.
struct RowOrigin {
  std::uint32_t site_index;  // Within the region.
  std::uint32_t sample_index;
};

// One region's sensitivity sample of distinct rows, ordered by slice. It may be empty. Every Buffer has one entry
// per row. A row of rate r is sampled if its key is below r. Equal rows are merged, and one of them, chosen
// independently of the keys, is their representative.
struct Reservoir {
  // For statistics that size a sample. A row that is sampled with certainty adds no variance, so it counts as one
  // sample.
  [[nodiscard]] double get_sampled_weight(std::size_t row) const {
    return weights[row] / (relative_variances[row] > 0 ? 1 : sample_counts[row]);
  }

  ReservoirRows points;
  // The sum of the merged rows' own weights over min(1, r), before the cells' rescaling.
  Buffer<double> weights;
  // The sum of the merged rows' max(1, r).
  Buffer<float> sample_counts;
  // The sampling variance of the weight over its square: 1 - r for a single row, and 0 if all rates are at least 1.
  Buffer<float> relative_variances;
  // The expected squared quantization error, which every cost must exclude.
  Buffer<float> noise_costs;
  Buffer<std::uint32_t> cells;
  // The rest describe the representative. Its key over min(1, r), which is uniform on [0, 1).
  Buffer<float> relative_keys;
  // Uniform, and independent of the key. A function of the row's identity and the job's seed.
  Buffer<std::uint16_t> dither_seeds;
  Buffer<RowOrigin> origins;
  Buffer<std::uint32_t> anchor_labels;
  Buffer<float> anchor_costs;  // Without quantization noise.

  // From open_reservoir(): the first row of each slice, followed by the row count, and each EncodedSlice::checksum.
  std::vector<std::size_t> slice_offsets;
  std::vector<std::uint64_t> slice_checksums;
};

// Calls visit() with a pointer to each Buffer member of Reservoir, in the order in which a slice stores them.
template <typename Visit>
void for_each_column(const Visit& visit) {
  [&](auto... columns) { (visit(columns), ...); }(
      &Reservoir::weights, &Reservoir::sample_counts, &Reservoir::relative_variances, &Reservoir::noise_costs,
      &Reservoir::cells, &Reservoir::relative_keys, &Reservoir::dither_seeds, &Reservoir::origins,
      &Reservoir::anchor_labels, &Reservoir::anchor_costs);
}

}  // namespace coreset
