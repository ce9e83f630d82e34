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
// Fewer rows at an earlier center, as a share of those with its label, may be late rows of a segment that has moved.
inline constexpr double kMinStationaryShare = 0.2;

// Returns each center's nearest other one, or kNoCenter if there is only one.
[[nodiscard]] std::vector<std::uint32_t> find_neighbors(Float64MatrixView centers);

// Returns each center's squared distance from the nearest other one, or infinity if there is only one.
[[nodiscard]] std::vector<double> find_neighbor_costs(Float64MatrixView centers);

// Returns the columns, such as a snapshot's time, in which all `centers` agree but some of `others` have another value.
// Such a column decides no label, but its square would absorb the other columns in float32. The ranges of `centers` in
// these columns together are negligible, and `others` lie far outside each range, by a distance that is not.
[[nodiscard]] std::vector<std::size_t> find_changed_constants(Float64MatrixView centers, Float64MatrixView others);

struct SizedCenters {
  Float64MatrixView centers;
  std::span<const double> sizes;  // Empty if they are unknown. They then count as equal.
};

// Returns by how much `column` has advanced if it is constant in `centers` and in `others`, apart from late rows.
// Returns nothing if the rows at either value are in both.
[[nodiscard]] std::optional<double> find_majority_shift(SizedCenters centers, SizedCenters others, std::size_t column);

}  // namespace coreset
