#pragma once

#define XXH_INLINE_ALL
// Reads through memcpy. The default for GCC violates strict aliasing once it is inlined, and drops stores to the input.
#define XXH_FORCE_MEMORY_ACCESS 0
#include <xxhash.h>

#include <cstdint>
#include <ranges>

namespace coreset {

// Returns the XXH3 checksum of a contiguous range's bytes. It detects accidental damage and is not cryptographic.
template <std::ranges::contiguous_range Range>
std::uint64_t compute_checksum(const Range& values, std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(std::ranges::data(values),
                              std::ranges::size(values) * sizeof(std::ranges::range_value_t<Range>), seed);
}

}  // namespace coreset
