#include "algorithm/coreset/calibration.h"

#include <gmock/gmock.h>

#include <cmath>

#include "base/random.h"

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
  const WeightedPoints rows{make_column<float>({0, 4}), {1, 1}};
  const Assignment assignment{{0, 0}, {0, 16}};
  SampleMoments moments(std::make_shared<Float64Matrix>(target.partition_centers));
  moments.add_rows(std::array{LabeledRows{rows, assignment}});

  const Calibration calibration = moments.calibrate_clusters(target, 10);
  Float64Matrix calibrated = make_column<double>({0, 4});
  for (const std::size_t row : {0, 1}) calibration.transform_row(0, calibrated.get_row(row));

  EXPECT_THAT(calibrated.get_view().get_values(), ElementsAre(-2, 4));
  EXPECT_THAT(calibration.weight_factors, ElementsAre(4, 2));
  EXPECT_THAT(calibration.appended_clusters, ElementsAre(1));
  EXPECT_THAT(calibration.offsets.get_row(1), ElementsAre(101));
}

TEST(CalibrationTest, CostlyRowWithAnotherLabelInTheReservoirDoesNotChangeTheScale) {
  const RefinedCenters target{.partition_centers = make_column<double>({0, 1000}),
                              .weights = {1001, 1000},
                              .means = make_column<double>({500.0 / 1001, 1000}),
                              .costs = {1000 + 500 * 500, 1000}};
  SampleMoments moments(std::make_shared<Float64Matrix>(target.partition_centers));
  moments.add_rows(std::array{LabeledRows{{make_column<float>({-1, 1, 500, 999, 1001}), {500, 500, 1, 500, 500}},
                                          {{0, 0, 1, 1, 1}, {1, 1, 500 * 500, 1, 1}}}});

  EXPECT_THAT(moments.calibrate_clusters(target, 2001).scales, testing::Each(testing::DoubleNear(1, 1e-3)));
}

TEST(CalibrationTest, RoundedRowsKeepUnderAFifthOfTheNoiseCostAtAnyClusterWidth) {
  constexpr std::size_t kRowCount = 400'000;
  constexpr double kDistortion = 0.02;
  constexpr float kCenter = 12'000'000;  // Its float32 spacing is 1.
  for (const double deviation : {1.0, 1.5, 2.0, 3.0, 5.0, 8.0, 50.0}) {
    RandomStream random{1};
    Float64Matrix unrounded(kRowCount, 1);
    WeightedPoints rows{Matrix(kRowCount, 1), std::vector(kRowCount, 1.0)};
    Assignment assignment{Buffer<std::uint32_t>(kRowCount, 0), Buffer<float>(kRowCount)};
    double expected_cost = 0;
    double rounding_cost = 0;
    for (std::size_t row = 0; row < kRowCount; ++row) {
      const double residual = std::round(deviation * random.draw_normal());
      expected_cost += residual * residual;
      unrounded.get_row(row)[0] = kCenter + residual + std::sqrt(kDistortion) * deviation * random.draw_normal();
      const float value = rows.points.get_row(row)[0] = static_cast<float>(unrounded.get_row(row)[0]);
      assignment.costs[row] = (value - kCenter) * (value - kCenter);
      rounding_cost +=
          compute_rounding_cost(unrounded.get_row(row), std::array{double{kCenter}}, 1 / std::sqrt(1 + kDistortion));
    }
    const RefinedCenters target{.partition_centers = make_column<double>({kCenter}),
                                .weights = {kRowCount},
                                .means = make_column<double>({kCenter}),
                                .costs = {expected_cost}};
    SampleMoments moments(std::make_shared<Float64Matrix>(target.partition_centers));
    moments.add_rows(std::array{LabeledRows{rows, assignment, rounding_cost}});

    const Calibration calibration = moments.calibrate_clusters(target, kRowCount);

    double cost = 0;
    for (std::size_t row = 0; row < kRowCount; ++row) {
      calibration.transform_row(0, unrounded.get_row(row));
      cost += std::pow(static_cast<float>(unrounded.get_row(row)[0]) - kCenter, 2);
    }
    EXPECT_NEAR(cost / expected_cost, 1, kDistortion / 5) << "deviation=" << deviation;
  }
}

}  // namespace
}  // namespace coreset
