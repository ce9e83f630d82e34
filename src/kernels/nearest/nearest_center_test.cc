#include "kernels/nearest/nearest_center.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <optional>
#include <tuple>
#include <vector>

#include "base/error.h"
#include "kernels/distance.h"
#include "kernels/nearest/nearest_test_data.h"

namespace coreset {
namespace {

Assignment search_exhaustively(MatrixView points, MatrixView centers) {
  Assignment result{Buffer<std::uint32_t>(points.row_count, 0),
                    Buffer<float>(points.row_count, std::numeric_limits<float>::infinity())};
  for (std::size_t row = 0; row < points.row_count; ++row) {
    for (std::uint32_t center = 0; center < centers.row_count; ++center) {
      const float cost = compute_squared_distance(points.get_row(row), centers.get_row(center));
      if (cost >= result.costs[row]) continue;
      result.labels[row] = center;
      result.costs[row] = cost;
    }
  }
  return result;
}

double sum_costs(const Assignment& assignment) {
  return std::accumulate(assignment.costs.begin(), assignment.costs.end(), 0.0);
}

void expect_near_exact(const Assignment& actual, MatrixView points, MatrixView centers, double tolerance) {
  for (std::size_t row = 0; row < points.row_count; ++row) {
    ASSERT_EQ(actual.costs[row], compute_squared_distance(points.get_row(row), centers.get_row(actual.labels[row])));
  }
  EXPECT_LE(sum_costs(actual), sum_costs(find_nearest_centers(points, centers)) * (1 + tolerance));
}

// Moves each center a little toward each of its rows.
void move_centers(MatrixView points, const Assignment& assignment, Matrix& centers) {
  for (std::size_t row = 0; row < points.row_count; ++row) {
    const std::span<float> center = centers.get_row(assignment.labels[row]);
    for (std::size_t column = 0; column < center.size(); ++column) {
      center[column] += 0.02F * (points.get_row(row)[column] - center[column]);
    }
  }
}

TEST(DistanceTest, MatchesFloat64AtEveryDimension) {
  for (std::size_t dimension = 1; dimension <= 100; ++dimension) {
    const Matrix points = make_points(PointKind::kTightFarClusters, 3, dimension, dimension);
    double expected_distance = 0;
    double expected_product = 0;
    double product_magnitude = 0;
    for (std::size_t column = 0; column < dimension; ++column) {
      const double difference = double{points.get_row(0)[column]} - points.get_row(1)[column];
      expected_distance += difference * difference;
      expected_product += double{points.get_row(0)[column]} * points.get_row(2)[column];
      product_magnitude += std::abs(double{points.get_row(0)[column]} * points.get_row(2)[column]);
    }
    EXPECT_NEAR(compute_squared_distance(points.get_row(0), points.get_row(1)), expected_distance,
                1e-6 * expected_distance);
    EXPECT_NEAR(compute_dot_product(points.get_row(0), points.get_row(2)), expected_product, 1e-6 * product_magnitude);
  }
}

class NearestCenterKindTest : public testing::TestWithParam<PointKind> {};
INSTANTIATE_TEST_SUITE_P(AllKinds, NearestCenterKindTest, testing::ValuesIn(kPointKinds));

TEST_P(NearestCenterKindTest, ExactSearchMatchesExhaustiveSearch) {
  for (const auto& [row_count, dimension, k] :
       std::vector<std::tuple<std::size_t, std::size_t, std::size_t>>{{1, 1, 1},
                                                                      {200, 1, 300},
                                                                      {97, 3, 65},
                                                                      {301, 5, 700},
                                                                      {49, 17, 64},
                                                                      {500, 33, 7},
                                                                      {211, 256, 333},
                                                                      {50, 1027, 130},
                                                                      {100, 1027, 300},
                                                                      {60, 2, 4200},
                                                                      {99, 40, 41},
                                                                      {70, 8, 2},
                                                                      {70, 23, 10},
                                                                      {90, 12, 1100},
                                                                      {30, 9, 17000},
                                                                      {150, 130, 2601}}) {
    SCOPED_TRACE(dimension);
    const Matrix points = make_points(GetParam(), row_count, dimension, 1);
    const Matrix centers = make_points(GetParam(), k, dimension, 2);
    const Assignment expected = search_exhaustively(points, centers);
    run_in_each_configuration([&] {
      const Assignment actual = CenterIndex(centers, SearchAccuracy::kExact).find_nearest(points);
      EXPECT_EQ(actual.labels, expected.labels);
      EXPECT_EQ(actual.costs, expected.costs);
    });
  }
}

// The int8 codes of these centers exceed 2 MiB in all dimensions and in their subspace, which selects the largest
// tiles.
TEST_P(NearestCenterKindTest, SearchOfLargeTablesIsExactAndIdenticalInEachConfiguration) {
  const Matrix points = make_points(GetParam(), 233, 540, 26);
  const Matrix centers = make_points(GetParam(), 11003, 540, 27);
  const Assignment expected = search_exhaustively(points, centers);
  for (const std::size_t row_count : {1, 1000000}) {
    const CenterIndex index(centers, SearchAccuracy::kExact, {.row_count = row_count});
    std::optional<std::vector<Alternatives>> expected_alternatives;
    run_in_each_configuration([&] {
      std::vector<Alternatives> alternatives(points.get_row_count());
      index.search_rows({.rows = points}, [&](std::size_t row, const NearCenters& actual) {
        EXPECT_EQ(actual.label, expected.labels[row]);
        EXPECT_EQ(actual.cost, expected.costs[row]);
        alternatives[row] = actual.alternatives;
      });
      if (!expected_alternatives) expected_alternatives = alternatives;
      EXPECT_EQ(alternatives, *expected_alternatives);
    });
    index.search_rows({.rows = points, .needs_alternatives = false, .bound_factor = 2},
                      [&](std::size_t row, const NearCenters& actual) {
                        EXPECT_EQ(actual.label, expected.labels[row]);
                        const std::uint32_t second = expected_alternatives.value()[row][0];
                        EXPECT_LE(actual.other_cost, index.get_centers().compute_cost(points.get_row(row), second));
                      });
  }
}

TEST_P(NearestCenterKindTest, AssignIsNearExactAndIgnoresEarlierCalls) {
  for (const std::size_t dimension : {2, 24, 130, 256}) {
    SCOPED_TRACE(dimension);
    const Matrix points = make_points(GetParam(), 3000, dimension, 3);
    const Matrix centers = make_points(GetParam(), 600, dimension, 4);
    NearestCenterTracker tracker(points);
    EXPECT_EQ(sum_costs(tracker.assign(points)), 0);
    const Assignment& actual = tracker.assign(centers);
    expect_near_exact(actual, points, centers, 1e-4);
    EXPECT_EQ(actual.labels, NearestCenterTracker(points).assign(centers).labels);
  }
}

TEST_P(NearestCenterKindTest, UpdateFollowsMovedCentersIdenticallyInEachConfiguration) {
  const Matrix points = make_points(GetParam(), 4000, 40, 5);
  std::optional<Assignment> expected;
  run_in_each_configuration([&] {
    Matrix centers = make_points(GetParam(), 400, 40, 6);
    NearestCenterTracker tracker(points);
    Assignment actual = tracker.assign(centers);
    for (std::size_t iteration = 0; iteration < 4; ++iteration) {
      move_centers(points, actual, centers);
      std::ranges::copy(points.get_row(iteration), centers.get_row(iteration).begin());
      actual = tracker.update(centers);
      EXPECT_EQ(actual.costs[iteration], 0);
    }
    if (!expected) {
      expect_near_exact(actual, points, centers, 1e-3);
      expected = actual;
    }
    EXPECT_EQ(actual.labels, expected->labels);
  });
}

TEST_P(NearestCenterKindTest, ReassignIsNearExactAndIdenticalInEachConfiguration) {
  const Matrix points = make_points(GetParam(), 25000, 128, 11);
  const Matrix previous_centers = make_points(GetParam(), 500, 128, 12);
  const MatrixView centers = points.get_view().slice_rows(0, 2600);
  std::optional<Assignment> expected;
  run_in_each_configuration([&] {
    NearestCenterTracker tracker(points);
    tracker.assign(previous_centers);
    const Assignment& actual = tracker.reassign(centers);
    if (!expected) {
      expect_near_exact(actual, points, centers, 1e-4);
      EXPECT_EQ(std::ranges::max(std::span(actual.costs).first(centers.row_count)), 0);
      expected = actual;
    }
    EXPECT_EQ(actual.labels, expected->labels);
  });
}

TEST(NearestCenterTest, RowsOnALineFindTheCenterOppositeTheirHint) {
  const auto make_line = [](std::size_t row_count, std::uint64_t seed) {
    Matrix points = make_points(PointKind::kUnclustered, row_count, 128, seed);
    for (std::size_t row = 0; row < row_count; ++row) std::ranges::fill(points.get_row(row), points.get_row(row)[0]);
    return points;
  };
  const Matrix points = make_line(63000, 13);
  const Matrix centers = make_line(2600, 14);
  NearestCenterTracker tracker(points);
  tracker.assign(make_line(20, 15));
  expect_near_exact(tracker.reassign(centers), points, centers, 1e-4);
}

TEST(NearestCenterTest, SeparatedClustersAreNearExactIncludingRowsThatAreFarOnlyInTheLastColumn) {
  Matrix points = make_points(PointKind::kMixture, 40001, 200, 7);
  Matrix centers = make_points(PointKind::kMixture, 2600, 200, 8);
  points.get_row(123).back() = centers.get_row(45).back() = 1000;
  const Assignment expected = NearestCenterTracker(points).assign(centers);
  expect_near_exact(expected, points, centers, 1e-4);
  EXPECT_EQ(expected.labels[123], 45);
  run_in_each_configuration([&] { EXPECT_EQ(NearestCenterTracker(points).assign(centers).labels, expected.labels); });
}

TEST(NearestCenterTest, RowsOfAnyNormFindFarCentersInEverySearch) {
  const auto scale_some_rows = [](Matrix rows, std::size_t period) {
    for (std::size_t row = 0; row < rows.get_row_count(); row += period) {
      for (float& value : rows.get_row(row)) value *= static_cast<float>(1 + row / period % 41);
    }
    return rows;
  };
  const Matrix points = scale_some_rows(make_points(PointKind::kMixture, 63000, 200, 16), 20);
  Matrix centers = scale_some_rows(make_points(PointKind::kMixture, 2600, 200, 17), 2);
  NearestCenterTracker tracker(points);
  const auto expect_exact_far_rows = [&](const Assignment& actual) {
    expect_near_exact(actual, points, centers, 1e-4);
    const Assignment exact = find_nearest_centers(points, centers);
    for (std::size_t row = 0; row < points.get_row_count(); row += 20) {
      ASSERT_EQ(exact.costs[row], search_exhaustively(points.get_view().slice_rows(row, 1), centers).costs[0]);
      ASSERT_LE(actual.costs[row], 1.5F * exact.costs[row]);
    }
  };
  expect_exact_far_rows(tracker.assign(centers));
  expect_exact_far_rows(tracker.reassign(centers));
  std::ranges::copy(points.get_row(800), centers.get_row(0).begin());
  EXPECT_EQ(tracker.update(centers).costs[800], 0);
}

TEST(NearestCenterTest, CentersThatAreSkippedByNormIncludeNeitherTheNearestNorTheSecondNearest) {
  const auto make_rows_of_three_norms = [](std::size_t row_count, std::uint64_t seed) {
    Matrix rows = make_points(PointKind::kMixture, row_count, 128, seed);
    for (std::size_t row = 0; row < row_count; ++row) {
      for (float& value : rows.get_row(row)) value *= std::array{1.0F, 1.0F, 30.0F, 900.0F}[row % 4];
    }
    return rows;
  };
  const Matrix points = make_rows_of_three_norms(1001, 23);
  const Matrix centers = make_rows_of_three_norms(2700, 24);
  const Assignment expected = search_exhaustively(points, centers);
  std::vector<float> second_costs(points.get_row_count(), std::numeric_limits<float>::infinity());
  for (std::size_t row = 0; row < second_costs.size(); ++row) {
    for (std::size_t center = 0; center < centers.get_row_count(); ++center) {
      if (center == expected.labels[row]) continue;
      second_costs[row] =
          std::min(second_costs[row], compute_squared_distance(points.get_row(row), centers.get_row(center)));
    }
  }
  // An index for few rows has no subspace.
  for (const std::size_t row_count : {1, 1000000}) {
    std::optional<std::vector<Alternatives>> expected_alternatives;
    run_in_each_configuration([&] {
      const CenterIndex index(centers, SearchAccuracy::kExact, {.row_count = row_count});
      EXPECT_EQ(index.find_nearest(points).labels, expected.labels);
      std::vector<Alternatives> alternatives(points.get_row_count());
      index.search_rows({.rows = points}, [&](std::size_t row, const NearCenters& actual) {
        EXPECT_EQ(actual.label, expected.labels[row]);
        EXPECT_LE(index.get_centers().compute_cost(points.get_row(row), actual.alternatives[0]),
                  1.2F * second_costs[row]);
        alternatives[row] = actual.alternatives;
      });
      if (!expected_alternatives) expected_alternatives = alternatives;
      EXPECT_EQ(alternatives, *expected_alternatives);
    });
  }
}

TEST(NearestCenterTest, HintsAndSubspacesLoseNothingOnRowsOfLowRank) {
  for (const std::size_t rank : {4, 12, 32}) {
    SCOPED_TRACE(rank);
    const Matrix basis = make_points(PointKind::kUnclustered, 128, rank, 18);
    const auto make_low_rank_rows = [&](std::size_t row_count, std::uint64_t seed) {
      const Matrix coordinates = make_points(PointKind::kUnclustered, row_count, rank, seed);
      Matrix rows(row_count, basis.get_row_count());
      for (std::size_t row = 0; row < row_count; ++row) {
        for (std::size_t column = 0; column < basis.get_row_count(); ++column)
          rows.get_row(row)[column] = compute_dot_product(coordinates.get_row(row), basis.get_row(column));
      }
      return rows;
    };
    const Matrix points = make_low_rank_rows(8000, 19);
    const Matrix centers = make_low_rank_rows(2600, 20);
    const Assignment expected = search_exhaustively(points, centers);
    const Buffer<std::uint32_t> hints = find_nearest_centers(points, centers.get_view().slice_rows(0, 800)).labels;

    EXPECT_EQ(CenterIndex(centers, SearchAccuracy::kExact).find_nearest(points, hints).labels, expected.labels);
    EXPECT_EQ(CenterIndex(centers, SearchAccuracy::kExact).find_nearest(points).labels, expected.labels);
    expect_near_exact(CenterIndex(centers, SearchAccuracy::kApproximate).find_nearest(points, hints), points, centers,
                      1e-4);
  }
}

// Returns unclustered rows whose columns' deviations are their number to the power of `exponent`.
Matrix make_scaled_rows(std::size_t row_count, float exponent, std::uint64_t seed) {
  Matrix rows = make_points(PointKind::kUnclustered, row_count, 200, seed);
  for (std::size_t index = 0; float& value : rows.get_mutable_view().get_values())
    value *= std::pow(static_cast<float>(1 + index++ % 200), exponent);
  return rows;
}

TEST(NearestCenterTest, RoughSearchLosesLittleWhereRanksSufficeAndNothingElsewhere) {
  // With an exponent of 0, no subspace predicts the nearest center.
  for (const float exponent : {0.0F, -0.6F}) {
    SCOPED_TRACE(exponent);
    const Matrix points = make_scaled_rows(4000, exponent, 28);
    const Matrix centers = make_scaled_rows(2600, exponent, 29);
    const CenterIndex index(centers, SearchAccuracy::kRough);
    const Assignment expected = index.find_nearest(points);
    expect_near_exact(expected, points, centers, 3e-3);
    EXPECT_EQ(expected.labels == CenterIndex(centers, SearchAccuracy::kApproximate).find_nearest(points).labels,
              exponent == 0);
    run_in_each_configuration([&] { EXPECT_EQ(index.find_nearest(points).labels, expected.labels); });
    expect_near_exact(CenterIndex(centers, SearchAccuracy::kCoarse).find_nearest(points), points, centers, 1e-2);
  }
}

TEST(NearestCenterTest, CoarsestSearchHalvesTheSubspaceOnlyIfThatLosesLittle) {
  // The first needs all dimensions, the second the whole subspace, and the third half of it.
  for (const float exponent : {0.0F, -0.3F, -0.5F}) {
    SCOPED_TRACE(exponent);
    const Matrix points = make_scaled_rows(4000, exponent, 31);
    const Matrix centers = make_scaled_rows(2600, exponent, 32);
    const auto find_labels = [&](SearchAccuracy accuracy) {
      return CenterIndex(centers, accuracy).find_nearest(points).labels;
    };
    const Assignment expected = CenterIndex(centers, SearchAccuracy::kCoarsest).find_nearest(points);
    expect_near_exact(expected, points, centers, 1e-2);
    EXPECT_EQ(expected.labels == find_labels(SearchAccuracy::kApproximate), exponent == 0);
    EXPECT_EQ(expected.labels == find_labels(SearchAccuracy::kCoarse), exponent > -0.5F);
    if (exponent > -0.5F) continue;
    run_in_each_configuration([&] { EXPECT_EQ(find_labels(SearchAccuracy::kCoarsest), expected.labels); });
  }
}

TEST(NearestCenterTest, RoughSearchFindsTheCentersOfRareDistantRows) {
  constexpr std::size_t kDimension = 256;
  constexpr std::size_t kSubspaceDimension = 128;
  constexpr std::size_t kDistantRowCount = 200;
  // The distant centers have equal norms outside the others' subspace, so that they coincide in it.
  Matrix centers(2600, kDimension, 0);
  RandomStream random{30};
  for (std::size_t center = 0; center < centers.get_row_count(); ++center) {
    const bool is_distant = center >= 1 && center <= kDistantRowCount;
    for (float& value : centers.get_row(center).subspan(is_distant ? kSubspaceDimension : 0, kSubspaceDimension))
      value = random.draw_index(2) == 0 ? 1.0F : -1.0F;
  }
  std::vector<std::size_t> labels(80'000);
  for (std::size_t row = 0; row < labels.size(); ++row) labels[row] = row <= kDistantRowCount ? row : 300 + row % 2300;
  const Matrix points = RowView(centers).gather_rows(labels);

  for (const SearchAccuracy accuracy : {SearchAccuracy::kRough, SearchAccuracy::kCoarsest}) {
    const Assignment actual = CenterIndex(centers, accuracy).find_nearest(points);
    EXPECT_EQ(std::ranges::max(std::span(actual.costs).subspan(1, kDistantRowCount)), 0);
  }
}

TEST(NearestCenterTest, UpdateFollowsAppendedRemovedAndManyMovedCenters) {
  const Matrix points = make_points(PointKind::kMixture, 40000, 24, 21);
  Matrix centers = make_points(PointKind::kMixture, 1700, 24, 22);
  move_centers(points, find_nearest_centers(points, centers), centers);
  NearestCenterTracker tracker(points);
  for (const std::size_t k : {1600, 1700, 1650}) {
    const MatrixView first_centers = centers.get_view().slice_rows(0, k);
    expect_near_exact(tracker.update(first_centers), points, first_centers, 1e-4);
  }
  for (std::size_t iteration = 0; iteration < 5; ++iteration) {
    move_centers(points, tracker.get_assignment(), centers);
    expect_near_exact(tracker.update(centers), points, centers, 1e-3);
  }
}

TEST(NearestCenterTest, UpdateFindsRelocatedCentersWhileManyOthersMove) {
  const Matrix points = make_points(PointKind::kMixture, 30000, 24, 25);
  std::optional<Assignment> expected;
  run_in_each_configuration([&] {
    Matrix centers(points.get_view().slice_rows(0, 1200));
    NearestCenterTracker tracker(points, /*centers_per_row=*/16);
    tracker.assign(centers);
    for (std::size_t iteration = 0; iteration < 4; ++iteration) {
      move_centers(points, tracker.get_assignment(), centers);
      const std::size_t first_row = 2000 + 50 * iteration;
      for (std::size_t index = 0; index < 50; ++index)
        std::ranges::copy(points.get_row(first_row + index), centers.get_row(50 * iteration + index).begin());
      const Assignment& actual = tracker.update(centers);
      EXPECT_EQ(std::ranges::max(std::span(actual.costs).subspan(first_row, 50)), 0);
      for (std::size_t row = 0; row < points.get_row_count(); ++row) {
        ASSERT_EQ(tracker.compute_second_cost(row),
                  compute_squared_distance(points.get_row(row), centers.get_row(tracker.get_second_center(row))));
      }
    }
    if (!expected) {
      expect_near_exact(tracker.get_assignment(), points, centers, 2e-3);
      expected = tracker.get_assignment();
    }
    EXPECT_EQ(tracker.get_assignment().labels, expected->labels);
  });
}

TEST(NearestCenterTest, AssignIsNearExactOnRepeatedColumns) {
  for (const std::size_t distinct_count : {1, 2, 3, 8}) {
    SCOPED_TRACE(distinct_count);
    const auto make_repeated_columns = [&](std::size_t row_count, std::uint64_t seed) {
      Matrix points = make_points(PointKind::kUnclustered, row_count, 256, seed);
      for (std::size_t row = 0; row < row_count; ++row) {
        const std::span<float> values = points.get_row(row);
        for (std::size_t column = 0; column < values.size(); ++column) values[column] = values[column % distinct_count];
      }
      return points;
    };
    const Matrix points = make_repeated_columns(5000, 16);
    const Matrix centers = make_repeated_columns(1000, 17);
    expect_near_exact(NearestCenterTracker(points).assign(centers), points, centers, 1e-4);
  }
}

TEST(NearestCenterTest, NoRowsGiveAnEmptyAssignment) {
  const Matrix empty(0, 4);
  EXPECT_TRUE(find_nearest_centers(empty, empty).labels.empty());
  EXPECT_TRUE(NearestCenterTracker(empty).update(empty).labels.empty());
}

TEST(NearestCenterTest, MissingOrMismatchedCentersAreRefused) {
  const Matrix points(3, 4, 1);
  EXPECT_THROW(find_nearest_centers(points, Matrix(0, 4)), Error);
  EXPECT_THROW(NearestCenterTracker(points).assign(Matrix(2, 5, 1)), Error);
}

}  // namespace
}  // namespace coreset
