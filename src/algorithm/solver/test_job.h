#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "algorithm/solver/center_choice.h"
#include "algorithm/solver/region_refinement.h"
#include "base/matrix_operations.h"

// The solve and refine steps of a job, without nodes.
namespace coreset {

// `rows` is in random order, and outlives the sampler.
class MemorySampler final : public CoresetSampler {
 public:
  explicit MemorySampler(WeightedView rows) : rows_(rows) {}

  [[nodiscard]] std::uint64_t get_row_count() const override { return rows_.weights.size(); }

  [[nodiscard]] CoresetSample read_rows(SampleRange sample_range) override {
    const auto [first_fraction, end_fraction, end_age] = sample_range;
    const auto first = static_cast<std::size_t>(first_fraction * static_cast<double>(get_row_count()));
    const auto end = static_cast<std::size_t>(end_fraction * static_cast<double>(get_row_count()));
    WeightedPoints sample{Matrix(rows_.points.slice_rows(first, end - first))};
    for (std::size_t row = first; row < end; ++row)
      sample.weights.push_back(rows_.weights[row] / (end_fraction - first_fraction));
    return {std::move(sample), std::vector<RowRole>(end - first)};
  }

 private:
  WeightedView rows_;
};

struct TestRegion {
  TestRegion(WeightedView rows, MatrixView shared_centers, std::size_t k)
      : reservoir{.points = Matrix(rows.points),
                  .weights = {std::from_range, rows.weights},
                  .sample_counts = Buffer<float>(rows.weights.size(), 1),
                  .relative_variances = Buffer<float>(rows.weights.size(), 0),
                  .noise_costs = Buffer<float>(rows.weights.size(), 0),
                  .dither_seeds = Buffer<std::uint16_t>(rows.weights.size(), 0)},
        refinement(reservoir, /*anchors=*/{}, /*cache=*/nullptr, shared_centers, k) {}

  Reservoir reservoir;
  RegionRefinement refinement;
};

struct TestRefinement {
  RefinedCenters clusters;
  std::deque<proto::CenterUpdate> updates;
  std::uint64_t link_bytes = 0;  // Of the first region.
  proto::SolverStatistics statistics;
};

// Divides `rows` among three regions.
inline TestRefinement refine_candidates(WeightedView rows, const std::vector<CoresetSolution>& solutions,
                                        bool is_cosine, MatrixView shared_centers) {
  const std::size_t k = solutions.front().solution.clusters.weights.size();
  constexpr std::size_t kRegionCount = 3;
  std::deque<TestRegion> regions;
  for (std::size_t region = 0; region < kRegionCount; ++region) {
    const std::size_t first = region * rows.weights.size() / kRegionCount;
    const std::size_t count = (region + 1) * rows.weights.size() / kRegionCount - first;
    regions.emplace_back(WeightedView(rows.points.slice_rows(first, count), rows.weights.subspan(first, count)),
                         shared_centers, k);
  }
  proto::CenterCandidates candidates;
  for (const CoresetSolution& solution : solutions) *candidates.add_solutions() = encode_solution(solution);
  TestRefinement result;
  std::vector<const proto::CenterUpdate*> log;
  const auto run_round = [&](const CenterRefinement& refinement, std::uint32_t /*round*/) {
    log.push_back(&result.updates.emplace_back(refinement.get_update()));
    std::vector<proto::RegionMoments> replies(kRegionCount);
    std::ranges::transform(regions, replies.begin(),
                           [&](TestRegion& region) { return region.refinement.compute_reply(log); });
    result.link_bytes += log.back()->ByteSizeLong() + replies.front().ByteSizeLong();
    return replies;
  };
  // That of isotropic residuals.
  const double explained_share = std::min(1.0, std::sqrt(8.0 / static_cast<double>(rows.points.dimension)));
  RefineOutcome chosen =
      choose_centers(candidates, {rows.points.dimension, kRegionCount, 0.05, is_cosine, shared_centers},
                     bound_overfit(explained_share, rows.weights.size(), 1000 * rows.weights.size(), k), run_round);
  result.clusters = std::move(chosen.clusters);
  result.statistics = std::move(chosen.statistics);
  return result;
}

inline TestRefinement refine_on_regions(WeightedView rows, const CoresetSolution& solution, bool is_cosine = false,
                                        MatrixView shared_centers = {}) {
  return refine_candidates(rows, {solution}, is_cosine, shared_centers);
}

// `rows` is the reservoir of much larger data, and the coreset is a prefix of it. `initial` is empty in a cold job.
inline TestRefinement run_test_job(WeightedView rows, std::size_t coreset_row_count, const SolverOptions& options,
                                   const InitialCenters& initial) {
  MemorySampler sampler({rows.points.slice_rows(0, coreset_row_count), rows.weights.first(coreset_row_count)});
  return refine_candidates(rows, solve_candidates(sampler, options, initial), options.is_cosine,
                           convert_matrix<float>(initial.centers.get_view()));
}

}  // namespace coreset
