#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/sampling/sensitivity.h"
#include "base/bfloat16.h"
#include "base/random.h"
#include "kernels/sketch/cell_assignment.h"
#include "proto/sampling.pb.h"

namespace coreset {

struct SiteCells {
  proto::CellCounts counts;
  std::vector<std::uint64_t> nearest_positions;  // Per cell; meaningless for an empty one.
};

// Returns the exact row count, cost and nearest row of each cell.
SiteCells count_cells(const CellAssignment& assignment);

struct SampledRow {
  std::uint64_t row_index;
  std::uint64_t position;
  Bfloat16 probability;  // Not capped; the row's weight is 1 / min(1, probability).
};

// Samples each cell by strata of unit probability, one row from each, so that neither a cell's sample size nor a
// periodic row order adds variance. A row that spans two strata may appear twice. Returns ascending row indexes.
std::vector<SampledRow> sample_site(const CellAssignment& assignment, std::span<const CellRate> rates,
                                    RandomStream random);

}  // namespace coreset
