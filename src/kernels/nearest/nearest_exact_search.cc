// find_nearest_centers(). A scan that keeps a running minimum computes about ln(k) exact distances per row, each behind
// a mispredicted branch. Here a row's estimates are computed first, so that the lowest usually needs the only one.
#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "base/parallel.h"
#include "kernels/nearest/nearest_center.h"
#include "kernels/nearest/nearest_visitors.h"

namespace coreset {
namespace {

// The codes of this many centers stay in the L2 cache. Few of the later ones improve on their best.
constexpr std::size_t kMaxLeadingCodeCount = std::size_t{256} << 10;
constexpr std::size_t kMaxLeadingCenterCount = 4096;

float find_minimum(const float* values, std::size_t count) {
  __m256 minima = _mm256_set1_ps(kInfiniteCost);
  for (std::size_t index = 0; index < count; index += kLaneCount) {
    minima = _mm256_min_ps(minima, _mm256_load_ps(values + index));
  }
  __m128 halves = _mm_min_ps(_mm256_castps256_ps128(minima), _mm256_extractf128_ps(minima, 1));
  halves = _mm_min_ps(halves, _mm_movehl_ps(halves, halves));
  return std::min(halves[0], halves[1]);
}

// For at most kPanelSize centers, quantizing a row costs more than comparing it with all of them in float32.
void search_in_float32(MatrixView points, MatrixView centers, Assignment& assignment) {
  const Buffer<float> transposed_centers = transpose_centers(centers);
  const std::uint64_t center_mask = ~std::uint64_t{0} >> (kPanelSize - centers.row_count);
  run_parallel_blocks(points.row_count, kMaxScanRowCount, [&](std::size_t block_begin, std::size_t block_end) {
    FilterOutput output{};
    for (std::size_t begin = block_begin; begin < block_end; begin += kFilterRowCount) {
      const MatrixView rows = points.slice_rows(begin, std::min(kFilterRowCount, block_end - begin));
      estimate_float32_costs(rows, transposed_centers, centers.row_count, output);
      for (std::size_t row = 0; row < rows.row_count; ++row) {
        prefetch_values(points.get_row(std::min(begin + row + kFilterRowCount, points.row_count - 1)));
        const float* estimates = output.estimates[row].data();
        // The first radius bounds that center's exact cost, and the second the estimate of any center as near.
        const float lowest_radius = get_cost_radius(find_minimum(estimates, centers.row_count), points.dimension);
        const float radius = get_cost_radius(lowest_radius * lowest_radius, points.dimension);
        output.masks[row] = compare_values(estimates, centers.row_count, radius * radius) & center_mask;
      }
      for (std::size_t row = 0; row < rows.row_count; ++row) {
        NearestVisitor visitor(rows.get_row(row), centers.data);
        for (std::uint64_t mask = output.masks[row]; mask != 0; mask &= mask - 1) {
          visitor.evaluate_center(std::countr_zero(mask));
        }
        store_nearest(visitor, begin + row, assignment);
      }
    }
  });
}

std::size_t count_leading_centers(MatrixView centers) {
  if (centers.dimension > kMaxInt8Dimension) return 0;
  const std::size_t limit = std::clamp(kMaxLeadingCodeCount / centers.dimension, kPanelSize, kMaxLeadingCenterCount);
  return std::min(centers.row_count, limit);
}

// Searches the leading centers by their stored estimates, and the others by a scan. Thread-safe.
class Int8Search {
 public:
  Int8Search(MatrixView points, MatrixView centers)
      : rows_(points, ErrorBound::kStrict),
        centers_(centers, rows_),
        leading_count_(count_leading_centers(centers)),
        leading_panels_(centers_, list_centers(0, leading_count_)),
        trailing_panels_(centers_, order_far_centers_last(centers_, list_centers(leading_count_, centers.row_count))) {
    for (const CenterPanel& panel : leading_panels_.get_panels())
      max_margins_.push_back(std::ranges::max(panel.margins));
  }

  void search_rows(std::size_t first_row, std::size_t end_row, Assignment& assignment) const {
    std::vector<NearestVisitor> visitors;
    visitors.reserve(end_row - first_row);
    for (std::size_t row = first_row; row < end_row; ++row) {
      visitors.emplace_back(rows_.get_values().get_row(row), centers_.get_values().data);
    }
    const std::vector<std::size_t> row_indexes = list_rows(first_row, end_row);
    if (leading_count_ > 0) search_leading_centers(row_indexes, visitors);
    if (!trailing_panels_.get_panels().empty()) {
      RowScan(rows_, row_indexes, std::span(visitors)).add_all_rows().scan_panels(trailing_panels_);
    }
    for (std::size_t row = first_row; row < end_row; ++row) store_nearest(visitors[row - first_row], row, assignment);
  }

