// Named partitions, drops and purges.
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class PartitionTest : public testing::Test, public SiteFixture {};

PartitionInput make_day(std::uint64_t day) {
  return {fmt::format("{:02}", day),
          {make_input({.rows = make_rows(1, day), .ids = {fmt::format("shopper-{}", day)}})}};
}

TEST_F(PartitionTest, DigestAndIndexDependOnTheSelectedPartitionsAndNotOnTheirHistory) {
  ingest_partition("c", make_rows(70, 3));
  ingest_partition("b", make_rows(5, 9));
  ingest_partition("a", make_rows(10, 1));
  ingest_partition("d", make_rows(10, 4));
  ingest_partition("b", make_rows(100, 2));
  SiteFixture other;
  const proto::SiteVersion version = other
                                         .ingest_partitions({{"c", {make_input({.rows = make_rows(70, 3)})}},
                                                             {"b", {make_input({.rows = make_rows(100, 2)})}}})
                                         .version;
  const proto::SiteVersion selection = select_partitions("b", "c");
  EXPECT_EQ(selection.digest(), version.digest());
  EXPECT_EQ(read_version(selection), concatenate_rows({make_rows(100, 2), make_rows(70, 3)}));
  EXPECT_EQ(read_whole_index(*open_snapshot(selection)), read_whole_index(*other.open_snapshot(version)));
}

TEST_F(PartitionTest, SlidingWindowWithEveryNightPinnedStoresEachDayOnce) {
  constexpr std::uint64_t kDayCount = 28;
  ingest_partitions({std::from_range, std::views::iota(0UL, kDayCount) | std::views::transform(make_day)});
  const proto::SiteVersion first_night = pin_newest("0");
  for (std::uint64_t night = 1; night < kDayCount; ++night) {
    ingest_partitions({make_day(kDayCount + night - 1)});
    drop_partitions({make_day(night - 1).name});
    EXPECT_EQ(pin_newest(std::to_string(night)).row_count(), kDayCount);
  }
  EXPECT_THAT(find_files(".rows"), SizeIs(2 * kDayCount - 1));
  EXPECT_EQ(read_all_batches(*open_snapshot(first_night)).ids.front(), "shopper-0");
  for (std::uint64_t night = 0; night < kDayCount; ++night) release_job(std::to_string(night));
  collect_garbage();
  EXPECT_THAT(find_files(".rows"), SizeIs(kDayCount));
}

TEST_F(PartitionTest, OnlyNewAndChangedFilesAreRead) {
  std::vector<PartitionInput> partitions{{"1", {write_flat_input(disk, "/1.npy", make_rows(10, 1))}},
                                         {"2", {write_flat_input(disk, "/2.npy", make_rows(20, 2))}},
                                         {"3", {{.name = "3.synthetic", .generator = "40"}}}};
  std::atomic<std::uint64_t> read_row_count = 0;
  std::mutex mutex;
  IngestOptions options{.skips_unchanged_files = true, .report_progress = [&](std::uint64_t row_count, std::uint64_t) {
                          const std::scoped_lock lock(mutex);
                          read_row_count = std::max(read_row_count.load(), row_count);
                        }};
  const auto ingest_again = [&] {
    read_row_count = 0;
    return list_names(ingest_partitions(partitions, options).outcome.added_partitions());
  };
  EXPECT_THAT(ingest_again(), ElementsAre("1", "2", "3"));
  pin_newest("job");
  write_flat_input(disk, "/1.npy", make_rows(10, 1));
  EXPECT_THAT(ingest_again(), IsEmpty());
  EXPECT_EQ(read_row_count, 10);
  release_job("job");
  EXPECT_THAT(ingest_again(), IsEmpty());
  EXPECT_THAT(find_files(".rows"), SizeIs(2));
  EXPECT_EQ(read_row_count, 0);

  partitions[1].inputs = {write_flat_input(disk, "/2.npy", make_rows(20, 5))};
  partitions[2].inputs[0].generator = "41";
  EXPECT_THAT(ingest_again(), ElementsAre("2", "3"));
  EXPECT_EQ(read_row_count, 61);
  options.should_register = true;
  EXPECT_THAT(ingest_again(), IsEmpty());
  EXPECT_THAT(find_files(".rows"), IsEmpty());
  EXPECT_EQ(read_version(pin_newest("next")), concatenate_rows({make_rows(10, 1), make_rows(20, 5), make_rows(41, 1)}));
}

