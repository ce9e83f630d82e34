#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "algorithm/solver/center_refinement.h"
#include "algorithm/solver/region_refinement.h"
#include "base/matrix_operations.h"

// The solve and refine steps of a job, without nodes.
namespace coreset {

// `rows` is in random order, and outlives the sampler.
class MemorySampler final : public CoresetSampler {
 public:
  explicit MemorySampler(WeightedView rows) : rows_(rows) {}

  [[nodiscard]] std::uint64_t get_row_count() const override { return rows_.weights.size(); }

  [[nodiscard]] WeightedPoints read_sample(double first_fraction, double end_fraction) override {
    const auto first = static_cast<std::size_t>(first_fraction * static_cast<double>(get_row_count()));
    const auto end = static_cast<std::size_t>(end_fraction * static_cast<double>(get_row_count()));
    WeightedPoints sample{Matrix(rows_.points.slice_rows(first, end - first))};
    for (std::size_t row = first; row < end; ++row)
      sample.weights.push_back(rows_.weights[row] / (end_fraction - first_fraction));
    return sample;
  }

 private:
  WeightedView rows_;
};

struct TestRegion {
  TestRegion(WeightedView rows, MatrixView shared_centers, std::size_t k)
      : reservoir{.points = Matrix(rows.points),
                  .weights = {std::from_range, rows.weights},
                  .noise_costs = std::vector<float>(rows.weights.size())},
        tracker(reservoir.points),
        refinement(reservoir, tracker, shared_centers, k) {
    if (shared_centers.row_count > 0) tracker.assign(shared_centers);
  }

  Reservoir reservoir;
  NearestCenterTracker tracker;
  RegionRefinement refinement;
};

struct TestRefinement {
  RefinedCenters clusters;
  std::deque<proto::CenterUpdate> updates;
  std::uint64_t link_bytes = 0;  // Of the first region.
};

// Divides `rows` among three regions.
inline TestRefinement refine_on_regions(WeightedView rows, const CoresetSolution& solution, bool is_cosine = false,
                                        MatrixView shared_centers = {}) {
  constexpr std::size_t kRegionCount = 3;
  std::deque<TestRegion> regions;
  for (std::size_t region = 0; region < kRegionCount; ++region) {
    const std::size_t first = region * rows.weights.size() / kRegionCount;
    const std::size_t count = (region + 1) * rows.weights.size() / kRegionCount - first;
    regions.emplace_back(WeightedView(rows.points.slice_rows(first, count), rows.weights.subspan(first, count)),
                         shared_centers, solution.solution.clusters.weights.size());
  }
  CenterRefinement refinement(encode_solution(solution),
                              {rows.points.dimension, kRegionCount, 0.05, is_cosine, shared_centers});
  TestRefinement result;
  std::vector<const proto::CenterUpdate*> log;
  while (true) {
    log.push_back(&result.updates.emplace_back(refinement.get_update()));
    std::vector<proto::RegionMoments> replies(kRegionCount);
    std::ranges::transform(regions, replies.begin(),
                           [&](TestRegion& region) { return region.refinement.compute_reply(log); });
    result.link_bytes += log.back()->ByteSizeLong() + replies.front().ByteSizeLong();
    if (std::optional<RefinedCenters> clusters = refinement.finish_round(replies)) {
      result.clusters = std::move(*clusters);
      return result;
    }
  }
}

}  // namespace coreset
