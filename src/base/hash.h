#pragma once

#define XXH_INLINE_ALL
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
