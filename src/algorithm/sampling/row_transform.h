#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/matrix.h"
#include "proto/job.pb.h"

// Standardization and normalization of rows. No result depends on the thread count or the instruction set.
namespace coreset {

// Scales `row` to unit length. Returns false, and leaves the row unchanged, if it is a zero vector.
bool normalize_row(std::span<float> row);

// Applies a proto::RowTransform. Immutable and thread-safe.
class RowTransformer {
 public:
  // Throws kInvalidArgument if `transform` has another dimension.
  RowTransformer(proto::RowTransform transform, std::size_t dimension);

  // Transforms `rows` in place, on the compute threads. Returns, in ascending order, the rows that cannot be normalized
  // because they are zero vectors.
  std::vector<std::size_t> transform_rows(MutableMatrixView rows) const;

 private:
  proto::RowTransform transform_;
  std::vector<double> inverse_scales_;
};

}  // namespace coreset
