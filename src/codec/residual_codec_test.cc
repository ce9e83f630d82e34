#include "codec/residual_codec.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/bytes.h"
#include "base/parallel.h"
#include "codec/test_rows.h"
#include "kernels/instruction_set.h"

namespace coreset {
namespace {

constexpr double kDistortion = 0.053;
constexpr std::size_t kAnchorCount = 10;

// Rows with anchors at the origin, unless a test moves them.
struct Input {
  Input(RowKind kind, std::size_t row_count, std::size_t dimension)
      : points(generate_rows(kind, row_count, dimension, 1)),
        anchors(kAnchorCount, dimension, 0),
        row_indexes(row_count),
        noise_costs(row_count) {
    std::iota(row_indexes.begin(), row_indexes.end(), 0);
    RandomStream random({2});
    for (const std::size_t row : row_indexes) {
      anchor_indexes.push_back(static_cast<std::uint32_t>(row * kAnchorCount / row_count));
      weights.push_back(100 + 50 * random.draw_uniform());
    }
  }

  [[nodiscard]] ResidualRows get_rows() const { return {points, row_indexes, anchor_indexes, weights, noise_costs}; }
  [[nodiscard]] double measure_cost(const Matrix& rows, std::size_t row) const {
    return measure_squared_error(rows.get_row(row), anchors.get_row(anchor_indexes[row]));
  }

