#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "kernels/distance.h"
#include "kernels/distance_lanes.h"
#include "kernels/nearest/candidate_lists.h"
#include "kernels/nearest/center_tables.h"
#include "kernels/nearest/isolated_centers.h"
#include "kernels/nearest/nearest_so_far.h"

// A row passes through up to four filters, from the cheapest to the most precise, until one of them leaves few centers:
//   1. The neighbors of its hint, by the triangle inequality.
//   2. All centers as int8 in their principal subspace, where no distance is larger than the true one.
//   3. All centers as int8.
//   4. All centers as float32, for rows that int8 cannot resolve, as in a tight cluster far from the others.
// The int8 filters read the centers in order of their norms, and skip those whose norm differs too much from the row's.
// Each filter computes its estimates first, so that the lowest usually needs the only exact distance.
namespace coreset {

// A filter passes a row on if it leaves more than one in this many centers.
inline constexpr std::size_t kMinSelectivity = 6;
// The int8 filter tests whether the remaining centers are too far after each segment of this many.
inline constexpr std::size_t kSegmentSize = 4 * kPanelSize;

using RowList = std::vector<std::uint32_t>;
using RowSpan = std::span<const std::uint32_t>;
using Tile = RowSpan;

// Estimates of a row's squared distances, with sqrt(values[i]) <= distance + row_margin + margins[i].
struct Estimates {
  std::span<const float> values;
  const float* margins;
  float row_margin;
  const std::uint32_t* order = nullptr;      // The center at each position, or null if they are equal.
  const std::uint32_t* positions = nullptr;  // Of each value, or null if there is one for every position.

  [[nodiscard]] std::uint32_t get_center(std::uint32_t index) const {
    const std::uint32_t position = positions == nullptr ? index : positions[index];
    return order == nullptr ? position : order[position];
  }
};

// Returns an upper bound on a sum of norms and distances that has rounding and underflow errors.
inline float bound_norm(float norm) { return 1.01F * norm + 1e-15F; }

// Returns a norm above which a center is farther from a row than the LaneMinima::kCount centers of the lowest norms.
inline float bound_center_norm(const CenterTables::Int8Table& table, float row_norm) {
  return bound_norm(2 * row_norm + table.norms[LaneMinima::kCount - 1]);
}

// Searches blocks of rows on one thread, with one filter.
class BlockSearch {
 public:
  BlockSearch(const CenterTables& tables, const SearchRequest& request, const NearCentersSink& sink,
              std::size_t tile_size)
      : tables_(tables),
        request_(request),
        sink_(sink),
        center_count_(tables.centers.get_count()),
        dimension_(request.rows.dimension),
        tile_size_(tile_size),
        decoded_(request.rows.make_buffer(std::max(tile_size, kTransposedRowCount))),
        translated_(tile_size, pad_to_multiple(dimension_, kChunkSize), 0),
        codes_(tile_size, dimension_, CodeRole::kRow, tables.int8 ? tables.int8->probable_margin : 0),
        listed_estimates_(center_count_ + 2 * kPanelSize),
        listed_margins_(listed_estimates_.size()),
        close_indexes_(listed_estimates_.size()) {}

  // Each filter returns the rows that it passes on.
  RowList filter_by_neighbors(RowSpan rows, const NeighborLists& lists, float radius_factor) {
    RowList remaining_rows;
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const std::uint32_t row = rows[index];
      request_.rows.prefetch_row(rows, index + 2);
      load_rows({&row, 1});
      NearestSoFar nearest;
      evaluate_center(0, request_.hints[row], nearest);
      const std::span<const std::uint32_t> neighbors =
          lists.list_neighbors(nearest.get_label(), radius_factor * get_radius(0, nearest));
      if (neighbors.empty()) {
        remaining_rows.push_back(row);
        continue;
      }
      quantize_rows({&row, 1});
      const Estimates estimates = estimate_listed(0, neighbors);
      const LaneMinima minima = find_lane_minima(estimates.values);
      finish_row(row, 0, estimates, list_close_centers(0, estimates, minima, nearest), nearest);
    }
    return remaining_rows;
  }

