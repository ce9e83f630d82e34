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

}  // namespace coreset
