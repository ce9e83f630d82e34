#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/sketch.h"
#include "kernels/sketch/sketch_pivots.h"
#include "kernels/sketch/sketch_span.h"

namespace coreset {

// A view of some rows' state. The spans have one entry per sketch, and need no initialization.
struct AssignedRows {
  SketchSpan sketches;
  std::span<float> costs;
  std::span<std::uint32_t> cells;
  std::span<std::uint8_t> pivots;
  std::size_t seed_count = 0;  // The seeds that `costs` and `cells` reflect.
};

// Finds each row's seed (its cell) and cost while seeds are appended. Const methods are thread-safe.
//
// A row's cost is the minimum of round_sketch_cost(compute_sketch_distance(its sketch, seed) * cost_scale) over the
// pivots and the later seeds that apply to the row's pivot (sketch_pivots.h). Its cell is the lowest index among them
// with that cost. Both are functions of the row's sketch and the seeds alone: neither depends on other rows, batching,
// thread count or instruction set.
class CellAssignment {
 public:
  // `cost_scale` must be positive and keep every cost finite in float32.
  explicit CellAssignment(double cost_scale) : cost_scale_(cost_scale) {}

  // Throws kInvalidArgument, without effect, if a value is NaN or above 2^200.
  void add_seeds(std::span<const Sketch> seeds);
  [[nodiscard]] std::size_t get_seed_count() const { return seeds_.size(); }

  // Applies the seeds that `rows` lacks, in parallel. Fastest with at least 100,000 rows.
  void update_rows(AssignedRows& rows) const;

 private:
  struct SeedSlice {
    std::size_t first_seed;
    std::size_t seed_count;
    PivotSeedLists lists;
  };

  double cost_scale_;
  std::vector<Sketch> seeds_;
  std::vector<SeedSlice> slices_;  // The seeds after the pivots.
};

}  // namespace coreset
