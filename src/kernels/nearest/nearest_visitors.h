#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>
#include <span>

#include "base/error.h"
#include "kernels/distance.h"
#include "kernels/distance_lanes.h"
#include "kernels/nearest/nearest_center.h"
#include "kernels/nearest/nearest_scan.h"

// The RowVisitor types of nearest-center search. `centers` holds rows of the same size as `row`.
namespace coreset {

inline constexpr float kInfiniteCost = std::numeric_limits<float>::infinity();

inline void check_centers(MatrixView points, MatrixView centers) {
  check_argument(centers.row_count > 0 && centers.row_count < NearestCenterTracker::kNoCenter &&
                     centers.dimension == points.dimension && points.dimension > 0,
                 "cannot find nearest centers: center_count={} and center dimension={}, expected at least 1 center of "
                 "the rows' positive dimension={}",
                 centers.row_count, centers.dimension, points.dimension);
}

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
  std::uint32_t label_ = NearestCenterTracker::kNoCenter;
  float cost_ = kInfiniteCost;
  float radius_ = kInfiniteCost;
};

inline void store_nearest(const NearestVisitor& visitor, std::size_t row, Assignment& assignment) {
  assignment.labels[row] = visitor.get_label();
  assignment.costs[row] = visitor.get_cost();
}

// Also keeps the row's candidates, sorted in two vectors.
class CandidateVisitor {
 public:
  CandidateVisitor(std::span<const float> row, const float* centers) : nearest_(row, centers) {}

  [[nodiscard]] const NearestVisitor& get_nearest() const { return nearest_; }
  [[nodiscard]] NearestCenterTracker::Candidates get_candidates() const {
    return std::bit_cast<NearestCenterTracker::Candidates>(centers_);
  }
  [[nodiscard]] float get_radius(float margin) const {
    return std::max(nearest_.get_radius(margin), std::sqrt(costs_[kLaneCount - 1]));
  }

  bool visit(const ScanHit& hit) {
    if (has_candidate(hit.center)) return false;
    const bool needs_distance = nearest_.may_be_nearest(hit);
    insert_candidate(hit.center, needs_distance ? nearest_.evaluate_center(hit.center) : hit.estimate);
    return needs_distance;
  }

  // Computes the exact cost, even of a center that is already a candidate.
  float evaluate_center(std::uint32_t center) {
    const float cost = nearest_.evaluate_center(center);
    if (!has_candidate(center)) insert_candidate(center, cost);
    return cost;
  }

  void offer_center(std::uint32_t center, float cost) {
    nearest_.offer_center(center, cost);
    insert_candidate(center, cost);
  }

 private:
  [[nodiscard]] bool has_candidate(std::uint32_t center) const {
    return _mm256_movemask_epi8(_mm256_cmpeq_epi32(centers_, _mm256_set1_epi32(static_cast<int>(center)))) != 0;
  }

  // Lanes with a higher cost shift up by one, and the first of them takes the new candidate.
  void insert_candidate(std::uint32_t center, float cost) {
    const __m256i shift = _mm256_setr_epi32(0, 0, 1, 2, 3, 4, 5, 6);
    const __m256 new_costs = _mm256_set1_ps(cost);
    const __m256 shifted_costs =
        _mm256_blend_ps(_mm256_permutevar8x32_ps(costs_, shift), _mm256_set1_ps(-kInfiniteCost), 1);
    const __m256i incoming_centers =
        _mm256_blendv_epi8(_mm256_set1_epi32(static_cast<int>(center)), _mm256_permutevar8x32_epi32(centers_, shift),
                           _mm256_castps_si256(_mm256_cmp_ps(shifted_costs, new_costs, _CMP_GT_OQ)));
    centers_ = _mm256_blendv_epi8(centers_, incoming_centers,
                                  _mm256_castps_si256(_mm256_cmp_ps(costs_, new_costs, _CMP_GT_OQ)));
    costs_ = _mm256_min_ps(costs_, _mm256_max_ps(shifted_costs, new_costs));
  }

  __m256 costs_ = _mm256_set1_ps(kInfiniteCost);
  __m256i centers_ = _mm256_set1_epi32(static_cast<int>(NearestCenterTracker::kNoCenter));
  NearestVisitor nearest_;
};

}  // namespace coreset
