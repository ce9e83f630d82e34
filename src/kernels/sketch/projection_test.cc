#include "kernels/sketch/projection.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "kernels/instruction_set.h"
#include "kernels/sketch/sketch_test_data.h"

namespace coreset {
namespace {

TEST(ProjectionTest, ShortRowIsItsOwnSketch) {
  for (const std::size_t dimension : {1, 3, 16}) {
    const Matrix rows = make_sketch_test_rows("timestamp", 20, dimension, 4);
    const auto sketches = project_test_rows(rows);
    for (std::size_t row = 0; row < sketches.size(); ++row) {
      Sketch expected{};
      std::ranges::copy(rows.get_row(row), expected.begin());
      EXPECT_EQ(sketches[row], expected);
    }
  }
}

TEST(ProjectionTest, DirectionsAreOrthogonalAndPreserveMeanSquaredNorm) {
  for (const std::size_t dimension : {17, 256, 300}) {
    Matrix identity(dimension, dimension, 0);
    for (std::size_t row = 0; row < dimension; ++row) identity.get_row(row)[row] = 1;
    const auto images = project_test_rows(identity);
    for (std::size_t left = 0; left < kSketchDimension; ++left) {
      for (std::size_t right = 0; right <= left; ++right) {
        double product = 0;
        for (const Sketch& image : images) product += image[left] * image[right];
        EXPECT_NEAR(product * kSketchDimension / dimension, left == right ? 1 : 0, 1e-6);
      }
    }
  }
}

TEST(ProjectionTest, SketchDoesNotDependOnBatchOrInstructionSet) {
  for (const std::string_view kind : kSketchDataKinds) {
    for (const std::size_t dimension : {17, 128, 129, 1000}) {
      const Matrix rows = make_sketch_test_rows(kind, 29, dimension, 4);
      const auto expected = project_test_rows(rows);
      const Projection projection(dimension, 1);
      for (const InstructionSet instruction_set : list_instruction_sets()) {
        set_instruction_set(instruction_set);
        EXPECT_EQ(project_test_rows(rows), expected);
        Buffer<Sketch> sketches(expected.size());
        for (std::size_t row = 0; row < sketches.size(); ++row)
          projection.project_rows(rows.get_view().slice_rows(row, 1), {&sketches[row], 1});
        EXPECT_EQ(sketches, expected);
      }
      set_instruction_set(get_default_instruction_set());
    }
  }
}

TEST(ProjectionTest, Float32SketchIsCloseAndDoesNotDependOnBatchOrInstructionSet) {
  const Matrix rows = make_sketch_test_rows("separated", 29, 300, 4);
  const auto precise_sketches = project_test_rows(rows);
  const Projection projection(300, 1);
  Buffer<Sketch> expected(rows.get_row_count());
  for (std::size_t row = 0; row < expected.size(); ++row) {
    projection.project_rows(rows.get_view().slice_rows(row, 1), {&expected[row], 1}, true);
    EXPECT_LT(compute_sketch_distance(expected[row], precise_sketches[row]),
              0x1p-40 * compute_sketch_distance(expected[row], {}));
  }
  for (const InstructionSet instruction_set : list_instruction_sets()) {
    set_instruction_set(instruction_set);
    Buffer<Sketch> sketches(expected.size());
    projection.project_rows(rows, sketches, true);
    EXPECT_EQ(sketches, expected);
  }
  set_instruction_set(get_default_instruction_set());
}

TEST(ProjectionTest, ProjectionSeedChangesSketch) {
  const Matrix rows = make_sketch_test_rows("separated", 1, 64, 4);
  EXPECT_NE(project_test_rows(rows, 1), project_test_rows(rows, 2));
}

TEST(ProjectionTest, TimestampColumnDoesNotHideSmallColumns) {
  Matrix rows = make_sketch_test_rows("unclustered", 2, 64, 1);
  rows.get_row(0)[0] = rows.get_row(1)[0] = 0;
  const auto without_column = project_test_rows(rows);
  rows.get_row(0)[0] = rows.get_row(1)[0] = 1.7e9F;
  const auto with_timestamp = project_test_rows(rows);
  const double expected = compute_sketch_distance(without_column[0], without_column[1]);
  EXPECT_NEAR(compute_sketch_distance(with_timestamp[0], with_timestamp[1]), expected, 1e-5 * expected);
}

TEST(ProjectionTest, ExtremeMagnitudesNeitherOverflowNorUnderflow) {
  const double unit_norm = compute_sketch_distance(project_test_rows(Matrix(1, 256, 1))[0], Sketch{});
  for (const float value : {3.4e38F, 1e30F, 1e-30F, 1.4e-45F}) {
    const double norm = compute_sketch_distance(project_test_rows(Matrix(1, 256, value))[0], Sketch{});
    EXPECT_NEAR(norm / value / value, unit_norm, 1e-6 * unit_norm) << value;
  }
}

TEST(ProjectionTest, MismatchedSizesAreRefused) {
  Buffer<Sketch> sketches(2);
  EXPECT_THROW(Projection(0, 1), Error);
  EXPECT_THROW(Projection(20, 1).project_rows(Matrix(2, 21, 0), sketches), Error);
  EXPECT_THROW(Projection(20, 1).project_rows(Matrix(3, 20, 0), sketches), Error);
}

}  // namespace
}  // namespace coreset