  // `panels` has the centers in `subspace`, or in all dimensions if that is null.
  RowList filter_by_bounds(RowSpan rows, const Int8Panels& panels, const PrincipalSubspace* subspace) {
    if (bounds_.get_row_count() == 0) {
      bounds_ = {tile_size_, panels.get_short_output_size()};
      if (subspace != nullptr) reduced_.emplace(tile_size_, subspace->get_reduced_dimension(), CodeRole::kRow, 0);
    }
    const Int8Rows& scanned = reduced_ ? *reduced_ : codes_;
    RowList remaining_rows;
    for (std::size_t first = 0; first < rows.size(); first += tile_size_) {
      // Where this filter fails for most rows, as on unclustered ones, it takes more time than it saves.
      if (2 * remaining_rows.size() > first + tile_size_ / 2) {
        remaining_rows.append_range(rows.subspan(first));
        break;
      }
      const Tile tile = rows.subspan(first, std::min(tile_size_, rows.size() - first));
      load_rows(tile);
      quantize_rows(tile);
      if (subspace != nullptr)
        subspace->reduce_rows(translated_.get_view().slice_rows(0, tile.size()), reduced_.value(), 0);
      const std::size_t end = start_scan(tile);
      estimate_int8_costs(scanned, tile.size(), panels, {0, end}, bounds_.get_mutable_view(), minima_);
      for (std::size_t slot = 0; slot < tile.size(); ++slot) {
        const Estimates leading = estimate_lane_minima(slot);
        const LaneMinima minima = find_lane_minima(leading.values);
        leading_centers_[slot] = leading.get_center(minima.find_lowest_index());
        if (needs_second_center()) second_centers_[slot] = leading.get_center(minima.find_second_index());
        prefetch_values(tables_.centers.get_origins().get_row(leading_centers_[slot]));
      }
      // The lowest bounds give a radius, and the centers whose bound is within it get estimates in all dimensions.
      for (std::size_t slot = 0; slot < tile.size(); ++slot) {
        NearestSoFar& nearest = nearest_[slot] = {};
        evaluate_center(slot, leading_centers_[slot], nearest);
        if (needs_second_center()) evaluate_center(slot, second_centers_[slot], nearest);
        const float radius = get_radius(slot, nearest) + scanned.get_terms(slot).margin;
        const std::size_t count =
            list_close_estimates(bounds_.get_row(slot).first(end), panels, radius, close_indexes_.data());
        if (count > end / kMinSelectivity) {
          remaining_rows.push_back(tile[slot]);
        } else {
          const bool needs_minima = request_.needs_alternatives || count == 0;
          candidates_.add_row(slot, needs_minima ? &lane_centers_[slot] : nullptr,
                              std::span(close_indexes_).first(count));
        }
        if (first + slot + tile_size_ < rows.size()) request_.rows.prefetch_row(rows, first + slot + tile_size_);
      }
      finish_candidate_rows(tile);
    }
    return remaining_rows;
  }

  // Evaluates only the centers that rank first in the subspace, without proof that the others are farther.
  void search_by_rank(RowSpan rows, const CenterTables::SubspaceTable& table) {
    if (!reduced_) reduced_.emplace(tile_size_, table.subspace->get_reduced_dimension(), CodeRole::kRow, 0);
    const auto estimate_tile = [&](Tile tile) {
      quantize_rows(tile);
      table.subspace->reduce_codes(codes_, tile.size(), reduced_.value());
      rank_int8_costs(reduced_.value(), tile.size(), table.panels, {0, start_scan(tile)}, minima_);
    };
    const auto resolve_row = [&](std::uint32_t row, std::size_t slot) {
      NearestSoFar nearest;
      const Estimates estimates = estimate_lane_minima(slot);
      const LaneMinima minima = find_lane_minima(estimates.values);
      finish_row(row, slot, estimates, list_close_centers(slot, estimates, minima, nearest), nearest);
      return true;
    };
    filter_tiles(rows, estimate_tile, resolve_row, tile_size_);
  }

