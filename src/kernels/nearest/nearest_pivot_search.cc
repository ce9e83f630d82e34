#include "kernels/nearest/nearest_pivot_search.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "base/random.h"

namespace coreset {
namespace {

constexpr std::size_t kMinCenterCount = 1024;
constexpr std::size_t kMinValuesPerCenter = 8192;
constexpr std::size_t kMinRowsPerCenter = 32;
constexpr std::size_t kTaskRowCount = 2048;
// Building a panel costs as much as scanning it with this many rows.
constexpr std::size_t kPanelBuildCost = 32;

// The squared search radius around the pivot, over the row's cost at the pivot.
constexpr float kStrictFactor = 4.01F;
constexpr float kProbableFactor = 2;
constexpr std::size_t kSampleRowCount = 1024;
constexpr double kMaxCostExcess = 2e-5;
// Rows above this multiple of the mean cost are too rare for the sample to represent, and get kStrictFactor.
constexpr double kMaxRelativeCost = 8;

// Returns the highest cost at the pivot for which a row gets kProbableFactor, or 0 if it fails the sample test.
float find_max_probable_cost(const PivotSearch& search) {
  const MatrixView points = search.rows.get_values();
  const MatrixView centers = search.panels.get_centers().get_values();
  RandomStream random{points.row_count};
  std::vector<std::size_t> rows(kSampleRowCount);
  for (std::size_t& row : rows) row = random.draw_index(points.row_count);
  const Assignment nearest = find_nearest_centers(gather_rows(points, rows), centers);
  const double total_cost = std::accumulate(nearest.costs.begin(), nearest.costs.end(), 0.0);
  const auto max_cost = static_cast<float>(kMaxRelativeCost * total_cost / kSampleRowCount);
  double excess = 0;
  for (std::size_t index = 0; index < kSampleRowCount; ++index) {
    const std::span<const float> pivot = centers.get_row(search.pivots[rows[index]]);
    const float cost = compute_squared_distance(points.get_row(rows[index]), pivot);
    if (cost <= max_cost &&
        compute_squared_distance(centers.get_row(nearest.labels[index]), pivot) > kProbableFactor * cost) {
      excess += cost - nearest.costs[index];
    }
  }
  return excess <= kMaxCostExcess * total_cost ? max_cost : 0;
}

// The centers in ascending order of a lower bound on their squared distance from one pivot, to a resolution of 6%.
class Neighbors {
 public:
  explicit Neighbors(const CenterPanels& panels)
      : panels_(panels),
        buckets_(panels.get_panels().size() * kPanelSize),
        centers_(panels.get_centers().get_values().row_count) {}

  void sort_centers(const PrefixRow& pivot) {
    for (std::size_t index = 0; index < panels_.get_panels().size(); ++index) {
      const CenterPanel& panel = panels_.get_panels()[index];
      for (std::size_t lane = 0; lane < kPanelSize; ++lane) {
        const std::size_t position = index * kPanelSize + lane;
        const float distance =
            std::sqrt(clamp_to_positive(pivot.estimates[position])) - pivot.terms.margin - panel.margins[lane];
        buckets_[position] = get_bucket(clamp_to_positive(distance) * clamp_to_positive(distance));
      }
    }
    const std::span<const std::uint16_t> buckets = std::span(buckets_).first(centers_.size());
    ends_.fill(0);
    for (const std::uint16_t bucket : buckets) ++ends_[bucket];
    std::exclusive_scan(ends_.begin(), ends_.end(), ends_.begin(), 0U);
    for (std::size_t position = 0; position < buckets.size(); ++position)
      centers_[ends_[buckets[position]]++] = panels_.get_center_index(position);
  }

  // Returns how many leading panels hold every center within `squared_radius` of the pivot; at least 1.
  [[nodiscard]] std::size_t count_panels(float squared_radius) const {
    return std::max<std::size_t>(1, (ends_[get_bucket(squared_radius)] + kPanelSize - 1) / kPanelSize);
  }

