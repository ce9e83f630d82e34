#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/matrix.h"

// Centers are scaled by compute_value_scale().
namespace coreset {

// A squared distance is negligible up to this share of the least one between two centers.
inline constexpr double kNegligibleCostShare = 0.01;

// Returns the least squared distance between two of `centers`, or infinity if there is only one.
[[nodiscard]] double find_min_center_cost(Float64MatrixView centers);

// Returns the columns, such as a snapshot's time, in which all `centers` agree but some of `others` have another value.
// Such a column decides no label, but its square would absorb the other columns in float32. `min_center_cost` is that
// of `centers`: their ranges in these columns together are negligible beside it, and each difference is not.
[[nodiscard]] std::vector<std::size_t> find_changed_constants(Float64MatrixView centers, double min_center_cost,
                                                              Float64MatrixView others);

}  // namespace coreset
