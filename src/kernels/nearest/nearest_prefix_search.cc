#include "kernels/nearest/nearest_prefix_search.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "base/parallel.h"
#include "base/random.h"

namespace coreset {
namespace {

// Below these sizes the sample test costs more than the prefix can save.
constexpr std::size_t kMinDimension = 192;
constexpr std::size_t kMinCenterCount = 512;
constexpr std::size_t kSampleRowCount = 1536;
constexpr std::size_t kMinRowCount = 16 * kSampleRowCount;

// A center comes close if its prefix cost is within this factor of the lowest, or of the prefix's share of the full
// cost of the center with the lowest. The second rule covers rows that are far only in the other columns.
constexpr float kCloseFactor = 1.5F;
// Visiting one close center costs as much as scanning this many.
constexpr std::size_t kVisitCost = 12;
// The sample test's limits on the added cost, and on the work beyond the prefix in full scans per row.
constexpr double kMaxCostExcess = 2e-5;
constexpr double kMaxExtraWork = 0.5;

// Returns how many leading panels can hold a center that is as near to a row of `row_norm` as those of the first panel.
// It is at least 2.
std::size_t count_near_panels(const CenterPanels& panels, float row_norm, float first_panel_norm) {
  const auto far_panels = std::ranges::partition_point(panels.get_panels().subspan(2), [&](const CenterPanel& panel) {
    return !is_beyond_radius(panel, row_norm, row_norm + first_panel_norm, panels.get_centers().get_values().dimension);
  });
  return far_panels - panels.get_panels().begin();
}

// Evaluates the center with the lowest prefix cost in the first `panel_count` panels, and replaces `close_centers` by
// those that come close. Returns false if a full scan is cheaper than visiting them.
bool find_close_centers(const PrefixRow& row, const CenterPanels& prefix_panels, std::size_t panel_count,
                        CandidateVisitor& visitor, std::vector<std::uint32_t>& close_centers) {
  const std::span<const float> minima(row.panel_minima, panel_count);
  float lowest = kInfiniteCost;
  float second_lowest = kInfiniteCost;
  for (const float minimum : minima) {
    second_lowest = std::min(second_lowest, std::max(lowest, minimum));
    lowest = std::min(lowest, minimum);
  }
  const std::size_t first_position = (std::ranges::find(minima, lowest) - minima.begin()) * kPanelSize;
  visitor.evaluate_center(prefix_panels.get_center_index(
      first_position + std::countr_zero(compare_panel(row.estimates + first_position, lowest))));

  const MatrixView centers = prefix_panels.get_centers().get_values();
  const std::size_t column_count = prefix_panels.get_panels().front().column_count;
  const float share = static_cast<float>(column_count) / static_cast<float>(centers.dimension);
  // Bounds the estimate of a center that equals the row. Its step is twice the row's, and each error half a step.
  const float quantization_cost = 2.5F * row.terms.scale * row.terms.scale * static_cast<float>(column_count);
  // The second lowest minimum gives every row a second candidate.
  const float threshold = std::max(
      kCloseFactor * std::max(lowest, share * visitor.get_nearest().get_cost()) + quantization_cost, second_lowest);
  close_centers.clear();
  for (std::size_t panel = 0; panel < minima.size(); ++panel) {
    if (minima[panel] > threshold) continue;
    const std::size_t first = panel * kPanelSize;
    for (std::uint64_t mask = compare_panel(row.estimates + first, threshold); mask != 0; mask &= mask - 1) {
      close_centers.push_back(prefix_panels.get_center_index(first + std::countr_zero(mask)));
    }
    if (close_centers.size() * kVisitCost > panel_count * kPanelSize) return false;
  }
  return true;
}

}  // namespace

PrefixSearch::PrefixSearch(const Int8Rows& rows, const CenterPanels& panels) : rows_(rows), panels_(panels) {
  const MatrixView points = rows.get_values();
  if (points.dimension < kMinDimension || points.dimension > kMaxInt8Dimension || points.row_count < kMinRowCount ||
      panels.get_centers().get_values().row_count < kMinCenterCount) {
    return;
  }
  prefix_panels_.emplace(panels.get_centers(), (points.dimension + 64) / 128 * 32);
  if (!passes_sample_test()) prefix_panels_.reset();
}

void PrefixSearch::search_rows(std::span<const std::size_t> row_indexes, std::span<CandidateVisitor> visitors) const {
  if (uses_prefix()) {
    search_with_prefix(rows_, row_indexes, visitors);
  } else {
    RowScan(rows_, row_indexes, visitors).add_all_rows().scan_panels(panels_);
  }
}

double PrefixSearch::search_with_prefix(const Int8Rows& rows, std::span<const std::size_t> row_indexes,
                                        std::span<CandidateVisitor> visitors) const {
  const Int8Rows& centers = panels_.get_centers();
  const std::size_t panel_count = prefix_panels_->get_panels().size();
  const std::size_t column_count = prefix_panels_->get_panels().front().column_count;
  Buffer<float> estimates(kPrefixRowCount * panel_count * kPanelSize);
  Buffer<float> minima(kPrefixRowCount * panel_count);
  std::vector<std::uint32_t> close_centers;
  RowScan full_scan(rows, row_indexes, visitors);
  std::size_t extra_work = 0;
  float first_panel_norm = 0;
  for (const std::uint32_t center : panels_.get_panels().front().center_indexes)
    first_panel_norm = std::max(first_panel_norm, centers.get_terms(center).norm);
  for (std::size_t begin = 0; begin < visitors.size(); begin += kPrefixRowCount) {
    const std::size_t end = std::min(begin + kPrefixRowCount, visitors.size());
    std::array<PrefixRow, kPrefixRowCount> prefix_rows{};
    std::array<std::size_t, kPrefixRowCount> panel_counts{};
    for (std::size_t index = 0; index < kPrefixRowCount; ++index) {
      const std::size_t row = row_indexes[std::min(begin + index, end - 1)];
      prefix_rows[index] = {.codes = rows.get_codes(row).data(),
                            .terms = rows.compute_prefix_terms(row, column_count),
                            .estimates = &estimates[index * panel_count * kPanelSize],
                            .panel_minima = &minima[index * panel_count]};
      panel_counts[index] = count_near_panels(panels_, rows.get_terms(row).norm, first_panel_norm);
    }
    estimate_prefix_costs(prefix_rows, prefix_panels_->get_panels().first(std::ranges::max(panel_counts)));
    for (std::size_t offset = begin; offset < end; ++offset) {
      const std::size_t row = row_indexes[offset];
      prefetch_values(rows.get_values().get_row(row_indexes[std::min(offset + 1, visitors.size() - 1)]));
      if (!find_close_centers(prefix_rows[offset - begin], *prefix_panels_, panel_counts[offset - begin],
                              visitors[offset], close_centers)) {
        full_scan.add_row(offset);
        extra_work += centers.get_values().row_count;
        continue;
      }
      for (const std::uint32_t center : close_centers) prefetch_values(centers.get_codes(center));
      for (const std::uint32_t center : close_centers) visitors[offset].visit(estimate_hit(rows, row, centers, center));
      extra_work += close_centers.size() * kVisitCost;
    }
  }
  full_scan.scan_panels(panels_);
  return static_cast<double>(extra_work) / static_cast<double>(centers.get_values().row_count);
}

bool PrefixSearch::passes_sample_test() const {
  const MatrixView points = rows_.get_values();
  Matrix sample(kSampleRowCount, points.dimension);
  RandomStream random{points.row_count};
  for (std::size_t row = 0; row < kSampleRowCount; ++row) {
    std::ranges::copy(points.get_row(random.draw_index(points.row_count)), sample.get_row(row).begin());
  }
  const Int8Rows sample_rows(sample, rows_, CodeRole::kRow);

  struct Totals {
    double cost = 0;
    double prefix_cost = 0;
    double extra_work = 0;
  };
  std::vector<Totals> blocks(kSampleRowCount / kFilterRowCount);
  run_parallel_blocks(kSampleRowCount, kFilterRowCount, [&](std::size_t begin, std::size_t end) {
    Totals& block = blocks[begin / kFilterRowCount];
    std::vector<CandidateVisitor> visitors;
    for (std::size_t row = begin; row < end; ++row) {
      visitors.emplace_back(sample.get_row(row), panels_.get_centers().get_values().data);
    }
    const std::vector<std::size_t> row_indexes = list_rows(begin, end);
    block.extra_work = search_with_prefix(sample_rows, row_indexes, visitors);
    for (const CandidateVisitor& visitor : visitors) block.prefix_cost += visitor.get_nearest().get_cost();
    RowScan(sample_rows, row_indexes, std::span(visitors)).add_all_rows().scan_panels(panels_);
    for (const CandidateVisitor& visitor : visitors) block.cost += visitor.get_nearest().get_cost();
  });
  Totals total;
  for (const Totals& block : blocks) {
    total.cost += block.cost;
    total.prefix_cost += block.prefix_cost;
    total.extra_work += block.extra_work;
  }
  return total.prefix_cost <= total.cost * (1 + kMaxCostExcess) && total.extra_work <= kMaxExtraWork * kSampleRowCount;
}

}  // namespace coreset
