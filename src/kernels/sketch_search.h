#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/sketch_filter.h"

namespace coreset {

// Applies seeds to blocks of nearby rows, and holds the memory that it reuses between blocks. Not thread-safe.
class SketchSearch {
 public:
  // Has the same effect as apply_seeds_directly on all rows and seeds of `update`.
  void apply_seeds(const SeedUpdate& update);

 private:
  // Distances from a center.
  struct CoreExtent {
    double row_radius;   // Of the farthest core row.
    double seed_radius;  // Beyond which no seed can lower a core row's cost.
  };

  // Moves the pending rows that are near `center` to core_rows_.
  CoreExtent select_core_rows(const SeedUpdate& update, const Sketch& center, double squared_radius);
  // Sets nearby_seeds_ to the seeds that may be nearest to a core row.
  void select_nearby_seeds(const SeedUpdate& update, const Sketch& center, const CoreExtent& extent);

  Buffer<std::uint32_t> pending_rows_;
  Buffer<std::uint32_t> core_rows_;
  Buffer<std::uint32_t> nearby_seeds_;
  Buffer<double> distances_;
  FilterWorkspace workspace_;
};

}  // namespace coreset
