#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

#include "base/matrix.h"

namespace coreset {

// Encodes finite `values` as differences from `predictions` (same shape), which sender and receiver both hold, and
// replaces `predictions` with the decoded values. Row i gets a squared error of about tolerances[i], or is bit-exact if
// that is 0, unless this takes more than `max_bits_per_value` (2 to 32; 32 permits exact rows) on average over all
// rows. Rows already within tolerance and an offset common to all rows cost almost nothing. Parallel.
std::string encode_differences(MatrixView values, std::span<const float> tolerances, int max_bits_per_value,
                               MutableMatrixView predictions);

// Makes the receiver's `predictions` equal the sender's, bit for bit. Throws kInvalidArgument on malformed `bytes` and
// then leaves `predictions` unchanged. Parallel.
void apply_differences(std::string_view bytes, MutableMatrixView predictions);

// Returns an upper bound on the size of encode_differences' result that holds for any data.
std::size_t get_max_difference_size(std::size_t row_count, std::size_t dimension, int max_bits_per_value);

}  // namespace coreset
