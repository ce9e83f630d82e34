#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

// The low `width` bits of signed integers, for a width from 0 to 32. Each group of 8 values takes `width` bytes: the
// low bytes if the width is at least 8, then one byte for each other bit.
namespace coreset {

// Returns 0 for zeros, and otherwise the smallest width that holds `values`, but at least 8, which is the fastest.
int compute_packed_width(std::span<const std::int32_t> values);

// Throws kInvalidArgument unless `width` is valid.
std::size_t get_packed_size(std::size_t value_count, int width);

void append_packed(std::span<const std::int32_t> values, int width, std::string& bytes);
// Reads get_packed_size(values.size(), width) bytes.
void read_packed(const char* bytes, int width, std::span<std::int32_t> values);

}  // namespace coreset
