#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/matrix.h"

// Centers are scaled by compute_value_scale().
namespace coreset {

// A squared distance is negligible up to this share of the least one between two centers.
inline constexpr double kNegligibleCostShare = 0.01;

// Returns each center's nearest other one, or kNoCenter if there is only one.
[[nodiscard]] std::vector<std::uint32_t> find_neighbors(Float64MatrixView centers);

// Returns each center's squared distance from the nearest other one, or infinity if there is only one.
[[nodiscard]] std::vector<double> find_neighbor_costs(Float64MatrixView centers);

// Returns the columns, such as a snapshot's time, in which all `centers` agree but some of `others` have another value.
// Such a column decides no label, but its square would absorb the other columns in float32. The ranges of `centers` in
// these columns together are negligible, and `others` lie far outside each range, by a distance that is not.
[[nodiscard]] std::vector<std::size_t> find_changed_constants(Float64MatrixView centers, Float64MatrixView others);

// Returns by how much `column` has advanced if at least half of `centers` agree in it, and of `others` too. That is a
// changed constant with exceptions, such as the time of late rows.
[[nodiscard]] std::optional<double> find_majority_shift(Float64MatrixView centers, Float64MatrixView others,
                                                        std::size_t column);

}  // namespace coreset
