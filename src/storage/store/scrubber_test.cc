#include "storage/store/scrubber.h"

#include "catalog/copies/copy_count.h"
#include "catalog/copies/copy_entries.h"
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

using testing::HasSubstr;

// One registered partition, in a dataset with copies.
class ScrubberTest : public testing::Test, protected SiteFixture {
 protected:
  ScrubberTest() {
    proto::CopySettings settings;
    settings.set_copy_count(2);
    settings.set_mib_per_second(1e9);
    catalog->leader->commit_entry([&](const auto& state) { return plan_copy_settings(state, "default", settings); });
    ingest_partitions({{"day", {write_flat_input(disk, "/rows", make_rows(10, 1))}}}, {.should_register = true});
  }

  [[nodiscard]] bool has_undamaged_copy() const {
    const auto state = catalog->leader->read_state();
    return find_undamaged_copy(state->find_site("default", "a")->partitions.front(), "a") != nullptr;
  }

  SegmentStore store_ = open_store();
  Scrubber scrubber_{store_, runtime, get_catalog_factory()};
};

TEST_F(ScrubberTest, ReportsAChangedRegisteredFileWhileAnIngestHoldsTheLock) {
  scrubber_.scan_disk();
  EXPECT_TRUE(has_undamaged_copy());
  const std::unique_ptr<FileLock> lock = store_.locate_dataset("default").directory.try_lock_writer();
  flip_bit("/rows", 5);
  scrubber_.scan_disk();
  EXPECT_FALSE(has_undamaged_copy());
  EXPECT_EQ(scrubber_.get_error(), "");
}

TEST_F(ScrubberTest, HasAnErrorBeforeItsFirstScanAndUntilTheCatalogKnowsTheDamage) {
  EXPECT_THAT(scrubber_.get_error(), HasSubstr("not yet scanned"));
  disk.remove_file("/rows");
  catalog->before_request = [](const auto& /*request*/) { throw Error(ErrorCode::kUnavailable, "no leader"); };
  scrubber_.scan_disk();
  EXPECT_THAT(scrubber_.get_error(), HasSubstr("no leader"));
  catalog->before_request = nullptr;
  scrubber_.scan_disk();
  EXPECT_EQ(scrubber_.get_error(), "");
  EXPECT_FALSE(has_undamaged_copy());
}

TEST_F(ScrubberTest, HasAnErrorWhileAScanMakesNoProgress) {
  scrubber_.scan_disk();
  runtime.unix_time += std::chrono::hours(1);
  EXPECT_EQ(scrubber_.get_error(), "");
  disk.remove_file("/rows");
  std::string stall_error;
  catalog->before_request = [&](const auto& /*request*/) {
    if (!stall_error.empty()) return;
    EXPECT_EQ(scrubber_.get_error(), "");
    runtime.unix_time += std::chrono::hours(1);
    stall_error = scrubber_.get_error();
  };
  scrubber_.scan_disk();
  EXPECT_THAT(stall_error, HasSubstr("no progress"));
  EXPECT_EQ(scrubber_.get_error(), "");
}

}  // namespace
}  // namespace coreset
