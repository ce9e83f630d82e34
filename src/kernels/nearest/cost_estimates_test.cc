#include "kernels/nearest/cost_estimates.h"

#include <gtest/gtest.h>

#include <cmath>
#include <vector>

#include "kernels/nearest/nearest_test_data.h"

namespace coreset {
namespace {

Int8Rows make_codes(std::size_t row_count, std::size_t dimension, CodeRole role) {
  const Matrix points = make_points(PointKind::kMixture, row_count, dimension, row_count);
  Int8Rows codes(row_count, dimension, role, 0);
  std::vector<float> values(pad_to_multiple(dimension, kChunkSize));
  for (std::size_t row = 0; row < row_count; ++row) {
    std::ranges::copy(points.get_row(row), values.begin());
    codes.quantize_row(row, values);
  }
  return codes;
}

float compute_score(const Int8Rows& rows, std::size_t row, const Int8Rows& centers, std::size_t center) {
  std::int32_t product = 0;
  for (std::size_t column = 0; column < rows.get_dimension(); ++column) {
    product +=
        (rows.get_codes(row)[column] - kRowCodeOffset) * static_cast<std::int8_t>(centers.get_codes(center)[column]);
  }
  return std::fma(static_cast<float>(product) * centers.get_terms(center).scale, -2 * rows.get_terms(row).scale,
                  centers.get_terms(center).squared_norm);
}

TEST(CostEstimatesTest, ScoresEqualScalarProductsOnEveryInstructionSet) {
  constexpr std::size_t kCenterCount = 150;
  for (const std::size_t dimension : {9, 48, 64, 65, 130, 1027}) {
    const Int8Rows centers = make_codes(kCenterCount, dimension, CodeRole::kCenter);
    const Int8Panels panels(centers);
    for (const std::size_t row_count : {1, 16, 17, 24, 33, 48, 191, 192}) {
      SCOPED_TRACE(testing::Message() << "dimension=" << dimension << " row_count=" << row_count);
      const Int8Rows rows = make_codes(pad_to_multiple(row_count, kTileRowCount), dimension, CodeRole::kRow);
      Matrix expected(row_count, kCenterCount);
      for (std::size_t index = 0; index < row_count * kCenterCount; ++index)
        expected.get_mutable_view().data[index] =
            compute_score(rows, index / kCenterCount, centers, index % kCenterCount);
      run_in_each_configuration([&] {
        Matrix scores(rows.get_row_count(), panels.get_output_size(), 0);
        std::vector<LaneMinima> minima(rows.get_row_count());
        estimate_int8_costs(rows, row_count, panels, {0, kCenterCount}, scores.get_mutable_view(), minima);
        for (std::size_t row = 0; row < row_count; ++row)
          ASSERT_TRUE(std::ranges::equal(scores.get_row(row).first(kCenterCount), expected.get_row(row))) << row;
      });
    }
  }
}

}  // namespace
}  // namespace coreset
