#include "kernels/outer_products.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"

namespace coreset {
namespace {

TEST(OuterProductsTest, AddsTheUpperTriangleOfAColumnRange) {
  constexpr std::size_t kFirstColumn = 3;
  RandomStream random{1};
  for (const std::size_t width : {1, 5, 16, 17, 70}) {
    // Sums of small integers are exact.
    Matrix rows(9, kFirstColumn + width + kOuterProductPadding);
    for (float& value : rows.get_mutable_view().get_values()) value = static_cast<float>(random.draw_index(21)) - 10;
    std::vector<double> expected_sums;
    for (std::size_t first = kFirstColumn; first < kFirstColumn + width; ++first) {
      for (std::size_t second = first; second < kFirstColumn + width; ++second) {
        double& sum = expected_sums.emplace_back(1);
        for (std::size_t row = 0; row < rows.get_row_count(); ++row)
          sum += rows.get_row(row)[first] * rows.get_row(row)[second];
      }
    }
    std::vector<double> sums(count_triangle_entries(width), 1);

    add_outer_products(rows, kFirstColumn, width, sums);

    EXPECT_EQ(sums, expected_sums) << "width=" << width;
  }
}

}  // namespace
}  // namespace coreset