  [[nodiscard]] CenterPanels make_panels(std::size_t panel_count) const {
    const auto centers = std::span(centers_).first(std::min(panel_count * kPanelSize, centers_.size()));
    return {panels_.get_centers(), std::vector<std::uint32_t>(centers.begin(), centers.end())};
  }

 private:
  static constexpr int kBucketShift = 19;

  // An integer maximum vectorizes, and negative floats are negative integers.
  static float clamp_to_positive(float value) {
    return std::bit_cast<float>(std::max(std::bit_cast<std::int32_t>(value), 0));
  }
  static std::uint16_t get_bucket(float value) {
    return static_cast<std::uint16_t>(std::bit_cast<std::uint32_t>(std::abs(value)) >> kBucketShift);
  }

  const CenterPanels& panels_;
  Buffer<std::uint16_t> buckets_;
  Buffer<std::uint32_t> centers_;
  std::array<std::uint32_t, std::size_t{1} << (31 - kBucketShift)> ends_{};
};

// Returns the panel count that minimizes the work if the rows that need more panels fall back.
std::size_t choose_panel_count(std::span<const std::size_t> panel_counts, std::size_t fallback_panel_count) {
  std::vector<std::size_t> savings(fallback_panel_count + 1);
  for (const std::size_t count : panel_counts) {
    if (count < fallback_panel_count) savings[count] += fallback_panel_count - count;
  }
  std::partial_sum(savings.begin(), savings.end(), savings.begin());
  std::size_t best = 0;
  for (std::size_t count = 1; count < savings.size(); ++count) {
    if (savings[count] > savings[best] + (count - best) * kPanelBuildCost) best = count;
  }
  return best;
}

Buffer<std::size_t> sort_rows_by_pivot(std::span<const std::uint32_t> pivots, std::size_t center_count) {
  std::vector<std::size_t> cursors(center_count);
  for (const std::uint32_t pivot : pivots) ++cursors[pivot];
  std::exclusive_scan(cursors.begin(), cursors.end(), cursors.begin(), std::size_t{0});
  Buffer<std::size_t> rows(pivots.size());
  for (std::size_t row = 0; row < pivots.size(); ++row) rows[cursors[pivots[row]]++] = row;
  return rows;
}

// Searches rows on one thread.
class PivotTask {
 public:
  PivotTask(const PivotSearch& search, float max_probable_cost)
      : search_(search), max_probable_cost_(max_probable_cost), neighbors_(search.panels) {}

  // `rows` is sorted by pivot. `pivot_rows` holds the centers as CodeRole::kRow.
  void search_rows(std::span<const std::size_t> rows, const Int8Rows& pivot_rows) {
    std::vector<std::span<const std::size_t>> groups;
    for (std::size_t begin = 0, end = 0; begin < rows.size(); begin = end) {
      while (end < rows.size() && search_.pivots[rows[end]] == search_.pivots[rows[begin]]) ++end;
      groups.push_back(rows.subspan(begin, end - begin));
    }
    const std::size_t panel_count = search_.panels.get_panels().size();
    Buffer<float> estimates(kPrefixRowCount * panel_count * kPanelSize);
    Buffer<float> minima(kPrefixRowCount * panel_count);
    for (std::size_t begin = 0; begin < groups.size(); begin += kPrefixRowCount) {
      const std::size_t end = std::min(begin + kPrefixRowCount, groups.size());
      std::array<PrefixRow, kPrefixRowCount> pivots{};
      for (std::size_t index = 0; index < kPrefixRowCount; ++index) {
        const std::uint32_t pivot = search_.pivots[groups[std::min(begin + index, end - 1)].front()];
        pivots[index] = {.codes = pivot_rows.get_codes(pivot).data(),
                         .terms = pivot_rows.get_terms(pivot),
                         .estimates = &estimates[index * panel_count * kPanelSize],
                         .panel_minima = &minima[index * panel_count]};
      }
      estimate_prefix_costs(pivots, search_.panels.get_panels());
      for (std::size_t group = begin; group < end; ++group) {
        neighbors_.sort_centers(pivots[group - begin]);
        search_group(groups[group]);
      }
    }
    flush_fallback_rows();
  }

