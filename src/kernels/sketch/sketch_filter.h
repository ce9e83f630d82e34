#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "base/sketch.h"
#include "kernels/sketch/sketch_grid.h"
#include "kernels/sketch/sketch_span.h"

// The SIMD kernels that lower rows' costs with new seeds. All run on the calling thread.
namespace coreset {

inline constexpr std::size_t kMaxFilterSeedCount = 8192;

// The assignment of `rows` that `seeds` may improve. `costs` and `cells` are indexed like `rows`.
struct SeedUpdate {
  SketchSpan rows;
  std::span<float> costs;
  std::span<std::uint32_t> cells;
  std::span<const Sketch> seeds;  // At most kMaxFilterSeedCount.
  std::uint32_t first_cell;       // The cell of seeds[0].
  double cost_scale;
};

// Applies the seeds at `seed_indexes` to the rows at `row_indexes`, in float64.
void apply_seeds_directly(const SeedUpdate& update, std::span<const std::uint32_t> row_indexes,
                          std::span<const std::uint32_t> seed_indexes);

// Reusable memory for apply_seeds_filtered.
struct FilterWorkspace {
  QuantizedSketches rows;
  QuantizedSketches seeds;
  Buffer<std::int32_t> group_scores;
};

// Has the same effect as apply_seeds_directly, but computes in float64 only the pairs that integers cannot rule out.
// `bounds` must contain the rows and seeds.
void apply_seeds_filtered(const SeedUpdate& update, std::span<const std::uint32_t> row_indexes,
                          std::span<const std::uint32_t> seed_indexes, const SketchBounds& bounds,
                          FilterWorkspace& workspace);

}  // namespace coreset
