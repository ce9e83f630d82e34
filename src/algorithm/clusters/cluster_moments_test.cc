#include "algorithm/clusters/cluster_moments.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "kernels/nearest/nearest_test_data.h"

namespace coreset {
namespace {

TEST(ClusterMomentsTest, MatchesSerialSumsOnClustersOfSeveralBlocks) {
  const Matrix points = make_points(PointKind::kTightFarClusters, 40000, 5, 1);
  const Matrix centers = make_points(PointKind::kTightFarClusters, 6, 5, 2);
  const Assignment assignment = find_nearest_centers(points, centers);
  std::vector<double> weights(points.get_row_count());
  RandomStream random{3};
  for (double& weight : weights) weight = 1 + 100 * random.draw_uniform();

  const ClusterMoments moments = compute_cluster_moments(points, weights, assignment, centers);

  for (std::size_t cluster = 0; cluster < centers.get_row_count(); ++cluster) {
    double expected_weight = 0;
    double expected_cost = 0;
    double last_column_sum = 0;
    for (std::size_t row = 0; row < weights.size(); ++row) {
      if (assignment.labels[row] != cluster) continue;
      expected_weight += weights[row];
      expected_cost += weights[row] * assignment.costs[row];
      last_column_sum += weights[row] * points.get_row(row).back();
    }
    EXPECT_NEAR(moments.weights[cluster], expected_weight, 1e-12 * expected_weight);
    EXPECT_NEAR(moments.costs[cluster], expected_cost, 1e-12 * expected_cost);
    EXPECT_FLOAT_EQ(moments.means.get_row(cluster).back(), static_cast<float>(last_column_sum / expected_weight));
  }
  run_in_each_configuration([&] {
    const ClusterMoments repeated = compute_cluster_moments(points, weights, assignment, centers);
    EXPECT_EQ(repeated.costs, moments.costs);
    EXPECT_EQ(repeated.means, moments.means);
  });
}

TEST(ClusterMomentsTest, IdenticalRowsHaveAnExactMeanAndAnEmptyClusterKeepsItsCenter) {
  const Matrix points(3, 2, 1e-20F);
  Matrix centers(2, 2, 0.3F);
  centers.get_row(1)[0] = 7;
  const std::vector<double> weights = {0.1, 0.7, 1e9};

  const ClusterMoments moments =
      compute_cluster_moments(points, weights, find_nearest_centers(points, centers), centers);

  EXPECT_THAT(moments.means.get_view().get_values(), testing::ElementsAre(1e-20F, 1e-20F, 7, 0.3F));
  EXPECT_EQ(moments.weights[1], 0);
}

}  // namespace
}  // namespace coreset
