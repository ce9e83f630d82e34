#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/sketch.h"
#include "kernels/sketch/sketch_segment.h"

namespace coreset {

// Tracks each row's seed (its cell) and cost while seeds are appended.
//
// A row's cost is the minimum of round_sketch_cost(compute_sketch_distance(its sketch, seed) * cost_scale) over the
// pivots and the later seeds that apply to the row's pivot (kernels/sketch_pivots.h). Its cell is the lowest index
// among them with that cost. Both are functions of the row's sketch and the seeds alone: neither depends on other rows,
// batching, thread count or instruction set.
// A position is a row's index in sketch order, which differs from row order.
//
// Const methods are thread-safe. Costs, cells and draws are defined once there is at least one seed.
class CellAssignment {
 public:
  [[nodiscard]] static std::size_t get_state_size_bytes(std::uint64_t row_count);

  // `state` is uninitialized memory of get_state_size_bytes(total row count) bytes, aligned to 4 bytes. It and the
  // segments' bytes must outlive the object. `cost_scale` must be positive and keep every cost finite in float32.
  CellAssignment(std::vector<SketchSegment> segments, std::span<char> state, double cost_scale);
  CellAssignment(CellAssignment&&) noexcept;
  CellAssignment& operator=(CellAssignment&&) noexcept;
  ~CellAssignment();

  // Appends `seeds`, in parallel. Throws kInvalidArgument, without effect, if a value is NaN or above 2^200.
  void add_seeds(std::span<const Sketch> seeds);
  [[nodiscard]] std::size_t get_seed_count() const;

  // Returns the sum of the costs, added in a fixed order.
  [[nodiscard]] double get_total_cost() const;

  // Maps `uniform` in [0, 1) to a position with probability proportional to its cost, never to one of cost 0.
  // Throws kInvalidArgument if the total cost is 0.
  [[nodiscard]] std::uint64_t draw_position(double uniform) const;

  // Both are indexed by position and have one entry per row.
  [[nodiscard]] std::span<const float> get_costs() const;
  [[nodiscard]] std::span<const std::uint32_t> get_cells() const;

  // Returns the stored sketch.
  [[nodiscard]] Sketch get_sketch(std::uint64_t position) const;
  // Returns the row's index over all segments.
  [[nodiscard]] std::uint64_t get_row_index(std::uint64_t position) const;
  // Returns cost_scale times a bound on the squared distance from the stored sketch to the row's projection; 0 if the
  // stored sketch is exact.
  [[nodiscard]] double get_rounding_cost(std::uint64_t position) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace coreset
