#include "coordinator/results/row_cache.h"

#include <gmock/gmock.h>

#include <ranges>

#include "coordinator/testing/memory_job_context.h"

namespace coreset {
namespace {

using testing::ElementsAre;

// The earlier job has the slices a, b and c, each with two ordinary parts of 10 rows. A part's digest is its number.
class RowCacheTest : public testing::Test {
 protected:
  RowCacheTest() {
    proto::PartIndex index;
    for (const char* digest : {"a", "b", "c"}) index.add_slice_digests(digest);
    index.mutable_layout()->set_priority_part_count(1);
    index.mutable_layout()->set_ordinary_part_count(2);
    blobs.store_blob(get_index_key(0, "east"), index.SerializeAsString());
    for (std::size_t number = 0; number < 9; ++number) {
      proto::EncodedPart part;
      part.mutable_attributes()->set_row_count(10);
      part.set_digest(number);
      blobs.store_blob(RegionKeys("east", index).get_part_key(number / 3, number % 3), part.SerializeAsString());
    }
    cache.add_job(blobs, kMaxAttemptCount);
  }

  std::vector<std::uint64_t> find_digests(const RowCache::Query& query, std::uint64_t max_row_count = 100) {
    const RowCache::CachedParts cached = cache.find_parts({&query, 1}, max_row_count);
    return {std::from_range, cached.parts | std::views::transform(&proto::EncodedPart::digest)};
  }

  MemoryJobContext blobs;
  RowCache cache{"east", 1, {"b", "changed"}};
};

TEST_F(RowCacheTest, UnchangedSliceGetsOnlyItsOwnPartsOfOverlappingRanges) {
  EXPECT_THAT(find_digests({"b", {false, 0.5, 0.75}}), ElementsAre(5));
  EXPECT_THAT(find_digests({"b", {.is_priority = true}}), ElementsAre(3));
}

TEST_F(RowCacheTest, ChangedSliceGetsTheSlicesThatAreGoneUnlessTheyAreTooLarge) {
  EXPECT_THAT(find_digests({"changed", {false, 0, 0.5}}), ElementsAre(1, 7));
  EXPECT_THAT(find_digests({"changed", {false, 0, 0.5}}, 19), ElementsAre());
}

}  // namespace
}  // namespace coreset
