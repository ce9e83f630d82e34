#include "kernels/nearest/center_index.h"

#include <algorithm>
#include <functional>
#include <numbers>
#include <numeric>
#include <ranges>
#include <vector>

#include "base/error.h"
#include "base/parallel.h"
#include "kernels/distance.h"
#include "kernels/distance_lanes.h"
#include "kernels/nearest/block_search.h"

namespace coreset {
namespace {

// A nearer center than the hint lies within twice the row's distance of the hint. In many dimensions it nearly always
// lies within sqrt(2) times, because it would otherwise form an obtuse angle with the hint at the row. If clusters are
// separated, the row's residual is orthogonal to both centers, and once that distance is enough.
constexpr float kStrictRadiusFactor = 2;
constexpr std::array kProbableRadiusFactors = {1.0F, std::numbers::sqrt2_v<float>};
// A probable radius is used if it adds at most this fraction to the cost of so many rows.
constexpr double kMaxProbableRadiusLoss = 2e-5;
constexpr std::size_t kRadiusSampleSize = 768;

// Calls filter(block) for blocks of `rows` on the compute threads, and concatenates the rows that it returns.
RowList filter_blocks(RowSpan rows, const std::function<RowList(RowSpan)>& filter) {
  // Enough rows to amortize a block's buffers, and few enough that each of 32 threads gets several blocks.
  constexpr std::size_t kUnitSize = std::lcm(kTileRowCount, kTransposedRowCount);
  const std::size_t block_size = std::clamp<std::size_t>(rows.size() / (128 * kUnitSize), 1, 8) * kUnitSize;
  std::vector<RowList> results((rows.size() + block_size - 1) / block_size);
  run_parallel_blocks(rows.size(), block_size, [&](std::size_t begin, std::size_t end) {
    results[begin / block_size] = filter(rows.subspan(begin, end - begin));
  });
  return results | std::views::join | std::ranges::to<RowList>();
}

// A tile scans every center that one of its rows needs. Returns the rows that need over 3/4 of them, in their order, or
// none if nearly all rows do.
RowList list_far_rows(const CenterTables& tables, RowView values, RowSpan rows) {
  if (!tables.int8 || tables.centers.get_count() <= 2 * kSegmentSize) return {};
  const CenterTables::Int8Table& table = *tables.int8;
  const float max_norm = table.norms[3 * table.norms.size() / 4];
  if (bound_center_norm(table, table.norms[table.norms.size() / 16]) >= max_norm) return {};
  return filter_blocks(rows, [&](RowSpan block) {
    RowList far_rows;
    Matrix buffer = values.make_buffer();
    for (std::size_t index = 0; index < block.size(); ++index) {
      values.prefetch_row(block, index + 4);
      const float norm = std::sqrt(compute_squared_distance(values.read_row(block[index], buffer), table.origin));
      if (bound_center_norm(table, norm) >= max_norm) far_rows.push_back(block[index]);
    }
    return far_rows;
  });
}

// Each filter runs on all its rows before the next, so that its tiles are full and its table stays in the cache.
void scan_centers(const CenterTables& tables, const SearchRequest& request, RowSpan rows, const NearCentersSink& sink) {
  RowList remaining_rows;
  if (tables.reduced) {
    rows = remaining_rows = filter_blocks(rows, [&](RowSpan block) {
      return BlockSearch(tables, request, sink).filter_in_subspace(block, tables.reduced.value());
    });
  }
  if (tables.int8) {
    rows = remaining_rows = filter_blocks(rows, [&](RowSpan block) {
      return BlockSearch(tables, request, sink).filter_in_int8(block, tables.int8.value());
    });
  }
  filter_blocks(rows, [&](RowSpan block) {
    BlockSearch search(tables, request, sink);
    const bool needs_only_label = !request.needs_alternatives && request.bound_factor == 0;
    search.search_in_float32(needs_only_label ? search.filter_isolated_centers(block) : block);
    return RowList();
  });
}

// `request` has row indexes. A `radius_factor` of 0 ignores the hints.
void search_blocks(const CenterTables& tables, const SearchRequest& request, float radius_factor,
                   const NearCentersSink& sink) {
  RowSpan rows = request.row_indexes;
  RowList remaining_rows;
  if (radius_factor > 0) {
    const NeighborLists& lists = tables.get_neighbor_lists();
    rows = remaining_rows = filter_blocks(rows, [&](RowSpan block) {
      return BlockSearch(tables, request, sink).filter_by_neighbors(block, lists, radius_factor);
    });
  }
  if (const RowList far_rows = list_far_rows(tables, request.rows, rows); !far_rows.empty()) {
    RowList near_rows;
    std::size_t far_count = 0;
    for (const std::uint32_t row : rows) {
      if (far_count < far_rows.size() && row == far_rows[far_count]) {
        ++far_count;
      } else {
        near_rows.push_back(row);
      }
    }
    scan_centers(tables, request, far_rows, sink);
    rows = remaining_rows = std::move(near_rows);
  }
  scan_centers(tables, request, rows, sink);
}

// `request` has row indexes and hints.
float choose_radius_factor(const CenterTables& tables, const SearchRequest& request) {
  if (tables.accuracy == SearchAccuracy::kExact || request.row_indexes.size() < 8 * kRadiusSampleSize)
    return kStrictRadiusFactor;
  RowList sample(kRadiusSampleSize);
  for (std::size_t index = 0; index < sample.size(); ++index)
    sample[index] = request.row_indexes[index * request.row_indexes.size() / sample.size()];
  // A row whose list is too short at every factor loses nothing.
  const NeighborLists& lists = tables.get_neighbor_lists();
  Matrix buffer = request.rows.make_buffer();
  std::erase_if(sample, [&](std::uint32_t row) {
    const float distance =
        std::sqrt(tables.centers.compute_cost(request.rows.read_row(row, buffer), request.hints[row]));
    return lists.list_neighbors(request.hints[row], kProbableRadiusFactors.front() * distance).empty();
  });
  if (sample.empty()) return kStrictRadiusFactor;
  std::ranges::sort(sample);
  const auto measure_cost = [&](float radius_factor) {
    std::vector<double> costs(sample.size());
    search_blocks(tables, {request.rows, sample, request.hints, false}, radius_factor,
                  [&](std::size_t row, const NearCenters& near_centers) {
                    costs[std::ranges::lower_bound(sample, row) - sample.begin()] = near_centers.cost;
                  });
    return costs;
  };
  const std::vector<double> strict_costs = measure_cost(kStrictRadiusFactor);
  for (const float radius_factor : kProbableRadiusFactors) {
    const std::vector<double> costs = measure_cost(radius_factor);
    // Each row counts equally, so that an outlier's cost hides no loss.
    double loss = 0;
    for (std::size_t index = 0; index < sample.size(); ++index)
      loss += costs[index] > strict_costs[index] ? 1 - strict_costs[index] / costs[index] : 0;
    if (loss <= kMaxProbableRadiusLoss * kRadiusSampleSize) return radius_factor;
  }
  return kStrictRadiusFactor;
}

}  // namespace

std::vector<std::uint32_t> sort_by_label(std::span<const std::uint32_t> rows, std::span<const std::uint32_t> labels,
                                         std::size_t center_count) {
  std::vector<std::uint32_t> positions(center_count + 1);
  for (const std::uint32_t row : rows) {
    check_argument(labels[row] < center_count, "cannot sort rows: label={}, expected below center_count={}",
                   labels[row], center_count);
    ++positions[labels[row] + 1];
  }
  std::partial_sum(positions.begin(), positions.end(), positions.begin());
  RowList sorted_rows(rows.size());
  for (const std::uint32_t row : rows) sorted_rows[positions[labels[row]]++] = row;
  return sorted_rows;
}

CenterIndex::CenterIndex(CenterSet centers, SearchAccuracy accuracy, IndexOptions options) {
  check_argument(centers.get_count() > 0 && centers.get_count() < std::size_t{1} << 26 && centers.get_dimension() > 0,
                 "cannot find nearest centers: center_count={} and dimension={}, expected 1 to 2^26 - 1 centers of a "
                 "positive dimension",
                 centers.get_count(), centers.get_dimension());
  tables_ = std::make_shared<CenterTables>(
      std::move(centers), accuracy, options.similar_index == nullptr ? nullptr : options.similar_index->tables_.get(),
      options.row_count);
}

const CenterSet& CenterIndex::get_centers() const { return tables_->centers; }

Assignment CenterIndex::find_nearest(RowView rows, std::span<const std::uint32_t> hints) const {
  Assignment assignment{Buffer<std::uint32_t>(rows.row_count), Buffer<float>(rows.row_count)};
  search_rows({.rows = rows, .hints = hints, .needs_alternatives = false},
              [&](std::size_t row, const NearCenters& near_centers) {
                assignment.labels[row] = near_centers.label;
                assignment.costs[row] = near_centers.cost;
              });
  return assignment;
}

void CenterIndex::search_rows(const SearchRequest& request, const NearCentersSink& sink) const {
  if (request.rows.row_count == 0) return;
  check_argument(request.rows.dimension == get_centers().get_dimension() && request.rows.row_count <= kNoCenter,
                 "cannot find nearest centers: dimension={} and row_count={}, expected the centers' dimension={} and "
                 "fewer than 2^32 rows",
                 request.rows.dimension, request.rows.row_count, get_centers().get_dimension());
  RowList rows(request.row_indexes.empty() ? request.rows.row_count : 0);
  std::ranges::iota(rows, 0U);
  SearchRequest listed_request = request;
  if (!rows.empty()) listed_request.row_indexes = rows;
  const bool uses_hints = !request.hints.empty() && tables_->has_neighbor_lists();
  if (uses_hints)
    listed_request.row_indexes = rows =
        sort_by_label(listed_request.row_indexes, request.hints, get_centers().get_count());
  search_blocks(*tables_, listed_request, uses_hints ? choose_radius_factor(*tables_, listed_request) : 0, sink);
}

}  // namespace coreset
