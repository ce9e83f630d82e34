#include "kernels/sketch/cell_assignment.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>

#include "base/error.h"
#include "base/parallel.h"
#include "kernels/sketch/sketch_search.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockSize = 4096;  // The most rows that share a grid.
constexpr std::size_t kBlocksPerTask = 4;
constexpr std::size_t kPivotsPerTask = 16;
constexpr double kMaxSeedMagnitude = 0x1p200;  // Far above any sketch, and its square is finite.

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

void apply_pivots(const SeedUpdate& update) {
  Buffer<std::uint32_t> indexes(std::max(update.costs.size(), update.seeds.size()));
  std::ranges::iota(indexes, 0);
  run_parallel_blocks(update.costs.size(), kBlocksPerTask * kBlockSize, [&](std::size_t begin, std::size_t end) {
    SketchSearch search;
    for (const auto rows : std::span(indexes).first(end).subspan(begin) | std::views::chunk(kBlockSize))
      search.apply_seeds(update, rows, std::span(indexes).first(update.seeds.size()));
  });
}

// Applies each seed to the rows of the pivots that list it.
void apply_listed_seeds(const SeedUpdate& update, const PivotGroups& groups, const PivotSeedLists& lists) {
  run_parallel_blocks(kPivotCount, kPivotsPerTask, [&](std::size_t begin, std::size_t end) {
    SketchSearch search;
    for (std::size_t pivot = begin; pivot < end; ++pivot) {
      for (const auto rows : groups.get_rows(pivot) | std::views::chunk(kBlockSize))
        search.apply_seeds(update, rows, lists[pivot]);
    }
  });
}

}  // namespace

void CellAssignment::add_seeds(std::span<const Sketch> seeds) {
  for (std::size_t index = 0; index < seeds.size(); ++index) {
    for (const double value : seeds[index]) {
      check_argument(std::abs(value) <= kMaxSeedMagnitude,
                     "cannot add seed (seed_index={}): value={}, expected a magnitude of at most {}",
                     seeds_.size() + index, value, kMaxSeedMagnitude);
    }
  }
  const std::size_t first_listed_seed = std::max(seeds_.size(), kPivotCount);
  seeds_.append_range(seeds);
  for (std::size_t first = first_listed_seed; first < seeds_.size(); first += kMaxFilterSeedCount) {
    const auto slice = std::span(seeds_).subspan(first, std::min(kMaxFilterSeedCount, seeds_.size() - first));
    slices_.push_back(
        {first, slice.size(), list_seeds_by_pivot(std::span(seeds_).first<kPivotCount>(), slice, cost_scale_)});
  }
}

void CellAssignment::update_rows(AssignedRows& rows) const {
  const auto make_update = [&](std::size_t seed_count) {
    return SeedUpdate{.rows = rows.sketches,
                      .costs = rows.costs,
                      .cells = rows.cells,
                      .seeds = std::span(seeds_).subspan(rows.seed_count, seed_count),
                      .first_cell = static_cast<std::uint32_t>(rows.seed_count),
                      .cost_scale = cost_scale_};
  };
  if (rows.seed_count == 0) {
    std::ranges::fill(rows.costs, std::numeric_limits<float>::infinity());
    std::ranges::fill(rows.cells, 0);
  }
  if (const std::size_t pivot_count = std::min(seeds_.size(), kPivotCount); rows.seed_count < pivot_count) {
    apply_pivots(make_update(pivot_count - rows.seed_count));
    std::ranges::copy(rows.cells, rows.pivots.begin());
    rows.seed_count = pivot_count;
  }
  for (const SeedSlice& slice : slices_) {
    if (slice.first_seed < rows.seed_count) continue;
    apply_listed_seeds(make_update(slice.seed_count), PivotGroups(rows.pivots), slice.lists);
    rows.seed_count += slice.seed_count;
  }
}

}  // namespace coreset
