#include "algorithm/coreset/cell_structure.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

#include "algorithm/plan/job_plan.h"
#include "kernels/rotation.h"

namespace coreset {
namespace {

constexpr std::size_t kDimension = 256;
constexpr std::size_t kRowCount = 2000;

// Rows are drawn from `atom_count` Gaussian points in the first `rank` coordinates, around an anchor at the origin.
// The first coordinate is multiplied by `first_scale`.
CellStructure estimate_structure(std::size_t rank, std::size_t atom_count, std::size_t center_count,
                                 float first_scale = 1) {
  Matrix points(kRowCount, kDimension, 0);
  std::vector<float> costs(kRowCount);
  for (std::size_t row = 0; row < kRowCount; ++row) {
    RandomStream random{row % atom_count};
    for (float& value : points.get_row(row).first(rank)) {
      value = static_cast<float>(random.draw_normal());
    }
    points.get_row(row)[0] *= first_scale;
    for (const float value : points.get_row(row)) costs[row] += value * value;
  }
  std::vector<std::size_t> rows(kRowCount);
  std::ranges::iota(rows, 0);
  CellStructure structure = estimate_cell_structure(points, costs, rows, center_count, {1});
  structure.alignment = 0;
  return structure;
}

TEST(CellStructureTest, ConcentrationIsInverseOfRankWithoutPrincipalAxis) {
  for (const std::size_t rank : {4, 32, 256}) {
    EXPECT_NEAR(estimate_structure(rank, kRowCount, 1).concentration * static_cast<double>(rank - 1), 1, 0.3) << rank;
  }
}

TEST(CellStructureTest, PrincipalAxisIsReportedApartFromConcentration) {
  const CellStructure structure = estimate_structure(kDimension, kRowCount, 1, 8);
  EXPECT_NEAR(structure.axis_share, 0.2, 0.07);
  EXPECT_NEAR(structure.concentration * kDimension, 1, 0.3);
}

TEST(CellStructureTest, SubclustersAreFoundInCellThatLooksIsotropic) {
  EXPECT_LT(estimate_structure(kDimension, kRowCount, 100).subcluster_share, 0.01);
  EXPECT_GT(estimate_structure(kDimension, 200, 100).subcluster_share, 0.25);
}

TEST(CellStructureTest, RowsThatAreSparseInRotatedBasisCountAsConcentrated) {
  Matrix points(kRowCount, kDimension);
  const Rotation rotation(kDimension, 1);
  RandomStream random{1};
  for (std::size_t row = 0; row < kRowCount; ++row) {
    std::vector<double> values(kDimension);
    for (std::size_t first = 0; first < kDimension; first += 32)
      values[first + random.draw_index(32)] = random.draw_index(2) == 0 ? 1 : -1;
    rotation.rotate(values);
    std::ranges::transform(values, points.get_row(row).begin(), [](double value) { return static_cast<float>(value); });
  }
  std::vector<std::size_t> rows(kRowCount);
  std::ranges::iota(rows, 0);
  EXPECT_GT(estimate_cell_structure(points, std::vector<float>(kRowCount, 8), rows, 1, {1}).concentration, 0.03);
}

TEST(CellStructureTest, FewAtomsCoincide) {
  EXPECT_EQ(estimate_structure(8, kRowCount, 1).coincidence, 0);
  EXPECT_NEAR(estimate_structure(kDimension, 4, 1).coincidence, 0.25, 0.08);
}

TEST(CellStructureTest, GroupsHoldCoincidentRowsAndNoOthers) {
  // The first half of the rows coincide.
  Matrix points(kRowCount, 32);
  for (std::size_t row = 0; row < kRowCount; ++row) {
    RandomStream random{std::max(row, kRowCount / 2 - 1)};
    for (float& value : points.get_row(row)) value = static_cast<float>(random.draw_normal());
  }
  const std::vector<float> costs(kRowCount, 32);
  std::vector<std::size_t> rows(kRowCount);
  std::ranges::iota(rows, 0);
  std::vector<std::uint8_t> groups(kRowCount);
  find_coincident_groups(points, costs, rows, estimate_cell_structure(points, costs, rows, 1, {1}), {2}, groups);
  EXPECT_GT(groups.front(), 0);
  EXPECT_EQ(std::ranges::count(groups, groups.front()), kRowCount / 2);
  EXPECT_EQ(std::ranges::count(groups, 0), kRowCount / 2);
}

TEST(CellStructureTest, OnlyIsotropicCellGetsCoarsePrecision) {
  const JobPlan plan({.dimension = kDimension, .k = 100});
  const CellPrecision isotropic = choose_cell_precision(plan, estimate_structure(kDimension, kRowCount, 100));
  EXPECT_LT(isotropic.row_fraction, 0.6);
  EXPECT_GT(isotropic.relative_distortion, 0.2);
  EXPECT_EQ(choose_cell_precision(plan, estimate_structure(8, kRowCount, 1)).row_fraction, 1);
  EXPECT_LT(choose_cell_precision(plan, estimate_structure(kDimension, 200, 100)).relative_distortion, 0.05);
}

}  // namespace
}  // namespace coreset