  RowList filter_in_int8(RowSpan rows, const CenterTables::Int8Table& table) {
    allocate_estimates(table.panels.get_output_size());
    PositionRange range{};
    const auto estimate_tile = [&](Tile tile) {
      quantize_rows(tile);
      range = request_.max_costs.empty() ? scan_until_excluded(tile, table) : scan_within_max_costs(tile, table);
      evaluate_leading_centers(tile, [&](std::size_t slot) { return find_lowest_center(slot); });
    };
    const auto resolve_row = [&](std::uint32_t row, std::size_t slot) {
      NearestSoFar nearest(leading_centers_[slot], leading_costs_[slot]);
      if (needs_second_center())
        evaluate_center(slot, find_center_in_group(slot, minima_[slot].find_second_index()), nearest);
      const Estimates estimates{estimates_.get_row(slot), table.panels.margins.data(), codes_.get_terms(slot).margin,
                                table.order.data()};
      const std::size_t count = list_close_estimates(
          estimates_.get_row(slot), codes_.get_terms(slot).squared_norm, table.panels, range,
          get_radius(slot, nearest) + estimates.row_margin, alternative_bounds_[slot], close_indexes_.data());
      if (count > 2 * LaneMinima::kCount + center_count_ / kMinSelectivity) return false;
      finish_row(row, slot, estimates, std::span(close_indexes_).first(count), nearest);
      return true;
    };
    return filter_tiles(rows, estimate_tile, resolve_row, tile_size_);
  }

  // Finds no alternatives.
  RowList filter_isolated_centers(RowSpan rows) {
    // The rounding errors and the offsets of two centers add up.
    const float factor = NearestSoFar::get_rounding_factor(dimension_);
    const CenterSet& centers = tables_.centers;
    IsolatedCenterScan scan(centers.get_origins(), factor * factor,
                            2 * (tables_.max_float32_margin + NearestSoFar::kUnderflowMargin) + request_.tie_margin);
    std::array<std::uint32_t, kTransposedRowCount> labels{};
    NearCenters result = NearestSoFar().get_result();
    const auto resolve_row = [&](std::uint32_t row, std::size_t slot) {
      if (labels[slot] == center_count_) return false;
      result.label = labels[slot];
      result.cost = compute_cost(slot, result.label);
      sink_(row, result);
      return true;
    };
    return filter_tiles(
        rows, [&](Tile tile) { scan.find_centers(std::span(values_).first(tile.size()), labels); }, resolve_row,
        kTransposedRowCount);
  }

  void search_in_float32(RowSpan rows) {
    const Float32Panels& panels = tables_.get_float32_panels();
    allocate_estimates(pad_to_multiple(center_count_, kPanelSize));
    const auto estimate_tile = [&](Tile tile) {
      estimate_float32_costs(std::span(values_).first(tile.size()), panels, estimates_.get_mutable_view());
      for (std::size_t slot = 0; slot < tile.size(); ++slot)
        minima_[slot] =
            find_lane_minima(estimates_.get_row(slot).first(pad_to_multiple(center_count_, LaneMinima::kCount)));
      evaluate_leading_centers(tile, [&](std::size_t slot) {
        return std::min<std::uint32_t>(minima_[slot].find_lowest_index(), center_count_ - 1);
      });
    };
    filter_tiles(
        rows, estimate_tile,
        [&](std::uint32_t row, std::size_t slot) {
          NearestSoFar nearest(leading_centers_[slot], leading_costs_[slot]);
          const Estimates estimates{estimates_.get_row(slot).first(center_count_), tables_.float32_margins.data(), 0};
          const std::size_t count = list_close_estimates(estimates.values, estimates.margins, get_radius(slot, nearest),
                                                         alternative_bounds_[slot], close_indexes_.data());
          finish_row(row, slot, estimates, std::span(close_indexes_).first(count), nearest);
          return true;
        },
        kTileRowCount);
  }

 private:
  static constexpr float kInfiniteCost = std::numeric_limits<float>::infinity();

  void allocate_estimates(std::size_t row_size) {
    if (estimates_.get_row_count() == 0) estimates_ = Matrix(tile_size_, row_size | LaneMinima::kCount);
  }

  void load_rows(Tile tile) {
    for (std::size_t slot = 0; slot < tile.size(); ++slot) {
      values_[slot] = request_.rows.read_row(tile[slot], decoded_, slot).data();
      max_costs_[slot] = request_.max_costs.empty() ? kInfiniteCost : request_.max_costs[tile[slot]];
    }
  }

  [[nodiscard]] float compute_cost(std::size_t slot, std::uint32_t center) const {
    return tables_.centers.compute_cost({values_[slot], dimension_}, center);
  }

