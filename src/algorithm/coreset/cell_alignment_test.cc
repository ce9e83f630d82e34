#include "algorithm/coreset/cell_alignment.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/random.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

constexpr std::size_t kDimension = 256;
constexpr std::size_t kAnchorCount = 200;
constexpr std::size_t kRowCount = 40'000;

Matrix draw_normal_rows(std::size_t row_count, std::uint64_t seed) {
  Matrix rows(row_count, kDimension);
  RandomStream random{seed};
  for (float& value : rows.get_mutable_view().get_values()) value = static_cast<float>(random.draw_normal());
  return rows;
}

// Each row is a random anchor plus the row of `offsets` that `get_offset_index` returns for it.
std::vector<double> estimate_sums(MatrixView anchors, MatrixView offsets, auto get_offset_index) {
  Reservoir reservoir{.points = Matrix(kRowCount, kDimension), .weights = std::vector<double>(kRowCount, 1)};
  RandomStream random{3};
  for (std::size_t row = 0; row < kRowCount; ++row) {
    std::ranges::transform(anchors.get_row(random.draw_index(kAnchorCount)), offsets.get_row(get_offset_index(row)),
                           reservoir.points.get_row(row).begin(), std::plus());
  }
  const Assignment assignment = find_nearest_centers(reservoir.points, anchors);
  return estimate_alignments(reservoir, group_rows_by_label(assignment.labels, kAnchorCount), anchors, 4);
}

TEST(CellAlignmentTest, IsotropicNoiseIsNotAligned) {
  const Matrix anchors = draw_normal_rows(kAnchorCount, 1);
  const auto alignments = estimate_sums(anchors, draw_normal_rows(kRowCount, 2), [](std::size_t row) { return row; });
  EXPECT_LT(std::ranges::max(alignments), 0.05);
}

TEST(CellAlignmentTest, SumsOfTwoAnchorsAreAlignedInEveryCell) {
  const Matrix anchors = draw_normal_rows(kAnchorCount, 1);
  const auto alignments = estimate_sums(anchors, anchors, [](std::size_t row) { return row % kAnchorCount; });
  EXPECT_GT(std::ranges::min(alignments), 0.3);
}

}  // namespace
}  // namespace coreset
