#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "algorithm/refinement/center_choice.h"
#include "algorithm/refinement/region_refinement.h"
#include "base/hash.h"
#include "base/matrix_operations.h"

// The solve and refine steps of a job, without nodes.
namespace coreset {

inline std::uint16_t compute_test_dither_seed(std::span<const float> row) {
  return static_cast<std::uint16_t>(compute_checksum(row, /*seed=*/1));
}

// `rows` is in random order, and outlives the sampler. It is a sample of far more rows.
class MemorySampler final : public CoresetSampler {
 public:
  explicit MemorySampler(WeightedView rows) : rows_(rows) {}

  [[nodiscard]] std::uint64_t get_row_count() const override { return rows_.weights.size(); }

  [[nodiscard]] CoresetSample read_rows(SampleRange sample_range) override {
    const auto [first_fraction, end_fraction] = sample_range;
    const auto first = static_cast<std::size_t>(first_fraction * static_cast<double>(get_row_count()));
    const auto end = static_cast<std::size_t>(end_fraction * static_cast<double>(get_row_count()));
    CoresetSample sample;
    Matrix buffer = rows_.points.make_buffer();
    std::vector<std::size_t> row_indexes;
    for (std::size_t row = first; row < end; ++row) {
      row_indexes.push_back(row);
      sample.rows.weights.push_back(rows_.weights[row] / (end_fraction - first_fraction));
      sample.roles.push_back(
          get_row_role(/*is_certain=*/false, compute_test_dither_seed(rows_.points.read_row(row, buffer))));
    }
    sample.rows.points = rows_.points.gather_rows(row_indexes);
    return sample;
  }

 private:
  WeightedView rows_;
};

struct TestRegion {
  // With `is_sample`, the rows are a sample of far more rows. Otherwise they are all certain.
  TestRegion(WeightedView rows, MatrixView shared_centers, std::size_t k, bool is_sample = false)
      : reservoir{.points = rows.points.gather_rows(std::views::iota(0UZ, rows.points.row_count)),
                  .weights = {std::from_range, rows.weights},
                  .sample_counts = Buffer<float>(rows.weights.size(), 1),
                  .relative_variances = Buffer<float>(rows.weights.size(), is_sample ? 1 : 0),
                  .noise_costs = Buffer<float>(rows.weights.size(), 0)},
        refinement(reservoir, /*anchors=*/{}, /*cache=*/nullptr, shared_centers, k) {
    Matrix buffer = rows.points.make_buffer();
    for (std::size_t row = 0; row < rows.weights.size(); ++row)
      reservoir.dither_seeds.push_back(compute_test_dither_seed(rows.points.read_row(row, buffer)));
  }

  Reservoir reservoir;
  RegionRefinement refinement;
};

struct TestRefinement : RefineOutcome {
  std::deque<proto::CenterUpdate> updates;
  std::uint64_t link_bytes = 0;  // Of the first region.
};

// Divides `rows` among three regions. `is_sample` is as for TestRegion.
inline TestRefinement choose_test_centers(WeightedView rows, bool is_sample, CoresetSampler& sampler,
                                          const CoresetSolution& solution, const SolverOptions& options,
                                          const InitialCenters& initial) {
  constexpr std::size_t kRegionCount = 3;
  const Matrix shared_centers = convert_matrix<float>(initial.centers.get_view());
  std::deque<TestRegion> regions;
  for (std::size_t region = 0; region < kRegionCount; ++region) {
    const std::size_t first = region * rows.weights.size() / kRegionCount;
    const std::size_t count = (region + 1) * rows.weights.size() / kRegionCount - first;
    regions.emplace_back(WeightedView(rows.points.slice_rows(first, count), rows.weights.subspan(first, count)),
                         shared_centers, options.k, is_sample);
  }
  TestRefinement result;
  std::vector<const proto::CenterUpdate*> log;
  ChoiceSteps steps;
  steps.run_round = [&](const CenterRefinement& refinement, std::uint32_t /*round*/) {
    log.push_back(&result.updates.emplace_back(refinement.get_update()));
    std::vector<proto::RegionMoments> replies(kRegionCount);
    std::ranges::transform(regions, replies.begin(),
                           [&](TestRegion& region) { return region.refinement.compute_reply(log); });
    result.link_bytes += log.back()->ByteSizeLong() + replies.front().ByteSizeLong();
    return replies;
  };
  steps.solve_cold = [&] { return encode_solution(solve_coreset(sampler, options)); };
  steps.run_both = [](const std::function<void(std::size_t)>& task) { run_parallel(2, task); };
  static_cast<RefineOutcome&>(result) =
      choose_centers(encode_solution(solution), initial,
                     {rows.points.dimension, kRegionCount, 0.05, options.is_cosine, shared_centers}, steps);
  return result;
}

// Refines `solution` alone, on rows that are all certain.
inline TestRefinement refine_on_regions(WeightedView rows, const CoresetSolution& solution) {
  MemorySampler sampler(rows);
  return choose_test_centers(rows, /*is_sample=*/false, sampler, solution,
                             {.k = solution.solution.clusters.weights.size()}, {.is_final = true});
}

// `rows` is the reservoir of much larger data, and the coreset is a prefix of it. `initial` is empty in a cold job.
inline TestRefinement run_test_job(WeightedView rows, std::size_t coreset_row_count, const SolverOptions& options,
                                   const InitialCenters& initial) {
  MemorySampler sampler({rows.points.slice_rows(0, coreset_row_count), rows.weights.first(coreset_row_count)});
  const std::optional<CoresetSolution> warm = start_warm(sampler, options, initial);
  return choose_test_centers(rows, /*is_sample=*/true, sampler, warm ? *warm : solve_coreset(sampler, options), options,
                             initial);
}

}  // namespace coreset
