#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/bytes.h"

namespace coreset::version1 {

// Everything about lossy residual rows except their directions. The vectors have one entry per row.
struct RowAttributes {
  std::vector<std::uint32_t> anchor_indexes;
  std::vector<double> weights;        // Positive and finite.
  std::vector<double> squared_norms;  // 0, or a normal float64.
};

// Throws kInvalidArgument if the bytes are malformed. Allocates `row_count` entries, which the caller must have
// bounded.
RowAttributes read_attributes(ByteReader& reader, std::size_t row_count, std::size_t anchor_count);

}  // namespace coreset::version1