  Matrix points;
  Matrix anchors;
  std::vector<std::size_t> row_indexes;
  std::vector<std::uint32_t> anchor_indexes;
  std::vector<double> weights;
  std::vector<float> noise_costs;
};

struct Result {
  std::string model;
  std::string bytes;
  DecodedRows rows;
};

// Also checks the size bounds.
Result run_round_trip(const Input& input, double distortion = kDistortion, bool is_exact = false) {
  const std::size_t row_count = input.row_indexes.size();
  const std::size_t dimension = input.anchors.get_dimension();
  Result result;
  result.model = train_residual_model(input.get_rows(), input.anchors, {distortion, is_exact, 1'000'000});
  result.bytes = ResidualCodec(result.model, input.anchors).encode_rows(input.get_rows());
  result.rows = ResidualCodec(result.model, input.anchors).decode_rows(result.bytes);
  EXPECT_LE(result.model.size(), get_max_residual_model_size(dimension));
  EXPECT_LE(result.bytes.size(), is_exact ? get_max_exact_residual_size(row_count, dimension)
                                          : get_max_residual_size(row_count, dimension, kAnchorCount, distortion));
  return result;
}

double measure_distortion(const Input& input, const Result& result) {
  double sum = 0;
  double count = 0;
  for (const std::size_t row : input.row_indexes) {
    const double cost = input.measure_cost(input.points, row);
    if (cost == 0) continue;
    sum += measure_squared_error(input.points.get_row(row), result.rows.points.get_row(row)) / cost;
    ++count;
  }
  return sum / std::max(count, 1.0);
}

// Returns the sum over rows of the share of the squared norm that lies along `direction`.
double measure_energy_along(const Matrix& rows, std::span<const double> direction) {
  double sum = 0;
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    const std::span<const float> values = rows.get_row(row);
    const double product = std::inner_product(direction.begin(), direction.end(), values.begin(), 0.0);
    sum += product * product / std::inner_product(values.begin(), values.end(), values.begin(), 0.0);
  }
  return sum;
}

TEST(ResidualCodecTest, GaussianRowsAreNearTheRateDistortionBound) {
  const Input input(RowKind::kGaussian, 8000, 256);
  for (const double distortion : {0.001, 0.053, 0.2}) {
    const Result result = run_round_trip(input, distortion);
    const double measured = measure_distortion(input, result) - 1e-4;  // Without the rounding of the norm.
    EXPECT_NEAR(measured / distortion, 1, 0.03);
    const double bound_bytes = -16 * std::log2(1 - std::pow(1 - measured / 2, 2));
    EXPECT_LT(result.bytes.size() / 8000.0, bound_bytes + 4);
    EXPECT_LT(get_max_residual_size(30000, 256, 5000, distortion) / 30000.0, bound_bytes + 9);
    EXPECT_LT(result.model.size(), 20) << "isotropic rows need no basis";
  }
}

TEST(ResidualCodecTest, CorrelatedRowsGainFromTheBasisAndKeepTheVarianceOfEveryDirection) {
  for (const std::size_t dimension : {64, 500}) {
    const Input input(RowKind::kCorrelated, 6000, dimension);
    const Result result = run_round_trip(input, 0.1);
    EXPECT_NEAR(measure_distortion(input, result), 0.1, 0.01);
    EXPECT_LT(result.bytes.size() * 8.0 / (6000.0 * dimension), 1);  // Isotropic rows take 1.75.
    // Cosines approximate the principal directions, whose variances span a factor of 1,000.
    for (const double frequency : {0.0, 0.05, 0.2, 0.5, 0.9}) {
      if (frequency * dimension > 200) continue;  // Near or beyond the last of the 256 basis vectors.
      std::vector<double> direction(dimension);
      for (std::size_t index = 0; index < dimension; ++index) direction[index] = std::cos(M_PI * frequency * index);
      EXPECT_NEAR(measure_energy_along(result.rows.points, direction) / measure_energy_along(input.points, direction),
                  1, 0.1)
          << "dimension=" << dimension << " frequency=" << frequency;
    }
  }
}

TEST(ResidualCodecTest, WeightsAndNormsAreUnbiasedAndNoiseIsSubtracted) {
  Input input(RowKind::kGaussian, 20000, 32);
  std::ranges::fill(input.weights, 130.7);
  std::ranges::fill(input.noise_costs, 2.0F);
  const Result result = run_round_trip(input);
  double cost_ratio_sum = 0;
  for (const std::size_t row : input.row_indexes) {
    const double ratio = input.measure_cost(result.rows.points, row) / (input.measure_cost(input.points, row) - 2);
    ASSERT_NEAR(ratio, 1, 1.0 / 16);
    ASSERT_NEAR(result.rows.weights[row], 130.7, 130.7 / 32);
    cost_ratio_sum += ratio;
  }
  EXPECT_NEAR(cost_ratio_sum / 20000, 1, 5e-4);
  EXPECT_NEAR(std::reduce(result.rows.weights.begin(), result.rows.weights.end()) / 20000, 130.7, 0.05);
}

TEST(ResidualCodecTest, ZeroResidualDecodesToTheAnchorWithItsExactWeight) {
  for (const std::size_t stride : {1, 3}) {
    Input input(RowKind::kGaussian, 500, 1000);
    input.anchors = generate_rows(RowKind::kTimestamp, kAnchorCount, 1000, 3);
    for (std::size_t row = 0; row < 500; row += stride) {
      std::ranges::copy(input.anchors.get_row(input.anchor_indexes[row]), input.points.get_row(row).begin());
    }
    input.noise_costs[1] = 1e30F;
    const Result result = run_round_trip(input);
    EXPECT_EQ(input.measure_cost(result.rows.points, 1), 0);
    for (std::size_t row = 0; row < 500; row += stride) {
      ASSERT_EQ(input.measure_cost(result.rows.points, row), 0);
      ASSERT_EQ(result.rows.weights[row], input.weights[row]);
    }
  }
}

TEST(ResidualCodecTest, ExactModeKeepsTheSelectedRowsAndTheirOrder) {
  Input input(RowKind::kAnyFinite, 50, 9);
  input.row_indexes = {40, 3, 17};
  const Result result = run_round_trip(input, 0, true);
  ASSERT_EQ(result.rows.points.get_row_count(), 3);
  for (std::size_t position = 0; position < 3; ++position) {
    const std::size_t row = input.row_indexes[position];
    EXPECT_EQ(view_bytes(result.rows.points.get_row(position)), view_bytes(input.points.get_row(row)));
    EXPECT_EQ(result.rows.weights[position], input.weights[row]);
    EXPECT_EQ(result.rows.anchor_indexes[position], input.anchor_indexes[row]);
  }
}

TEST(ResidualCodecTest, DistortionAndSizeBoundHoldForAnyRows) {
  for (const RowKind kind : kRowKinds) {
    for (const auto& [row_count, dimension] : {std::pair<std::size_t, std::size_t>{0, 5},
                                               {1, 1},
                                               {1, 300},
                                               {17, 4100},
                                               {9000, 1},
                                               {9000, 2},
                                               {5000, 3},
                                               {3000, 17},
                                               {600, 256},
                                               {200, 1030}}) {
      const Input input(kind, row_count, dimension);
      for (const double distortion : {1e-4, kDistortion, 0.5}) {
        if (dimension == 1030 && distortion != kDistortion) continue;
        SCOPED_TRACE(fmt::format("kind={} shape={}x{} distortion={}", int(kind), row_count, dimension, distortion));
        const Result result = run_round_trip(input, distortion);
        ASSERT_TRUE(are_values_finite(result.rows.points));
        ASSERT_EQ(result.rows.anchor_indexes, input.anchor_indexes);
        // Calibration ignores that the decoder normalizes each row, which matters at high distortion.
        EXPECT_LE(measure_distortion(input, result), (1.2 + distortion) * distortion + 1e-3);
      }
    }
  }
}

TEST(ResidualCodecTest, SizeBoundHoldsForAnyWeightsAnchorOrderAndModel) {
  for (const std::size_t dimension : {1, 16, 256}) {
    Input input(RowKind::kGaussian, 10000, dimension);
    RandomStream random({4});
    for (const std::size_t row : input.row_indexes) {
      input.weights[row] = std::bit_cast<double>(1 + random.draw_index(0x7fefffffffffffff));
      input.anchor_indexes[row] = static_cast<std::uint32_t>(random.draw_index(kAnchorCount));
      const float scale = row % 50 == 0 ? 0 : std::ldexp(1.0F, static_cast<int>(random.draw_index(200)) - 100);
      for (float& value : input.points.get_row(row)) value *= scale;
    }
    const Input other(RowKind::kCorrelated, 2000, dimension);
    const ResidualCodec codec(train_residual_model(other.get_rows(), other.anchors, {kDistortion, false, 1'000'000}),
                              input.anchors);
    const std::string bytes = codec.encode_rows(input.get_rows());
    EXPECT_LE(bytes.size(), get_max_residual_size(10000, dimension, kAnchorCount, kDistortion));
    const Result result{.rows = codec.decode_rows(bytes)};
    EXPECT_LT(measure_distortion(input, result), 1.3 * kDistortion);
    EXPECT_EQ(result.rows.anchor_indexes, input.anchor_indexes);
  }
}

TEST(ResidualCodecTest, BitsDoNotDependOnInstructionSetOrThreadCount) {
  for (const std::size_t dimension : {37, 400}) {
    const Input input(RowKind::kCorrelated, 1500, dimension);
    const Result expected = run_round_trip(input);
    ASSERT_GT(expected.model.size(), 100) << "the test must cover the basis";
    for (const InstructionSet instruction_set : list_instruction_sets()) {
      for (const std::size_t thread_count : {1, 3}) {
        set_instruction_set(instruction_set);
        set_thread_count(thread_count);
        const Result result = run_round_trip(input);
        EXPECT_TRUE(result.model == expected.model);
        EXPECT_TRUE(result.bytes == expected.bytes);
        EXPECT_TRUE(result.rows.points == expected.rows.points);
      }
    }
  }
  set_instruction_set(get_default_instruction_set());
  set_thread_count(0);
}

TEST(ResidualCodecTest, MalformedBytesThrow) {
  const Input input(RowKind::kCorrelated, 300, 8);
  for (const bool is_exact : {false, true}) {
    const Result result = run_round_trip(input, kDistortion, is_exact);
    for (std::size_t size = 0; size < result.model.size(); ++size) {
      ASSERT_THROW(ResidualCodec(result.model.substr(0, size), input.anchors), Error);
    }
    EXPECT_THROW(ResidualCodec('\x02' + result.model.substr(1), input.anchors), Error);
    const ResidualCodec codec(result.model, input.anchors);
    for (std::size_t size = 0; size < result.bytes.size(); size += 7) {
      ASSERT_THROW((void)codec.decode_rows(result.bytes.substr(0, size)), Error);
    }
    EXPECT_THROW((void)codec.decode_rows(result.bytes + 'x'), Error);
    EXPECT_THROW((void)codec.decode_rows("\xff\xff\xff\xff" + result.bytes.substr(4)), Error);
    const MatrixView fewer_anchors = input.anchors.get_view().slice_rows(0, kAnchorCount - 1);
    EXPECT_THROW((void)ResidualCodec(result.model, fewer_anchors).decode_rows(result.bytes), Error);
  }
}

TEST(ResidualCodecTest, InvalidRowsAreRefused) {
  const Input valid(RowKind::kGaussian, 10, 4);
  std::vector<Input> inputs(4, valid);
  inputs[0].weights[3] = 0;
  inputs[1].points.get_row(3)[0] = NAN;
  inputs[2].anchor_indexes[3] = kAnchorCount;
  inputs[3].row_indexes[3] = 10;
  for (const Input& input : inputs) EXPECT_THROW(run_round_trip(input), Error);
  EXPECT_THROW(run_round_trip(valid, 0.9), Error);
}

TEST(ResidualCodecTest, SignalLimitKeepsAWeakOneHotField) {
  constexpr std::size_t kFieldSize = 64;
  Input input(RowKind::kGaussian, 4000, 2 * kFieldSize);
  for (const std::size_t row : input.row_indexes) {
    std::ranges::fill(input.points.get_row(row).first(kFieldSize), 0.0F);
    input.points.get_row(row)[row % kFieldSize] = 1;
  }
  const ResidualCodec codec(train_residual_model(input.get_rows(), input.anchors, {0.1, false, 1'000'000}),
                            input.anchors);
  const auto measure_lost_amplitude = [&](const SignalLimits& limits) {
    const DecodedRows rows = codec.decode_rows(codec.encode_rows(input.get_rows(), limits));
    double loss = 0;
    for (const std::size_t row : input.row_indexes) loss += 1 - rows.points.get_row(row)[row % kFieldSize];
    return loss / static_cast<double>(input.row_indexes.size()) / std::sqrt(kFieldSize + 1.0);
  };
  EXPECT_GT(measure_lost_amplitude({}), 0.08);
  EXPECT_LT(measure_lost_amplitude({.max_lost_amplitude = 0.03, .size_distortion = 0.01}), 0.035);
}

}  // namespace
}  // namespace coreset
