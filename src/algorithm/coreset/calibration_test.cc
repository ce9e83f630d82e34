#include "algorithm/coreset/calibration.h"

#include <gmock/gmock.h>

namespace coreset {
namespace {

using testing::ElementsAre;

template <typename T>
BasicMatrix<T> make_column(const std::vector<T>& values) {
  return BasicMatrix<T>(BasicMatrixView<const T>{values.data(), values.size(), 1});
}

TEST(CalibrationTest, ClustersGetTheTargetWeightMeanAndCost) {
  const RefinedCenters target{.partition_centers = make_column<double>({0, 100}),
                              .weights = {8, 2},
                              .means = make_column<double>({1, 101}),
                              .costs = {8 * (1 + 9), 2}};
  WeightedPoints rows{make_column<float>({0, 4}), {1, 1}};
  const Assignment assignment{{0, 0}, {0, 16}};
  SampleMoments moments(target.partition_centers);
  moments.add_rows(rows, assignment);

  const Calibration calibration = moments.calibrate_clusters(target, 10);
  calibration.transform_rows(assignment.labels, rows.points.get_mutable_view());

  EXPECT_THAT(rows.points.get_view().get_values(), ElementsAre(-2, 4));
  EXPECT_THAT(calibration.weight_factors, ElementsAre(4, 2));
  EXPECT_THAT(calibration.appended_clusters, ElementsAre(1));
  EXPECT_THAT(calibration.offsets.get_row(1), ElementsAre(101));
}

TEST(CalibrationTest, CostlyRowWithAnotherLabelInTheReservoirDoesNotChangeTheScale) {
  const RefinedCenters target{.partition_centers = make_column<double>({0, 1000}),
                              .weights = {1001, 1000},
                              .means = make_column<double>({500.0 / 1001, 1000}),
                              .costs = {1000 + 500 * 500, 1000}};
  SampleMoments moments(target.partition_centers);
  moments.add_rows({make_column<float>({-1, 1, 500, 999, 1001}), {500, 500, 1, 500, 500}},
                   {{0, 0, 1, 1, 1}, {1, 1, 500 * 500, 1, 1}});

  EXPECT_THAT(moments.calibrate_clusters(target, 2001).scales, testing::Each(testing::DoubleNear(1, 1e-3)));
}

}  // namespace
}  // namespace coreset
