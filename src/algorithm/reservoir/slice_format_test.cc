#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/reservoir/test_slices.h"
#include "base/bytes.h"
#include "kernels/distance.h"
#include "kernels/instruction_set.h"

namespace coreset {
namespace {

TEST(SliceFormatTest, RowsKeepTheirColumnsAndTheirErrorJoinsTheNoiseCost) {
  for (const std::size_t dimension : {1, 7, 64, 100}) {
    RandomStream random{dimension};
    const Matrix anchors = draw_test_anchors(20, dimension, random);
    const Reservoir source = draw_test_rows(anchors, 2500, random);
    const std::vector slices = {encode_test_slice("a", anchors, {}), encode_test_slice("b", anchors, source),
                                encode_test_slice("c", anchors, source)};

    const Reservoir actual = open_reservoir(slices, anchors);

    EXPECT_EQ(slices[1].totals, "totals");
    ASSERT_EQ(actual.slice_offsets, (std::vector<std::size_t>{0, 0, 2500, 5000}));
    const Matrix points = read_all_rows(actual.points);
    const Matrix source_points = read_all_rows(source.points);
    for (std::size_t row = 0; row < points.get_row_count(); ++row) {
      const std::size_t index = actual.origins[row].sample_index;
      ASSERT_EQ(actual.weights[row], source.weights[index]);
      ASSERT_EQ(actual.dither_seeds[row], source.dither_seeds[index]);
      ASSERT_EQ(actual.anchor_labels[row], source.anchor_labels[index]);
      const float error = compute_squared_distance(points.get_row(row), source_points.get_row(index));
      ASSERT_LE(error, source.noise_costs[index] / 25);  // Half a step of a residual up to 5.
      ASSERT_EQ(actual.noise_costs[row], source.noise_costs[index] + error);
      const float cost = compute_squared_distance(points.get_row(row), anchors.get_row(actual.anchor_labels[row]));
      ASSERT_EQ(actual.anchor_costs[row], std::max(0.0F, cost - actual.noise_costs[row]));
    }
  }
}

TEST(SliceFormatTest, RowTakesOneBytePerValueUnlessThatWouldDoubleItsNoise) {
  RandomStream random{1};
  const Matrix anchors = draw_test_anchors(20, 256, random);
  Reservoir source = draw_test_rows(anchors, 1024, random);

  std::ranges::fill(source.noise_costs, 1);
  EXPECT_LT(write_test_slice("a", anchors, source).size(), 1024 * (256 + 64));
  std::ranges::fill(source.noise_costs, 1e-3);
  EXPECT_GT(write_test_slice("a", anchors, source).size(), 1024 * 256 * sizeof(float));
}

TEST(SliceFormatTest, BytesDoNotDependOnTheInstructionSet) {
  RandomStream random{2};
  const Matrix anchors = draw_test_anchors(20, 45, random);
  const Reservoir source = draw_test_rows(anchors, 40000, random);
  const std::string expected = write_test_slice("a", anchors, source);
  for (const InstructionSet instruction_set : list_instruction_sets()) {
    set_instruction_set(instruction_set);
    EXPECT_TRUE(write_test_slice("a", anchors, source) == expected);
  }
  set_instruction_set(get_default_instruction_set());
}

TEST(SliceFormatTest, DamagedOrForeignSliceDoesNotOpen) {
  RandomStream random{3};
  const Matrix anchors = draw_test_anchors(5, 9, random);
  const std::string bytes = write_test_slice("a", anchors, draw_test_rows(anchors, 30, random));

  EXPECT_TRUE(open_slice("a", anchors, bytes, nullptr));
  EXPECT_FALSE(open_slice("b", anchors, bytes, nullptr));
  EXPECT_FALSE(open_slice("a", anchors.get_view().slice_rows(0, 4), bytes, nullptr));
  for (std::size_t position = 0; position < bytes.size(); ++position) {
    std::string damaged = bytes;
    damaged[position] ^= 4;
    ASSERT_FALSE(open_slice("a", anchors, damaged, nullptr)) << position;
    ASSERT_FALSE(open_slice("a", anchors, bytes.substr(0, position), nullptr)) << position;
    ASSERT_FALSE(open_slice("a", anchors, bytes.substr(position + 1), nullptr)) << position;
  }
}

TEST(SliceFormatTest, DamageAfterOpeningIsReportedOrChangesNothing) {
  RandomStream random{4};
  const Matrix anchors = draw_test_anchors(5, 9, random);
  std::string bytes = write_test_slice("a", anchors, draw_test_rows(anchors, 30, random));
  const std::array slices{open_slice("a", anchors, bytes, nullptr).value()};
  const Reservoir expected = open_reservoir(slices, anchors);
  const Matrix expected_points = read_all_rows(expected.points);
  std::size_t report_count = 0;
  std::size_t error_count = 0;

  for (char& byte : bytes) {
    byte ^= 4;
    try {
      const Reservoir actual = open_reservoir(slices, anchors, [&] { ++report_count; });
      ASSERT_EQ(read_all_rows(actual.points), expected_points);
      for_each_column([&](auto column) { ASSERT_EQ(view_bytes(actual.*column), view_bytes(expected.*column)); });
    } catch (const Error& error) {
      ASSERT_EQ(error.get_code(), ErrorCode::kDataLoss);
      ++error_count;
    }
    byte ^= 4;
  }

  EXPECT_GT(error_count, bytes.size() / 2);
  EXPECT_EQ(report_count, error_count);
}

TEST(SliceFormatTest, SearchesAndMomentsOfEncodedRowsEqualThoseOfTheirMatrix) {
  for (const auto& [center_count, dimension] : {std::pair{5UZ, 3UZ}, {100, 64}, {2600, 128}}) {
    RandomStream random{dimension};
    const Matrix anchors = draw_test_anchors(center_count, dimension, random);
    const Reservoir reservoir = open_reservoir(
        {{encode_test_slice("a", anchors, draw_test_rows(anchors, 25 * center_count, random))}}, anchors);
    const Matrix points = read_all_rows(reservoir.points);
    NearestCenterTracker actual(reservoir.points);
    NearestCenterTracker expected(points);
    actual.assign(anchors, reservoir.anchor_labels);
    const Matrix means =
        compute_cluster_moments(points, reservoir.weights, expected.assign(anchors, reservoir.anchor_labels), anchors)
            .means;

    EXPECT_EQ(compute_cluster_moments(reservoir.points, reservoir.weights, actual.get_assignment(), anchors).means,
              means);
    EXPECT_EQ(actual.update(means).costs, expected.update(means).costs);
    EXPECT_EQ(find_nearest_centers(reservoir.points, means).costs, find_nearest_centers(points, means).costs);
  }
}

}  // namespace
}  // namespace coreset
