// A row passes through up to four filters, from the cheapest to the most precise, until one of them leaves few centers:
//   1. The neighbors of its hint, by the triangle inequality.
//   2. All centers as int8 in their principal subspace, where no distance is larger than the true one.
//   3. All centers as int8.
//   4. All centers as float32, for rows that int8 cannot resolve, as in a tight cluster far from the others.
// Each filter computes its estimates first, so that the lowest usually needs the only exact distance.
#include "kernels/nearest/center_index.h"

#include <algorithm>
#include <functional>
#include <numbers>
#include <numeric>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/parallel.h"
#include "kernels/distance_lanes.h"
#include "kernels/nearest/center_tables.h"
#include "kernels/nearest/nearest_so_far.h"

namespace coreset {
namespace {

// A filter passes a row on if it leaves more than one in this many centers.
constexpr std::size_t kMinSelectivity = 6;
// A nearer center than the hint lies within twice the row's distance of the hint. In many dimensions it nearly always
// lies within sqrt(2) times, because it would otherwise form an obtuse angle with the hint at the row. If clusters are
// separated, the row's residual is orthogonal to both centers, and once that distance is enough.
constexpr float kStrictRadiusFactor = 2;
constexpr std::array kProbableRadiusFactors = {1.0F, std::numbers::sqrt2_v<float>};
// A probable radius is used if it adds at most this fraction to the cost of so many rows.
constexpr double kMaxProbableRadiusLoss = 2e-5;
constexpr std::size_t kRadiusSampleSize = 768;

using RowList = std::vector<std::uint32_t>;
using Tile = std::span<const std::uint32_t>;

// Estimates of a row's squared distances, with sqrt(values[i]) <= distance + row_margin + margins[i].
struct Estimates {
  std::span<const float> values;
  const float* margins;
  float row_margin;
  const std::uint32_t* centers = nullptr;  // Of each value, or null if there is one for every center.

  [[nodiscard]] std::uint32_t get_center(std::uint32_t index) const {
    return centers == nullptr ? index : centers[index];
  }
};

// Searches one block of rows on one thread.
class BlockSearch {
 public:
  BlockSearch(const CenterTables& tables, const SearchRequest& request, const NearCentersSink& sink)
      : tables_(tables),
        request_(request),
        sink_(sink),
        center_count_(tables.centers.get_count()),
        dimension_(request.rows.dimension),
        translated_(kTileRowCount, pad_to_multiple(dimension_, kChunkSize), 0),
        codes_(kTileRowCount, dimension_, CodeRole::kRow, tables.int8 ? tables.int8->probable_margin : 0),
        estimates_(kTileRowCount, pad_to_multiple(center_count_, kPanelSize) + LaneMinima::kCount),
        listed_centers_(center_count_ + 2 * kPanelSize),
        listed_estimates_(listed_centers_.size()),
        listed_margins_(listed_centers_.size()),
        close_indexes_(listed_centers_.size()) {}

  // Each filter returns the rows that it passes on.
  RowList filter_by_neighbors(const RowList& rows, const NeighborLists& lists, float radius_factor) {
    RowList remaining_rows;
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const std::uint32_t row = rows[index];
      prefetch_values(request_.rows.get_row(rows[std::min(index + 2, rows.size() - 1)]));
      NearestSoFar nearest;
      evaluate_center(row, request_.hints[row], nearest);
      const std::span<const std::uint32_t> neighbors =
          lists.list_neighbors(nearest.get_label(), radius_factor * nearest.get_radius(dimension_));
      if (neighbors.empty()) {
        remaining_rows.push_back(row);
        continue;
      }
      quantize_rows({&row, 1});
      const Estimates estimates = estimate_listed(0, neighbors);
      const LaneMinima minima = find_lane_minima(estimates.values);
      finish_row(row, estimates, list_close_centers(row, estimates, minima, nearest), nearest);
    }
    return remaining_rows;
  }

