#include "algorithm/coreset/sample_assembly.h"

#include <gmock/gmock.h>

namespace coreset {
namespace {

using testing::ElementsAre;

// Two anchors, at 0 and 100. The rows are exact, and belong to the first.
class SampleAssemblyTest : public testing::Test {
 protected:
  static proto::RegionHeader make_header() {
    proto::RegionHeader header;
    header.set_format_version(kRegionFormatVersion);
    header.set_dimension(1);
    *header.mutable_anchors() = encode_anchors({std::array{0.0F, 100.0F}.data(), 2, 1}, std::array{0.0F, 0.0F});
    return header;
  }

  static proto::AnchorWeights make_anchor_weights() {
    proto::AnchorWeights weights;
    for (const float factor : {2, 1}) weights.add_factors(factor);
    for (const float total : {24, 5}) weights.add_totals(total);
    return weights;
  }

  CoresetSample read_rows(bool is_priority, SampleRange range) {
    const std::array precisions{RowPrecision{8}, RowPrecision{9}, RowPrecision{16}, RowPrecision{0x8001}};
    auto part = std::make_shared<PartRows>(
        RowQuantizer(1, 0).quantize_rows({std::array{1.F, 2.F, 3.F, 4.F}.data(), 4, 1}, precisions),
        RowAttributes{{0, 0, 0, 0}, {1, 1, 1, 9}, {1, 1, 0, 1}});
    part->hashes.resize(precisions.size());
    SampledPart sampled{&codec, &weights, is_priority, part};
    sampled.select_rows(weights.rescale_weights(part->attributes, is_priority), range);
    return assemble_sample({sampled}, 1, range.end_age >= 1);
  }

  PartCodec codec{make_header()};
  RegionWeights weights{make_anchor_weights(), 2, {1, 3}};
};

TEST_F(SampleAssemblyTest, SampleOfAllSlicesHasEachAnchorsWeightAndEachRowsRole) {
  const CoresetSample sample = read_rows(false, {.end_fraction = 0.5});

  EXPECT_THAT(sample.rows.points.get_view().get_values(), ElementsAre(1, 2, 3, 100));
  EXPECT_THAT(sample.rows.weights, ElementsAre(8, 8, 8, 5));
  EXPECT_THAT(sample.roles,
              ElementsAre(RowRole::kValidation, RowRole::kTraining, RowRole::kCertain, RowRole::kCertain));
}

TEST_F(SampleAssemblyTest, SampleOfNewSlicesKeepsItsOwnWeights) {
  EXPECT_THAT(read_rows(false, {.end_fraction = 0.5, .end_age = 0.25}).rows.weights, ElementsAre(4, 4, 4));
  EXPECT_TRUE(is_part_sampled({.is_priority = true}, 0.2, {.end_age = 0.25}));
  EXPECT_FALSE(is_part_sampled({.is_priority = true}, 0.25, {.end_age = 0.25}));
}

TEST_F(SampleAssemblyTest, PriorityRowsAreCertainAndHaveTheFactorsOfTheirStrata) {
  const CoresetSample sample = read_rows(true, {.end_fraction = 0.5, .end_age = 0.25});

  EXPECT_THAT(sample.rows.weights, ElementsAre(3, 3, 1, 27));
  EXPECT_THAT(sample.roles, testing::Each(RowRole::kCertain));
}

}  // namespace
}  // namespace coreset
