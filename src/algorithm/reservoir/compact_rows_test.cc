#include "algorithm/reservoir/compact_rows.h"

#include <gtest/gtest.h>

#include <array>
#include <ranges>
#include <vector>

#include "base/matrix_operations.h"
#include "base/random.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

constexpr std::size_t kRowCount = 3000;
constexpr std::size_t kDimension = 37;

Matrix decode_rows(RowView rows) { return rows.gather_rows(std::views::iota(0UZ, rows.row_count)); }

// Unit noise around two anchors, at 0 and at 10,000. Every third row is exact.
class CompactRowsTest : public testing::Test {
 protected:
  CompactRowsTest() {
    Matrix anchors(2, kDimension, 0);
    std::ranges::fill(anchors.get_row(1), 10'000);
    RandomStream random{1};
    std::vector<std::uint32_t> labels;
    for (std::size_t row = 0; row < kRowCount; ++row) {
      labels.push_back(row % 2);
      noise_costs.push_back(row % 3 == 0 ? 0 : 0.01 * kDimension);
      for (float& value : points.get_row(row))
        value = anchors.get_row(row % 2)[0] + static_cast<float>(random.draw_normal());
    }
    const auto read_block = [&](std::size_t first_row, MutableMatrixView output) {
      copy_rows(points.get_view().slice_rows(first_row, output.row_count), output);
    };
    rows = CompactRows::encode_rows(read_block, noise_costs, labels, std::move(anchors));
  }

  Matrix points{kRowCount, kDimension};
  std::vector<float> noise_costs;
  CompactRows rows;
};

TEST_F(CompactRowsTest, RowsWithNoiseAreRoundedByLessThanItAndOthersAreExact) {
  const Matrix decoded = decode_rows(rows);

  for (std::size_t row = 0; row < kRowCount; ++row) {
    const float error = compute_squared_distance(decoded.get_row(row), points.get_row(row));
    ASSERT_LE(error, noise_costs[row] / 16);
    ASSERT_EQ(error > 0, noise_costs[row] > 0);
  }
}

TEST_F(CompactRowsTest, DerivedRowsOutliveTheirSources) {
  const std::vector<std::size_t> indexes{2999, 3, 4, 4};
  Matrix expected = gather_rows(decode_rows(rows), std::array{2999, 3, 4, 4, 0});
  scale_values(expected.get_mutable_view(), 0.25);

  rows =
      CompactRows::concatenate_rows(
          std::array<CompactRows, 2>{rows.select_rows(indexes), Matrix(points.get_view().slice_rows(0, 1))}, kDimension)
          .scale_rows(0.25);

  EXPECT_EQ(decode_rows(rows), expected);
}

}  // namespace
}  // namespace coreset