  RowList filter_in_subspace(const RowList& rows, const CenterTables::SubspaceTable& table) {
    Matrix buffer = table.subspace->make_buffer();
    Int8Rows reduced(kTileRowCount, table.subspace->get_reduced_dimension(), CodeRole::kRow, 0);
    BasicMatrix<ShortEstimate> bounds(kTileRowCount, pad_to_multiple(center_count_, kPanelSize) + kPanelSize / 2);
    std::array<std::uint32_t, kTileRowCount> leading_centers{};
    std::size_t finished_count = 0;
    std::size_t failed_count = 0;
    bool is_skipped = false;
    const auto estimate_tile = [&](Tile tile) {
      // Where this filter fails for most rows, as on unclustered ones, it takes more time than it saves.
      is_skipped = failed_count > finished_count + kTileRowCount / 2;
      if (is_skipped) return;
      quantize_rows(tile);
      table.subspace->reduce_rows(translated_.get_view().slice_rows(0, tile.size()), buffer, reduced, 0);
      estimate_int8_costs(reduced, tile.size(), table.panels, bounds.get_mutable_view(), minima_);
      for (std::size_t slot = 0; slot < tile.size(); ++slot) {
        const Estimates leading = estimate_listed(slot, list_lane_minima(slot));
        leading_centers[slot] = leading.get_center(find_lane_minima(leading.values).find_lowest_index());
        prefetch_values(tables_.centers.get_origins().get_row(leading_centers[slot]));
      }
    };
    // The lowest bounds give a radius, and the centers whose bound is within it get estimates in all dimensions.
    const auto resolve_row = [&](std::uint32_t row, std::size_t slot) {
      NearestSoFar nearest;
      evaluate_center(row, leading_centers[slot], nearest);
      float radius = nearest.get_radius(dimension_) + reduced.get_terms(slot).margin;
      radius += table.bound_margins(1.001F * (std::sqrt(reduced.get_terms(slot).squared_norm) + radius));
      std::size_t count = request_.needs_alternatives ? list_lane_minima(slot).size() : 0;
      count +=
          list_close_estimates(bounds.get_row(slot).first(center_count_), radius * radius, &listed_centers_[count]);
      if (count > center_count_ / kMinSelectivity) return false;
      search_listed_centers(row, slot, count, nearest);
      return true;
    };
    return filter_tiles(rows, estimate_tile, [&](std::uint32_t row, std::size_t slot) {
      const bool is_finished = !is_skipped && resolve_row(row, slot);
      ++(is_finished ? finished_count : failed_count);
      return is_finished;
    });
  }

  RowList filter_in_int8(const RowList& rows, const Int8Panels& panels) {
    const auto estimate_tile = [&](Tile tile) {
      quantize_rows(tile);
      estimate_int8_costs(codes_, tile.size(), panels, estimates_.get_mutable_view(), minima_);
    };
    return filter_tiles(rows, estimate_tile, [&](std::uint32_t row, std::size_t slot) {
      NearestSoFar nearest;
      const Estimates estimates = get_estimates(slot, panels.margins, codes_.get_terms(slot).margin);
      const std::span<const std::uint32_t> close = list_close_centers(row, estimates, minima_[slot], nearest);
      if (close.size() > 2 * LaneMinima::kCount + center_count_ / kMinSelectivity) return false;
      finish_row(row, estimates, close, nearest);
      return true;
    });
  }

  void search_in_float32(const RowList& rows) {
    const Float32Panels& panels = tables_.get_float32_panels();
    const auto estimate_tile = [&](Tile tile) {
      std::array<const float*, kTileRowCount> values{};
      for (std::size_t slot = 0; slot < tile.size(); ++slot) values[slot] = request_.rows.get_row(tile[slot]).data();
      estimate_float32_costs(std::span(values).first(tile.size()), panels, estimates_.get_mutable_view());
      for (std::size_t slot = 0; slot < tile.size(); ++slot)
        minima_[slot] =
            find_lane_minima(estimates_.get_row(slot).first(pad_to_multiple(center_count_, LaneMinima::kCount)));
    };
    filter_tiles(rows, estimate_tile, [&](std::uint32_t row, std::size_t slot) {
      NearestSoFar nearest;
      const Estimates estimates = get_estimates(slot, tables_.float32_margins, 0);
      finish_row(row, estimates, list_close_centers(row, estimates, minima_[slot], nearest), nearest);
      return true;
    });
  }

