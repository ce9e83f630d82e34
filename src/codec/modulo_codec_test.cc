#include "codec/modulo_codec.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "base/hash.h"
#include "base/random.h"
#include "codec/test_rows.h"

namespace coreset {
namespace {

constexpr int kBitCount = ModuloCodec::kMinBitCount;

struct RoundTrip {
  std::optional<float> reported_error;
  std::vector<float> row;
};

RoundTrip run_round_trip(const ModuloCodec& codec, std::span<const float> row, std::span<const float> reference,
                         double sketch_cost, std::uint32_t dither_key = 0, int bit_count = kBitCount) {
  std::string bytes(ModuloCodec::get_row_size_bytes(row.size(), bit_count), 0);
  codec.encode_row(row, sketch_cost, dither_key, bytes);
  RoundTrip result{.row = std::vector<float>(row.size())};
  result.reported_error =
      codec.decode_row(bytes, dither_key, reference, codec.prepare_reference(reference), result.row);
  return result;
}

// Encodes Gaussian rows around the origin and around 1e5, with the dither key `compute_key(row_index, row)`.
void expect_reported_error(std::size_t dimension, const auto& compute_key) {
  for (const float origin : {0.0F, 1e5F}) {
    SCOPED_TRACE(fmt::format("dimension={} origin={}", dimension, origin));
    const ModuloCodec codec(dimension, kBitCount, 1);
    Matrix rows = generate_rows(RowKind::kGaussian, 20000 / dimension, dimension, 1);
    for (float& value : rows.get_mutable_view().get_values()) value += origin;
    const std::vector<float> reference(dimension, origin);
    double error = 0;
    double reported_error = 0;
    for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
      const RoundTrip result =
          run_round_trip(codec, rows.get_row(row), reference, dimension, compute_key(row, rows.get_row(row)));
      ASSERT_TRUE(result.reported_error);
      error += measure_squared_error(result.row, rows.get_row(row));
      reported_error += *result.reported_error;
    }
    EXPECT_NEAR(error / reported_error, 1, 0.03);
    EXPECT_NEAR(reported_error / (rows.get_row_count() * dimension), 1.0 / 48, 0.002);
  }
}

TEST(ModuloCodecTest, ErrorMatchesTheReportedErrorAtAnyDistanceFromTheOrigin) {
  for (const std::size_t dimension : {1, 2, 3, 8, 13, 100, 256, 1025}) {
    expect_reported_error(dimension, [](std::size_t row_index, auto /*row*/) { return mix_bits(row_index); });
  }
}

TEST(ModuloCodecTest, ErrorMatchesTheReportedErrorWithoutDither) {
  for (const std::size_t dimension : {1, 2, 3, 8, 13, 100, 256, 1025}) {
    expect_reported_error(dimension, [](std::size_t /*row_index*/, auto /*row*/) { return 0; });
  }
}

// Sites use this key. With dimension=1, the rows at 1e5 have too few distinct values, and so keys, for the tolerance.
TEST(ModuloCodecTest, ErrorMatchesTheReportedErrorWithTheRowChecksumAsKey) {
  for (const std::size_t dimension : {2, 3, 8, 13, 33, 100, 256, 1025}) {
    expect_reported_error(dimension, [](std::size_t /*row_index*/, auto row) { return compute_checksum(row); });
  }
}

TEST(ModuloCodecTest, EachFurtherBitQuartersTheError) {
  for (const std::size_t dimension : {33, 100, 256}) {
    const Matrix rows = generate_rows(RowKind::kGaussian, 100, dimension, 1);
    const std::vector<float> reference(dimension, 0);
    double expected_error = static_cast<double>(rows.get_row_count() * dimension) / 48;
    for (int bit_count = kBitCount; bit_count <= ModuloCodec::kMaxBitCount; ++bit_count, expected_error /= 4) {
      const ModuloCodec codec(dimension, bit_count, 1);
      double error = 0;
      for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
        const RoundTrip result =
            run_round_trip(codec, rows.get_row(row), reference, dimension, mix_bits(row), bit_count);
        ASSERT_TRUE(result.reported_error);
        error += measure_squared_error(result.row, rows.get_row(row));
      }
      EXPECT_NEAR(error / expected_error, 1, 0.06) << "dimension=" << dimension << " bit_count=" << bit_count;
    }
  }
  EXPECT_THROW(ModuloCodec(64, ModuloCodec::kMaxBitCount + 1, 1), Error);
}

