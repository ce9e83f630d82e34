#include "kernels/nearest/center_index.h"

#include <algorithm>
#include <functional>
#include <numbers>
#include <numeric>
#include <ranges>
#include <utility>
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
// The same for the search by rank. The limit is half the promised loss, because one row that misses its cluster
// adds 1e-3.
constexpr double kMaxRoughLoss = 1.5e-3;
constexpr double kMaxCoarseLoss = 7e-3;
constexpr std::size_t kRoughSampleSize = 384;
// A row is searched strictly if its rough cost exceeds this multiple of the sample's median.
constexpr double kMaxRoughCostRatio = 4;

// A stable counting sort. get_key(row) is below `key_count`.
template <typename GetKey>
RowList sort_by_key(RowSpan rows, std::size_t key_count, const GetKey& get_key) {
  std::vector<std::uint32_t> positions(key_count + 1);
  for (const std::uint32_t row : rows) ++positions[get_key(row) + 1];
  std::partial_sum(positions.begin(), positions.end(), positions.begin());
  RowList sorted_rows(rows.size());
  for (const std::uint32_t row : rows) sorted_rows[positions[get_key(row)]++] = row;
  return sorted_rows;
}

// Calls filter(block) for blocks of `rows` on the compute threads, and concatenates the rows that it returns.
RowList filter_blocks(RowSpan rows, std::size_t tile_size, const std::function<RowList(RowSpan)>& filter) {
  // Few enough rows that each of 32 threads gets several blocks.
  const std::size_t unit_size = std::lcm(tile_size, kTransposedRowCount);
  const std::size_t block_size =
      std::max(tile_size, std::min<std::size_t>(rows.size() / (128 * unit_size), 8) * unit_size);
  std::vector<RowList> results((rows.size() + block_size - 1) / block_size);
  run_parallel_blocks(rows.size(), block_size, [&](std::size_t begin, std::size_t end) {
    results[begin / block_size] = filter(rows.subspan(begin, end - begin));
  });
  return results | std::views::join | std::ranges::to<RowList>();
}

// Returns `rows` in stable order of their windows, in `storage` if there are several.
RowSpan order_by_window(RowView values, RowSpan rows, RowList& storage) {
  const std::size_t window_row_count = values.get_window_row_count();
  if (window_row_count >= values.row_count) return rows;
  return storage = sort_by_key(rows, values.row_count / window_row_count + 1,
                               [&](std::uint32_t row) { return row / window_row_count; });
}

// The same as filter_blocks() with filter(search, block). The blocks reuse each other's searches, whose buffers take up
// to 800 bytes per center.
RowList search_in_blocks(const CenterTables& tables, const SearchRequest& request, const NearCentersSink& sink,
                         RowSpan rows, std::size_t tile_size,
                         const std::function<RowList(BlockSearch&, RowSpan)>& filter) {
  Guarded<std::vector<std::unique_ptr<BlockSearch>>> idle_searches;
  return filter_blocks(rows, tile_size, [&](RowSpan block) {
    std::unique_ptr<BlockSearch> search;
    if (const auto searches = idle_searches.lock(); !searches->empty()) {
      search = std::move(searches->back());
      searches->pop_back();
    }
    if (!search) {
      search = std::make_unique<BlockSearch>(tables, request, sink,
                                             std::min(tile_size, pad_to_multiple(rows.size(), kTileRowCount)));
    }
    RowList remaining_rows = filter(*search, block);
    idle_searches.lock()->push_back(std::move(search));
    return remaining_rows;
  });
}