 private:
  // Calls estimate_tile(tile), then resolve_row(row, slot) for each of its rows, which returns whether it finished.
  template <typename EstimateTile, typename ResolveRow>
  RowList filter_tiles(const RowList& rows, const EstimateTile& estimate_tile, const ResolveRow& resolve_row) {
    RowList remaining_rows;
    for (std::size_t first = 0; first < rows.size(); first += kTileRowCount) {
      const Tile tile = std::span(rows).subspan(first, std::min(kTileRowCount, rows.size() - first));
      estimate_tile(tile);
      for (std::size_t slot = 0; slot < tile.size(); ++slot) {
        prefetch_values(request_.rows.get_row(rows[std::min(first + slot + kTileRowCount, rows.size() - 1)]));
        if (!resolve_row(tile[slot], slot)) remaining_rows.push_back(tile[slot]);
      }
    }
    return remaining_rows;
  }

  void quantize_rows(Tile tile) {
    const std::vector<float>& origin = tables_.int8.value().origin;
    for (std::size_t slot = 0; slot < tile.size(); ++slot) {
      const std::span<const float> row = request_.rows.get_row(tile[slot]);
      std::transform(row.begin(), row.end(), origin.begin(), translated_.get_row(slot).begin(), std::minus());
    }
    for (std::size_t slot = 0; slot < tile.size(); ++slot) codes_.quantize_row(slot, translated_.get_row(slot));
  }

  [[nodiscard]] Estimates get_estimates(std::size_t slot, const Buffer<float>& margins, float row_margin) const {
    return {estimates_.get_row(slot).first(center_count_), margins.data(), row_margin};
  }

  Estimates estimate_listed(std::size_t slot, std::span<const std::uint32_t> centers) {
    estimate_listed_costs(codes_, slot, tables_.int8.value().rows, centers, listed_estimates_.data(),
                          listed_margins_.data());
    return {std::span(listed_estimates_).first(centers.size()), listed_margins_.data(), codes_.get_terms(slot).margin,
            centers.data()};
  }

  void evaluate_center(std::uint32_t row, std::uint32_t center, NearestSoFar& nearest) const {
    if (!nearest.has_center(center))
      nearest.add_center(center, tables_.centers.compute_cost(request_.rows.get_row(row), center));
  }

  // Evaluates the lowest estimate's center. Returns the estimates that may belong to a nearer one, or to an
  // alternative.
  std::span<const std::uint32_t> list_close_centers(std::uint32_t row, const Estimates& estimates,
                                                    const LaneMinima& minima, NearestSoFar& nearest) {
    const auto last_index = static_cast<std::uint32_t>(estimates.values.size() - 1);
    evaluate_center(row, estimates.get_center(std::min(minima.find_lowest_index(), last_index)), nearest);
    const std::size_t count =
        list_close_estimates(estimates.values, estimates.margins, nearest.get_radius(dimension_) + estimates.row_margin,
                             request_.needs_alternatives ? minima.bound_lowest_estimates() : 0, close_indexes_.data());
    return std::span(close_indexes_).first(count);
  }

  void finish_row(std::uint32_t row, const Estimates& estimates, std::span<const std::uint32_t> close_indexes,
                  NearestSoFar& nearest) const {
    float radius = nearest.get_radius(dimension_) + estimates.row_margin;
    for (const std::uint32_t index : close_indexes) {
      const std::uint32_t center = estimates.get_center(index);
      if (nearest.has_center(center)) continue;
      const float max_distance = radius + estimates.margins[index];
      if (estimates.values[index] > max_distance * max_distance) {
        nearest.add_alternative(center, estimates.values[index]);
      } else {
        nearest.add_center(center, tables_.centers.compute_cost(request_.rows.get_row(row), center));
        radius = nearest.get_radius(dimension_) + estimates.row_margin;
      }
    }
    sink_(row, nearest.get_result());
  }