TEST_F(PartitionTest, RefusedRequestsChangeNothing) {
  const IngestInput file = write_flat_input(disk, "/a.npy", make_rows(10, 1));
  ingest_partitions({{"a", {file}}});
  ingest_rows(make_rows(10, 2));
  const auto expected_files = read_stored_files();
  EXPECT_ERROR(ingest_partitions({{"b", {file}}}), ErrorCode::kConflict, "already in partition=a");
  EXPECT_ERROR(ingest_partition("b", make_rows(10, 2)), ErrorCode::kConflict, "already in partition=+00000001");
  EXPECT_ERROR(ingest_partitions({{"a", {}}}), ErrorCode::kInvalidArgument, "--allow-empty");
  EXPECT_ERROR(ingest_partitions({{"b", {}}, {"b", {}}}), ErrorCode::kInvalidArgument, "named twice");
  EXPECT_ERROR(ingest_partitions({{"+1", {}}}), ErrorCode::kInvalidArgument, "unnamed");
  EXPECT_ERROR(drop_partitions({"a", "typo"}), ErrorCode::kNotFound, "typo");
  EXPECT_EQ(read_stored_files(), expected_files);
  EXPECT_EQ(ingest_partition("equal rows", make_rows(10, 1)).version.row_count(), 30);
  EXPECT_EQ(ingest_partitions({{"empty", {}}}).version.partition_count(), 4);
}

TEST_F(PartitionTest, IngestingADamagedPartitionAgainRepairsPinnedVersions) {
  ingest_partition("a", make_rows(100, 1));
  const proto::SiteVersion version = pin_newest("job");
  flip_bit(find_files(".rows").at(0), 5000);
  EXPECT_EQ(ingest_partition("a", make_rows(100, 1)).stored_row_count, 100);
  EXPECT_EQ(read_version(version), make_rows(100, 1));
}

TEST_F(PartitionTest, PurgeErasesPinnedRowsIdsAndLabelsAndKeepsTheOthers) {
  ingest_partitions({make_day(1), make_day(2)});
  const proto::SiteVersion both_days = pin_newest("both");
  const proto::SiteVersion second_day = pin_exact("second", select_partitions("02", ""));
  write_labels("both", both_days);
  write_labels("second", second_day);
  const auto running_job = open_snapshot(both_days);
  EXPECT_THAT(list_names(drop_partitions({"01"}).outcome.removed_partitions()), ElementsAre("01"));
  EXPECT_TRUE(has_stored_bytes("shopper-1"));

  EXPECT_EQ(drop_partitions({"01"}, true).version.version(), 3);
  disk.simulate_crash();
  EXPECT_FALSE(has_stored_bytes("shopper-1"));
  EXPECT_FALSE(has_stored_bytes(view_bytes(make_rows(1, 1).get_row(0))));
  EXPECT_ERROR(pin_exact("rerun", both_days), ErrorCode::kNotFound, "was purged");
  EXPECT_ERROR(running_job->check_not_purged(), ErrorCode::kNotFound, "partition=01");
  EXPECT_EQ(read_version(second_day), make_rows(1, 2));
  EXPECT_THAT(open_store().locate_labels().list_job_digests(), SizeIs(1));

  EXPECT_ERROR(ingest_partitions({make_day(1)}, {.key = "new"}), ErrorCode::kConflict, "--if-version 3");
  EXPECT_FALSE(has_stored_bytes("shopper-1"));
  const auto version = ingest_partitions({make_day(1)}, {.key = "new", .if_version = 3}).version;
  EXPECT_THAT(read_all_batches(*open_snapshot(version)).ids, ElementsAre("shopper-1", "shopper-2"));
}

TEST_F(PartitionTest, StoreOfAnotherSiteIsRejected) {
  const proto::SiteVersion version = ingest_rows(make_rows(10, 1)).version;
  site_name = "c";
  EXPECT_ERROR(open_snapshot(version), ErrorCode::kDataLoss, "belongs to site=a");
  EXPECT_ERROR(pin_newest("job"), ErrorCode::kDataLoss, "belongs to site=a");
  EXPECT_ERROR(ingest_rows(make_rows(10, 2)), ErrorCode::kDataLoss, "belongs to site=a");
  EXPECT_ERROR(accept_disk(), ErrorCode::kDataLoss, "belongs to site=a");
}

TEST_F(PartitionTest, DropAndPurgeSucceedOnAFullDisk) {
  ingest_partition("empty", Matrix(0, kDimension));
  for (std::uint64_t day = 1; day <= 3; ++day) ingest_partition(std::to_string(day), make_rows(100, day));
  fill_disk();
  EXPECT_ERROR(ingest_partition("4", make_rows(1, 4)), ErrorCode::kResourceExhausted);
  drop_partitions({"3"});
  EXPECT_THAT(find_files(".rows"), SizeIs(2));
  EXPECT_THAT(find_files(".index"), SizeIs(2));
  fill_disk();
  drop_partitions({"2"}, true);
  EXPECT_THAT(find_files(".rows"), SizeIs(1));
  // Not even the view can be written.
  disk.set_capacity(0);
  drop_partitions({"empty"}, true);
  EXPECT_THAT(find_files(".header"), SizeIs(1));
  EXPECT_FALSE(catalog->leader->read_state()->find_site("default", "a")->holders.at("a").has_pending_purge());
  disk.set_capacity();
  EXPECT_EQ(read_version(pin_newest("job")), make_rows(100, 1));
}

}  // namespace
}  // namespace coreset
