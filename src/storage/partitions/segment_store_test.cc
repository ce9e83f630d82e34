#include <spdlog/spdlog.h>

#include "storage/partitions/row_table.h"
#include "storage/partitions/test_fixture.h"

namespace coreset {
namespace {

using std::chrono::days;

class SegmentStoreTest : public testing::Test, public SiteFixture {};

TEST_F(SegmentStoreTest, PinIsDurableAndIdempotentUntilItIsReleased) {
  ingest_rows(make_rows(10, 1));
  const proto::SiteVersion version = pin_newest("job");
  disk.simulate_crash();
  ingest_rows(make_rows(10, 2), {.should_replace = true});
  runtime.unix_time += days(1);
  EXPECT_EQ(read_version(pin_exact("job", version)), make_rows(10, 1));
  EXPECT_THAT(find_files("pin"), testing::SizeIs(1));
  open_store().release_pin("job", "default");
  EXPECT_EQ(collect_garbage().collected_version_count, 1);
}

TEST_F(SegmentStoreTest, RepeatedPinKeepsOnlyTheLatestSelectionInAnyOrderOfArrival) {
  // In ascending order. The last epoch has a restored catalog, and therefore a lower version.
  const proto::SiteVersion first = ingest_rows(make_rows(10, 1)).version;
  const std::vector<std::pair<std::uint64_t, proto::SiteVersion>> requests = {
      {7, ingest_rows(make_rows(10, 2)).version}, {7, ingest_rows(make_rows(10, 3)).version}, {8, first}};
  std::vector<std::size_t> arrival_order = {0, 0, 1, 2};
  do {
    std::size_t latest_index = 0;
    for (const std::size_t index : arrival_order) {
      open_store().pin_version("job", "default", requests[index].second, requests[index].first);
      disk.simulate_crash();
      latest_index = std::max(latest_index, index);
      EXPECT_THAT(find_files("pin"), testing::SizeIs(1));
      EXPECT_EQ(open_store().list_versions("default").at(requests[latest_index].second.version() - 1).pin_count, 1);
    }
    open_store().release_pin("job", "default");
  } while (std::ranges::next_permutation(arrival_order).found);
}

TEST_F(SegmentStoreTest, PinOfARangeThatIsRepeatedAfterAnIngestReplacesTheFirst) {
  ingest_partition("01", make_rows(10, 1));
  pin_exact("job", select_partitions("01", "01"));
  ingest_partition("02", make_rows(10, 2));
  pin_exact("job", select_partitions("01", "01"));
  EXPECT_THAT(find_files("pin"), testing::SizeIs(1));
}

TEST_F(SegmentStoreTest, StoredPinsOfBothFormatsAreCountedAndReplaced) {
  const proto::SiteVersion version = ingest_rows(make_rows(10, 1)).version;
  const std::filesystem::path directory = find_files("manifest-").front().parent_path();
  for (const std::string prefix : {"pin1-00000001-1799384159638-", "pin2-7-5-00000001-1799384159638-"}) {
    disk.create_file(directory / (prefix + format_digest(compute_digest(std::string("job")))));
  }
  EXPECT_EQ(open_store().list_versions("default").at(0).pin_count, 2);
  open_store().pin_version("job", "default", version, 8);
  EXPECT_THAT(find_files("pin"), testing::SizeIs(1));
  EXPECT_THAT(find_files("pin2-8-1-00000001-"), testing::SizeIs(1));
}

TEST_F(SegmentStoreTest, PinReportsOnlyAcknowledgedVersions) {
  const proto::SiteVersion version = ingest_rows(make_rows(10, 1)).version;
  catalog.on_record = [] { throw Error(ErrorCode::kUnavailable, "coordinator is down"); };
  EXPECT_ERROR(ingest_rows(make_rows(10, 2)), ErrorCode::kUnavailable);
  EXPECT_EQ(open_store().pin_version("job", "default", version).version(), 1);
  catalog.on_record = nullptr;
  ingest_rows(make_rows(10, 2));
  disk.simulate_crash();
  EXPECT_EQ(open_store().pin_version("job", "default", version).version(), 2);
}

TEST_F(SegmentStoreTest, PinCostsOneSync) {
  ingest_rows(make_rows(10, 1));
  std::vector<FileOperation> operations;
  disk.set_fault_hook([&](FileOperation operation, const auto&) { operations.push_back(operation); });
  pin_newest("job");
  EXPECT_THAT(operations, testing::ElementsAre(FileOperation::kCreate, FileOperation::kSyncDirectory));
}

TEST_F(SegmentStoreTest, PinnedVersionIsKeptUntilRetentionEnds) {
  const proto::SiteVersion version_1 = ingest_rows(make_rows(10, 1)).version;
  const proto::SiteVersion version_2 = ingest_rows(make_rows(10, 2)).version;
  pin_newest("job");
  const proto::SiteVersion version_3 = ingest_rows(make_rows(10, 3)).version;
  const proto::SiteVersion version_4 = ingest_rows(make_rows(10, 4), {.should_replace = true}).version;
  EXPECT_ERROR(pin_exact("rerun", version_3), ErrorCode::kNotFound, "version=3 of dataset=\"default\" was garbage");

  runtime.unix_time += days(29);
  collect_garbage();
  EXPECT_EQ(read_version(version_2), concatenate_rows({make_rows(10, 1), make_rows(10, 2)}));
  pin_exact("rerun", version_1);

  runtime.unix_time += days(2);
  EXPECT_EQ(collect_garbage().expired_pin_count, 1);
  EXPECT_ERROR(open_snapshot(version_2), ErrorCode::kNotFound, "retention_days=30");
  EXPECT_EQ(read_version(version_1), make_rows(10, 1));

  runtime.unix_time += days(1000);
  collect_garbage();
  EXPECT_EQ(read_version(version_4), make_rows(10, 4));
  EXPECT_THAT(find_files(".rows"), testing::SizeIs(1));
  ingest_rows(make_rows(10, 5));
  EXPECT_THAT(find_files("data-"), testing::SizeIs(4));
}

TEST_F(SegmentStoreTest, OlderOrEmptyDiskIsRefusedUntilAccepted) {
  const MemoryFileSystem empty_disk = disk;
  ingest_rows(make_rows(10, 1));
  const MemoryFileSystem older_disk = disk;
  for (const MemoryFileSystem* restored_disk : {&older_disk, &empty_disk}) {
    const proto::SiteVersion lost = ingest_rows(make_rows(10, 2)).version;
    disk = *restored_disk;
    EXPECT_ERROR(pin_newest("job"), ErrorCode::kDataLoss, "site-accept");
    EXPECT_ERROR(open_snapshot(lost), ErrorCode::kDataLoss, "lacks recorded version");
    EXPECT_ERROR(ingest_rows(make_rows(10, 3)), ErrorCode::kDataLoss, "lacks recorded version");

    const proto::SiteVersion accepted = open_store().accept_state("default", registry);
    EXPECT_EQ(accepted.row_count(), restored_disk == &older_disk ? 10 : 0);
    for (std::uint64_t seed = 3; catalog.recorded->version() < lost.version(); ++seed) {
      ingest_rows(make_rows(10, seed));
    }
    EXPECT_EQ(pin_newest("job").version(), lost.version());
    EXPECT_ERROR(pin_exact("rerun", lost), ErrorCode::kDataLoss, "that version has");
  }
}

TEST_F(SegmentStoreTest, EveryDamagedManifestByteIsDetectedAndNothingIsCollected) {
  ingest_rows(make_rows(10, 1));
  const proto::SiteVersion version = ingest_rows(make_rows(10, 2)).version;
  const std::filesystem::path path = find_files("manifest-").back();
  for (std::size_t offset = 0; offset < read_whole_file(disk, path).size(); ++offset) {
    flip_bit(path, offset);
    EXPECT_ERROR(open_snapshot(version), ErrorCode::kDataLoss, path.string());
    EXPECT_ERROR(collect_garbage(), ErrorCode::kDataLoss, path.string());
    flip_bit(path, offset);
  }
  EXPECT_THAT(find_files(".rows"), testing::SizeIs(2));
}

TEST_F(SegmentStoreTest, RowsOfLostNewestManifestAreNotCollected) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    const proto::SiteVersion version = ingest_rows(make_rows(10, seed)).version;
    const Matrix expected = read_version(version);
    const std::filesystem::path path = find_files("manifest-").back();
    const std::string backup = read_whole_file(disk, path);
    disk.remove_file(path);
    if (version.version() == 1) {
      EXPECT_EQ(collect_garbage().removed_file_count, 0);
    } else {
      EXPECT_ERROR(collect_garbage(), ErrorCode::kDataLoss, "lacks recorded version=2");
    }
    EXPECT_ERROR(ingest_rows(make_rows(10, 9)), ErrorCode::kDataLoss, "lacks recorded version");
    disk.create_file(path)->write_at(0, backup);
    EXPECT_EQ(read_version(version), expected);
  }
}

