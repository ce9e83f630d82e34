#pragma once

#include <gtest/gtest.h>

#include <numeric>
#include <optional>
#include <ranges>

#include "algorithm/coreset/coreset_selection.h"
#include "algorithm/reservoir/test_slices.h"
#include "algorithm/sampling/memory_regions.h"
#include "algorithm/sampling/plan_inheritance.h"
#include "kernels/distance.h"
#include "sample_index/memory_segment_source.h"

// Planted clusters, and the sampling steps on them.
namespace coreset::sampling_test {

inline constexpr std::size_t kDimension = 40;
// Eight times the first depth.
inline constexpr std::size_t kRowCount = 1'440'000;
inline constexpr std::size_t kClusterCount = 8;
inline constexpr std::size_t kSiteCount = 6;
// About five standard deviations of a reservoir's cost, and half of ε.
inline constexpr double kMaxError = 0.025;

// Uniform, with variance 1.
inline float draw_noise(RandomStream& random) {
  return static_cast<float>((random.draw_uniform() - 0.5) * std::sqrt(12.0));
}

struct TestData {
  // Row i belongs to cluster i / run_length, modulo kClusterCount.
  explicit TestData(float center_scale = 1, std::size_t run_length = 1, std::size_t row_count = kRowCount)
      : centers(kClusterCount, kDimension), rows(row_count, kDimension) {
    for (float& value : centers.get_mutable_view().get_values()) value = center_scale * draw_noise(random);
    run_parallel_blocks(row_count, 4096, [&](std::size_t begin, std::size_t end) {
      RandomStream block_random{begin};
      for (std::size_t row = begin; row < end; ++row) {
        std::ranges::transform(centers.get_row(row / run_length % kClusterCount), rows.get_row(row).begin(),
                               [&](float center) { return center + draw_noise(block_random); });
      }
    });
    parameters.set_k(kClusterCount);
  }

  void add_noise(std::size_t row, double scale) {
    for (float& value : rows.get_row(row)) value += static_cast<float>(scale * draw_noise(random));
  }

  RandomStream random{1, 1};
  Matrix centers;
  Matrix rows;
  std::vector<double> weights;
  proto::JobParameters parameters;
  std::optional<std::uint64_t> projection_seed;  // Replaces the one that the rows give.
};

inline double compute_cost(MatrixView rows, std::span<const double> weights, MatrixView centers) {
  constexpr std::size_t kBlockSize = 4096;
  std::vector<double> costs(rows.row_count / kBlockSize + 1);
  run_parallel_blocks(rows.row_count, kBlockSize, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      float cost = std::numeric_limits<float>::infinity();
      for (std::size_t center = 0; center < centers.row_count; ++center) {
        cost = std::min(cost, compute_squared_distance(rows.get_row(row), centers.get_row(center)));
      }
      costs[begin / kBlockSize] += (weights.empty() ? 1 : weights[row]) * cost;
    }
  });
  return std::accumulate(costs.begin(), costs.end(), 0.0);
}

struct TestRun {
  // Inherits the plan of `earlier`, if there is one, and then throws StalePlan if it does not fit.
  template <typename Sources>
  TestRun(const Sources& sources, const proto::JobParameters& parameters,
          std::optional<std::uint64_t> projection_seed = {}, const TestRun* earlier = nullptr) {
    job.set_k(parameters.k());
    job.set_epsilon(kDefaultEpsilon);
    job.set_seed(parameters.seed());
    job.set_dimension(kDimension);
    job.set_max_magnitude(1);
    job.set_has_transform(parameters.should_standardize() || parameters.is_cosine());
    std::vector<const SegmentSource*> pointers;
    for (const SegmentSource& source : sources) {
      pointers.push_back(&source);
      for (const SnapshotSegment& segment : source.list_segments())
        job.set_row_count(job.row_count() + segment.row_count);
    }
    MemoryRegions& regions = *(nodes = std::make_unique<MemoryRegions>(pointers, 2, job));
    if (earlier != nullptr) {
      inherit_plan(parameters, *earlier);
    } else {
      measured = measure_rows(regions, job, parameters);
      if (projection_seed) measured.index_plan.set_projection_seed(*projection_seed);
      outcome = sample_reservoirs(regions, job, measured, regions.partitions);
    }
    call_count = regions.call_count;
    for (MemoryRegion& region : regions.regions) reservoirs.push_back(region.collector->get_sample().reservoir);
  }

