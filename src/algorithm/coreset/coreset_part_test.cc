#include "algorithm/coreset/coreset_part.h"

#include <gtest/gtest.h>

#include <ranges>

#include "algorithm/coreset/coreset_plan.h"
#include "base/error.h"
#include "base/random.h"

namespace coreset {
namespace {

constexpr std::size_t kDimension = 96;

proto::RegionHeader make_header(std::size_t anchor_count) {
  proto::RegionHeader header;
  header.set_format_version(kRegionFormatVersion);
  header.set_dimension(kDimension);
  *header.mutable_anchors() =
      encode_anchors(Matrix(anchor_count, kDimension, 1.0F / anchor_count), std::vector<float>(anchor_count));
  return header;
}

// A row's values and precision depend only on its number.
PartRows make_part(std::uint64_t first_number, std::size_t row_count, std::size_t anchor_count) {
  const RowQuantizer quantizer(kDimension, 0);
  Matrix rows(row_count, kDimension);
  std::vector<RowPrecision> precisions;
  PartRows part;
  for (std::size_t row = 0; row < row_count; ++row) {
    RandomStream random{first_number + row};
    for (float& value : rows.get_row(row)) value = static_cast<float>(random.draw_normal());
    precisions.push_back(quantizer.choose_precision(static_cast<std::uint16_t>(random.draw_bits()), 1));
    part.attributes.labels.push_back(random.draw_index(anchor_count));
    part.attributes.weights.push_back(1 << random.draw_index(4));
    part.attributes.strata.push_back(random.draw_index(2));
  }
  part.rows = quantizer.quantize_rows(rows, precisions);
  part.sort_rows();
  return part;
}

TEST(CoresetPartTest, CachedRowsSaveTheirBytesAndLeaveNoTrace) {
  const PartRows cached = make_part(0, 2000, 3);
  const std::array parts{make_part(100, 1000, 7), make_part(0, 0, 7), make_part(1100, 1000, 7)};
  const PartCodec codec(make_header(7));

  const proto::PartsReply full_reply = codec.encode_parts(parts, {});
  const proto::PartsReply reply = codec.encode_parts(parts, cached.hashes);

  EXPECT_EQ(reply.parts(0).reused_row_count(), 1000);
  EXPECT_EQ(reply.parts(2).reused_row_count(), 900);
  EXPECT_LT(reply.ByteSizeLong(), full_reply.ByteSizeLong() / 20 + 3000);
  for (const auto& stored : {codec.complete_parts(full_reply, {}), codec.complete_parts(reply, cached.rows)}) {
    ASSERT_EQ(stored.size(), parts.size());
    for (const auto [encoded, part] : std::views::zip(stored, parts)) {
      const PartRows decoded = codec.decode_part(encoded);
      EXPECT_TRUE(decoded.rows == part.rows);
      EXPECT_TRUE(decoded.attributes == part.attributes);
      RowAttributes attributes = decode_attributes(encoded.attributes(), 7);
      attributes.sort_rows();
      EXPECT_TRUE(attributes == part.attributes);
    }
  }
}

TEST(CoresetPartTest, EqualRowsMatchOneCachedRowEach) {
  const PartRows cached = make_part(0, 1, 1);
  PartRows part = cached;
  part.rows.append_rows(cached.rows);
  part.attributes = {{0, 0}, {5, 3}, {0, 0}};
  part.sort_rows();
  const PartCodec codec(make_header(1));

  const proto::PartsReply reply = codec.encode_parts({&part, 1}, cached.hashes);

  EXPECT_EQ(reply.parts(0).reused_row_count(), 1);
  EXPECT_EQ(codec.decode_part(codec.complete_parts(reply, cached.rows).front()).attributes.weights,
            std::vector<double>({3, 5}));
}

TEST(CoresetPartTest, OtherCachedRowsFailTheDigest) {
  const PartRows part = make_part(0, 50, 2);
  const PartCodec codec(make_header(2));

  const auto stored = codec.complete_parts(codec.encode_parts({&part, 1}, part.hashes), make_part(1, 50, 2).rows);

  EXPECT_THROW(std::ignore = codec.decode_part(stored.front()), Error);
}

TEST(CoresetPartTest, EveryDitherSeedBelongsToTheRangeOfItsPart) {
  proto::PartLayout layout;
  layout.set_priority_part_count(2);
  for (const std::uint32_t count : {3, 16}) {
    layout.set_ordinary_part_count(count);
    for (const bool is_priority : {false, true}) {
      for (std::uint32_t seed = 0; seed <= UINT16_MAX; ++seed) {
        const std::size_t index = get_part_index(layout, is_priority, seed);
        const PartRange range = get_part_range(layout, index);
        ASSERT_TRUE(index < get_part_count(layout) && range.contains(seed) && range.is_priority == is_priority) << seed;
      }
    }
  }
}

TEST(CoresetPartTest, SmallSlicesHaveFewRangesAndLargeOnesStayWithinTheRowLimit) {
  const auto count_ranges = [](std::uint64_t row_count, std::size_t slice_count) {
    proto::CoresetPlan plan;
    plan.set_expected_row_count(row_count);
    const std::vector shares(slice_count, 1 / static_cast<double>(slice_count));
    return choose_layout(JobPlan(JobShape{.dimension = 256, .k = 1}), plan, shares).ordinary_part_count();
  };

  EXPECT_EQ(count_ranges(2'000, 28), 1);
  EXPECT_EQ(count_ranges(50'000, 28), 3);
  EXPECT_EQ(count_ranges(500'000, 28), 8);
  EXPECT_EQ(count_ranges(500'000, 1), 16);
}

}  // namespace
}  // namespace coreset
