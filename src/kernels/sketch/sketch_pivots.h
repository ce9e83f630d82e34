#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/sketch.h"

namespace coreset {

// The first kPivotCount seeds of a job are its pivots. A row's pivot is the nearest of them.
inline constexpr std::size_t kPivotCount = 256;

// Element p has the ascending indexes of the seeds that apply to the rows of pivot p.
using PivotSeedLists = std::array<std::vector<std::uint32_t>, kPivotCount>;

// Let q be the pivot nearest to a seed, at distance r. The seed applies to pivot p unless the bisector of p and q is
// more than r / 5 from the seed. A row that misses the seed is therefore more than r / 5 from it, and less than six
// times as far from its pivot as from the seed. The lists depend on neither the other seeds nor the
// instruction set. `cost_scale` is that of the rows' float32 costs, whose ties the rule allows for.
[[nodiscard]] PivotSeedLists list_seeds_by_pivot(std::span<const Sketch, kPivotCount> pivots,
                                                 std::span<const Sketch> seeds, double cost_scale);

}  // namespace coreset