TEST_F(SegmentStoreTest, CollectionWithoutTheRecordRemovesNothing) {
  ingest_rows(make_rows(10, 1));
  ingest_rows(make_rows(10, 2));
  disk.remove_file(find_files("manifest-").back());
  const auto fail_lookup = [](const std::string&, const std::string&) -> std::unique_ptr<VersionRegistry> {
    throw Error(ErrorCode::kUnavailable, "injected fault");
  };
  EXPECT_ERROR(open_store().collect_garbage(fail_lookup), ErrorCode::kUnavailable);
  EXPECT_THAT(find_files(".rows"), testing::SizeIs(2));
  open_store().accept_state("default", registry);
  collect_garbage();
  EXPECT_THAT(find_files(".rows"), testing::SizeIs(1));
}

TEST_F(SegmentStoreTest, MissingDamagedOrMisplacedIndexIsRebuiltAlsoDuringAJob) {
  ingest_rows(make_rows(3 * kSegmentRowCount, 1));
  const proto::SiteVersion version = ingest_rows(make_rows(3 * kSegmentRowCount, 2)).version;
  const std::vector<std::string> expected_index = read_whole_index(*open_snapshot(version));
  const Matrix expected_rows = read_version(version);
  const std::vector<std::filesystem::path> paths = find_files(".index");
  const std::string expected_file = read_whole_file(disk, paths[0]);
  std::vector<std::function<void()>> faults{
      [&] { disk.remove_file(paths[0]); }, [&] { disk.resize_file(paths[0], 0); },
      [&] { disk.resize_file(paths[0], 100); },
      [&] { disk.create_file(paths[0])->write_at(0, std::string(expected_file.size(), '\0')); },
      [&] { disk.create_file(paths[0])->write_at(0, read_whole_file(disk, paths[1])); }};
  for (std::size_t offset = expected_file.find('\n') + 1; offset < expected_file.size(); offset += 7) {
    faults.emplace_back([&, offset] { flip_bit(paths[0], offset); });
  }
  spdlog::set_level(spdlog::level::err);
  for (const std::function<void()>& inject_fault : faults) {
    const auto running_job = open_snapshot(version);
    ASSERT_THAT(running_job->list_segments(), testing::SizeIs(6));
    inject_fault();
    for (const auto& snapshot : {running_job, open_snapshot(version)}) {
      ASSERT_EQ(read_whole_index(*snapshot), expected_index);
      ASSERT_EQ(read_all_rows(*snapshot), expected_rows);
    }
    ASSERT_EQ(read_whole_file(disk, paths[0]), expected_file);
  }
}

