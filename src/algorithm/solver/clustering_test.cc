#include "algorithm/solver/clustering.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "base/matrix_operations.h"
#include "base/random.h"

namespace coreset {
namespace {

WeightedPoints draw_rows(std::size_t row_count, std::size_t dimension) {
  RandomStream random{1};
  WeightedPoints rows{Matrix(row_count, dimension), std::vector<double>(row_count)};
  for (float& value : rows.points.get_mutable_view().get_values()) value = static_cast<float>(random.draw_uniform());
  for (double& weight : rows.weights) weight = 1 + 9 * random.draw_uniform();
  return rows;
}

Float64Matrix copy_first_rows(const WeightedPoints& rows, std::size_t row_count) {
  return convert_matrix<double>(rows.points.get_view().slice_rows(0, row_count));
}

TEST(ClusteringTest, MeansAfterManyUpdatesMatchSumsOverAllRows) {
  const WeightedPoints rows = draw_rows(20000, 6);
  Float64Matrix centers = copy_first_rows(rows, 100);
  Clustering clustering(rows);

  for (int iteration = 0; iteration < 40; ++iteration) {
    clustering.update(centers);

    const Float64Moments expected = compute_cluster_moments(
        rows.points, rows.weights, clustering.get_tracker().get_assignment(), centers.get_view());
    ASSERT_THAT(clustering.get_clusters().weights, testing::Pointwise(testing::DoubleNear(1e-9), expected.weights));
    ASSERT_THAT(clustering.get_clusters().means.get_view().get_values(),
                testing::Pointwise(testing::DoubleNear(1e-14), expected.means.get_view().get_values()));
    centers = expected.means;
  }
}

TEST(ClusteringTest, MeanIsExactOnceOnlyIdenticalRowsRemain) {
  WeightedPoints rows{Matrix(20, 1, 1e-9F), std::vector<double>(20, 0.7)};
  rows.points.get_row(0)[0] = 1234.567F;
  Clustering clustering(rows);
  Float64Matrix centers(2, 1, 0);
  centers.get_row(1)[0] = 1e6;
  clustering.update(centers);
  centers.get_row(1)[0] = 1234;

  clustering.update(centers);

  EXPECT_THAT(clustering.get_clusters().means.get_view().get_values(), testing::ElementsAre(1e-9F, 1234.567F));
  EXPECT_EQ(clustering.get_cost(), 0);
}

TEST(ClusteringTest, SortedRowsKeepTheirWeightsAndAreConsecutiveInEachCluster) {
  const WeightedPoints rows = draw_rows(5000, 6);
  const Float64Matrix centers = copy_first_rows(rows, 100);
  Clustering expected(rows);
  expected.update(centers);
  Clustering clustering(rows);
  clustering.assign_rows(centers);

  clustering.sort_rows();
  clustering.measure_clusters(clustering.get_tracker().get_assignment(), centers);

  EXPECT_EQ(clustering.get_clusters().means, expected.get_clusters().means);
  EXPECT_EQ(clustering.get_clusters().costs, expected.get_clusters().costs);
  for (std::size_t cluster = 0; cluster < centers.get_row_count(); ++cluster) {
    const std::span<const std::size_t> members = clustering.get_members(cluster);
    EXPECT_EQ(members.back() - members.front() + 1, members.size());
    EXPECT_EQ(clustering.get_tracker().get_alternatives(members.front()),
              expected.get_tracker().get_alternatives(expected.get_members(cluster).front()));
  }
}

}  // namespace
}  // namespace coreset