  // Without a near second center, the radius would include many more.
  [[nodiscard]] bool needs_second_center() const { return request_.bound_factor > 0 && request_.max_costs.empty(); }

  // Returns the cost up to which every center must be evaluated. It never grows during a row's search.
  [[nodiscard]] float get_outer_cost(std::size_t slot, const NearestSoFar& nearest) const {
    if (request_.bound_factor == 0) return nearest.get_cost();
    return std::min({request_.bound_factor * nearest.get_cost(), nearest.get_second_cost(), max_costs_[slot]});
  }

  [[nodiscard]] float get_radius(std::size_t slot, const NearestSoFar& nearest) const {
    return NearestSoFar::bound_distance_above(get_outer_cost(slot, nearest), dimension_) + request_.tie_margin;
  }

  // Calls estimate_tile(tile), then resolve_row(row, slot) for each of its rows, which returns whether it finished.
  template <typename EstimateTile, typename ResolveRow>
  RowList filter_tiles(RowSpan rows, const EstimateTile& estimate_tile, const ResolveRow& resolve_row,
                       std::size_t tile_size) {
    RowList remaining_rows;
    const RowView values = request_.rows;
    for (std::size_t first = 0; first < rows.size(); first += tile_size) {
      const Tile tile = rows.subspan(first, std::min(tile_size, rows.size() - first));
      load_rows(tile);
      estimate_tile(tile);
      for (std::size_t slot = 0; slot < tile.size(); ++slot) {
        if (first + slot + tile_size < rows.size()) values.prefetch_row(rows, first + slot + tile_size);
        if (!resolve_row(tile[slot], slot)) remaining_rows.push_back(tile[slot]);
      }
    }
    return remaining_rows;
  }

  void quantize_rows(Tile tile) {
    const std::vector<float>& origin = tables_.int8.value().origin;
    for (std::size_t slot = 0; slot < tile.size(); ++slot) {
      const std::span<const float> row(values_[slot], dimension_);
      std::transform(row.begin(), row.end(), origin.begin(), translated_.get_row(slot).begin(), std::minus());
    }
    codes_.quantize_rows(translated_.get_view().slice_rows(0, tile.size()));
  }

  [[nodiscard]] float compute_row_norm(std::size_t slot) const {
    return std::sqrt(compute_squared_norm(translated_.get_row(slot)));
  }

  // Returns the center with the lowest int8 score.
  [[nodiscard]] std::uint32_t find_lowest_center(std::size_t slot) const {
    return find_center_in_group(slot, minima_[slot].find_lowest_index());
  }

  // The same among the group that starts at position `first`.
  [[nodiscard]] std::uint32_t find_center_in_group(std::size_t slot, std::size_t first) const {
    const std::span<const float> scores = estimates_.get_row(slot);
    const auto select_lower = [&](std::size_t left, std::size_t right) {
      return left + (right - left) * static_cast<std::size_t>(scores[right] < scores[left]);
    };
    constexpr std::size_t kStride = LaneMinima::kCount;
    const std::size_t position =
        select_lower(select_lower(first, first + kStride), select_lower(first + 2 * kStride, first + 3 * kStride));
    return tables_.int8.value().order[std::min(position, center_count_ - 1)];
  }

  // Returns the highest estimate that may belong to an alternative.
  [[nodiscard]] float bound_alternatives(const LaneMinima& minima) const {
    return request_.needs_alternatives ? minima.bound_lowest_estimates() : 0;
  }

  void reset_minima(Tile tile, const CenterTables::Int8Table& table) {
    for (LaneMinima& minima : std::span(minima_).first(pad_to_multiple(tile.size(), kTileRowCount)))
      minima.reset_keys(table.panels.scales.size());
  }

  // Resets the minima of a quantized tile. Returns the position from which the norms are too high for all its rows.
  std::size_t start_scan(Tile tile) {
    const CenterTables::Int8Table& table = tables_.int8.value();
    reset_minima(tile, table);
    float max_norm = 0;
    for (std::size_t slot = 0; slot < tile.size(); ++slot) {
      max_norm = std::max(max_norm, bound_center_norm(table, compute_row_norm(slot) + request_.tie_margin));
      if (max_norm >= table.norms.back()) return center_count_;
    }
    return find_end_position(max_norm);
  }