TEST(ModuloCodecTest, ErrorOfSparseRowsIsSpreadOverAllColumns) {
  constexpr std::size_t kDimension = 256;
  const ModuloCodec codec(kDimension, kBitCount, 1);
  const std::vector<float> reference(kDimension, 0);
  std::vector<double> column_errors(kDimension);
  for (std::size_t index = 0; index < 4 * kDimension; ++index) {
    std::vector<float> row = reference;
    row[index % kDimension] = 1;
    const RoundTrip result = run_round_trip(codec, row, reference, 1, mix_bits(index));
    ASSERT_TRUE(result.reported_error);
    for (std::size_t column = 0; column < kDimension; ++column)
      column_errors[column] += (result.row[column] - row[column]) * (result.row[column] - row[column]);
  }
  EXPECT_LT(std::ranges::max(column_errors), 1.5 * std::ranges::min(column_errors));
}

TEST(ModuloCodecTest, StepBelowTheFloatSpacingRestoresTheRowAndReportsNoError) {
  std::vector<float> row(64, 1e9F);
  const std::vector<float> reference = row;
  row[5] += 64;
  const RoundTrip result = run_round_trip(ModuloCodec(64, kBitCount, 1), row, reference, 64 * 64);
  EXPECT_EQ(result.row, row);
  EXPECT_EQ(result.reported_error, 0);
}

TEST(ModuloCodecTest, AnyRowIsEitherRefusedOrAccurate) {
  std::size_t refused_count = 0;
  for (const RowKind kind : kRowKinds) {
    for (const std::size_t dimension : {1, 5, 64, 300}) {
      const ModuloCodec codec(dimension, kBitCount, 2);
      const Matrix rows = generate_rows(kind, 41, dimension, 2);
      for (std::size_t row = 1; row < rows.get_row_count(); ++row) {
        const double cost = measure_squared_error(rows.get_row(row), rows.get_row(0));
        for (const double factor : {0.0, 1e-30, 1e-4, 0.01, 1.0, 100.0}) {
          const RoundTrip result = run_round_trip(codec, rows.get_row(row), rows.get_row(0), cost * factor);
          refused_count += result.reported_error ? 0 : 1;
          if (result.reported_error) {
            ASSERT_LE(measure_squared_error(result.row, rows.get_row(row)), cost * factor / 3);
          } else {
            ASSERT_TRUE(kind == RowKind::kAnyFinite || factor < 1 || cost == 0);
          }
        }
      }
    }
  }
  EXPECT_GT(refused_count, 0);
}

TEST(ModuloCodecTest, SmallColumnBesideHugeColumnIsRefused) {
  EXPECT_FALSE(run_round_trip(ModuloCodec(2, kBitCount, 1), std::vector{1e30F, 1.0F}, std::vector{1e30F, 0.0F}, 1)
                   .reported_error);
}

TEST(ModuloCodecTest, EveryFlippedBitIsDetected) {
  const ModuloCodec codec(20, kBitCount, 3);
  const Matrix rows = generate_rows(RowKind::kGaussian, 2, 20, 3);
  const std::vector<double> prepared = codec.prepare_reference(rows.get_row(1));
  std::string bytes(ModuloCodec::get_row_size_bytes(20, kBitCount), 0);
  codec.encode_row(rows.get_row(0), 40, 0, bytes);
  std::vector<float> output(20);
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::string damaged = bytes;
    damaged[bit / 8] ^= static_cast<char>(1 << (bit % 8));
    EXPECT_FALSE(codec.decode_row(damaged, 0, rows.get_row(1), prepared, output)) << bit;
  }
  EXPECT_THROW((void)codec.decode_row(bytes.substr(1), 0, rows.get_row(1), prepared, output), Error);
}

TEST(ModuloCodecTest, ErrorsOfNearlyIdenticalRowsAverageOut) {
  constexpr std::size_t kDimension = 64;
  constexpr int kRowCount = 400;
  const ModuloCodec codec(kDimension, kBitCount, 1);
  const std::vector<float> reference(kDimension, 0);
  std::vector<float> row(kDimension, 0);
  std::vector<float> decoded(kDimension);
  std::vector<float> mean_error(kDimension, 0);
  std::string bytes(ModuloCodec::get_row_size_bytes(kDimension, kBitCount), 0);
  float noise_cost = 0;
  for (int index = 0; index < kRowCount; ++index) {
    row[0] = 1 + static_cast<float>(index) * 1e-6F;
    const auto dither_key = static_cast<std::uint32_t>(compute_checksum(row));
    codec.encode_row(row, 1, dither_key, bytes);
    noise_cost =
        codec.decode_row(bytes, dither_key, reference, codec.prepare_reference(reference), decoded).value_or(0);
    for (std::size_t column = 0; column < kDimension; ++column)
      mean_error[column] += (decoded[column] - row[column]) / kRowCount;
  }
  EXPECT_LT(measure_squared_error(mean_error, reference), noise_cost / 50);
}

}  // namespace
}  // namespace coreset
