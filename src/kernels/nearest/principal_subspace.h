#pragma once

#include <cstddef>

#include "base/matrix.h"
#include "kernels/nearest/cost_estimates.h"

namespace coreset {

// Maps vectors to fewer dimensions without increasing any distance: to their coordinates in the directions in which a
// set of vectors varies most, and the norm of the remainder. Immutable.
class PrincipalSubspace {
 public:
  // `vectors` is roughly centered, is padded like the values of Int8Rows, and has at least `reduced_dimension` rows,
  // which is a multiple of 16.
  PrincipalSubspace(MatrixView vectors, std::size_t reduced_dimension);

  [[nodiscard]] std::size_t get_reduced_dimension() const { return basis_.vector_count + kRemainderColumnCount; }

  // Returns the `buffer` of reduce_rows().
  [[nodiscard]] Matrix make_buffer() const;

  // Maps at most kTileRowCount `rows`, and quantizes them into `reduced`, from row `first_row` on.
  void reduce_rows(MatrixView rows, Matrix& buffer, Int8Rows& reduced, std::size_t first_row) const;

 private:
  // The remainder's norm is spread over several columns, so that it does not set the quantization step.
  static constexpr std::size_t kRemainderColumnCount = 4;

  Float32Panels basis_;  // Orthonormal or zero vectors.
};

}  // namespace coreset
