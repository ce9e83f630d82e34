#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/matrix.h"

namespace coreset {

// Of a distance between centers. Noise can make them differ even in a constant column.
inline constexpr double kMaxConstantRange = 0.01;

// How far the rows lie from the previous centers in one column.
struct ColumnShift {
  double median = 0;
  double maximum = 0;
};

// Returns the shifts from `origin` of rows that lie on `centers`, whose clusters have `sizes`.
[[nodiscard]] std::vector<ColumnShift> measure_column_shifts(std::span<const double> origin, Float64MatrixView centers,
                                                             std::span<const double> sizes);

// A column in which all centers agree, such as a snapshot's date, decides no label. If rows have moved far in it, its
// square absorbs the other columns in float32. Returns the indexes of such columns. Distances multiply each column by
// its entry of `column_factors`, unless that is empty.
[[nodiscard]] std::vector<std::size_t> find_changed_constants(Float64Matrix centers,
                                                              std::span<const ColumnShift> shifts,
                                                              std::vector<double> column_factors = {});

struct ConstantChange {
  std::size_t column = 0;
  double previous_value = 0;
  double value = 0;
};

struct InlierCenters {
  // Those in which a previous center is an outlier.
  std::vector<ConstantChange> constants;
  std::vector<std::size_t> previous_ids;
  std::vector<std::size_t> center_indexes;
};

// Considers the columns in which most rows had one value and now have one that almost none had. Omits the
// previous centers with another value there, and the `centers` that are nearer to such a value than to those two.
// Without `previous_sizes`, all are equal.
[[nodiscard]] InlierCenters find_inlier_centers(Float64MatrixView previous, std::span<const double> previous_sizes,
                                                Float64MatrixView centers, std::span<const double> sizes);

// Returns the column factors for `previous` centers that have no scales of their own and were standardized with
// `scales`. A column in which they agree, on a value that few rows still have, gets a constant's scale of 1.
[[nodiscard]] std::vector<double> infer_column_factors(Float64MatrixView previous, std::span<const double> scales);

}  // namespace coreset
