#include "storage/partitions/row_table.h"
#include "storage/partitions/test_fixture.h"

namespace coreset {
namespace {

using std::chrono::days;

class SegmentStoreTest : public testing::Test, public SiteFixture {};

std::vector<std::string> read_all_ids(const Snapshot& snapshot, const Matrix& expected_rows) {
  std::vector<Matrix> batches;
  std::vector<std::string> ids;
  const std::unique_ptr<RowReader> reader = snapshot.open_reader();
  for (RowBatch batch; reader->read_batch(batch);) {
    batches.push_back(batch.rows);
    ids.append_range(batch.ids);
  }
  EXPECT_EQ(concatenate_rows(batches), expected_rows);
  return ids;
}

TEST_F(SegmentStoreTest, PinIsIdempotentAndExcludesLaterRows) {
  const auto pin = [&](const std::string& job_id) {
    return open_store().pin_version(job_id, "default", nullptr, false);
  };
  EXPECT_EQ(pin("before").version(), 0);
  ingest_rows(make_rows(10, 1));
  EXPECT_EQ(pin("between").version(), 1);
  ingest_rows(make_rows(10, 2));
  disk.simulate_crash();
  EXPECT_EQ(read_version(pin("before")).get_row_count(), 0);
  EXPECT_EQ(read_version(pin("between")), make_rows(10, 1));
  open_store().release_pin("between", "default");
  EXPECT_EQ(pin("between").version(), 2);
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
  EXPECT_THAT(find_files("data-"), testing::SizeIs(2));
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
    for (std::uint64_t seed = 3; registry.get_required()->version() < lost.version(); ++seed) {
      ingest_rows(make_rows(10, seed));
    }
    EXPECT_EQ(pin_newest("job").version(), lost.version());
    EXPECT_ERROR(pin_exact("rerun", lost), ErrorCode::kDataLoss, "that version has");
  }
}

TEST_F(SegmentStoreTest, EveryDamagedManifestByteIsDetectedAndNothingIsCollected) {
  ingest_rows(make_rows(10, 1));
  const proto::SiteVersion version = ingest_rows(make_rows(10, 2)).version;
  const std::filesystem::path path = find_files("manifest-").at(0);
  for (std::size_t offset = 0; offset < read_whole_file(disk, path).size(); ++offset) {
    flip_bit(path, offset);
    EXPECT_ERROR(open_snapshot(version), ErrorCode::kDataLoss, path.string());
    flip_bit(path, offset);
  }
  disk.remove_file(path);
  EXPECT_ERROR(collect_garbage(), ErrorCode::kDataLoss, "is missing");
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
  const auto fail_lookup = [](const std::string& /*dataset*/) -> std::optional<proto::SiteVersion> {
    throw Error(ErrorCode::kUnavailable, "injected fault");
  };
  EXPECT_ERROR(open_store().collect_garbage(fail_lookup), ErrorCode::kUnavailable);
  EXPECT_THAT(find_files(".rows"), testing::SizeIs(2));
  open_store().accept_state("default", registry);
  collect_garbage();
  EXPECT_THAT(find_files(".rows"), testing::SizeIs(1));
}

TEST_F(SegmentStoreTest, MissingDamagedOrMisplacedSketchFileIsRebuilt) {
  const proto::SiteVersion version = ingest_rows(make_rows(6 * kSegmentRowCount, 1)).version;
  const std::vector<std::filesystem::path> paths = find_files(".sketch");
  std::vector<std::string> expected;
  expected.reserve(paths.size());
  for (const auto& path : paths) expected.push_back(read_whole_file(disk, path));
  disk.remove_file(paths[0]);
  disk.resize_file(paths[1], 0);
  flip_bit(paths[2], 500);
  flip_bit(paths[3], expected[3].size() - 1);
  disk.create_file(paths[4])->write_at(0, expected[5]);

  EXPECT_THAT(open_snapshot(version)->get_sketches(), testing::SizeIs(6));
  for (std::size_t index = 0; index < paths.size(); ++index) {
    EXPECT_EQ(read_whole_file(disk, paths[index]), expected[index]) << index;
  }
}

TEST_F(SegmentStoreTest, RebuildSurvivesConcurrentCollection) {
  const proto::SiteVersion version = ingest_rows(make_rows(10, 1)).version;
  disk.remove_file(find_files(".sketch").at(0));
  disk.set_fault_hook([&](FileOperation operation, const auto&) {
    if (operation == FileOperation::kRename) {
      EXPECT_EQ(collect_garbage().removed_file_count, 1);
    }
  });
  EXPECT_EQ(read_version(version), make_rows(10, 1));
}

TEST_F(SegmentStoreTest, DamagedRowIsNeverReturnedOrSketched) {
  const proto::SiteVersion version = ingest_rows(make_rows(100, 1)).version;
  const std::filesystem::path path = find_files(".rows").at(0);
  flip_bit(path, kRowFileDataOffset + 70 * kDimension * sizeof(float));
  EXPECT_ERROR(read_version(version), ErrorCode::kDataLoss, "row 70 of row file " + path.string());
  EXPECT_ERROR(read_all_ids(*open_snapshot(version), {}), ErrorCode::kDataLoss, "row 70");
  disk.remove_file(find_files(".sketch").at(1));
  EXPECT_ERROR(open_snapshot(version)->get_sketches(), ErrorCode::kDataLoss, "rows 64 to 99");
  disk.remove_file(path);
  EXPECT_ERROR(open_snapshot(version)->get_sketches(), ErrorCode::kDataLoss, "is missing");
}

TEST_F(SegmentStoreTest, ChangeToUnsampledRegisteredRowIsDetected) {
  const Matrix rows = make_rows(200, 1);
  const proto::SiteVersion version =
      ingest_inputs({write_flat_input(disk, "/a.npy", rows)}, {.should_register = true}).version;
  EXPECT_THAT(find_files(".rows"), testing::IsEmpty());
  const auto running_job = open_snapshot(version);
  EXPECT_THAT(running_job->get_sketches(), testing::SizeIs(4));

  const std::size_t last_byte = rows.get_view().get_values().size_bytes() - 1;
  flip_bit("/a.npy", last_byte);
  Matrix first_row(1, kDimension);
  EXPECT_ERROR(running_job->read_rows(std::vector<std::uint64_t>{0}, first_row.get_mutable_view()),
               ErrorCode::kDataLoss, "registered file /a.npy");
  EXPECT_ERROR(open_snapshot(version)->get_sketches(), ErrorCode::kDataLoss, "registered file /a.npy");

  flip_bit("/a.npy", last_byte);
  EXPECT_EQ(read_version(version), rows);
  disk.resize_file("/a.npy", last_byte + 100);
  EXPECT_ERROR(open_snapshot(version)->get_sketches(), ErrorCode::kDataLoss, "has changed");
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
  EXPECT_THAT(read_all_ids(*snapshot, concatenate_rows({rows, rows})),
              testing::ElementsAre("a", "", "c\n", "d", "e", "f"));

  const std::filesystem::path path = find_files(".ids").at(0);
  for (std::size_t offset = 0; offset < read_whole_file(disk, path).size(); ++offset) {
    flip_bit(path, offset);
    EXPECT_ERROR(read_all_ids(*snapshot, {}), ErrorCode::kDataLoss, path.string());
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