TEST_F(SegmentStoreTest, RebuildSurvivesConcurrentCollection) {
  const proto::SiteVersion version = ingest_rows(make_rows(10, 1)).version;
  disk.remove_file(find_files(".index").at(0));
  disk.set_fault_hook([&](FileOperation operation, const auto&) {
    if (operation == FileOperation::kRename) {
      EXPECT_EQ(collect_garbage().removed_file_count, 1);
    }
  });
  EXPECT_EQ(read_version(version), make_rows(10, 1));
}

TEST_F(SegmentStoreTest, DamagedRowIsNeverReturnedOrIndexed) {
  const proto::SiteVersion version = ingest_rows(make_rows(100, 1)).version;
  const std::filesystem::path path = find_files(".rows").at(0);
  flip_bit(path, kRowFileDataOffset + 70 * kDimension * sizeof(float));
  EXPECT_ERROR(read_version(version), ErrorCode::kDataLoss, "rows 68 to 71 of row file " + path.string());
  EXPECT_ERROR(read_all_batches(*open_snapshot(version)), ErrorCode::kDataLoss, "rows 68 to 71");
  disk.remove_file(find_files(".index").at(0));
  EXPECT_ERROR(open_snapshot(version)->list_segments(), ErrorCode::kDataLoss, "rows 0 to 99");
  disk.remove_file(path);
  EXPECT_ERROR(open_snapshot(version)->list_segments(), ErrorCode::kDataLoss, "is missing");
}