  // These compute the estimates of a quantized tile, and return their positions.
  PositionRange scan_until_excluded(Tile tile, const CenterTables::Int8Table& table) {
    const std::size_t end = start_scan(tile);
    PositionRange range{end, end};
    // The first segment has all centers with over a quarter of a row's norm, which a norm rarely excludes.
    std::size_t begin =
        std::ranges::lower_bound(table.norms, std::sqrt(std::abs(codes_.get_terms(0).squared_norm)) / 4) -
        table.norms.begin();
    do {
      begin = std::min(begin, range.begin - 1) / kSegmentSize * kSegmentSize;
      estimate_int8_costs(codes_, tile.size(), table.panels, {begin, range.begin}, estimates_.get_mutable_view(),
                          minima_);
      range.begin = begin;
    } while (range.begin > 0 && !is_norm_too_low(tile, table.norms[range.begin - 1]));
    return range;
  }

  PositionRange scan_within_max_costs(Tile tile, const CenterTables::Int8Table& table) {
    float max_norm = 0;
    for (std::size_t slot = 0; slot < tile.size(); ++slot) {
      const Int8Terms& terms = codes_.get_terms(slot);
      max_norm = std::max(max_norm, std::sqrt(terms.squared_norm) + terms.margin + get_radius(slot, {}));
    }
    reset_minima(tile, table);
    const PositionRange range{0, find_end_position(bound_norm(max_norm))};
    estimate_int8_costs(codes_, tile.size(), table.panels, range, estimates_.get_mutable_view(), minima_);
    return range;
  }

  // Returns the end of the panels that have a norm of at most `max_norm`.
  [[nodiscard]] std::size_t find_end_position(float max_norm) const {
    const std::vector<float>& norms = tables_.int8.value().norms;
    return std::min(pad_to_multiple(std::ranges::upper_bound(norms, max_norm) - norms.begin(), kPanelSize),
                    center_count_);
  }

  // Returns whether the minima of each row are nearer than any center with a norm of at most `center_norm`.
  [[nodiscard]] bool is_norm_too_low(Tile tile, float center_norm) const {
    for (std::size_t slot = 0; slot < tile.size(); ++slot) {
      const std::uint32_t center = find_lowest_center(slot);
      const float cost = compute_cost(slot, center);
      const float radius = get_radius(slot, NearestSoFar(center, std::max(cost, bound_alternatives(minima_[slot]))));
      if (compute_row_norm(slot) <= (radius + bound_norm(center_norm)) * NearestSoFar::get_rounding_factor(dimension_))
        return false;
    }
    return true;
  }

  Estimates estimate_listed(std::size_t slot, std::span<const std::uint32_t> positions) {
    const CenterTables::Int8Table& table = tables_.int8.value();
    estimate_listed_costs(codes_, slot, table.rows, positions, listed_estimates_.data(), listed_margins_.data());
    return {std::span(listed_estimates_).first(positions.size()), listed_margins_.data(), codes_.get_terms(slot).margin,
            table.order.data(), positions.data()};
  }

  // Separate loops let the processor overlap the latencies of different rows.
  template <typename FindCenter>
  void evaluate_leading_centers(Tile tile, const FindCenter& find_center) {
    if (request_.max_costs.empty()) {
      for (std::size_t slot = 0; slot < tile.size(); ++slot) leading_centers_[slot] = find_center(slot);
      for (std::size_t slot = 0; slot < tile.size(); ++slot)
        leading_costs_[slot] = compute_cost(slot, leading_centers_[slot]);
    } else {
      leading_centers_.fill(kNoCenter);
      leading_costs_.fill(kInfiniteCost);
    }
    for (std::size_t slot = 0; slot < tile.size(); ++slot)
      alternative_bounds_[slot] = bound_alternatives(minima_[slot]);
  }

  void evaluate_center(std::size_t slot, std::uint32_t center, NearestSoFar& nearest) const {
    if (!nearest.has_center(center)) nearest.add_center(center, compute_cost(slot, center));
  }

