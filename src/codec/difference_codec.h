#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/matrix.h"
#include "base/row_view.h"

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

// The rows that apply_differences would give, bit for bit, but held as 8-bit integers where those suffice.
class PackedDifferences final : public RowDecoder {
 public:
  // `predictions` outlives the object, and has the first rows. The others are predicted as zeros. Throws
  // kInvalidArgument on malformed `bytes`. Parallel.
  PackedDifferences(std::string_view bytes, std::size_t row_count, MatrixView predictions);
  PackedDifferences(const PackedDifferences&) = delete;

  [[nodiscard]] RowView get_view() const { return {*this, rows_.size(), predictions_.dimension}; }
  void decode_row(std::size_t index, std::span<float> output) const override;
  void prefetch_row(std::size_t /*index*/, std::size_t /*later_index*/) const override {}

 private:
  // A row with neither integers nor values equals its prediction.
  struct Row {
    const std::int8_t* integers = nullptr;
    double step = 0;
    std::vector<float> values;
  };

  [[nodiscard]] std::span<const float> get_prediction(std::size_t index) const {
    return index < predictions_.row_count ? predictions_.get_row(index) : zeros_;
  }

  MatrixView predictions_;
  std::vector<float> zeros_;
  std::vector<float> offset_;
  Buffer<std::int8_t> integers_;
  std::vector<Row> rows_;
};

// Returns an upper bound on the size of encode_differences' result that holds for any data.
std::size_t get_max_difference_size(std::size_t row_count, std::size_t dimension, int max_bits_per_value);

}  // namespace coreset