 private:
  void search_leading_centers(std::span<const std::size_t> row_indexes, std::span<NearestVisitor> visitors) const {
    const std::size_t panel_count = max_margins_.size();
    const std::size_t minimum_stride = (panel_count + kLaneCount - 1) / kLaneCount * kLaneCount;
    Buffer<float> estimates(kPrefixRowCount * panel_count * kPanelSize);
    Buffer<float> minima(kPrefixRowCount * minimum_stride, kInfiniteCost);
    RowScan fallback_scan(rows_, row_indexes, visitors);
    for (std::size_t begin = 0; begin < visitors.size(); begin += kPrefixRowCount) {
      const std::size_t end = std::min(begin + kPrefixRowCount, visitors.size());
      std::array<PrefixRow, kPrefixRowCount> rows{};
      for (std::size_t index = 0; index < kPrefixRowCount; ++index) {
        const std::size_t row = row_indexes[std::min(begin + index, end - 1)];
        rows[index] = {.codes = rows_.get_codes(row).data(),
                       .terms = rows_.get_terms(row),
                       .estimates = &estimates[index * panel_count * kPanelSize],
                       .panel_minima = &minima[index * minimum_stride]};
        prefetch_values(rows_.get_values().get_row(row));
      }
      estimate_prefix_costs(rows, leading_panels_.get_panels());
      std::array<std::uint32_t, kPrefixRowCount> lowest_centers{};
      for (std::size_t index = 0; index < end - begin; ++index) {
        lowest_centers[index] = find_lowest_center(rows[index]);
        prefetch_values(centers_.get_values().get_row(lowest_centers[index]));
      }
      for (std::size_t index = 0; index < end - begin; ++index)
        visitors[begin + index].evaluate_center(lowest_centers[index]);
      for (std::size_t index = 0; index < end - begin; ++index) {
        if (!visit_close_centers(rows[index], lowest_centers[index], visitors[begin + index])) {
          fallback_scan.add_float32_row(begin + index);
        }
      }
    }
    fallback_scan.scan_panels(leading_panels_);
  }

  [[nodiscard]] std::uint32_t find_lowest_center(const PrefixRow& row) const {
    static_assert(kMaxLeadingCenterCount <= kPanelSize * kPanelSize);
    const float lowest = find_minimum(row.panel_minima, max_margins_.size());
    const std::size_t first =
        std::countr_zero(compare_values(row.panel_minima, max_margins_.size(), lowest)) * kPanelSize;
    return first + std::countr_zero(compare_panel(row.estimates + first, lowest));
  }

  // Returns false if int8 is too coarse for the row, as in a tight cluster far from the origin.
  bool visit_close_centers(const PrefixRow& row, std::uint32_t lowest_center, NearestVisitor& visitor) const {
    // An exact distance costs as much as 8 pairs in the float32 filter.
    std::size_t remaining_count = 4 + leading_count_ / 8;
    for (std::size_t index = 0; index < max_margins_.size(); ++index) {
      const float radius = visitor.get_radius(row.terms.margin + max_margins_[index]);
      const std::size_t first = index * kPanelSize;
      if (row.panel_minima[index] > radius * radius) continue;
      const CenterPanel& panel = leading_panels_.get_panels()[index];
      std::uint64_t mask = compare_panel(row.estimates + first, radius * radius);
      mask &= ~std::uint64_t{0} >> (kPanelSize - panel.center_indexes.size());
      if (lowest_center / kPanelSize == index) mask &= ~(std::uint64_t{1} << lowest_center % kPanelSize);
      for (; mask != 0; mask &= mask - 1) {
        const auto lane = static_cast<std::size_t>(std::countr_zero(mask));
        const ScanHit hit{panel.center_indexes[lane], row.estimates[first + lane],
                          row.terms.margin + panel.margins[lane]};
        if (visitor.visit(hit) && --remaining_count == 0) return false;
      }
    }
    return true;
  }

  Int8Rows rows_;
  Int8Rows centers_;
  std::size_t leading_count_;
  CenterPanels leading_panels_;
  CenterPanels trailing_panels_;
  std::vector<float> max_margins_;  // Of each leading panel.
};

}  // namespace

Assignment find_nearest_centers(MatrixView points, MatrixView centers) {
  Assignment assignment{Buffer<std::uint32_t>(points.row_count), Buffer<float>(points.row_count)};
  if (points.row_count == 0) return assignment;
  check_centers(points, centers);
  if (centers.row_count <= kPanelSize) {
    search_in_float32(points, centers, assignment);
    return assignment;
  }
  const Int8Search search(points, centers);
  run_parallel_blocks(points.row_count, get_scan_row_count(points.row_count),
                      [&](std::size_t begin, std::size_t end) { search.search_rows(begin, end, assignment); });
  return assignment;
}

}  // namespace coreset
