#pragma once

#include <span>
#include <vector>

#include "base/matrix.h"
#include "formats/column_rounding.h"
#include "proto/job.pb.h"
#include "sample_index/column_moments.h"

// If rounding to float32 gave all values of a column one error, as it does in a constant column, that error is the
// column's rounding offset: source row = stored row + offsets. An empty list of offsets stands for zeros.
namespace coreset {

// Returns the offsets of the stored rows that have `moments`, and removes them from `rounding`. The result does not
// depend on the order in which the errors were summed.
[[nodiscard]] std::vector<double> extract_rounding_offsets(std::span<ColumnRounding> rounding,
                                                           const ColumnMoments& moments);

// Changes `transform` and its `centers` to describe rows that have `row_offsets` instead of the transform's. Source
// rows have none. Does nothing unless the transform's offsets were measured.
void rebase_centers(proto::RowTransform& transform, Float64Matrix& centers, std::span<const double> row_offsets);

// Rounding turns a raw vector by at most 2^-24, so a job with such a transform has no offsets.
inline bool normalizes_raw_rows(const proto::RowTransform& transform) {
  return transform.should_normalize() && transform.means().empty();
}

}  // namespace coreset
