#include "kernels/cell_assignment.h"

#include <algorithm>

#include "base/error.h"
#include "base/parallel.h"

namespace coreset {

struct CellAssignment::State {
  std::vector<SketchSegment> segments;
  std::vector<std::uint64_t> first_positions{0};
  std::span<float> costs;
  std::span<std::uint32_t> cells;
  std::vector<double> cumulative_costs;
  double cost_scale = 1;
  std::size_t seed_count = 0;
};

std::size_t CellAssignment::get_state_size_bytes(std::uint64_t row_count) { return row_count * 8; }

CellAssignment::CellAssignment(std::vector<SketchSegment> segments, std::span<char> state, double cost_scale)
    : state_(std::make_unique<State>(std::move(segments))) {
  for (const auto& segment : state_->segments)
    state_->first_positions.push_back(state_->first_positions.back() + segment.get_row_count());
  const std::uint64_t row_count = state_->first_positions.back();
  state_->costs = {reinterpret_cast<float*>(state.data()), row_count};
  state_->cells = {reinterpret_cast<std::uint32_t*>(state.data()) + row_count, row_count};
  state_->cost_scale = cost_scale;
}
CellAssignment::CellAssignment(CellAssignment&&) noexcept = default;
CellAssignment& CellAssignment::operator=(CellAssignment&&) noexcept = default;
CellAssignment::~CellAssignment() = default;

void CellAssignment::add_seeds(std::span<const Sketch> seeds) {
  State& state = *state_;
  run_parallel_blocks(state.costs.size(), 1024, [&](std::size_t begin, std::size_t end) {
    for (std::size_t position = begin; position < end; ++position) {
      const Sketch sketch = get_sketch(position);
      for (std::size_t index = 0; index < seeds.size(); ++index) {
        const auto cost = static_cast<float>(compute_sketch_distance(sketch, seeds[index]) * state.cost_scale);
        if (state.seed_count + index == 0 || cost < state.costs[position]) {
          state.costs[position] = cost;
          state.cells[position] = state.seed_count + index;
        }
      }
    }
  });
  state.seed_count += seeds.size();
  state.cumulative_costs.clear();
  double total = 0;
  if (state.seed_count > 0)
    for (const float cost : state.costs) state.cumulative_costs.push_back(total += cost);
}

std::size_t CellAssignment::get_seed_count() const { return state_->seed_count; }
double CellAssignment::get_total_cost() const {
  return state_->cumulative_costs.empty() ? 0 : state_->cumulative_costs.back();
}
std::uint64_t CellAssignment::draw_position(double uniform) const {
  check_argument(get_total_cost() > 0, "cannot draw a row: total_cost=0, expected a positive value");
  return std::ranges::upper_bound(state_->cumulative_costs, uniform * get_total_cost()) -
         state_->cumulative_costs.begin();
}
std::span<const float> CellAssignment::get_costs() const { return state_->costs; }
std::span<const std::uint32_t> CellAssignment::get_cells() const { return state_->cells; }
Sketch CellAssignment::get_sketch(std::uint64_t position) const {
  const auto index = std::ranges::upper_bound(state_->first_positions, position) - state_->first_positions.begin() - 1;
  return state_->segments[index].get_sketch(position - state_->first_positions[index]);
}
std::uint64_t CellAssignment::get_row_index(std::uint64_t position) const { return position; }
double CellAssignment::get_rounding_cost(std::uint64_t /*position*/) const { return 0; }

}  // namespace coreset