  std::span<const std::uint32_t> list_lane_minima(std::size_t slot) {
    for (std::size_t lane = 0; lane < LaneMinima::kCount; ++lane)
      listed_centers_[lane] = std::min<std::uint32_t>(minima_[slot].get_index(lane), center_count_ - 1);
    return std::span(listed_centers_).first(LaneMinima::kCount);
  }

  void search_listed_centers(std::uint32_t row, std::size_t slot, std::size_t count, NearestSoFar& nearest) {
    std::fill_n(&listed_centers_[count], 4, nearest.get_label());
    count = std::max<std::size_t>(count, 1);
    Estimates estimates = estimate_listed(slot, std::span(listed_centers_).first(pad_to_multiple(count, 4)));
    estimates.values = estimates.values.first(count);
    std::fill_n(&listed_estimates_[count], LaneMinima::kCount, std::numeric_limits<float>::infinity());
    const LaneMinima minima =
        find_lane_minima(std::span(listed_estimates_).first(pad_to_multiple(count, LaneMinima::kCount)));
    finish_row(row, estimates, list_close_centers(row, estimates, minima, nearest), nearest);
  }

  const CenterTables& tables_;
  const SearchRequest& request_;
  const NearCentersSink& sink_;
  std::size_t center_count_;
  std::size_t dimension_;
  // These have one slot for each row of a tile.
  Matrix translated_;
  Int8Rows codes_;
  Matrix estimates_;
  std::array<LaneMinima, kTileRowCount> minima_{};
  // These belong to one row.
  Buffer<std::uint32_t> listed_centers_;
  Buffer<float> listed_estimates_;
  Buffer<float> listed_margins_;
  Buffer<std::uint32_t> close_indexes_;
};

// A `radius_factor` of 0 ignores the hints.
void search_blocks(const CenterTables& tables, const SearchRequest& request, float radius_factor,
                   const NearCentersSink& sink) {
  const NeighborLists* lists = radius_factor > 0 ? &tables.get_neighbor_lists() : nullptr;
  const std::size_t row_count = request.row_indexes.empty() ? request.rows.row_count : request.row_indexes.size();
  // Enough rows to amortize a block's buffers, and few enough to occupy every thread.
  const std::size_t block_size = std::clamp<std::size_t>(row_count / (32 * kTileRowCount), 4, 32) * kTileRowCount;
  run_parallel_blocks(row_count, block_size, [&](std::size_t begin, std::size_t end) {
    RowList rows(end - begin);
    for (std::size_t index = begin; index < end; ++index)
      rows[index - begin] = request.row_indexes.empty() ? index : request.row_indexes[index];
    BlockSearch search(tables, request, sink);
    if (lists != nullptr) rows = search.filter_by_neighbors(rows, *lists, radius_factor);
    if (tables.reduced) rows = search.filter_in_subspace(rows, *tables.reduced);
    if (tables.int8) rows = search.filter_in_int8(rows, tables.int8->panels);
    if (!rows.empty()) search.search_in_float32(rows);
  });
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
  std::erase_if(sample, [&](std::uint32_t row) {
    const float distance = std::sqrt(tables.centers.compute_cost(request.rows.get_row(row), request.hints[row]));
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

Assignment CenterIndex::find_nearest(MatrixView rows, std::span<const std::uint32_t> hints) const {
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
  if (request.hints.empty() || !tables_->has_neighbor_lists()) {
    search_blocks(*tables_, request, 0, sink);
    return;
  }
  RowList rows(request.row_indexes.empty() ? request.rows.row_count : 0);
  std::ranges::iota(rows, 0U);
  rows = sort_by_label(rows.empty() ? request.row_indexes : rows, request.hints, get_centers().get_count());
  SearchRequest sorted_request = request;
  sorted_request.row_indexes = rows;
  search_blocks(*tables_, sorted_request, choose_radius_factor(*tables_, sorted_request), sink);
}

}  // namespace coreset
