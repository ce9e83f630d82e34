#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

#include "kernels/distance_lanes.h"
#include "kernels/nearest/nearest_filter.h"

namespace coreset {

inline constexpr std::size_t kMaxScanRowCount = 8 * kFilterRowCount;
// Below the minimum, float32 is as fast. Above the maximum, int32 sums may overflow.
inline constexpr std::size_t kMinInt8Dimension = 5;
inline constexpr std::size_t kMaxInt8Dimension = 65536;

// Returns the rows per scan: enough to amortize loading the panels, and few enough to occupy every thread.
inline std::size_t get_scan_row_count(std::size_t row_count) {
  return std::clamp<std::size_t>(row_count / (128 * kFilterRowCount), 2, 8) * kFilterRowCount;
}

inline std::vector<std::size_t> list_rows(std::size_t begin, std::size_t end) {
  std::vector<std::size_t> rows(end - begin);
  std::ranges::iota(rows, begin);
  return rows;
}

// Returns an upper bound on the distance of any pair whose compute_squared_distance() is at most `cost`, however its
// terms are summed.
inline float get_cost_radius(float cost, std::size_t dimension) {
  return std::sqrt(cost) * (1 + static_cast<float>(dimension + 32) * 0x1p-23F) + 1e-18F;
}

// Returns whether, by the triangle inequality, a row of `row_norm` is farther than `radius` from every center of
// `panel` and the later panels.
inline bool is_beyond_radius(const CenterPanel& panel, float row_norm, float radius, std::size_t dimension) {
  return panel.min_norm > (row_norm + radius) * (1 + static_cast<float>(dimension + 32) * 0x1p-22F) + 2e-18F;
}

// Returns bit i set if values[i] <= threshold. Reads `count` values, rounded up to a multiple of kLaneCount.
inline std::uint64_t compare_values(const float* values, std::size_t count, float threshold) {
  std::uint64_t mask = 0;
  for (std::size_t lane = 0; lane < count; lane += kLaneCount) {
    const __m256 matches = _mm256_cmp_ps(_mm256_load_ps(values + lane), _mm256_set1_ps(threshold), _CMP_LE_OQ);
    mask |= static_cast<std::uint64_t>(_mm256_movemask_ps(matches)) << lane;
  }
  return mask;
}

inline std::uint64_t compare_panel(const float* values, float threshold) {
  return compare_values(values, kPanelSize, threshold);
}

// A center that passed the filter: sqrt(estimate) <= distance + margin.
struct ScanHit {
  std::uint32_t center;
  float estimate;
  float margin;

  [[nodiscard]] bool may_be_within(float radius) const { return estimate <= (radius + margin) * (radius + margin); }
};

// Returns the hit that the int8 filter would report for one pair.
inline ScanHit estimate_hit(const Int8Rows& rows, std::size_t row, const Int8Rows& centers, std::uint32_t center) {
  return {.center = center,
          .estimate = rows.estimate_cost(row, centers, center),
          .margin = rows.get_terms(row).margin + centers.get_terms(center).margin};
}

// The state of one row during a scan.
//   get_radius(margin)  Returns the distance within which it needs hits, plus the row's `margin`.
//   visit(hit)          Returns whether it computed an exact distance.
template <typename T>
concept RowVisitor = requires(T visitor, const ScanHit& hit) {
  { visitor.get_radius(0.0F) } -> std::same_as<float>;
  { visitor.visit(hit) } -> std::same_as<bool>;
};

// Compares up to kMaxScanRowCount rows with a list of centers, and visits the hits of each row in list
// order. A row starts on the int8 filter, and changes to the float32 filter if the first is too coarse for it, as in a
// tight cluster far from the origin. A row's hits do not depend on the other rows of the scan.
template <RowVisitor Visitor>
class RowScan {
 public:
  // visitors[i] belongs to row row_indexes[i]. The arguments outlive the scan. No row is scanned until it is added.
  RowScan(const Int8Rows& rows, std::span<const std::size_t> row_indexes, std::span<Visitor> visitors)
      : rows_(rows), row_indexes_(row_indexes), visitors_(visitors) {}

  void add_row(std::size_t offset) {
    const std::size_t dimension = rows_.get_values().dimension;
    if (dimension < kMinInt8Dimension || dimension > kMaxInt8Dimension) {
      add_float32_row(offset);
      return;
    }
    int8_rows_.add_row(offset);
    radii_[offset] = visitors_[offset].get_radius(rows_.get_terms(row_indexes_[offset]).margin);
  }

  void add_float32_row(std::size_t offset) {
    float32_rows_.add_row(offset);
    radii_[offset] = visitors_[offset].get_radius(0);
  }

  RowScan& add_all_rows() {
    for (std::size_t offset = 0; offset < visitors_.size(); ++offset) add_row(offset);
    return *this;
  }

