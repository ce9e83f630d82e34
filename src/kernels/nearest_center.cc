#include "kernels/nearest_center.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "base/error.h"
#include "base/parallel.h"
#include "kernels/distance.h"
#include "kernels/distance_lanes.h"
#include "kernels/nearest_scan.h"

namespace coreset {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();
constexpr std::uint32_t kNoCenter = NearestCenterTracker::kNoCenter;
using Candidates = NearestCenterTracker::Candidates;

// update() compares all rows with one in this many centers,
constexpr std::size_t kRescanDivisor = 8;
// and with every center whose squared movement exceeds this fraction of its rows' mean cost.
constexpr float kFarMovement = 0.25F;

// Finds one row's nearest center by computing the exact distance of every hit that may be the nearest so far.
class NearestVisitor {
 public:
  NearestVisitor(std::span<const float> row, const float* centers) : row_(row), centers_(centers) {}

  [[nodiscard]] std::uint32_t get_label() const { return label_; }
  [[nodiscard]] float get_cost() const { return cost_; }
  [[nodiscard]] float get_radius(float margin) const { return radius_ + margin; }
  [[nodiscard]] bool may_be_nearest(const ScanHit& hit) const { return hit.may_be_within(radius_); }

  bool visit(const ScanHit& hit) {
    if (!may_be_nearest(hit)) return false;
    evaluate_center(hit.center);
    return true;
  }

  float evaluate_center(std::uint32_t center) {
    const float cost = compute_squared_distance(row_, {centers_ + center * row_.size(), row_.size()});
    offer_center(center, cost);
    return cost;
  }

  void offer_center(std::uint32_t center, float cost) {
    if (cost > cost_ || (cost == cost_ && center > label_)) return;
    label_ = center;
    cost_ = cost;
    radius_ = get_cost_radius(cost, row_.size());
  }

 private:
  std::span<const float> row_;
  const float* centers_;
  std::uint32_t label_ = kNoCenter;
  float cost_ = kInfinity;
  float radius_ = kInfinity;
};

// Also keeps the row's candidates, sorted in two vectors.
class CandidateVisitor {
 public:
  CandidateVisitor(std::span<const float> row, const float* centers) : nearest_(row, centers) {}

  [[nodiscard]] const NearestVisitor& get_nearest() const { return nearest_; }
  [[nodiscard]] Candidates get_candidates() const { return std::bit_cast<Candidates>(centers_); }
  [[nodiscard]] float get_radius(float margin) const {
    return std::max(nearest_.get_radius(margin), std::sqrt(costs_[kLaneCount - 1]));
  }

  bool visit(const ScanHit& hit) {
    const __m256i matches = _mm256_cmpeq_epi32(centers_, _mm256_set1_epi32(static_cast<int>(hit.center)));
    if (_mm256_movemask_epi8(matches) != 0) return false;
    const bool needs_distance = nearest_.may_be_nearest(hit);
    insert_candidate(hit.center, needs_distance ? nearest_.evaluate_center(hit.center) : hit.estimate);
    return needs_distance;
  }

  void evaluate_center(std::uint32_t center) { insert_candidate(center, nearest_.evaluate_center(center)); }

  void offer_center(std::uint32_t center, float cost) {
    nearest_.offer_center(center, cost);
    insert_candidate(center, cost);
  }

 private:
  // Lanes with a higher cost shift up by one, and the first of them takes the new candidate.
  void insert_candidate(std::uint32_t center, float cost) {
    const __m256i shift = _mm256_setr_epi32(0, 0, 1, 2, 3, 4, 5, 6);
    const __m256 new_costs = _mm256_set1_ps(cost);
    const __m256 shifted_costs =
        _mm256_blend_ps(_mm256_permutevar8x32_ps(costs_, shift), _mm256_set1_ps(-kInfinity), 1);
    const __m256i incoming_centers =
        _mm256_blendv_epi8(_mm256_set1_epi32(static_cast<int>(center)), _mm256_permutevar8x32_epi32(centers_, shift),
                           _mm256_castps_si256(_mm256_cmp_ps(shifted_costs, new_costs, _CMP_GT_OQ)));
    centers_ = _mm256_blendv_epi8(centers_, incoming_centers,
                                  _mm256_castps_si256(_mm256_cmp_ps(costs_, new_costs, _CMP_GT_OQ)));
    costs_ = _mm256_min_ps(costs_, _mm256_max_ps(shifted_costs, new_costs));
  }

