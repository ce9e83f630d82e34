#include "kernels/sketch/sketch_segment.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/parallel.h"
#include "kernels/instruction_set.h"
#include "kernels/sketch/sketch_grid.h"
#include "kernels/sketch/sketch_test_data.h"

namespace coreset {
namespace {

TEST(SketchSegmentTest, EveryRowIsStoredOnceAndExactly) {
  for (const std::string_view kind : kSketchDataKinds) {
    for (const std::size_t row_count : {0, 1, 513, 70'001}) {
      const auto sketches = project_test_rows(make_sketch_test_rows(kind, row_count, 24, 300));
      const auto bytes = build_sketch_segment(sketches, 24);
      const SketchSegment segment(view_bytes(bytes));
      ASSERT_EQ(segment.get_row_count(), row_count);
      std::vector<int> counts(row_count);
      for (std::size_t position = 0; position < row_count; ++position) {
        const std::size_t row = segment.get_row_index(position);
        ASSERT_EQ(++counts[row], 1) << kind;
        ASSERT_EQ(segment.get_sketch(position), sketches[row]) << kind;
      }
    }
  }
}

TEST(SketchSegmentTest, BytesDoNotDependOnThreadCountOrInstructionSet) {
  for (const std::string_view kind : kSketchDataKinds) {
    const auto sketches = project_test_rows(make_sketch_test_rows(kind, 20'000, 24, 30));
    set_thread_count(1);
    const auto expected = build_sketch_segment(sketches, 24);
    set_thread_count(0);
    for (const InstructionSet instruction_set : list_instruction_sets()) {
      set_instruction_set(instruction_set);
      EXPECT_TRUE(build_sketch_segment(sketches, 24) == expected) << kind;
    }
    set_instruction_set(get_default_instruction_set());
  }
}

TEST(SketchSegmentTest, OrdinaryRowsTakeAtMost68Bytes) {
  const auto sketches = project_test_rows(make_sketch_test_rows("separated", 10'000, 256, 100));
  EXPECT_LE(build_sketch_segment(sketches, 256).size(), 68 * sketches.size());
}

TEST(SketchSegmentTest, MostTilesHoldOneTightCluster) {
  const auto sketches = project_test_rows(make_sketch_test_rows("tight", 50'000, 16, 30));
  const auto bytes = build_sketch_segment(sketches, 16);
  const SketchSegment segment(view_bytes(bytes));
  std::size_t near_count = 0;
  for (std::size_t position = 0; position < sketches.size(); ++position) {
    const Sketch first = segment.get_sketch(position / kSketchTileSize * kSketchTileSize);
    near_count += compute_sketch_distance(segment.get_sketch(position), first) < 1e4 ? 1 : 0;
  }
  EXPECT_GT(near_count, 0.9 * sketches.size());
}

TEST(SketchSegmentTest, RoundingCostBoundsDistanceToUnroundedProjection) {
  Matrix rows = make_sketch_test_rows("tight", 100, 40, 10);
  for (std::size_t row = 0; row < 100; ++row) rows.get_row(row)[0] = 0;
  const auto bytes = build_sketch_segment(project_test_rows(rows), 40);
  // A negligible value keeps the sketch in float64.
  for (std::size_t row = 0; row < 100; ++row) rows.get_row(row)[0] = 1e-30F;
  const auto unrounded = project_test_rows(rows);
  const SketchSegment segment(view_bytes(bytes));
  double total_error = 0;
  double total_bound = 0;
  for (std::size_t position = 0; position < 100; ++position) {
    const double error =
        compute_sketch_distance(segment.get_sketch(position), unrounded[segment.get_row_index(position)]);
    EXPECT_LE(error, segment.get_rounding_cost(position));
    total_error += error;
    total_bound += segment.get_rounding_cost(position);
  }
  EXPECT_LT(total_bound, 10 * total_error);
}

TEST(SketchSegmentTest, ShortRowsHaveNoRoundingCost) {
  const auto bytes = build_sketch_segment(project_test_rows(Matrix(1, 16, 0.1F)), 16);
  EXPECT_EQ(SketchSegment(view_bytes(bytes)).get_rounding_cost(0), 0);
}

TEST(SketchSegmentTest, WrongHeaderOrSizeIsDataLoss) {
  const auto bytes = build_sketch_segment(project_test_rows(Matrix(5, 3, 1)), 3);
  const auto expect_data_loss = [](const Buffer<char>& damaged) {
    try {
      const SketchSegment segment(view_bytes(damaged));
      ADD_FAILURE() << "accepted size_bytes=" << damaged.size();
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kDataLoss);
    }
  };
  for (std::size_t size = 0; size < bytes.size(); ++size) expect_data_loss({bytes.begin(), bytes.begin() + size});
  for (const std::size_t offset : {0, 4, 16, 19, 20, 23}) {
    Buffer<char> damaged = bytes;
    damaged[offset] ^= 0x40;
    expect_data_loss(damaged);
  }
}

}  // namespace
}  // namespace coreset
