#include "algorithm/coreset/sample_assembly.h"

#include <gmock/gmock.h>

#include "algorithm/coreset/part_searches.h"
#include "base/error.h"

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

  SampledPart sample_part(bool is_priority, SampleRange range) {
    const std::array precisions{RowPrecision{8}, RowPrecision{9}, RowPrecision{16}, RowPrecision{0x8001}};
    const PartRows part{RowQuantizer(1, 0).quantize_rows({values.data(), 4, 1}, precisions),
                        RowAttributes{{0, 0, 0, 0}, {1, 1, 1, 9}, {1, 1, 0, 1}}};
    SampledPart sampled{&weights, is_priority, std::make_shared<CompactPart>(codec, part)};
    sampled.select_rows(weights.rescale_weights(part.attributes, is_priority), range);
    return sampled;
  }

  CoresetSample read_rows(bool is_priority, SampleRange range) {
    return assemble_sample(std::array{sample_part(is_priority, range)}, 1, /*should_match_anchors=*/true);
  }

  std::array<float, 4> values{1, 2, 3, 4};
  std::shared_ptr<const PartCodec> codec = std::make_shared<PartCodec>(make_header());
  RegionWeights weights{make_anchor_weights(), 2, {1, 3}};
};

TEST_F(SampleAssemblyTest, SampleHasEachAnchorsWeightAndEachRowsRole) {
  const CoresetSample sample = read_rows(false, {.end_fraction = 0.5});

  const Matrix points = sample.rows.points.get_view().gather_rows(std::array{0, 1, 2, 3});
  EXPECT_THAT(points.get_view().get_values(), ElementsAre(1, 2, 3, 100));
  EXPECT_THAT(sample.rows.weights, ElementsAre(8, 8, 8, 5));
  EXPECT_THAT(sample.roles,
              ElementsAre(RowRole::kValidation, RowRole::kTraining, RowRole::kCertain, RowRole::kCertain));
}

TEST_F(SampleAssemblyTest, SampleThatMatchesNoAnchorsKeepsItsOwnWeights) {
  const std::array parts{sample_part(false, {.end_fraction = 0.5})};

  EXPECT_THAT(assemble_sample(parts, 1, /*should_match_anchors=*/false).rows.weights, ElementsAre(4, 4, 4));
}

TEST_F(SampleAssemblyTest, PriorityRowsAreCertainAndHaveTheFactorsOfTheirStrata) {
  const CoresetSample sample =
      assemble_sample(std::array{sample_part(true, {.end_fraction = 0.5})}, 1, /*should_match_anchors=*/false);

  EXPECT_THAT(sample.rows.weights, ElementsAre(3, 3, 1, 27));
  EXPECT_THAT(sample.roles, testing::Each(RowRole::kCertain));
}

TEST_F(SampleAssemblyTest, SampleWithValuesOrWeightsOutOfRangeIsAnError) {
  std::array parts{sample_part(true, {})};
  parts[0].weights[0] = std::numeric_limits<double>::infinity();
  EXPECT_THROW(assemble_sample(parts, 1, /*should_match_anchors=*/true), Error);

  values[0] = 1e30F;
  EXPECT_THROW(read_rows(false, {}), Error);
}

TEST_F(SampleAssemblyTest, SearchesInAdvanceGiveEachRowOfTheSampleItsOwnResult) {
  std::array parts{sample_part(false, {.first_fraction = 0.5}), sample_part(false, {.end_fraction = 0.5}),
                   sample_part(true, {})};
  parts[1].age = 0.5;
  const CompactRows rows = assemble_sample(parts, 1, /*should_match_anchors=*/true).rows.points;
  PartSearches searches;

  for (const std::array<double, 3>& center_values :
       {std::array<double, 3>{1, 4, 90}, std::array<double, 3>{80, 3, 0}}) {
    const Float64MatrixView centers{center_values.data(), center_values.size(), 1};
    // A whole group, and one that lacks a part.
    searches.add_parts(std::span(parts).first(2), centers);
    const SearchResult result = searches.search_sample(parts, rows, centers);
    searches.add_parts(parts, centers);

    NearestCenterTracker tracker(rows);
    const Assignment expected = find_nearest_centers(rows, centers);
    EXPECT_EQ(tracker.assign(result).labels, expected.labels);
    EXPECT_EQ(tracker.get_assignment().costs, expected.costs);
  }
}

}  // namespace
}  // namespace coreset
