#include "codec/low_bit_codec.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "codec/test_rows.h"

namespace coreset {
namespace {

constexpr std::size_t kRowCount = 2'000;

struct Transfer {
  std::size_t restored_count;
  std::size_t size_bytes;
};

// The estimates have the noise `actual_deviation`, and the bit counts assume `assumed_deviation`. The quantizer's is
// 0.1.
Transfer transfer_rows(const Matrix& rows, double assumed_deviation, double actual_deviation) {
  const std::size_t dimension = rows.get_dimension();
  const RowQuantizer quantizer(dimension, 1);
  const QuantizedRows sent = quantize_evenly(quantizer, rows, 0.01 * dimension);
  Matrix noisy_rows = rows;
  RandomStream random({2});
  for (float& value : noisy_rows.get_mutable_view().get_values()) value += actual_deviation * random.draw_normal();
  std::vector<const float*> estimates;
  std::vector<RowPrecision> precisions;
  std::vector<std::uint8_t> bit_counts;
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    estimates.push_back(noisy_rows.get_row(row).data());
    precisions.push_back(sent.get_precision(row));
    bit_counts.push_back(
        choose_low_bit_count(quantizer, precisions.back(), dimension * assumed_deviation * assumed_deviation).value());
  }
  const std::string bytes = encode_low_bits(sent, bit_counts);
  QuantizedRows received(dimension, 1);
  const std::vector<bool> is_restored = decode_low_bits(quantizer, bytes, estimates, precisions, bit_counts, received);
  QuantizedRows expected(dimension, 1);
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    if (is_restored[row]) expected.append_row(sent, row);
  }
  EXPECT_TRUE(received == expected);
  EXPECT_THROW(decode_low_bits(quantizer, bytes + "x", estimates, precisions, bit_counts, received), Error);
  return {received.get_row_count(), bytes.size()};
}

TEST(LowBitCodecTest, RestoresNearlyAllRowsOfAnyKind) {
  for (const std::size_t dimension : {1, 5, 100}) {
    for (const RowKind kind : kRowKinds) {
      for (const double deviation : {0.0, 0.2, 3.0}) {
        const Matrix rows = generate_rows(kind, kRowCount, dimension, 1);
        EXPECT_GE(transfer_rows(rows, deviation, deviation).restored_count, 0.998 * kRowCount);
      }
    }
  }
}

TEST(LowBitCodecTest, RowsFarFromTheOriginTakeThreeBitsAValue) {
  Matrix rows = generate_rows(RowKind::kGaussian, kRowCount, 256, 1);
  for (float& value : rows.get_mutable_view().get_values()) value += 1e5F;
  const Transfer transfer = transfer_rows(rows, 0.2, 0.2);
  EXPECT_GE(transfer.restored_count, 0.998 * kRowCount);
  EXPECT_LE(transfer.size_bytes, 100 * kRowCount);
}

TEST(LowBitCodecTest, PoorEstimatesFailAndGiveNoWrongRow) {
  const Matrix rows = generate_rows(RowKind::kGaussian, kRowCount, 30, 1);
  EXPECT_NEAR(transfer_rows(rows, 0.2, 0.7).restored_count, 0.5 * kRowCount, 0.3 * kRowCount);
  EXPECT_EQ(transfer_rows(rows, 0.2, 1e30).restored_count, 0);
}

TEST(LowBitCodecTest, ExactRowsAndCoarseEstimatesHaveNoBitCount) {
  const RowQuantizer quantizer(8, 1);
  EXPECT_FALSE(choose_low_bit_count(quantizer, quantizer.choose_precision(0, 0), 1));
  EXPECT_FALSE(choose_low_bit_count(quantizer, quantizer.choose_precision(0, 1), 1e9));
  EXPECT_THROW(encode_low_bits(quantize_evenly(quantizer, Matrix(1, 8, 0), 1), std::array<std::uint8_t, 1>{40}), Error);
}

}  // namespace
}  // namespace coreset