  __m256 costs_ = _mm256_set1_ps(kInfinity);
  __m256i centers_ = _mm256_set1_epi32(static_cast<int>(kNoCenter));
  NearestVisitor nearest_;
};

void check_centers(MatrixView points, MatrixView centers) {
  check_argument(centers.row_count > 0 && centers.row_count < kNoCenter && centers.dimension == points.dimension &&
                     points.dimension > 0,
                 "cannot find nearest centers: center_count={} and center dimension={}, expected at least 1 center of "
                 "the rows' positive dimension={}",
                 centers.row_count, centers.dimension, points.dimension);
}

// Scans all rows, calling initialize(row, visitor) before and finish(row, visitor) after.
template <typename Visitor, typename Initialize, typename Finish>
void scan_all_rows(const QuantizedRows& rows, const CenterPanels& panels, const Initialize& initialize,
                   const Finish& finish) {
  const MatrixView points = rows.get_values();
  run_parallel_blocks(points.row_count, get_scan_row_count(points.row_count), [&](std::size_t begin, std::size_t end) {
    std::vector<Visitor> visitors;
    visitors.reserve(end - begin);
    for (std::size_t row = begin; row < end; ++row) {
      initialize(row, visitors.emplace_back(points.get_row(row), panels.get_centers().get_values().data), end);
    }
    RowScan<Visitor>(rows, begin, visitors).scan_panels(panels);
    for (std::size_t row = begin; row < end; ++row) finish(row, visitors[row - begin]);
  });
}

void store_nearest(const NearestVisitor& visitor, std::size_t row, Assignment& assignment) {
  assignment.labels[row] = visitor.get_label();
  assignment.costs[row] = visitor.get_cost();
}

}  // namespace

Assignment find_nearest_centers(MatrixView points, MatrixView centers) {
  Assignment assignment{Buffer<std::uint32_t>(points.row_count), Buffer<float>(points.row_count)};
  if (points.row_count == 0) return assignment;
  check_centers(points, centers);
  const QuantizedRows rows(points, ErrorBound::kStrict);
  const QuantizedRows quantized_centers(centers, rows);
  scan_all_rows<NearestVisitor>(
      rows, CenterPanels(quantized_centers), [](std::size_t, NearestVisitor&, std::size_t) {},
      [&](std::size_t row, const NearestVisitor& visitor) { store_nearest(visitor, row, assignment); });
  return assignment;
}

const Assignment& NearestCenterTracker::assign(MatrixView centers) {
  const MatrixView points = rows_.get_values();
  if (points.row_count == 0) return assignment_;
  check_centers(points, centers);
  assignment_.labels.resize(points.row_count);
  assignment_.costs.resize(points.row_count);
  candidates_.resize(points.row_count);
  const QuantizedRows quantized_centers(centers, rows_);
  scan_all_rows<CandidateVisitor>(
      rows_, CenterPanels(quantized_centers), [](std::size_t, CandidateVisitor&, std::size_t) {},
      [&](std::size_t row, const CandidateVisitor& visitor) {
        store_nearest(visitor.get_nearest(), row, assignment_);
        candidates_[row] = visitor.get_candidates();
      });
  previous_centers_ = Matrix(centers);
  scanned_centers_ = Matrix(centers);
  return assignment_;
}

