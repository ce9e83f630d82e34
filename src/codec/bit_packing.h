#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

// Fixed-width signed integers. A width is 0, if all values are zero, or from 8 to 32. Each group of 8 values takes
// `width` bytes: the low bytes, then one byte for each higher bit.
namespace coreset {

// Returns the smallest width that holds `values`.
int compute_packed_width(std::span<const std::int32_t> values);

// Throws kInvalidArgument unless `width` is valid.
std::size_t get_packed_size(std::size_t value_count, int width);

void append_packed(std::span<const std::int32_t> values, int width, std::string& bytes);
// Reads get_packed_size(values.size(), width) bytes.
void read_packed(const char* bytes, int width, std::span<std::int32_t> values);

}  // namespace coreset
