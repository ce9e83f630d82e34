#pragma once

#include <cstdint>
#include <span>

#include "kernels/sketch/sketch_span.h"

namespace coreset {

// Permutes `indexes` so that each run of kSketchTileSize sketches is compact, and adjacent runs are close. The result
// is a pure function of the arguments. Each index must be below 2^24. Parallel.
void order_by_locality(SketchSpan sketches, std::span<std::uint32_t> indexes);

}  // namespace coreset
