#include "kernels/sketch/cell_assignment.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>

#include "base/error.h"
#include "base/parallel.h"
#include "kernels/sketch/sketch_pivots.h"
#include "kernels/sketch/sketch_search.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockSize = 4096;  // Rows that share a partial sum, and the most that share a grid.
constexpr std::size_t kBlocksPerTask = 4;
constexpr std::size_t kChunkSize = 32 * kBlockSize;  // Rows that are grouped by pivot together.
constexpr std::size_t kPivotsPerTask = 16;
constexpr std::size_t kBlocksPerSumTask = 256;
constexpr double kMaxSeedMagnitude = 0x1p200;  // Far above any sketch, and its square is finite.

struct RowRange {
  SketchSpan rows;
  std::uint64_t first_position;
};

void append_ranges(SketchSpan rows, std::uint64_t first_position, std::size_t max_size, std::vector<RowRange>& ranges) {
  for (std::size_t first = 0; first < rows.get_size(); first += max_size)
    ranges.push_back({rows.get_slice(first, std::min(max_size, rows.get_size() - first)), first_position + first});
}

// The indexes of each pivot's rows, ascending.
class PivotGroups {
 public:
  explicit PivotGroups(std::span<const std::uint8_t> row_pivots) : rows_(row_pivots.size()) {
    static_assert(kPivotCount == 256);
    for (const std::uint8_t pivot : row_pivots) ++offsets_[pivot + 1];
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    auto cursors = offsets_;
    for (std::uint32_t row = 0; row < row_pivots.size(); ++row) rows_[cursors[row_pivots[row]]++] = row;
  }

  [[nodiscard]] std::span<const std::uint32_t> get_rows(std::size_t pivot) const {
    return std::span(rows_).first(offsets_[pivot + 1]).subspan(offsets_[pivot]);
  }

 private:
  std::array<std::uint32_t, kPivotCount + 1> offsets_{};
  Buffer<std::uint32_t> rows_;
};

double sum_costs(std::span<const float> costs) {
  std::array<double, 16> sums{};
  std::size_t first = 0;
  for (; first + sums.size() <= costs.size(); first += sums.size()) {
    for (std::size_t lane = 0; lane < sums.size(); ++lane) sums[lane] += costs[first + lane];
  }
  return std::accumulate(costs.begin() + first, costs.end(), std::accumulate(sums.begin(), sums.end(), 0.0));
}

}  // namespace

struct CellAssignment::State {
  std::vector<SketchSegment> segments;
  std::vector<std::uint64_t> first_positions;  // Of each segment.
  std::vector<RowRange> blocks;
  std::vector<RowRange> chunks;
  std::vector<double> cumulative_costs;  // Element i is the cost of the blocks before block i; the last is the total.
  std::span<float> costs;
  std::span<std::uint32_t> cells;
  std::span<std::uint8_t> row_pivots;  // Defined once there are kPivotCount seeds.
  std::array<Sketch, kPivotCount> pivots;
  double cost_scale = 1;
  std::size_t seed_count = 0;

  [[nodiscard]] std::size_t find_segment(std::uint64_t position) const {
    check_argument(position < costs.size(), "cannot read sketch: position={}, expected less than row_count={}",
                   position, costs.size());
    return std::ranges::upper_bound(first_positions, position) - first_positions.begin() - 1;
  }

  [[nodiscard]] SeedUpdate make_update(const RowRange& range, std::span<const Sketch> seeds) const {
    return {.rows = range.rows,
            .costs = costs.subspan(range.first_position, range.rows.get_size()),
            .cells = cells.subspan(range.first_position, range.rows.get_size()),
            .seeds = seeds,
            .first_cell = static_cast<std::uint32_t>(seed_count),
            .cost_scale = cost_scale};
  }

  // Applies `seeds`, which must be pivots, to every row.
  void apply_pivots(std::span<const Sketch> seeds) {
    std::ranges::copy(seeds, pivots.begin() + seed_count);
    Buffer<std::uint32_t> indexes(kBlockSize);
    std::iota(indexes.begin(), indexes.end(), 0);
    run_parallel_blocks(blocks.size(), kBlocksPerTask, [&](std::size_t begin, std::size_t end) {
      SketchSearch search;
      for (const RowRange& block : std::span(blocks).first(end).subspan(begin)) {
        const SeedUpdate update = make_update(block, seeds);
        if (seed_count == 0) {
          std::ranges::fill(update.costs, std::numeric_limits<float>::infinity());
          std::ranges::fill(update.cells, 0);
        }
        search.apply_seeds(update, std::span(indexes).first(update.cells.size()),
                           std::span(indexes).first(seeds.size()));
        if (seed_count + seeds.size() == kPivotCount)
          std::ranges::copy(update.cells, &row_pivots[block.first_position]);
      }
    });
  }

  // Applies each of `seeds` to the rows of the pivots that list it.
  void apply_listed_seeds(std::span<const Sketch> seeds) const {
    const PivotSeedLists seed_lists = list_seeds_by_pivot(pivots, seeds, cost_scale);
    run_parallel(chunks.size(), [&](std::size_t chunk) {
      const SeedUpdate update = make_update(chunks[chunk], seeds);
      const PivotGroups groups(row_pivots.subspan(chunks[chunk].first_position, update.cells.size()));
      run_parallel_blocks(kPivotCount, kPivotsPerTask, [&](std::size_t begin, std::size_t end) {
        SketchSearch search;
        for (std::size_t pivot = begin; pivot < end; ++pivot) {
          for (const auto rows : groups.get_rows(pivot) | std::views::chunk(kBlockSize))
            search.apply_seeds(update, rows, seed_lists[pivot]);
        }
      });
    });
  }
};

