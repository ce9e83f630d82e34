#include "kernels/row_batches.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <vector>

#include "base/random.h"
#include "kernels/distance.h"
#include "kernels/nearest/nearest_test_data.h"

namespace coreset {
namespace {

constexpr std::size_t kRowCount = 11;
constexpr std::array kDimensions = {1, 3, 8, 13, 32, 47, 64, 133, 256, 301};

Matrix draw_rows(std::size_t dimension) {
  RandomStream random{dimension};
  Matrix rows(kRowCount, dimension);
  for (float& value : rows.get_mutable_view().get_values()) value = static_cast<float>(random.draw_uniform() - 0.3);
  return rows;
}

TEST(RowBatchesTest, DistancesAndProductsEqualThoseOfSingleRows) {
  const std::vector<std::uint32_t> indexes = {7, 0, 10, 3, 3, 9, 1};
  for (const std::size_t dimension : kDimensions) {
    const Matrix rows = draw_rows(dimension);
    const std::span<const float> vector = rows.get_row(2);
    std::vector<float> expected_distances(indexes.size());
    for (std::size_t index = 0; index < indexes.size(); ++index)
      expected_distances[index] = compute_squared_distance(vector, rows.get_row(indexes[index]));
    std::vector<float> expected_products(kRowCount);
    for (std::size_t row = 0; row < kRowCount; ++row)
      expected_products[row] = compute_dot_product(vector, rows.get_row(row));

    run_in_each_configuration([&] {
      std::vector<float> distances(indexes.size());
      std::vector<float> products(kRowCount);
      compute_squared_distances(vector, rows, indexes, distances);
      compute_dot_products(vector, rows, products);
      EXPECT_EQ(distances, expected_distances) << "dimension=" << dimension;
      EXPECT_EQ(products, expected_products) << "dimension=" << dimension;
    });
  }
}

TEST(RowBatchesTest, WeightedSumsEqualScalarSumsInRowOrder) {
  const std::vector<std::uint32_t> indexes = {7, 0, 10, 3};
  const Matrix weights = draw_rows(1);
  for (const std::size_t dimension : kDimensions) {
    const Matrix rows = draw_rows(dimension);
    const std::vector<double> origin(std::from_range, rows.get_row(2));
    std::vector<const float*> listed_rows;
    std::vector<double> listed_weights;
    std::vector<float> expected_sums(dimension);
    std::vector<double> expected_differences(dimension, 1);
    for (const std::uint32_t row : indexes) {
      const float weight = weights.get_row(row).front();
      listed_rows.push_back(rows.get_row(row).data());
      listed_weights.push_back(weight);
      for (std::size_t column = 0; column < dimension; ++column) {
        const float value = rows.get_row(row)[column];
        expected_sums[column] = std::fma(weight, value, expected_sums[column]);
        expected_differences[column] = std::fma(double{weight}, value - origin[column], expected_differences[column]);
      }
    }

    run_in_each_configuration([&] {
      std::vector<float> sums(dimension, 1);
      std::vector<double> differences(dimension, 1);
      sum_weighted_rows(rows, weights.get_view().get_values(), indexes, sums);
      add_weighted_differences(listed_rows, listed_weights, origin, differences);
      EXPECT_EQ(sums, expected_sums) << "dimension=" << dimension;
      EXPECT_EQ(differences, expected_differences) << "dimension=" << dimension;
    });
  }
}

}  // namespace
}  // namespace coreset