const Assignment& NearestCenterTracker::update(MatrixView centers) {
  const MatrixView points = rows_.get_values();
  if (points.row_count == 0 || centers.row_count != previous_centers_.get_row_count()) return assign(centers);
  check_centers(points, centers);
  std::vector<std::uint8_t> has_moved(centers.row_count);
  run_parallel_blocks(centers.row_count, 256, [&](std::size_t begin, std::size_t end) {
    for (std::size_t center = begin; center < end; ++center) {
      has_moved[center] = std::ranges::equal(centers.get_row(center), previous_centers_.get_row(center)) ? 0 : 1;
      std::ranges::copy(centers.get_row(center), previous_centers_.get_row(center).begin());
    }
  });
  const QuantizedRows quantized_centers(centers, rows_);
  const auto visit_candidates = [&](std::size_t row, CandidateVisitor& visitor, std::size_t end) {
    if (row + 2 < end && has_moved[assignment_.labels[row + 2]] != 0) prefetch_values(points.get_row(row + 2));
    const std::uint32_t label = assignment_.labels[row];
    if (has_moved[label] != 0) {
      visitor.evaluate_center(label);
    } else {
      visitor.offer_center(label, assignment_.costs[row]);
    }
    for (const std::uint32_t center : candidates_[row]) {
      if (center == label || center == kNoCenter) continue;
      visitor.visit({.center = center,
                     .estimate = rows_.estimate_cost(row, quantized_centers, center),
                     .margin = rows_.get_terms(row).margin + quantized_centers.get_terms(center).margin});
    }
  };
  scan_all_rows<CandidateVisitor>(rows_, CenterPanels(quantized_centers, select_moved_centers(centers)),
                                  visit_candidates, [&](std::size_t row, const CandidateVisitor& visitor) {
                                    store_nearest(visitor.get_nearest(), row, assignment_);
                                    candidates_[row] = visitor.get_candidates();
                                  });
  return assignment_;
}

std::vector<std::uint32_t> NearestCenterTracker::select_moved_centers(MatrixView centers) {
  // About 32 rows per center are enough to estimate the mean costs.
  const std::size_t row_count = assignment_.labels.size();
  const std::size_t row_stride = std::max<std::size_t>(1, row_count / (32 * centers.row_count));
  std::vector<double> cost_sums(centers.row_count);
  std::vector<double> row_counts(centers.row_count);
  for (std::size_t row = 0; row < row_count; row += row_stride) {
    cost_sums[assignment_.labels[row]] += assignment_.costs[row];
    row_counts[assignment_.labels[row]] += 1;
  }
  std::vector<std::pair<double, std::uint32_t>> movements(centers.row_count);
  run_parallel_blocks(centers.row_count, 256, [&](std::size_t begin, std::size_t end) {
    for (std::size_t center = begin; center < end; ++center) {
      double movement = compute_squared_distance(centers.get_row(center), scanned_centers_.get_row(center));
      if (movement > 0)
        movement = cost_sums[center] > 0 ? movement * row_counts[center] / cost_sums[center] : kInfinity;
      movements[center] = {movement, static_cast<std::uint32_t>(center)};
    }
  });
  std::erase_if(movements, [](const auto& entry) { return entry.first == 0; });
  std::ranges::sort(movements, std::greater{});

  std::vector<std::uint32_t> selected;
  for (const auto& [movement, center] : movements) {
    const bool has_enough = selected.size() * kRescanDivisor >= centers.row_count && selected.size() % kPanelSize == 0;
    if (has_enough && movement <= kFarMovement) break;
    selected.push_back(center);
  }
  run_parallel_blocks(selected.size(), 256, [&](std::size_t begin, std::size_t end) {
    for (const std::uint32_t center : std::span(selected).subspan(begin, end - begin)) {
      std::ranges::copy(centers.get_row(center), scanned_centers_.get_row(center).begin());
    }
  });
  return selected;
}

}  // namespace coreset