std::size_t CellAssignment::get_state_size_bytes(std::uint64_t row_count) {
  return row_count * (sizeof(float) + sizeof(std::uint32_t) + sizeof(std::uint8_t));
}

CellAssignment::CellAssignment(std::vector<SketchSegment> segments, std::span<char> state, double cost_scale)
    : state_(std::make_unique<State>(std::move(segments))) {
  std::uint64_t row_count = 0;
  for (const SketchSegment& segment : state_->segments) {
    state_->first_positions.push_back(row_count);
    for (const SketchSpan& rows : segment.get_spans()) {
      append_ranges(rows, row_count, kBlockSize, state_->blocks);
      append_ranges(rows, row_count, kChunkSize, state_->chunks);
      row_count += rows.get_size();
    }
  }
  check_argument(state.size() >= get_state_size_bytes(row_count),
                 "cannot create cell assignment: state_size_bytes={}, expected {} (row_count={})", state.size(),
                 get_state_size_bytes(row_count), row_count);
  check_argument(std::isnormal(cost_scale) && cost_scale > 0,
                 "cannot create cell assignment: cost_scale={}, expected a positive finite value", cost_scale);
  state_->cumulative_costs.resize(state_->blocks.size() + 1);
  state_->costs = {reinterpret_cast<float*>(state.data()), row_count};
  state_->cells = {reinterpret_cast<std::uint32_t*>(state.data()) + row_count, row_count};
  state_->row_pivots = {reinterpret_cast<std::uint8_t*>(state_->cells.data() + row_count), row_count};
  state_->cost_scale = cost_scale;
}

CellAssignment::CellAssignment(CellAssignment&&) noexcept = default;
CellAssignment& CellAssignment::operator=(CellAssignment&&) noexcept = default;
CellAssignment::~CellAssignment() = default;

void CellAssignment::add_seeds(std::span<const Sketch> seeds) {
  if (seeds.empty()) return;
  State& state = *state_;
  for (std::size_t index = 0; index < seeds.size(); ++index) {
    for (const double value : seeds[index]) {
      check_argument(std::abs(value) <= kMaxSeedMagnitude,
                     "cannot add seed (seed_index={}): value={}, expected a magnitude of at most {}",
                     state.seed_count + index, value, kMaxSeedMagnitude);
    }
  }
  while (!seeds.empty()) {
    const bool is_pivot = state.seed_count < kPivotCount;
    const auto slice =
        seeds.first(std::min(seeds.size(), is_pivot ? kPivotCount - state.seed_count : kMaxFilterSeedCount));
    if (is_pivot) {
      state.apply_pivots(slice);
    } else {
      state.apply_listed_seeds(slice);
    }
    state.seed_count += slice.size();
    seeds = seeds.subspan(slice.size());
  }
  run_parallel_blocks(state.blocks.size(), kBlocksPerSumTask, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) {
      const RowRange& block = state.blocks[index];
      state.cumulative_costs[index + 1] = sum_costs(state.costs.subspan(block.first_position, block.rows.get_size()));
    }
  });
  std::partial_sum(state.cumulative_costs.begin(), state.cumulative_costs.end(), state.cumulative_costs.begin());
}

std::size_t CellAssignment::get_seed_count() const { return state_->seed_count; }

double CellAssignment::get_total_cost() const { return state_->cumulative_costs.back(); }

std::uint64_t CellAssignment::draw_position(double uniform) const {
  const double total_cost = get_total_cost();
  check_argument(total_cost > 0 && std::isfinite(total_cost) && uniform >= 0 && uniform < 1,
                 "cannot draw a row: total_cost={}, uniform={}, expected a positive finite cost and a value in [0, 1)",
                 total_cost, uniform);
  const std::vector<double>& cumulative_costs = state_->cumulative_costs;
  const double target = uniform * total_cost;
  const std::size_t block_index = std::ranges::upper_bound(cumulative_costs, target) - cumulative_costs.begin() - 1;
  const RowRange& block = state_->blocks[block_index];
  double remainder = target - cumulative_costs[block_index];
  // If rounding leaves a remainder at the end of the block, its last row of positive cost is drawn.
  std::uint64_t drawn_position = block.first_position;
  for (std::size_t row = 0; row < block.rows.get_size() && remainder >= 0; ++row) {
    const float cost = state_->costs[block.first_position + row];
    if (cost > 0) drawn_position = block.first_position + row;
    remainder -= cost;
  }
  return drawn_position;
}

std::span<const float> CellAssignment::get_costs() const { return state_->costs; }

std::span<const std::uint32_t> CellAssignment::get_cells() const { return state_->cells; }

Sketch CellAssignment::get_sketch(std::uint64_t position) const {
  const std::size_t segment = state_->find_segment(position);
  return state_->segments[segment].get_sketch(position - state_->first_positions[segment]);
}

std::uint64_t CellAssignment::get_row_index(std::uint64_t position) const {
  const std::size_t segment = state_->find_segment(position);
  const std::uint64_t first_position = state_->first_positions[segment];
  return first_position + state_->segments[segment].get_row_index(position - first_position);
}

double CellAssignment::get_rounding_cost(std::uint64_t position) const {
  const std::size_t segment = state_->find_segment(position);
  return state_->cost_scale * state_->segments[segment].get_rounding_cost(position - state_->first_positions[segment]);
}

}  // namespace coreset
