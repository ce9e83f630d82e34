#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/sketch/sketch_filter.h"

namespace coreset {

// Applies seeds to blocks of nearby rows, and holds the memory that it reuses between blocks. Not thread-safe.
class SketchSearch {
 public:
  // Has the same effect as apply_seeds_directly.
  void apply_seeds(const SeedUpdate& update, std::span<const std::uint32_t> row_indexes,
                   std::span<const std::uint32_t> seed_indexes);

 private:
  // Describes core_rows_.
  struct CoreExtent {
    Sketch center;
    double radius;  // No core row is farther from the center.
    SketchBounds bounds;
  };

  // Moves the pending rows to core_rows_, apart from outliers, which would coarsen the grid.
  CoreExtent select_core_rows(SketchSpan rows);
  // Removes from nearby_seeds_ the seeds that can lower no core row's cost.
  void select_nearby_seeds(const SeedUpdate& update, const CoreExtent& extent);

  Buffer<std::uint32_t> pending_rows_;
  Buffer<std::uint32_t> core_rows_;
  Buffer<std::uint32_t> nearby_seeds_;
  Buffer<double> distances_;
  FilterWorkspace workspace_;
};

}  // namespace coreset
