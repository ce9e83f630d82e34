#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "algorithm/sampling/index_sample.h"
#include "algorithm/sampling/sample_header.h"
#include "algorithm/sampling/sensitivity.h"

// Which rows of a site's index sample are in the reservoir.
namespace coreset {

struct RowSelection {
  std::uint32_t rate_code;
  double relative_key;  // Below 1 if the row is sampled.
};

inline RowSelection select_row(const IndexSample& rows, const RateTable& rates, const IndexSample::Row& row,
                               std::uint32_t cell, float cost) {
  const std::uint32_t rate_code =
      encode_rate(rates.compute_rate(cell, cost, row.weight, row.share, row.is_outlier), rows.get_probability(row));
  return {rate_code, rows.get_key(row) / std::min(1.0, decode_rate(rate_code))};
}

struct SliceSelection {
  std::vector<std::pair<const IndexSample::Row*, SampleHeader>> rows;  // Without value hashes.
  proto::SampleTotals totals;
};

// Samples the rows of `segments`, which ascend and were read together. `chunks` are those of `rows`, with all seeds
// applied. The result does not depend on which other segments were read. Parallel.
[[nodiscard]] SliceSelection select_slice(const IndexSample& rows, std::span<const IndexSample::Chunk> chunks,
                                          const RateTable& rates, std::span<const std::uint32_t> segments,
                                          std::uint64_t seed);

}  // namespace coreset