// A tile scans every center that one of its rows needs. Returns the rows that need over 3/4 of them, in their order, or
// none if nearly all rows do.
RowList list_far_rows(const CenterTables& tables, RowView values, RowSpan rows) {
  if (!tables.int8 || tables.centers.get_count() <= 2 * kSegmentSize) return {};
  const CenterTables::Int8Table& table = *tables.int8;
  const float max_norm = table.norms[3 * table.norms.size() / 4];
  if (bound_center_norm(table, table.norms[table.norms.size() / 16]) >= max_norm) return {};
  return filter_blocks(rows, kTileRowCount, [&](RowSpan block) {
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
  const auto apply_filter = [&](std::size_t tile_size, const std::function<RowList(BlockSearch&, RowSpan)>& filter) {
    rows = remaining_rows = search_in_blocks(tables, request, sink, rows, tile_size, filter);
  };
  if (const auto& table = tables.reduced) {
    apply_filter(table->panels.get_tile_row_count(), [&](BlockSearch& search, RowSpan block) {
      return search.filter_by_bounds(block, table->panels, table->subspace.get());
    });
  }
  if (const auto& table = tables.int8) {
    // Short estimates let a large table have large tiles, but cannot resolve the distances of tight clusters.
    if (table->panels.is_large()) {
      apply_filter(table->panels.get_tile_row_count(), [&](BlockSearch& search, RowSpan block) {
        return search.filter_by_bounds(block, table->panels, nullptr);
      });
    }
    apply_filter(kTileRowCount,
                 [&](BlockSearch& search, RowSpan block) { return search.filter_in_int8(block, *table); });
  }
  apply_filter(kTileRowCount, [&](BlockSearch& search, RowSpan block) {
    const bool needs_only_label = !request.needs_alternatives && request.bound_factor == 0;
    search.search_in_float32(needs_only_label ? search.filter_isolated_centers(block) : block);
    return RowList();
  });
}

// `request` has row indexes. A `radius_factor` of 0 ignores the hints.
void search_blocks(const CenterTables& tables, const SearchRequest& request, float radius_factor,
                   const NearCentersSink& sink) {
  RowList remaining_rows;
  RowSpan rows = order_by_window(request.rows, request.row_indexes, remaining_rows);
  if (radius_factor > 0) {
    const NeighborLists& lists = tables.get_neighbor_lists();
    rows = remaining_rows = search_in_blocks(
        tables, request, sink, rows, kTileRowCount,
        [&](BlockSearch& search, RowSpan block) { return search.filter_by_neighbors(block, lists, radius_factor); });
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

// Returns `count` of the request's row indexes at equal intervals.
RowList sample_rows(const SearchRequest& request, std::size_t count) {
  RowList sample(count);
  for (std::size_t index = 0; index < count; ++index)
    sample[index] = request.row_indexes[index * request.row_indexes.size() / count];
  std::ranges::sort(sample);
  return sample;
}

// Returns the costs that search(request, sink) finds for the ascending rows of `sample`.
template <typename Search>
std::vector<double> measure_costs(const SearchRequest& request, RowSpan sample, const Search& search) {
  std::vector<double> costs(sample.size());
  const NearCentersSink store_cost = [&](std::size_t row, const NearCenters& nearest) {
    costs[std::ranges::lower_bound(sample, row) - sample.begin()] = nearest.cost;
  };
  // With a large table's tiles, the sample would occupy only two threads.
  run_parallel_blocks(sample.size(), 2 * kTileRowCount, [&](std::size_t begin, std::size_t end) {
    search(SearchRequest{request.rows, sample.subspan(begin, end - begin), request.hints, false}, store_cost);
  });
  return costs;
}

// Each row counts equally, so that an outlier's cost hides no loss.
double sum_relative_losses(std::span<const double> costs, std::span<const double> strict_costs) {
  double loss = 0;
  for (const auto [cost, strict_cost] : std::views::zip(costs, strict_costs))
    loss += cost > strict_cost ? 1 - strict_cost / cost : 0;
  return loss;
}

// Searches by rank in the smallest subspace that loses little on a sample. Returns false if there is none. `request`
// has row indexes.
bool try_rough_search(const CenterTables& tables, const SearchRequest& request, const NearCentersSink& sink) {
  if (!tables.reduced || request.row_indexes.size() < 8 * kRoughSampleSize) return false;
  const CenterTables::SubspaceTable* table = tables.coarse ? &*tables.coarse : &*tables.reduced;
  const auto search_by_rank = [&](const SearchRequest& rows, const NearCentersSink& output) {
    RowList storage;
    search_in_blocks(tables, rows, output, order_by_window(rows.rows, rows.row_indexes, storage),
                     table->panels.get_tile_row_count(), [&](BlockSearch& search, RowSpan block) {
                       search.search_by_rank(block, *table);
                       return RowList();
                     });
  };
  const RowList sample = sample_rows(request, kRoughSampleSize);
  std::vector<double> strict_costs = measure_costs(
      request, sample, [&](const auto& rows, const auto& output) { search_blocks(tables, rows, 0, output); });
  const double max_loss = tables.accuracy == SearchAccuracy::kRough ? kMaxRoughLoss : kMaxCoarseLoss;
  while (sum_relative_losses(measure_costs(request, sample, search_by_rank), strict_costs) >
         max_loss * kRoughSampleSize) {
    if (std::exchange(table, &*tables.reduced) == &*tables.reduced) return false;
  }
  // The sample says nothing about rare rows, and a few that miss a distant center could dominate the cost.
  std::ranges::sort(strict_costs);
  const double max_cost = kMaxRoughCostRatio * strict_costs[kRoughSampleSize / 2];
  Guarded<RowList> expensive_rows;
  search_by_rank(request, [&](std::size_t row, const NearCenters& nearest) {
    if (nearest.cost <= max_cost) return sink(row, nearest);
    expensive_rows.lock()->push_back(row);
  });
  RowList rows = std::move(*expensive_rows.lock());
  std::ranges::sort(rows);
  SearchRequest strict_request = request;
  strict_request.row_indexes = rows;
  search_blocks(tables, strict_request, 0, sink);
  return true;
}

// `request` has row indexes and hints.
float choose_radius_factor(const CenterTables& tables, const SearchRequest& request) {
  if (tables.accuracy == SearchAccuracy::kExact || request.row_indexes.size() < 8 * kRadiusSampleSize)
    return kStrictRadiusFactor;
  RowList sample = sample_rows(request, kRadiusSampleSize);
  // A row whose list is too short at every factor loses nothing.
  const NeighborLists& lists = tables.get_neighbor_lists();
  Matrix buffer = request.rows.make_buffer();
  std::erase_if(sample, [&](std::uint32_t row) {
    const float distance =
        std::sqrt(tables.centers.compute_cost(request.rows.read_row(row, buffer), request.hints[row]));
    return lists.list_neighbors(request.hints[row], kProbableRadiusFactors.front() * distance).empty();
  });
  if (sample.empty()) return kStrictRadiusFactor;
  const auto measure_radius = [&](float radius_factor) {
    return measure_costs(request, sample, [&](const auto& rows, const auto& output) {
      search_blocks(tables, rows, radius_factor, output);
    });
  };
  const std::vector<double> strict_costs = measure_radius(kStrictRadiusFactor);
  for (const float radius_factor : kProbableRadiusFactors) {
    if (sum_relative_losses(measure_radius(radius_factor), strict_costs) <= kMaxProbableRadiusLoss * kRadiusSampleSize)
      return radius_factor;
  }
  return kStrictRadiusFactor;
}

}  // namespace

std::vector<std::uint32_t> sort_by_label(std::span<const std::uint32_t> rows, std::span<const std::uint32_t> labels,
                                         std::size_t center_count) {
  return sort_by_key(rows, center_count, [&](std::uint32_t row) {
    check_argument(labels[row] < center_count, "cannot sort rows: label={}, expected below center_count={}",
                   labels[row], center_count);
    return labels[row];
  });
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
  if (tables_->accuracy >= SearchAccuracy::kRough && try_rough_search(*tables_, listed_request, sink)) return;
  const bool uses_hints = !request.hints.empty() && tables_->has_neighbor_lists();
  if (uses_hints)
    listed_request.row_indexes = rows =
        sort_by_label(listed_request.row_indexes, request.hints, get_centers().get_count());
  search_blocks(*tables_, listed_request, uses_hints ? choose_radius_factor(*tables_, listed_request) : 0, sink);
}

}  // namespace coreset