  // Evaluates the lowest estimate's center. Returns the estimates that may belong to a nearer one, or to an
  // alternative.
  std::span<const std::uint32_t> list_close_centers(std::size_t slot, const Estimates& estimates,
                                                    const LaneMinima& minima, NearestSoFar& nearest) {
    const auto last_index = static_cast<std::uint32_t>(estimates.values.size() - 1);
    evaluate_center(slot, estimates.get_center(std::min(minima.find_lowest_index(), last_index)), nearest);
    const std::size_t count =
        list_close_estimates(estimates.values, estimates.margins, get_radius(slot, nearest) + estimates.row_margin,
                             bound_alternatives(minima), close_indexes_.data());
    return std::span(close_indexes_).first(count);
  }

  void finish_row(std::uint32_t row, std::size_t slot, const Estimates& estimates,
                  std::span<const std::uint32_t> close_indexes, NearestSoFar& nearest) const {
    float radius = get_radius(slot, nearest) + estimates.row_margin;
    for (const std::uint32_t index : close_indexes) {
      const std::uint32_t center = estimates.get_center(index);
      if (nearest.has_center(center)) continue;
      const float max_distance = radius + estimates.margins[index];
      if (estimates.values[index] > max_distance * max_distance) {
        nearest.add_alternative(center, estimates.values[index]);
      } else {
        nearest.add_center(center, compute_cost(slot, center));
        radius = get_radius(slot, nearest) + estimates.row_margin;
      }
    }
    NearCenters result = nearest.get_result();
    result.other_cost = get_outer_cost(slot, nearest);
    sink_(row, result);
  }

  Estimates estimate_lane_minima(std::size_t slot) {
    const CenterTables::Int8Table& table = tables_.int8.value();
    auto& [positions, estimates, margins] = lane_centers_[slot];
    for (std::size_t lane = 0; lane < LaneMinima::kCount; ++lane)
      positions[lane] = std::min<std::uint32_t>(minima_[slot].get_index(lane), center_count_ - 1);
    estimate_listed_costs(codes_, slot, table.rows, positions, estimates.data(), margins.data());
    return {estimates, margins.data(), codes_.get_terms(slot).margin, table.order.data(), positions.data()};
  }

  void finish_candidate_rows(Tile tile) {
    const CenterTables::Int8Table& table = tables_.int8.value();
    candidates_.estimate_costs(codes_, table.rows);
    for (const CandidateLists::List& list : candidates_.get_lists()) {
      const std::span<const float> values = candidates_.get_padded_estimates(list);
      const Estimates estimates{values.first(list.count), candidates_.get_margins(list),
                                codes_.get_terms(list.row).margin, table.order.data(), candidates_.get_positions(list)};
      NearestSoFar& nearest = nearest_[list.row];
      finish_row(tile[list.row], list.row, estimates,
                 list_close_centers(list.row, estimates, find_lane_minima(values), nearest), nearest);
    }
    candidates_.clear();
  }

  const CenterTables& tables_;
  const SearchRequest& request_;
  const NearCentersSink& sink_;
  std::size_t center_count_;
  std::size_t dimension_;
  std::size_t tile_size_;
  // These have one slot for each row of a tile.
  Matrix decoded_;
  std::array<const float*, kMaxTileRowCount> values_{};
  std::array<float, kMaxTileRowCount> max_costs_{};
  Matrix translated_;
  Int8Rows codes_;
  std::optional<Int8Rows> reduced_;
  Matrix estimates_;
  BasicMatrix<ShortEstimate> bounds_;
  CandidateLists candidates_;
  // With two more, because list_close_estimates() reads whole panels.
  std::array<CandidateLists::LeadingCenters, kMaxTileRowCount + 2> lane_centers_;
  std::array<NearestSoFar, kMaxTileRowCount> nearest_;
  std::array<LaneMinima, kMaxTileRowCount> minima_;
  std::array<std::uint32_t, kMaxTileRowCount> leading_centers_{};
  std::array<std::uint32_t, kMaxTileRowCount> second_centers_{};
  std::array<float, kMaxTileRowCount> leading_costs_{};
  std::array<float, kMaxTileRowCount> alternative_bounds_{};
  // These belong to one row.
  Buffer<float> listed_estimates_;
  Buffer<float> listed_margins_;
  Buffer<std::uint32_t> close_indexes_;
};

}  // namespace coreset