TEST_F(SegmentStoreTest, ChangeToRegisteredRowIsDetected) {
  const Matrix rows = make_rows(200, 1);
  const proto::SiteVersion version =
      ingest_inputs({write_flat_input(disk, "/a.npy", rows)}, {.should_register = true}).version;
  EXPECT_THAT(find_files(".rows"), testing::IsEmpty());
  const auto running_job = open_snapshot(version);
  EXPECT_THAT(running_job->list_segments(), testing::SizeIs(4));

  const std::size_t last_byte = rows.get_view().get_values().size_bytes() - 1;
  flip_bit("/a.npy", last_byte);
  EXPECT_ERROR(read_all_rows(*running_job), ErrorCode::kDataLoss, "registered file /a.npy");
  EXPECT_ERROR(open_snapshot(version)->list_segments(), ErrorCode::kDataLoss, "registered file /a.npy");

  flip_bit("/a.npy", last_byte);
  EXPECT_EQ(read_version(version), rows);
  disk.resize_file("/a.npy", last_byte + 100);
  EXPECT_ERROR(open_snapshot(version)->list_segments(), ErrorCode::kDataLoss, "has changed");
}

TEST_F(SegmentStoreTest, ScatteredRowsSpanVersionsExtentsAndSegments) {
  ingest_inputs({write_flat_input(disk, "/a.npy", make_rows(1500, 2)), {.name = "b", .generator = "700"}},
                {.should_register = true});
  const auto snapshot = open_snapshot(ingest_rows(make_rows(900, 3)).version);
  const Matrix expected = concatenate_rows({make_rows(1500, 2), make_rows(700, 1), make_rows(900, 3)});
  RandomStream random{1};
  std::vector<std::uint64_t> row_indexes(2500);
  std::ranges::generate(row_indexes, [&] { return random.draw_index(expected.get_row_count()); });
  Matrix rows(row_indexes.size(), kDimension);
  EXPECT_ERROR(snapshot->read_rows(row_indexes, rows.get_mutable_view()), ErrorCode::kInvalidArgument, "ascending");

  std::ranges::sort(row_indexes);
  snapshot->read_rows(row_indexes, rows.get_mutable_view());
  for (std::size_t row = 0; row < row_indexes.size(); ++row) {
    ASSERT_TRUE(std::ranges::equal(rows.get_row(row), expected.get_row(row_indexes[row]))) << row;
  }
  row_indexes.back() = expected.get_row_count();
  EXPECT_ERROR(snapshot->read_rows(row_indexes, rows.get_mutable_view()), ErrorCode::kInvalidArgument, "3100");
}

TEST_F(SegmentStoreTest, IdsAreReadBackInOrderAndVerified) {
  const Matrix rows = make_rows(3, 1);
  ingest_inputs({make_input({.rows = rows, .batch_row_count = 2, .ids = {"a", "", "c\n"}})});
  const IngestInput other_ids = make_input({.rows = rows, .ids = {"d", "e", "f"}});
  const auto snapshot = open_snapshot(ingest_inputs({other_ids}).version);
  EXPECT_EQ(ingest_inputs({other_ids}).duplicate_version, 2);
  EXPECT_EQ(read_all_batches(*snapshot).rows, concatenate_rows({rows, rows}));
  EXPECT_THAT(read_all_batches(*snapshot).ids, testing::ElementsAre("a", "", "c\n", "d", "e", "f"));

  const std::filesystem::path path = find_files(".ids").at(0);
  for (std::size_t offset = 0; offset < read_whole_file(disk, path).size(); ++offset) {
    flip_bit(path, offset);
    EXPECT_ERROR(read_all_batches(*snapshot), ErrorCode::kDataLoss, path.string());
    flip_bit(path, offset);
  }
}

TEST_F(SegmentStoreTest, OlderEpochIsFencedAfterPowerLoss) {
  SegmentStore store = open_store();
  store.check_epoch(9);
  store.check_epoch(10);
  store.check_epoch(10);
  EXPECT_ERROR(store.check_epoch(9), ErrorCode::kFenced);
  disk.simulate_crash();
  EXPECT_ERROR(open_store().check_epoch(9), ErrorCode::kFenced, "expected at least 10");
}

}  // namespace
}  // namespace coreset
