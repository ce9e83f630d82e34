#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/matrix.h"

namespace coreset {

// How the margins of a Int8Rows bound its quantization errors.
enum class ErrorBound : std::uint8_t {
  kStrict,    // By the triangle inequality.
  kProbable,  // At about 3.5 standard deviations of the rounding errors: 6 times tighter at d = 256.
};

// The ranges of the codes let AVX2 add products in int16. A chunk is kChunkSize consecutive columns, and its halves are
// the columns with `column % 4 < 2` and the others. The product of a row and a center on half a chunk fits int16.
inline constexpr std::size_t kChunkSize = 32;
inline constexpr std::int32_t kRowCodeOffset = 128;

enum class CodeRole : std::uint8_t {
  kRow,     // -127 to 127, stored as unsigned bytes with kRowCodeOffset added.
  kCenter,  // -63 to 63, stored as signed bytes.
};

// A quantized row is origin + scale * codes. For a row x and a center c,
//   estimate = x.squared_norm + c.squared_norm - 2 * x.scale * c.scale * dot(x.codes, c.codes)
// is the squared distance of the quantized vectors, and sqrt(estimate) <= distance + x.margin + c.margin.
struct QuantizationTerms {
  float scale;
  float squared_norm;
  float margin;
  std::int32_t code_sum;
  float norm;  // The unquantized row's distance from the origin.
};

// An int8 copy of a matrix, with one scale per row. Immutable.
class Int8Rows {
 public:
  // Quantizes as CodeRole::kRow. The origin is the coordinate-wise median of a sample, which outliers cannot move.
  // `values` outlives this object.
  Int8Rows(MatrixView values, ErrorBound bound);
  // Uses the origin and error bound of `reference`, so that the two can be compared.
  Int8Rows(MatrixView values, const Int8Rows& reference, CodeRole role = CodeRole::kCenter);

  [[nodiscard]] MatrixView get_values() const { return values_; }
  // Padded with the code 0 to a multiple of kChunkSize.
  [[nodiscard]] std::span<const std::uint8_t> get_codes(std::size_t row) const {
    return {codes_.data() + row * stride_, stride_};
  }
  [[nodiscard]] const QuantizationTerms& get_terms(std::size_t row) const { return terms_[row]; }
  // The median norm of a sample of the rows that set the origin.
  [[nodiscard]] float get_typical_norm() const { return error_model_.typical_norm; }

  // Returns the terms of the row's first `column_count` columns, a multiple of kChunkSize.
  [[nodiscard]] QuantizationTerms compute_prefix_terms(std::size_t row, std::size_t column_count) const;

  // Returns the estimate defined at QuantizationTerms.
  [[nodiscard]] float estimate_cost(std::size_t row, const Int8Rows& centers, std::size_t center) const;

 private:
  struct ErrorModel {
    ErrorBound bound;
    std::vector<float> origin;
    float typical_norm;
    float probable_error_steps;
  };

  static ErrorModel make_error_model(MatrixView values, ErrorBound bound);
  Int8Rows(MatrixView values, CodeRole role, ErrorModel error_model);
  void quantize_row(std::size_t row);

  MatrixView values_;
  CodeRole role_;
  ErrorModel error_model_;
  std::size_t stride_;
  Buffer<std::uint8_t> codes_;
  Buffer<QuantizationTerms> terms_;
};

}  // namespace coreset
