#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/sketch.h"

namespace coreset {

// A parent index, a step and one byte per coordinate.
inline constexpr std::size_t kOffsetSeedSizeBytes = 1 + 3 + 2 + kSketchDimension;
inline constexpr std::size_t kMaxExactSketchSizeBytes = 1 + sizeof(Sketch);

// Appends `sketch` without loss: as float32 where that is exact, otherwise as float64.
void append_exact_sketch(std::string& bytes, const Sketch& sketch);

// Appends `sketch` as a quantized offset from seeds[parent_index], and returns the value that receivers will decode.
// The error is below 1/200 of the offset's largest coordinate in each coordinate.
Sketch append_offset_seed(std::string& bytes, const Sketch& sketch, const std::vector<Sketch>& seeds,
                          std::uint32_t parent_index);

// Decodes a sequence written by the two functions above and appends it to `seeds`, which holds the earlier seeds.
// Throws kInvalidArgument on malformed bytes.
void decode_seeds(std::string_view bytes, std::vector<Sketch>& seeds);

}  // namespace coreset
