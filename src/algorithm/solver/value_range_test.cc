#include "algorithm/solver/value_range.h"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>

#include "algorithm/refinement/recluster.h"
#include "algorithm/refinement/test_job.h"
#include "algorithm/segments/segment_matching.h"
#include "algorithm/solver/row_solver.h"

namespace coreset {
namespace {

constexpr std::uint64_t kSeedCount = 200;

// Returns 1 or a power of two with any exponent in [`min_exponent`, `max_exponent`], often the first or last.
double draw_magnitude(RandomStream& random, int min_exponent, int max_exponent) {
  const int exponent = min_exponent + static_cast<int>(random.draw_index(max_exponent - min_exponent + 1));
  return std::ldexp(1.0, std::array{min_exponent, max_exponent, exponent, exponent, 0}[random.draw_index(5)]);
}

double draw_any_value(RandomStream& random) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  const double magnitude = draw_magnitude(random, -149, 127);
  return std::array{std::nan(""), kInfinity, -kInfinity, magnitude, -magnitude, 0.0}[random.draw_index(6)];
}

// Normal rows, of which a random share has extreme values or weights that check_row_range() accepts.
WeightedPoints draw_extreme_rows(RandomStream& random, std::size_t dimension) {
  const std::size_t row_count = 40 + random.draw_index(600);
  const double share = draw_magnitude(random, -8, 0);
  const double scale = draw_magnitude(random, -140, 45);
  const bool has_extreme_weights = random.draw_index(2) == 0;
  WeightedPoints rows{Matrix(row_count, dimension), std::vector<double>(row_count, 1)};
  for (std::size_t row = 0; row < row_count; ++row) {
    const double magnitude = random.draw_uniform() < share ? draw_magnitude(random, -149, 50) : scale;
    for (float& value : rows.points.get_row(row))
      value = static_cast<float>(magnitude * std::clamp(random.draw_normal(), -1.0, 1.0));
    if (has_extreme_weights && random.draw_uniform() < share) rows.weights[row] = draw_magnitude(random, -300, 296);
  }
  check_row_range(rows);
  return rows;
}

void expect_finite_centers(Float64MatrixView centers) {
  EXPECT_GE(centers.row_count, 1);
  EXPECT_TRUE(std::ranges::all_of(centers.get_values(), [](double value) { return std::isfinite(value); }));
}

// Calls `run` for each seed. It may throw kInvalidArgument, but must return for at least a tenth of the seeds.
void expect_result_or_error(const std::function<void(RandomStream&)>& run) {
  std::uint64_t result_count = 0;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    RandomStream random{seed};
    try {
      run(random);
      ++result_count;
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kInvalidArgument) << error.what();
    }
  }
  EXPECT_GE(result_count, kSeedCount / 10);
}

struct ExtremeJob {
  explicit ExtremeJob(RandomStream& random)
      : dimension(std::array{1, 2, 5, 40}[random.draw_index(4)]),
        options{.k = 1 + random.draw_index(24), .seed = random.draw_bits(), .is_cosine = random.draw_index(4) == 0},
        rows(draw_extreme_rows(random, dimension)),
        earlier_centers(scale_centers(
            convert_matrix<double>(draw_extreme_rows(random, dimension).points.get_view().slice_rows(0, options.k)),
            1)) {}

  std::size_t dimension;
  SolverOptions options;
  WeightedPoints rows;
  Float64Matrix earlier_centers;
};

TEST(ValueRangeTest, RejectsValuesAndWeightsOutOfRange) {
  for (const float value : {std::nanf(""), std::numeric_limits<float>::infinity(), -0x1p51F}) {
    EXPECT_THROW(check_row_range(WeightedPoints{Matrix(1, 3, value), {1}}), Error);
    EXPECT_THROW(check_moment_range({{1}, Float64Matrix(1, 3, value), {1}}), Error);
  }
  for (const double weight : {std::nan(""), std::numeric_limits<double>::infinity(), 0.0, -1.0, 0x1p301, 0x1p-301})
    EXPECT_THROW(check_row_range(WeightedPoints{Matrix(1, 3, 0), {weight}}), Error);
}

TEST(ValueRangeTest, ColdAndWarmJobsEndOnAnyRowsInRange) {
  expect_result_or_error([](RandomStream& random) {
    const ExtremeJob job(random);
    const InitialCenters initial{.centers = random.draw_index(2) == 0 ? job.earlier_centers : Float64Matrix()};
    expect_finite_centers(run_test_job(job.rows, job.rows.weights.size(), job.options, initial).clusters.centers);
  });
}

TEST(ValueRangeTest, ReclusteringEndsOnAnyRowsInRange) {
  expect_result_or_error([](RandomStream& random) {
    const ExtremeJob job(random);
    MemorySampler sampler(job.rows);
    expect_finite_centers(
        recluster_rows(sampler, job.options, job.dimension, {job.earlier_centers, 0, job.earlier_centers})
            .clusters.centers);
  });
}

TEST(ValueRangeTest, SegmentMatchingReturnsAPermutationForAnyRowsInRange) {
  expect_result_or_error([](RandomStream& random) {
    const ExtremeJob job(random);
    const Float64Matrix centers = convert_matrix<double>(job.rows.points.get_view().slice_rows(0, job.options.k));
    SegmentMatching matching = match_segments({job.rows.points, job.rows.weights}, {.centers = job.earlier_centers},
                                              centers, std::abs(draw_any_value(random)));
    std::ranges::sort(matching.order);
    EXPECT_TRUE(std::ranges::equal(matching.order, std::views::iota(0UZ, job.options.k)));
  });
}

TEST(ValueRangeTest, RefinementEndsOnAnyReservoirRows) {
  expect_result_or_error([](RandomStream& random) {
    const ExtremeJob job(random);
    WeightedPoints reservoir = job.rows;
    const std::span<float> values = reservoir.points.get_mutable_view().get_values();
    for (std::size_t count = random.draw_index(4); count > 0; --count)
      values[random.draw_index(values.size())] = static_cast<float>(draw_any_value(random));
    if (random.draw_index(4) == 0) reservoir.weights.front() = draw_any_value(random);
    MemorySampler sampler(job.rows);
    expect_finite_centers(choose_test_centers(reservoir, /*is_sample=*/true, sampler,
                                              solve_coreset(sampler, job.options), job.options, {})
                              .clusters.centers);
  });
}

TEST(ValueRangeTest, SearchGivesValidLabelsForAnyRows) {
  expect_result_or_error([](RandomStream& random) {
    const std::size_t dimension = std::array{1, 5, 40, 300}[random.draw_index(4)];
    Matrix points = draw_extreme_rows(random, dimension).points;
    const Matrix centers = draw_extreme_rows(random, dimension).points;
    const std::span<float> values = points.get_mutable_view().get_values();
    for (std::size_t count = random.draw_index(4); count > 0; --count)
      values[random.draw_index(values.size())] = static_cast<float>(draw_any_value(random));
    const CenterIndex index(centers, static_cast<SearchAccuracy>(random.draw_index(5)));
    const std::vector<std::uint32_t> hints(random.draw_index(2) * points.get_row_count(), 0);
    EXPECT_LT(std::ranges::max(index.find_nearest(points, hints).labels), centers.get_row_count());
  });
}

}  // namespace
}  // namespace coreset