  // If `panel_counts` is not empty, row i is compared only with the first panel_counts[i] panels, at least one.
  void scan_panels(const CenterPanels& panels, std::span<const std::size_t> panel_counts = {}) {
    // An exact distance costs as much as 8 pairs in the float32 filter. Any row needs about ln(k) of them.
    std::size_t max_distance_count = 24;
    std::size_t scanned_count = 0;
    float min_norm = 0;
    for (const CenterPanel& panel : panels.get_panels()) {
      if (std::exchange(min_norm, panel.min_norm) < panel.min_norm) {
        remove_rows([&](std::size_t offset) {
          return is_beyond_radius(panel, rows_.get_terms(row_indexes_[offset]).norm, radii_[offset],
                                  rows_.get_values().dimension);
        });
      }
      max_distance_count += kPanelSize / 8;
      for (std::size_t index = 0; index < float32_rows_.count; index += kFilterRowCount) {
        const FilterInput input = make_input(float32_rows_, index);
        filter_float32(input, panel, panels.get_centers().get_values(), output_);
        visit_hits<false>(input, panel);
      }
      for (std::size_t index = 0; index < int8_rows_.count; index += kFilterRowCount) {
        const FilterInput input = make_input(int8_rows_, index);
        filter_int8(input, panel, output_);
        visit_hits<true>(input, panel);
      }
      if (highest_distance_count_ > max_distance_count) move_rows_to_float32(max_distance_count);
      ++scanned_count;
      if (!panel_counts.empty()) remove_rows([&](std::size_t offset) { return panel_counts[offset] <= scanned_count; });
    }
  }

 private:
  struct RowList {
    std::array<std::uint16_t, kMaxScanRowCount> offsets{};
    std::size_t count = 0;

    void add_row(std::size_t offset) { offsets[count++] = static_cast<std::uint16_t>(offset); }
  };

  template <typename IsFinished>
  void remove_rows(const IsFinished& is_finished) {
    for (RowList* list : {&int8_rows_, &float32_rows_})
      list->count -= std::ranges::remove_if(std::span(list->offsets).first(list->count), is_finished).size();
  }

  [[nodiscard]] FilterInput make_input(const RowList& list, std::size_t index) const {
    return {.rows = rows_,
            .row_indexes = row_indexes_.data(),
            .row_offsets = std::span(list.offsets).subspan(index, std::min(kFilterRowCount, list.count - index)),
            .radii = radii_.data()};
  }

  template <bool kIsInt8>
  void visit_hits(const FilterInput& input, const CenterPanel& panel) {
    const std::uint64_t center_mask = ~std::uint64_t{0} >> (kPanelSize - panel.center_indexes.size());
    std::uint64_t row_mask = 0;
    for (std::size_t index = 0; index < input.row_offsets.size(); ++index) {
      row_mask |= static_cast<std::uint64_t>((output_.masks[index] & center_mask) != 0) << index;
    }
    for (; row_mask != 0; row_mask &= row_mask - 1) {
      const auto index = static_cast<std::size_t>(std::countr_zero(row_mask));
      const std::size_t offset = input.row_offsets[index];
      const float row_margin = kIsInt8 ? rows_.get_terms(row_indexes_[offset]).margin : 0;
      Visitor& visitor = visitors_[offset];
      std::size_t distance_count = distance_counts_[offset];
      for (std::uint64_t mask = output_.masks[index] & center_mask; mask != 0; mask &= mask - 1) {
        const auto lane = static_cast<std::size_t>(std::countr_zero(mask));
        distance_count += visitor.visit({.center = panel.center_indexes[lane],
                                         .estimate = output_.estimates[index][lane],
                                         .margin = kIsInt8 ? row_margin + panel.margins[lane] : 0});
      }
      radii_[offset] = visitor.get_radius(row_margin);
      if constexpr (kIsInt8) {
        distance_counts_[offset] = distance_count;
        highest_distance_count_ = std::max(highest_distance_count_, distance_count);
      }
    }
  }

  void move_rows_to_float32(std::size_t max_distance_count) {
    const std::size_t row_count = std::exchange(int8_rows_.count, 0);
    for (const std::size_t offset : std::span(int8_rows_.offsets).first(row_count)) {
      if (distance_counts_[offset] > max_distance_count) {
        add_float32_row(offset);
      } else {
        int8_rows_.add_row(offset);
      }
    }
    highest_distance_count_ = 0;
  }

  FilterOutput output_{};
  const Int8Rows& rows_;
  std::span<const std::size_t> row_indexes_;
  std::span<Visitor> visitors_;
  RowList int8_rows_;
  RowList float32_rows_;
  std::array<float, kMaxScanRowCount> radii_{};
  std::array<std::size_t, kMaxScanRowCount> distance_counts_{};
  std::size_t highest_distance_count_ = 0;
};

}  // namespace coreset
