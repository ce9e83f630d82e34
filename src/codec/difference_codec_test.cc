#include "codec/difference_codec.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/parallel.h"
#include "codec/test_rows.h"

namespace coreset {
namespace {

// Updates `predictions`, and checks the size bound and that the receiver obtains the same bits.
std::string transmit_values(const Matrix& values, std::span<const float> tolerances, int max_bits,
                            Matrix& predictions) {
  Matrix received = predictions;
  std::string bytes = encode_differences(values, tolerances, max_bits, predictions.get_mutable_view());
  EXPECT_LE(bytes.size(), get_max_difference_size(values.get_row_count(), values.get_dimension(), max_bits));
  apply_differences(bytes, received.get_mutable_view());
  EXPECT_TRUE(view_bytes(received.get_view().get_values()) == view_bytes(predictions.get_view().get_values()));
  return bytes;
}

double measure_row_error(const Matrix& values, const Matrix& predictions) {
  return measure_squared_error(values.get_view().get_values(), predictions.get_view().get_values()) /
         values.get_row_count();
}

TEST(DifferenceCodecTest, ErrorMatchesToleranceAndCommonOffsetIsAlmostFree) {
  for (const float offset : {0.0F, 1e4F}) {
    Matrix values = generate_rows(RowKind::kGaussian, 2000, 64, 1);
    for (float& value : values.get_mutable_view().get_values()) value += offset;
    Matrix predictions(2000, 64, 0);
    const std::string bytes = transmit_values(values, std::vector<float>(2000, 0.64F), 8, predictions);
    EXPECT_NEAR(measure_row_error(values, predictions), 0.64, 0.06);
    EXPECT_LT(bytes.size() * 8.0 / (2000 * 64), 3.7);  // The entropy is 3.58.
  }
}

TEST(DifferenceCodecTest, RowsWithinToleranceAreUnchangedAndAlmostFree) {
  Matrix values = generate_rows(RowKind::kGaussian, 5000, 32, 2);
  Matrix predictions(5000, 32, 0);
  EXPECT_LT(transmit_values(values, std::vector<float>(5000, 200), 8, predictions).size(), 500);
  EXPECT_TRUE(predictions == Matrix(5000, 32, 0));
}

TEST(DifferenceCodecTest, ZeroToleranceKeepsTheSignOfZero) {
  const Matrix values(3, 2, -0.0F);
  Matrix predictions(3, 2, 0);
  transmit_values(values, std::vector<float>(3), 32, predictions);
  EXPECT_TRUE(std::signbit(predictions.get_row(2)[1]));
}

TEST(DifferenceCodecTest, BitLimitCoarsensTheStep) {
  const Matrix values = generate_rows(RowKind::kGaussian, 1000, 64, 3);
  Matrix predictions(1000, 64, 0);
  transmit_values(values, std::vector<float>(1000), 6, predictions);
  EXPECT_GT(measure_row_error(values, predictions), 0);
  EXPECT_LT(measure_row_error(values, predictions), 64 * 1e-3);
}

TEST(DifferenceCodecTest, SizeBoundAndTolerancesHoldForAnyData) {
  for (const RowKind kind : kRowKinds) {
    for (const auto& [row_count, dimension] :
         {std::pair<std::size_t, std::size_t>{0, 3}, {1, 1}, {1, 1030}, {3000, 1}, {700, 7}, {150, 256}}) {
      for (const int max_bits : {2, 8, 32}) {
        SCOPED_TRACE(fmt::format("kind={} shape={}x{} max_bits={}", int(kind), row_count, dimension, max_bits));
        const Matrix values = generate_rows(kind, row_count, dimension, 4);
        Matrix predictions = generate_rows(kind, row_count, dimension, 5);
        RandomStream random({6});
        std::vector<float> tolerances(row_count);
        for (float& tolerance : tolerances) {
          tolerance = random.draw_index(4) == 0 ? 0 : std::ldexp(1.0F, static_cast<int>(random.draw_index(120)) - 80);
        }
        transmit_values(values, tolerances, max_bits, predictions);
        ASSERT_TRUE(are_values_finite(predictions));
        for (std::size_t row = 0; max_bits == 32 && row < row_count; ++row) {
          // Rounding to float32 can double an error of half a step.
          ASSERT_LE(measure_squared_error(values.get_row(row), predictions.get_row(row)), 14.0 * tolerances[row]);
        }
      }
    }
  }
}

TEST(DifferenceCodecTest, BytesDoNotDependOnThreadCount) {
  const Matrix values = generate_rows(RowKind::kHeavyTailed, 2000, 100, 7);
  std::vector<std::string> results;
  for (const std::size_t thread_count : {1, 0}) {
    set_thread_count(thread_count);
    Matrix predictions(2000, 100, 0);
    results.push_back(transmit_values(values, std::vector<float>(2000, 1), 8, predictions));
  }
  EXPECT_TRUE(results[0] == results[1]);
}

TEST(DifferenceCodecTest, TruncatedBytesThrowAndChangeNothing) {
  Matrix predictions(20, 10, 0);
  const std::string bytes =
      transmit_values(generate_rows(RowKind::kGaussian, 20, 10, 8), std::vector<float>(20, 0.1F), 8, predictions);
  Matrix received(20, 10, 0);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    ASSERT_THROW(apply_differences(bytes.substr(0, size), received.get_mutable_view()), Error);
  }
  EXPECT_THROW(apply_differences(bytes, received.get_mutable_view().slice_rows(0, 19)), Error);
  EXPECT_TRUE(received == Matrix(20, 10, 0));
}

TEST(DifferenceCodecTest, NonFiniteValueIsRefused) {
  Matrix predictions(2, 2, 0);
  EXPECT_THROW(encode_differences(Matrix(2, 2, INFINITY), std::vector<float>(2), 8, predictions.get_mutable_view()),
               Error);
}

}  // namespace
}  // namespace coreset