  void inherit_plan(const proto::JobParameters& parameters, const TestRun& earlier) {
    proto::StoredPlan stored;
    *stored.mutable_plan() = earlier.outcome.plan;
    for (auto [region, previous, slices] :
         std::views::zip(nodes->regions, earlier.nodes->regions, earlier.outcome.slices)) {
      *stored.add_regions() = slices.stored;
      const RegionSample& sample = previous.collector->get_sample();
      region.inputs.anchors = sample.inputs.anchors;
      // The coreset has the fewest rows that a plan can give it.
      *region.inherited_header.emplace().mutable_plan() =
          CoresetSelector(sample.reservoir, sample.reservoir.weights, sample.anchors.get_row_count()).freeze_plan({});
      region.inherited_header->set_dimension(kDimension);
      region.cache = previous.cache;
    }
    check_plan_partitions(job, nodes->partitions, stored);
    std::optional<MeasureOutcome> measured_rows;
    outcome = inherit_reservoirs(*nodes, job, parameters, nodes->partitions, stored, measured_rows);
  }

  [[nodiscard]] double estimate_cost(MatrixView centers) const {
    double cost = 0;
    for (const Reservoir& reservoir : reservoirs) {
      const Buffer<double> weights = rescale_weights(reservoir, outcome.cell_factors);
      cost += compute_cost(read_all_rows(reservoir.points), weights, centers) -
              std::inner_product(weights.begin(), weights.end(), reservoir.noise_costs.begin(), 0.0);
    }
    return cost;
  }

  [[nodiscard]] double sum_weights() const {
    double sum = 0;
    for (const Reservoir& reservoir : reservoirs) {
      for (const double weight : rescale_weights(reservoir, outcome.cell_factors)) sum += weight;
    }
    return sum;
  }

  proto::JobSetup job;
  MeasureOutcome measured;
  ReservoirOutcome outcome;
  std::size_t call_count = 0;
  std::unique_ptr<MemoryRegions> nodes;  // Owns the anchors of the reservoirs.
  std::vector<Reservoir> reservoirs;
};

// Checks the weights, and the cost on all the planted centers, on half of them and on one. Transforms the data.
inline void expect_accurate_run(const TestRun& run, TestData& data) {
  const ColumnTransform transform = decode_transform(run.outcome.transform, kDimension);
  for (std::size_t row = 0; row < data.centers.get_row_count(); ++row)
    transform.round_row(data.centers.get_row(row), {});
  data.weights.resize(data.rows.get_row_count(), 1);
  for (std::size_t row = 0; row < data.weights.size(); ++row) {
    if (!transform.round_row(data.rows.get_row(row), {})) data.weights[row] = 0;
  }
  EXPECT_NEAR(run.sum_weights() / std::accumulate(data.weights.begin(), data.weights.end(), 0.0), 1, 1e-10);
  for (const std::size_t center_count : {kClusterCount, kClusterCount / 2, std::size_t{1}}) {
    const MatrixView centers = data.centers.get_view().slice_rows(0, center_count);
    EXPECT_NEAR(run.estimate_cost(centers) / compute_cost(data.rows, data.weights, centers), 1, kMaxError)
        << "center_count=" << center_count;
  }
}

// Adds to a row of `data` a vector that the projection maps to 0, of about the length `distance`.
inline void move_in_null_space(TestData& data, std::size_t row, std::size_t axis, double distance,
                               std::uint64_t projection_seed) {
  Matrix identity(kDimension, kDimension, 0);
  for (std::size_t column = 0; column < kDimension; ++column) identity.get_row(column)[column] = 1;
  std::vector<Sketch> images(kDimension);
  Projection(kDimension, projection_seed).project_rows(identity, images);
  for (std::size_t column = 0; column < kDimension; ++column) {
    const double overlap = std::inner_product(images[axis].begin(), images[axis].end(), images[column].begin(), 0.0);
    data.rows.get_row(row)[column] +=
        static_cast<float>(distance * (identity.get_row(axis)[column] - overlap * kSketchDimension / kDimension));
  }
}

}  // namespace coreset::sampling_test