 private:
  void search_group(std::span<const std::size_t> rows) {
    const MatrixView points = search_.rows.get_values();
    visitors_.clear();
    panel_counts_.clear();
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const std::size_t later_row = rows[std::min(index + 2, rows.size() - 1)];
      prefetch_values(points.get_row(later_row));
      prefetch_values(search_.rows.get_codes(later_row));
      __builtin_prefetch(&search_.rows.get_terms(later_row));
      visitors_.emplace_back(points.get_row(rows[index]), search_.panels.get_centers().get_values().data);
      const float cost = search_.start(rows[index], visitors_.back());
      panel_counts_.push_back(
          neighbors_.count_panels(cost * (cost <= max_probable_cost_ ? kProbableFactor : kStrictFactor)));
    }
    const std::size_t panel_count = choose_panel_count(panel_counts_, search_.fallback_panel_count);
    const CenterPanels panels = neighbors_.make_panels(panel_count);
    for (std::size_t begin = 0; begin < rows.size() && panel_count > 0; begin += kMaxScanRowCount) {
      const std::size_t count = std::min(kMaxScanRowCount, rows.size() - begin);
      RowScan scan(search_.rows, rows.subspan(begin, count), std::span(visitors_).subspan(begin, count));
      for (std::size_t offset = 0; offset < count; ++offset) {
        if (panel_counts_[begin + offset] <= panel_count) scan.add_row(offset);
      }
      scan.scan_panels(panels, std::span(panel_counts_).subspan(begin, count));
    }
    for (std::size_t index = 0; index < rows.size(); ++index) {
      if (panel_counts_[index] <= panel_count) {
        search_.finish(rows[index], visitors_[index]);
        continue;
      }
      fallback_rows_.push_back(rows[index]);
      fallback_visitors_.push_back(visitors_[index]);
      if (fallback_rows_.size() == kMaxScanRowCount) flush_fallback_rows();
    }
  }

  void flush_fallback_rows() {
    search_.fall_back(fallback_rows_, fallback_visitors_);
    for (std::size_t index = 0; index < fallback_rows_.size(); ++index) {
      search_.finish(fallback_rows_[index], fallback_visitors_[index]);
    }
    fallback_rows_.clear();
    fallback_visitors_.clear();
  }

  const PivotSearch& search_;
  float max_probable_cost_;
  Neighbors neighbors_;
  std::vector<CandidateVisitor> visitors_;
  std::vector<std::size_t> panel_counts_;
  std::vector<std::size_t> fallback_rows_;
  std::vector<CandidateVisitor> fallback_visitors_;
};

}  // namespace

bool is_pivot_search_worthwhile(MatrixView points, std::size_t center_count) {
  return center_count >= kMinCenterCount && points.dimension <= kMaxInt8Dimension &&
         points.row_count >= kMinRowsPerCenter * center_count &&
         points.row_count * points.dimension >= kMinValuesPerCenter * center_count;
}

void run_pivot_search(const PivotSearch& search) {
  const MatrixView centers = search.panels.get_centers().get_values();
  const float max_probable_cost = find_max_probable_cost(search);
  const Int8Rows pivot_rows(centers, search.rows, CodeRole::kRow);
  const Buffer<std::size_t> rows = sort_rows_by_pivot(search.pivots, centers.row_count);
  run_parallel_blocks(search.pivots.size(), kTaskRowCount, [&](std::size_t begin, std::size_t end) {
    PivotTask(search, max_probable_cost).search_rows(std::span(rows).subspan(begin, end - begin), pivot_rows);
  });
}

}  // namespace coreset
