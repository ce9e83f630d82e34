#include "algorithm/coreset/residual_repetition.h"

#include <gtest/gtest.h>

#include <vector>

#include "codec/test_rows.h"

namespace coreset {
namespace {

constexpr std::size_t kRowCount = 20000;
constexpr std::size_t kDimension = 128;
constexpr std::size_t kAnchorCount = 101;

// Each row is its anchor, plus `noise` times Gaussian noise, plus `signal` times one of 200 vectors.
double estimate_repetition(float signal, float noise) {
  const Matrix anchors = generate_rows(RowKind::kGaussian, kAnchorCount, kDimension, 1);
  const Matrix vectors = generate_rows(RowKind::kGaussian, 200, kDimension, 2);
  Matrix points = generate_rows(RowKind::kGaussian, kRowCount, kDimension, 3);
  std::vector<std::uint32_t> labels(kRowCount);
  for (std::size_t row = 0; row < kRowCount; ++row) {
    labels[row] = row % kAnchorCount;
    for (std::size_t column = 0; column < kDimension; ++column) {
      float& value = points.get_row(row)[column];
      value = anchors.get_row(labels[row])[column] + noise * value + signal * vectors.get_row(row % 200)[column];
    }
  }
  return estimate_residual_repetition(points, labels, anchors, kAnchorCount);
}

TEST(ResidualRepetitionTest, FollowsTheShareOfRepeatedVariance) {
  EXPECT_GT(estimate_repetition(1, 0), 0.9);
  EXPECT_NEAR(estimate_repetition(1, 1), 0.5, 0.1);
  EXPECT_LT(estimate_repetition(0, 1), 0.05);
}

TEST(ResidualRepetitionTest, RowsThatEqualTheirAnchorsDoNotRepeat) { EXPECT_EQ(estimate_repetition(0, 0), 0); }

}  // namespace
}  // namespace coreset
