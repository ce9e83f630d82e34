#include "codec/row_quantizer.h"

#include <gtest/gtest.h>

#include <set>

#include "base/bytes.h"
#include "codec/test_rows.h"

namespace coreset {
namespace {

// Rows of zeros with `value` in the column row % period.
Matrix generate_one_hot_rows(std::size_t row_count, std::size_t dimension, std::size_t period, float value) {
  Matrix rows(row_count, dimension, 0);
  for (std::size_t row = 0; row < row_count; ++row) rows.get_row(row)[row % period] = value;
  return rows;
}

// Expects each column's mean error, and the error's product with the rows, within 4.5 standard errors of zero.
void expect_unbiased_error(const Matrix& rows, double noise_cost) {
  const std::size_t dimension = rows.get_dimension();
  const RowQuantizer quantizer(dimension, 3);
  const Matrix decoded = dequantize_all(quantizer, quantize_evenly(quantizer, rows, noise_cost));
  std::vector<double> error_sums(dimension);
  double product_sum = 0;
  double square_sum = 0;
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    for (std::size_t column = 0; column < dimension; ++column) {
      const double value = rows.get_row(row)[column];
      error_sums[column] += decoded.get_row(row)[column] - value;
      product_sum += (decoded.get_row(row)[column] - value) * value;
      square_sum += value * value;
    }
  }
  const double variance = noise_cost / dimension;
  for (const double sum : error_sums) EXPECT_LE(std::abs(sum), 4.5 * std::sqrt(variance * rows.get_row_count()));
  EXPECT_LE(std::abs(product_sum), 4.5 * std::sqrt(variance * square_sum));
}

TEST(RowQuantizerTest, ErrorHasZeroMeanAndIsUncorrelatedWithRows) {
  constexpr std::size_t kRowCount = 16'384;
  for (const std::size_t dimension : {1, 5, 48}) {
    for (const double noise_cost : {0.01, 1.0, 100.0}) {
      SCOPED_TRACE(fmt::format("dimension={} noise_cost={}", dimension, noise_cost));
      for (const RowKind kind : {RowKind::kCorrelated, RowKind::kSparse, RowKind::kSigns}) {
        expect_unbiased_error(generate_rows(kind, kRowCount, dimension, 1), noise_cost);
      }
      expect_unbiased_error(generate_one_hot_rows(kRowCount, dimension, dimension, 0.14F), noise_cost);
    }
  }
}

// Dither over one step instead of the trellis period leaves a bias.
TEST(RowQuantizerTest, DuplicatesAverageToTheirValue) {
  for (const std::size_t dimension : {1, 2, 16}) {
    for (const float value : {0.0F, 0.3F, 1.0F}) {
      expect_unbiased_error(generate_one_hot_rows(0x10000, dimension, 1, value), 1);
    }
  }
}

TEST(RowQuantizerTest, ErrorIsNearlyIsotropic) {
  constexpr std::size_t kDimension = 100;
  const Matrix rows = generate_one_hot_rows(8'192, kDimension, 7, 1);
  const RowQuantizer quantizer(kDimension, 1);
  const Matrix decoded = dequantize_all(quantizer, quantize_evenly(quantizer, rows, kDimension));
  for (std::size_t column = 0; column < kDimension; ++column) {
    double sum = 0;
    for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
      sum += measure_squared_error(rows.get_row(row).subspan(column, 1), decoded.get_row(row).subspan(column, 1));
    }
    EXPECT_NEAR(sum / rows.get_row_count(), 1, 0.1) << column;
  }
}

TEST(RowQuantizerTest, NoiseCostIsTheMeasuredErrorInEveryDimension) {
  for (const std::size_t dimension : {1, 2, 3, 4, 6, 7, 9, 13, 17, 24, 31, 33, 64, 255, 256, 300, 1'536}) {
    const Matrix rows = generate_rows(RowKind::kSparse, (1 + 255 / dimension) * 256, dimension, 2);
    const RowQuantizer quantizer(dimension, 5);
    const Matrix decoded = dequantize_all(quantizer, quantize_evenly(quantizer, rows, 0.37));
    const double error = measure_squared_error(rows.get_view().get_values(), decoded.get_view().get_values());
    EXPECT_NEAR(error / rows.get_row_count() / 0.37, 1, 0.015) << dimension;
  }
}

// With one phase for all rows, the ratio ranges from 0.46 to 1.85.
TEST(RowQuantizerTest, EveryAlignedRangeOfSeedsHasTheRequestedNoiseCost) {
  const RowQuantizer quantizer(20, 1);
  for (const double noise_cost : {1e-60, 1.0, 1.4, 2.0, 2.9, 3.7, 1e55}) {
    for (const int first_seed : {0, 0x100, 0x7a00, 0xff00}) {
      double sum = 0;
      for (int seed = first_seed; seed < first_seed + 256; ++seed) {
        sum += quantizer.get_noise_cost(quantizer.choose_precision(seed, noise_cost));
      }
      EXPECT_NEAR(sum / 256 / noise_cost, 1, 0.005);
    }
  }
}

TEST(RowQuantizerTest, UnixTimeColumnLeavesOtherColumnsAccurate) {
  constexpr std::size_t kDimension = 64;
  const Matrix rows = generate_rows(RowKind::kTimestamp, 1'024, kDimension, 1);
  const RowQuantizer quantizer(kDimension, 1);
  for (const double variance : {1e-8, 1e-16}) {
    const Matrix decoded = dequantize_all(quantizer, quantize_evenly(quantizer, rows, kDimension * variance));
    for (std::size_t row = 0; row < rows.get_row_count(); ++row)
      ASSERT_EQ(decoded.get_row(row)[0], rows.get_row(row)[0]);
    const double error = measure_squared_error(rows.get_view().get_values(), decoded.get_view().get_values());
    EXPECT_NEAR(error / (rows.get_row_count() * (kDimension - 1) * variance), 1, 0.02);
  }
}

// Rounding to float32 can at most quadruple a squared error.
TEST(RowQuantizerTest, NeverCoarsensAtAnyMagnitudeAndStep) {
  Matrix rows = generate_rows(RowKind::kAnyFinite, 256, 19, 1);
  std::ranges::fill(rows.get_row(0), std::numeric_limits<float>::max());
  std::ranges::fill(rows.get_row(1), -std::numeric_limits<float>::denorm_min());
  const RowQuantizer quantizer(19, 1);
  for (int exponent = -100; exponent <= 100; exponent += 4) {
    const double noise_cost = std::pow(10.0, exponent);
    const Matrix decoded = dequantize_all(quantizer, quantize_evenly(quantizer, rows, noise_cost));
    for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
      ASSERT_LE(measure_squared_error(rows.get_row(row), decoded.get_row(row)), 4 * noise_cost) << exponent;
    }
  }
}

TEST(RowQuantizerTest, ZeroNoiseCostKeepsEveryBit) {
  Matrix rows = generate_rows(RowKind::kAnyFinite, 70, 9, 1);
  std::ranges::fill(rows.get_row(3), -0.0F);
  std::ranges::fill(rows.get_row(4), 0.0F);
  const RowQuantizer quantizer(9, 1);
  const QuantizedRows quantized = quantize_evenly(quantizer, rows, 0);
  EXPECT_EQ(quantizer.get_noise_cost(quantized.get_precision(5)), 0);
  EXPECT_EQ(view_bytes(dequantize_all(quantizer, quantized).get_view().get_values()),
            view_bytes(rows.get_view().get_values()));
}

TEST(RowQuantizerTest, RowDoesNotDependOnOtherRows) {
  const Matrix rows = generate_rows(RowKind::kHeavyTailed, 600, 21, 1);
  const RowQuantizer quantizer(21, 1);
  const QuantizedRows all = quantize_evenly(quantizer, rows, 1e-6);
  const Matrix decoded = dequantize_all(quantizer, all);
  for (std::size_t row = 0; row < rows.get_row_count(); row += 7) {
    const QuantizedRows one = quantizer.quantize_rows(rows.get_view().slice_rows(row, 1), {{all.get_precision(row)}});
    EXPECT_EQ(one.compute_hash(0), all.compute_hash(row));
    EXPECT_EQ(view_bytes(dequantize_all(quantizer, one).get_row(0)), view_bytes(decoded.get_row(row)));
  }
}

TEST(RowQuantizerTest, RejectsInvalidInput) {
  const RowQuantizer quantizer(3, 1);
  EXPECT_THROW(RowQuantizer(0, 1), Error);
  EXPECT_THROW(quantize_evenly(quantizer, Matrix(2, 3, NAN), 1), Error);
  EXPECT_THROW(quantize_evenly(quantizer, Matrix(2, 3, -INFINITY), 0), Error);
  EXPECT_THROW(quantize_evenly(quantizer, Matrix(2, 3, 0), NAN), Error);
  EXPECT_THROW(quantize_evenly(quantizer, Matrix(2, 4, 0), 1), Error);
  EXPECT_THROW((void)quantizer.quantize_rows(Matrix(1, 3, 0), {{RowPrecision{0, 1'000}}}), Error);
  EXPECT_THROW(dequantize_all(RowQuantizer(3, 2), quantize_evenly(quantizer, Matrix(2, 3, 0), 1)), Error);
}

TEST(QuantizedRowsTest, HashCoversSeedPrecisionAndValues) {
  std::set<std::uint64_t> hashes;
  for (const std::uint64_t seed : {1, 2}) {
    for (const double noise_cost : {0.0, 1.0, 4.0}) {
      for (const float value : {0.0F, 100.0F, 1e30F}) {
        const QuantizedRows rows = quantize_evenly(RowQuantizer(2, seed), Matrix(10, 2, value), noise_cost);
        for (std::size_t row = 0; row < rows.get_row_count(); ++row) hashes.insert(rows.compute_hash(row));
      }
    }
  }
  EXPECT_EQ(hashes.size(), 2 * 3 * 3 * 10);
}

TEST(QuantizedRowsTest, SerializationRoundTripsWithinItsBound) {
  const RowQuantizer quantizer(13, 1);
  QuantizedRows all;
  for (const RowKind kind : kRowKinds) {
    for (const double noise_cost : {0.0, 1e-70, 1e-6, 1.0}) {
      const QuantizedRows rows = quantize_evenly(quantizer, generate_rows(kind, 40, 13, 1), noise_cost);
      EXPECT_LE(rows.serialize().size(), QuantizedRows::get_max_serialized_size(40, 13));
      all.append_rows(rows);
      all.append_row(rows, 17);
      EXPECT_EQ(all.compute_hash(all.get_row_count() - 1), rows.compute_hash(17));
      EXPECT_EQ(all.compute_hash(all.get_row_count() - 2), rows.compute_hash(39));
    }
  }
  EXPECT_TRUE(QuantizedRows::parse(all.serialize(), 13) == all);
  EXPECT_EQ(QuantizedRows::parse(QuantizedRows().serialize(), 13).get_row_count(), 0);
  EXPECT_THROW(all.append_rows(quantize_evenly(RowQuantizer(13, 2), Matrix(1, 13, 0), 1)), Error);
}

TEST(QuantizedRowsTest, OrdinaryRowsTakeOneByteAValue) {
  const Matrix rows = generate_rows(RowKind::kGaussian, 256, 256, 1);
  EXPECT_EQ(quantize_evenly(RowQuantizer(256, 1), rows, 0.005 * 256).get_size_bytes(), 256 * (256 + 14));
}

TEST(QuantizedRowsTest, ParseRejectsMalformedBytes) {
  std::string bytes = quantize_evenly(RowQuantizer(8, 1), Matrix(3, 8, 1), 1).serialize();
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(QuantizedRows::parse(bytes.substr(0, size), 8), Error);
  }
  EXPECT_THROW(QuantizedRows::parse(bytes + "x", 8), Error);
  EXPECT_THROW(QuantizedRows::parse(bytes, 7), Error);
  bytes.back() ^= 1;  // The last point leaves the trellis.
  EXPECT_THROW(QuantizedRows::parse(bytes, 8), Error);
}

}  // namespace
}  // namespace coreset
