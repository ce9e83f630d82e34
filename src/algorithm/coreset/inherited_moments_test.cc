#include "algorithm/coreset/inherited_moments.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>

#include "base/random.h"

namespace coreset {
namespace {

template <typename T>
BasicMatrix<T> make_column(const std::vector<T>& values) {
  return BasicMatrix<T>({values.data(), values.size(), 1});
}

// Two clusters at 0 and 100. The first has rows around the anchors -10 and 10, and some of the third anchor's.
class InheritedMomentsTest : public testing::Test {
 protected:
  InheritedMomentsTest() {
    RandomStream random{1};
    for (std::uint32_t row = 0; row < 3000; ++row) {
      attributes.labels.push_back(row % 3);
      attributes.weights.push_back(2);
      clusters.push_back(row % 3 == 2 && row > 30 ? 1 : 0);
      values.push_back(anchors.get_row(row % 3)[0] + static_cast<float>(random.draw_normal()));
    }
  }

  [[nodiscard]] SampleMoments sum_rows(std::span<const float> factors) const {
    LabeledRows rows{{make_column(values)}};
    for (std::size_t row = 0; row < values.size(); ++row) {
      rows.rows.weights.push_back(attributes.weights[row] * factors[attributes.labels[row]]);
      rows.assignment.labels.push_back(clusters[row]);
      rows.assignment.costs.push_back(static_cast<float>(std::pow(values[row] - 100.0 * clusters[row], 2)));
    }
    SampleMoments moments(centers);
    moments.add_rows({&rows, 1});
    return moments;
  }

  [[nodiscard]] InheritedWeights sum_weights(std::span<const float> own_factors) const {
    InheritedWeights weights(2);
    weights.add_part(attributes, clusters, kUnitFactors, own_factors);
    return weights;
  }

  static constexpr std::array<float, 3> kUnitFactors{1, 1, 1};
  std::shared_ptr<const Float64Matrix> centers = std::make_shared<Float64Matrix>(make_column<double>({0, 100}));
  Matrix anchors = make_column<float>({-10, 10, 90});
  RowAttributes attributes;
  std::vector<std::uint32_t> clusters;
  std::vector<float> values;
};

TEST_F(InheritedMomentsTest, OwnFactorsAreComparedButLeaveTheMomentsUnchanged) {
  const proto::StoredMoments stored = sum_rows(kUnitFactors).encode_moments();
  SampleMoments moments(centers, stored);
  const InheritedWeights weights = sum_weights(std::array{0.5F, 1.5F, 2.0F});

  ASSERT_TRUE(weights.reset_weights(moments, stored));

  EXPECT_EQ(moments.encode_moments().SerializeAsString(), stored.SerializeAsString());
  EXPECT_DOUBLE_EQ(weights.compute_factor_change(), std::sqrt(0.5));
  EXPECT_EQ(sum_weights(kUnitFactors).compute_factor_change(), 0);
}

TEST_F(InheritedMomentsTest, LossOfNearlyAllWeightOrCostIsRefused) {
  SampleMoments moments = sum_rows(kUnitFactors);
  proto::StoredMoments high_weight = moments.encode_moments();
  proto::StoredMoments high_cost = high_weight;
  high_weight.set_weights(1, 1e9);
  high_cost.set_costs(1, 1e12);

  EXPECT_FALSE(sum_weights(kUnitFactors).reset_weights(moments, high_weight));
  EXPECT_FALSE(sum_weights(kUnitFactors).reset_weights(moments, high_cost));
}

TEST_F(InheritedMomentsTest, AnchorCostChangesOfOppositeSignsDoNotCancel) {
  const std::array<std::uint32_t, 3> anchor_clusters{0, 0, 1};

  EXPECT_EQ(measure_anchor_cost_change(anchors, anchor_clusters, make_column<double>({0, 1090}),
                                       std::array{5.0F, 5.0F, 2.0F}, std::array{6.0F, 4.0F, 4.0F}),
            100 + 100 + 2e6);
}

TEST(InheritAnchorWeightsTest, TotalsAreThoseOfTheJobsRowsUnderTheInheritedFactors) {
  proto::AnchorWeights inherited;
  inherited.add_factors(0.5);
  inherited.add_totals(7);
  proto::AnchorWeights own;
  own.add_factors(2);
  own.add_totals(40);

  const proto::AnchorWeights weights = inherit_anchor_weights(inherited, own);

  EXPECT_EQ(weights.factors(0), 0.5);
  EXPECT_EQ(weights.totals(0), 10);
}

TEST_F(InheritedMomentsTest, DriftCountsSmallMovesAndTheRowsOfARelocatedCenter) {
  const SampleMoments moments = sum_rows(kUnitFactors);
  const double weight = moments.get_weights()[1];
  const auto measure_drift = [&](const std::vector<double>& moved, std::span<const double> weights = {}) {
    return measure_partition_drift(moments, make_column(moved), weights, {});
  };

  EXPECT_EQ(measure_drift({0, 100}), 0);
  EXPECT_DOUBLE_EQ(measure_drift({0, 102}), 4 * weight);
  EXPECT_DOUBLE_EQ(measure_drift({0, -1000}, std::array{1.0, 3.0}), moments.get_costs()[1] + 1e4 * weight + 3e6);
  EXPECT_EQ(measure_drift({0, 100}, std::array{1.0, 3 * weight}), moments.get_costs()[1]);
  EXPECT_TRUE(std::isinf(measure_drift({0})));
}

TEST(PartitionDriftTest, DriftCountsTheScatterOfOutliersThatReceiveAnotherClustersWeight) {
  SampleMoments moments(std::make_shared<Float64Matrix>(make_column<double>({0, 100})));
  const LabeledRows rows{{make_column<float>({0, 90, 110}), {2e6, 1, 1}}, {{0, 1, 1}, {0, 100, 100}}};
  moments.add_rows({&rows, 1});

  EXPECT_EQ(measure_partition_drift(moments, make_column<double>({0, 0.5}), std::array{1e6, 1e6}, {}), 1e6 * 100);
}

TEST_F(InheritedMomentsTest, CentersThatHaveMovedLittleKeepTheirValues) {
  EXPECT_EQ(keep_near_centers(sum_rows(kUnitFactors), make_column<double>({0.5, 105}), 0.01),
            make_column<double>({0, 105}));
}

}  // namespace
}  // namespace coreset
