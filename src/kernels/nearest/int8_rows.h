#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "base/row_view.h"

namespace coreset {

// The ranges of the codes let AVX2 add products in int16. A chunk is kChunkSize consecutive columns, and its halves are
// the columns with `column % 4 < 2` and the others. The product of a row and a center on half a chunk fits int16.
inline constexpr std::size_t kChunkSize = 32;
inline constexpr std::int32_t kRowCodeOffset = 128;

constexpr std::size_t pad_to_multiple(std::size_t count, std::size_t unit) { return (count + unit - 1) / unit * unit; }

enum class CodeRole : std::uint8_t {
  kRow,     // -127 to 127, stored as unsigned bytes with kRowCodeOffset added.
  kCenter,  // -63 to 63, stored as signed bytes.
};

// A quantized vector is scale * codes. For a row x and a center c,
//   estimate = x.squared_norm + c.squared_norm - 2 * x.scale * c.scale * dot(x.codes, c.codes)
// is the squared distance of the quantized vectors, and sqrt(estimate) <= distance + x.margin + c.margin.
struct alignas(16) Int8Terms {
  float scale;
  float squared_norm;
  float margin;
  std::int32_t initial_sum;  // Cancels kRowCodeOffset in a product with this center.
};

// Returns a margin in quantization steps that holds at about 3.5 standard deviations of the rounding errors of vectors
// like `vectors`. At d = 256 it is 6 times tighter than the triangle inequality.
float measure_probable_margin(RowView vectors);

// Vectors as int8, with one scale each.
class Int8Rows {
 public:
  // `probable_margin` is from measure_probable_margin(), or 0 for margins that always hold.
  Int8Rows(std::size_t row_count, std::size_t dimension, CodeRole role, float probable_margin);

  // `values` is padded with zeros to a multiple of kChunkSize, and within `error` of the vector that it stands for.
  // Concurrent calls for different rows are safe.
  void quantize_row(std::size_t row, std::span<const float> values, float error = 0);
  // The same for the first values.row_count rows, which is faster than one at a time.
  void quantize_rows(MatrixView values);
  // For a reduced vector: the norm of its part outside the PrincipalSubspace.
  void set_remainder(std::size_t row, float remainder) { remainders_[row] = remainder; }

  [[nodiscard]] std::size_t get_row_count() const { return terms_.size(); }
  [[nodiscard]] std::size_t get_dimension() const { return dimension_; }
  // Padded with zero bytes to a multiple of 64.
  [[nodiscard]] std::span<const std::uint8_t> get_codes(std::size_t row) const {
    return {codes_.data() + row * stride_, stride_};
  }
  [[nodiscard]] const Int8Terms& get_terms(std::size_t row) const { return terms_[row]; }
  [[nodiscard]] std::span<const float> get_remainders() const { return remainders_; }

 private:
  void round_row(std::size_t row, std::span<const float> values, float scale, float error);

  std::size_t dimension_;
  std::size_t stride_;
  CodeRole role_;
  float probable_margin_;
  Buffer<std::uint8_t> codes_;
  Buffer<Int8Terms> terms_;
  Buffer<float> remainders_;
};

}  // namespace coreset
