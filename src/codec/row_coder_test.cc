#include "codec/row_coder.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "codec/test_rows.h"
#include "kernels/instruction_set.h"

namespace coreset {
namespace {

constexpr std::uint64_t kManyRows = 1'000'000;

struct CodedRows {
  std::string model;
  std::string bytes;

  [[nodiscard]] int get_covariance_count() const { return model.empty() ? 0 : model[1]; }
};

// Row i has the anchor i modulo the anchor count.
CodedRows run_round_trip(const QuantizedRows& rows, MatrixView anchors, std::uint64_t planned_row_count) {
  const RowQuantizer quantizer(rows.get_dimension(), rows.get_seed());
  std::vector<std::uint32_t> labels(rows.get_row_count());
  for (std::size_t row = 0; row < labels.size(); ++row) labels[row] = row % anchors.row_count;
  CodedRows coded{train_row_model(quantizer, rows, labels, anchors, planned_row_count)};
  EXPECT_LE(coded.model.size(), get_max_row_model_size(anchors.dimension));
  coded.bytes = RowCoder(quantizer, anchors, coded.model).encode_rows(rows, labels);
  EXPECT_TRUE(RowCoder(quantizer, anchors, coded.model).decode_rows(coded.bytes, labels) == rows);
  return coded;
}

CodedRows run_round_trip(MatrixView rows, double noise_cost, MatrixView anchors, std::uint64_t planned_row_count) {
  return run_round_trip(quantize_evenly(RowQuantizer(rows.dimension, 7), rows, noise_cost, 256), anchors,
                        planned_row_count);
}

// Rows of unit variance per column, in subspace i modulo `subspace_count`.
Matrix generate_low_rank_rows(std::size_t row_count, std::size_t dimension, std::size_t rank,
                              std::size_t subspace_count) {
  const Matrix bases = generate_rows(RowKind::kSigns, subspace_count * rank, dimension, 1);
  const Matrix factors = generate_rows(RowKind::kGaussian, row_count, rank, 2);
  Matrix rows(row_count, dimension, 0);
  for (std::size_t row = 0; row < row_count; ++row) {
    for (std::size_t axis = 0; axis < rank; ++axis) {
      const float factor = factors.get_row(row)[axis] / std::sqrt(static_cast<float>(rank));
      const std::span<const float> basis = bases.get_row(row % subspace_count * rank + axis);
      for (std::size_t column = 0; column < dimension; ++column) rows.get_row(row)[column] += factor * basis[column];
    }
  }
  return rows;
}

// Interleaves every kind of row at every precision.
QuantizedRows quantize_mixed_rows(const RowQuantizer& quantizer, std::size_t rows_per_kind) {
  std::vector<QuantizedRows> groups;
  for (const RowKind kind : kRowKinds) {
    const Matrix values = generate_rows(kind, rows_per_kind, quantizer.get_dimension(), 1);
    for (const double noise_cost : {0.0, 1e-65, 1e-11, 1e-5, 0.1, 1e3, 1e70}) {
      groups.push_back(quantize_evenly(quantizer, values, noise_cost));
    }
  }
  QuantizedRows rows;
  for (std::size_t row = 0; row < rows_per_kind; ++row) {
    for (const QuantizedRows& group : groups) rows.append_row(group, row);
  }
  return rows;
}

Matrix generate_mixed_anchors(std::size_t dimension) {
  Matrix anchors(5, dimension, 0);
  std::ranges::copy(generate_rows(RowKind::kTimestamp, 1, dimension, 2).get_row(0), anchors.get_row(1).begin());
  std::ranges::copy(generate_rows(RowKind::kAnyFinite, 1, dimension, 2).get_row(0), anchors.get_row(2).begin());
  return anchors;
}

TEST(RowCoderTest, RoundTripsAnyRowsInAnyDimension) {
  for (const std::size_t dimension : {1, 2, 3, 7, 8, 9, 31, 64, 100, 2'049}) {
    SCOPED_TRACE(dimension);
    const QuantizedRows rows = quantize_mixed_rows(RowQuantizer(dimension, 1), 1 + 700 / (dimension + 4));
    run_round_trip(rows, generate_mixed_anchors(dimension), 0);
    run_round_trip(rows, generate_mixed_anchors(dimension), kManyRows);
  }
}

TEST(RowCoderTest, RoundTripsAnyRowCount) {
  for (const std::size_t row_count : {0, 1, 2, 31, 32, 33, 3'072, 3'073, 50'000}) {
    run_round_trip(generate_rows(RowKind::kCorrelated, row_count, 10, 1), 0.1, Matrix(1, 10, 0), kManyRows);
  }
}

TEST(RowCoderTest, GaussianRowsTakeTheDocumentedBytes) {
  const Matrix rows = generate_rows(RowKind::kGaussian, 3'072, 256, 1);
  const CodedRows coded = run_round_trip(rows, 0.012 * 256, Matrix(1, 256, 0), kManyRows);
  EXPECT_EQ(coded.get_covariance_count(), 0);
  EXPECT_LE(coded.bytes.size(), 107.7 * 3'072);
}

TEST(RowCoderTest, FineStepsStayNearTheEntropy) {
  const Matrix rows = generate_rows(RowKind::kGaussian, 512, 128, 1);
  for (int bits = 4; bits <= 24; ++bits) {
    const CodedRows coded = run_round_trip(rows, std::ldexp(128, -2 * bits), Matrix(1, 128, 0), 0);
    EXPECT_LE(8.0 * coded.bytes.size() / (512 * 128), bits + (bits < 15 ? 0.3 : 1)) << bits;
  }
}

TEST(RowCoderTest, DistanceFromTheOriginCostsNothing) {
  const Matrix residuals = generate_rows(RowKind::kGaussian, 1'024, 40, 1);
  const std::size_t expected_size = run_round_trip(residuals, 0.4, Matrix(1, 40, 0), 0).bytes.size();
  for (const float offset : {1e3F, 0x1p14F, 0x1p15F, 0x3p15F, 1e6F}) {
    Matrix rows = residuals;
    Matrix anchors(1, 40, offset);
    for (float& value : rows.get_mutable_view().get_values()) value += offset;
    for (std::size_t row = 0; row < rows.get_row_count(); ++row) rows.get_row(row)[0] = anchors.get_row(0)[0] = 1.7e18F;
    EXPECT_LE(run_round_trip(rows, 0.4, anchors, 0).bytes.size(), 1.005 * expected_size) << offset;
  }
}

TEST(RowCoderTest, ExactRowsThatEqualTheirAnchorsTakeOnlyTheirSeeds) {
  const Matrix rows = generate_rows(RowKind::kGaussian, 1'000, 50, 1);
  EXPECT_LE(run_round_trip(rows, 0, rows, kManyRows).bytes.size(), 1'250);
}

TEST(RowCoderTest, SizeIsWithinTheBound) {
  constexpr std::size_t kRowCount = 1'024;
  for (const std::size_t dimension : {1, 6, 127}) {
    const Matrix anchors(1, dimension, 0);
    for (const RowKind kind : kRowKinds) {
      const Matrix rows = generate_rows(kind, kRowCount, dimension, 1);
      double cost = 0;
      for (std::size_t row = 0; row < kRowCount; ++row)
        cost += measure_squared_error(rows.get_row(row), anchors.get_row(0));
      for (const double distortion : {0.0, 1e-20, 1e-12, 1e-11, 1e-10, 1e-4, 0.01, 0.3, 100.0}) {
        const double noise_cost = distortion * cost / kRowCount;
        if (noise_cost > 1e60) continue;  // Beyond kMaxStepExponent, rows have less distortion than requested.
        EXPECT_LE(run_round_trip(rows, noise_cost, anchors, 0).bytes.size(),
                  kCodedRowsOverheadBytes + kRowCount * get_max_coded_row_size(dimension, distortion))
            << fmt::format("dimension={} kind={} distortion={}", dimension, static_cast<int>(kind), distortion);
      }
    }
  }
}

TEST(RowModelTest, OneCovarianceCompressesLowRankRows) {
  const Matrix rows = generate_low_rank_rows(4'000, 100, 4, 1);
  const CodedRows coded = run_round_trip(rows, 0.5, Matrix(1, 100, 0), 4'000);
  EXPECT_EQ(coded.get_covariance_count(), 1);
  EXPECT_LE(coded.model.size() + coded.bytes.size(), run_round_trip(rows, 0.5, Matrix(1, 100, 0), 0).bytes.size() / 5);
}

TEST(RowModelTest, CovarianceCountGrowsWithPlannedRowCount) {
  const Matrix rows = generate_low_rank_rows(8'000, 48, 4, 5);
  const Matrix anchors(1, 48, 0);
  const CodedRows plain = run_round_trip(rows, 0.3, anchors, 10);
  const CodedRows mixture = run_round_trip(rows, 0.3, anchors, kManyRows);
  EXPECT_EQ(plain.get_covariance_count(), 0);
  EXPECT_EQ(run_round_trip(rows, 0.3, anchors, 300).get_covariance_count(), 1);
  EXPECT_EQ(mixture.get_covariance_count(), 8);
  EXPECT_LE(mixture.bytes.size(), 0.4 * plain.bytes.size());
}

TEST(RowModelTest, ModelOfOtherRowsCostsNothing) {
  const Matrix anchors(1, 48, 0);
  const std::string model = run_round_trip(generate_low_rank_rows(2'000, 48, 2, 1), 1e-4, anchors, kManyRows).model;
  const RowQuantizer quantizer(48, 7);
  const QuantizedRows rows = quantize_evenly(quantizer, generate_rows(RowKind::kGaussian, 500, 48, 1), 0.3);
  const std::vector<std::uint32_t> labels(500);
  ASSERT_FALSE(model.empty());
  EXPECT_EQ(RowCoder(quantizer, anchors, model).encode_rows(rows, labels).size(),
            RowCoder(quantizer, anchors, "").encode_rows(rows, labels).size());
}

TEST(RowCoderTest, CorruptInputIsRejectedOrHarmless) {
  const RowQuantizer quantizer(9, 7);
  const Matrix anchors = generate_mixed_anchors(9);
  const std::string model = run_round_trip(generate_low_rank_rows(999, 9, 2, 3), 0.1, Matrix(1, 9, 0), kManyRows).model;
  const QuantizedRows rows = quantize_mixed_rows(quantizer, 1);
  std::vector<std::uint32_t> labels(rows.get_row_count());
  const RowCoder coder(quantizer, anchors, model);
  const std::string bytes = coder.encode_rows(rows, labels);
  for (std::size_t position = 0; position < model.size() + bytes.size(); ++position) {
    std::string corrupt = model + bytes;
    corrupt[position] = static_cast<char>(corrupt[position] ^ 1 << position % 8);
    try {
      const RowCoder decoder(quantizer, anchors, corrupt.substr(0, model.size()));
      EXPECT_TRUE(decoder.decode_rows(corrupt.substr(model.size()), labels) == rows) << position;
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kInvalidArgument);
    }
  }
  EXPECT_THROW((void)coder.decode_rows(bytes.substr(0, bytes.size() - 1), labels), Error);
  EXPECT_THROW((void)coder.decode_rows(bytes + "x", labels), Error);
  EXPECT_THROW((void)coder.decode_rows(bytes, std::span(labels).first(3)), Error);
  labels[4] = 1;
  EXPECT_THROW((void)coder.decode_rows(bytes, labels), Error);
  labels[4] = anchors.get_row_count();
  EXPECT_THROW((void)coder.encode_rows(rows, labels), Error);
}

// Stored results have these bytes. If `rows` or `values` changes, or `bytes` does without `model`, add a format
// version.
TEST(RowCoderTest, FormatIsFixedOnEveryInstructionSetAndThreadCount) {
  const RowQuantizer quantizer(21, 7);
  const Matrix anchors = generate_mixed_anchors(21);
  for (const InstructionSet instruction_set : list_instruction_sets()) {
    set_instruction_set(instruction_set);
    for (const std::size_t thread_count : {1, 0}) {
      set_thread_count(thread_count);
      QuantizedRows rows = quantize_mixed_rows(quantizer, 20);
      rows.append_rows(quantize_evenly(quantizer, generate_low_rank_rows(4'000, 21, 3, 4), 0.1));
      const CodedRows coded = run_round_trip(rows, anchors, kManyRows);
      EXPECT_EQ(coded.get_covariance_count(), 8);
      EXPECT_EQ(fmt::format("rows={:x} values={:x}", compute_checksum(rows.serialize()),
                            compute_checksum(dequantize_all(quantizer, rows).get_view().get_values())),
                "rows=f8790039eb4f83b5 values=4ab927bebea80f0a");
      EXPECT_EQ(fmt::format("model={:x} bytes={:x}", compute_checksum(coded.model), compute_checksum(coded.bytes)),
                "model=ab50c679aab96c0c bytes=e8bfdb95acbe6888");
    }
  }
  set_instruction_set(get_default_instruction_set());
}

}  // namespace
}  // namespace coreset
