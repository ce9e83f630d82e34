#pragma once

#include <cstdint>
#include <span>

#include "base/hash.h"

namespace coreset {

// Sampled rows with the same cell and hash are merged. A false match, about one in twenty jobs of 6 million rows,
// replaces one sampled row with another from its cell.
inline std::uint32_t compute_row_hash(std::span<const float> row) {
  return static_cast<std::uint32_t>(compute_checksum(row));
}

}  // namespace coreset
