#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/sketch_filter.h"

namespace coreset {

// Applies seeds to blocks of nearby rows, and holds the memory that it reuses between blocks. Not thread-safe.
class SketchSearch {
 public:
  // Has the same effect as apply_seeds_directly.
  void apply_seeds(const SeedUpdate& update, std::span<const std::uint32_t> row_indexes,
                   std::span<const std::uint32_t> seed_indexes);

 private:
  // Moves the pending rows to core_rows_, apart from outliers, which would coarsen the grid. Returns a ball that
  // contains the core rows.
  SketchBall select_core_rows(SketchSpan rows);
  // Fills nearby_seeds_ with the seeds that may lower a core row's cost. Returns their largest distance from the
  // center.
  double select_nearby_seeds(const SeedUpdate& update, std::span<const std::uint32_t> seed_indexes,
                             const SketchBall& ball);
  // Keeps the indexes whose entry of distances_ is at most `squared_radius`, and returns their radius. `output` may
  // hold `indexes`.
  double select_within(std::span<const std::uint32_t> indexes, double squared_radius, Buffer<std::uint32_t>& output);

  Buffer<std::uint32_t> pending_rows_;
  Buffer<std::uint32_t> core_rows_;
  Buffer<std::uint32_t> nearby_seeds_;
  Buffer<double> distances_;
  FilterWorkspace workspace_;
};

}  // namespace coreset
