#pragma once

#include <cstddef>
#include <cstdint>

#include "base/row_view.h"
#include "kernels/nearest/cost_estimates.h"

namespace coreset {

// Maps vectors to fewer dimensions without increasing any distance: to their coordinates in the directions in which a
// set of vectors varies most, and the norm of the remainder. Immutable.
class PrincipalSubspace {
 public:
  // Without the remainder, distances are looser bounds, but in few dimensions they rank the vectors better.
  enum class Remainder : std::uint8_t { kIncluded, kOmitted };

  // `vectors` is roughly centered, is padded like the values of Int8Rows, and has at least `reduced_dimension` rows,
  // which is a multiple of 16.
  PrincipalSubspace(RowView vectors, std::size_t reduced_dimension, Remainder remainder);

  [[nodiscard]] std::size_t get_reduced_dimension() const { return reduced_dimension_; }

  // Maps `rows`, and quantizes them into `reduced`, from row `first_row` on.
  void reduce_rows(MatrixView rows, Int8Rows& reduced, std::size_t first_row) const;
  // The same for the first `row_count` quantized rows, a few times faster. Their margins in `reduced` do not hold.
  void reduce_codes(const Int8Rows& rows, std::size_t row_count, Int8Rows& reduced) const;

 private:
  PrincipalSubspace(const Matrix& basis, std::size_t reduced_dimension);

  // Completes a row's coordinates, which are followed by zeros, with its remainder. Returns that, or 0 if omitted.
  float append_remainder(std::span<float> values, float squared_norm) const;

  // The remainder's norm is spread over several columns, so that it does not set the quantization step.
  static constexpr std::size_t kRemainderColumnCount = 4;

  std::size_t reduced_dimension_;
  Float32Panels basis_;    // Orthonormal or zero vectors.
  Int8Panels int8_basis_;  // Without squared norms, so that a score is -2 times a coordinate.
};

}  // namespace coreset
