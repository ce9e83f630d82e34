#include <spdlog/spdlog.h>

#include "storage/partitions/object_files.h"
#include "storage/partitions/row_table.h"
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

class SegmentStoreTest : public testing::Test, public SiteFixture {};

TEST_F(SegmentStoreTest, PinWritesNothingAndAsksNothing) {
  const proto::SiteVersion version = ingest_rows(make_rows(10, 1)).version;
  disk.set_fault_hook([](FileOperation, const auto& path) { ADD_FAILURE() << path; });
  catalog->before_request = [](const auto&) { ADD_FAILURE(); };
  for (const proto::SiteVersion& selection : {version, proto::SiteVersion()}) {
    EXPECT_EQ(open_store().check_selection("default", selection, get_catalog_factory()).index(),
              catalog->log.get_committed_position().index());
  }
}

TEST_F(SegmentStoreTest, SelectionWithAnotherDigestIsRefused) {
  proto::SiteVersion version = ingest_rows(make_rows(10, 1)).version;
  version.set_digest(compute_digest("other"));
  EXPECT_ERROR(open_snapshot(version), ErrorCode::kUnavailable, "its partitions have digest=");
}

TEST_F(SegmentStoreTest, EveryDamagedHeaderByteIsDetectedAndARepeatedIngestRepairsIt) {
  const proto::SiteVersion version = ingest_rows(make_rows(10, 1)).version;
  const std::filesystem::path path = find_files(".header").at(0);
  for (std::size_t offset = 0; offset < read_whole_file(disk, path).size(); ++offset) {
    flip_bit(path, offset);
    EXPECT_ERROR(open_snapshot(version), ErrorCode::kUnavailable, "lacks the partitions with numbers 1,");
    EXPECT_EQ(collect_garbage().removed_file_count, 0);
    flip_bit(path, offset);
  }
  flip_bit(path, 0);
  EXPECT_TRUE(is_repetition(ingest_rows(make_rows(10, 1))));
  EXPECT_EQ(read_version(version), make_rows(10, 1));
  EXPECT_THAT(find_files(".rows"), testing::SizeIs(1));
}

TEST_F(SegmentStoreTest, DamagedOrMissingViewIsFetchedAgain) {
  const proto::SiteVersion version = ingest_rows(make_rows(10, 1)).version;
  const std::filesystem::path path = find_files("view").at(0);
  spdlog::set_level(spdlog::level::err);
  for (std::size_t offset = 0; offset < read_whole_file(disk, path).size(); ++offset) {
    flip_bit(path, offset);
    EXPECT_EQ(read_version(version), make_rows(10, 1));
    flip_bit(path, offset);
  }
  disk.remove_file(path);
  EXPECT_EQ(read_version(version), make_rows(10, 1));
  EXPECT_EQ(collect_garbage().removed_file_count, 0);
  EXPECT_THAT(find_files("view"), testing::ElementsAre(path));
}

TEST_F(SegmentStoreTest, ViewWithAnotherDimensionIsFetchedAgain) {
  const proto::SiteVersion version = ingest_rows(make_rows(10, 1)).version;
  const DatasetDirectory directory = open_store().list_directories().at(0);
  proto::SiteView view = read_view(directory).value_or(proto::SiteView());
  view.clear_schema();
  write_view(directory, view);
  EXPECT_EQ(read_version(version), make_rows(10, 1));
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

TEST_F(SegmentStoreTest, OnlyAnInterruptedIngestsObjectIsListedAsUncommitted) {
  ingest_rows(make_rows(10, 1));
  EXPECT_THAT(open_store().list_uncommitted_objects(), testing::IsEmpty());
  disk.create_file(open_store().list_directories().at(0).get_data_path(7, ".rows"));
  EXPECT_THAT(open_store().list_uncommitted_objects(), testing::ElementsAre(testing::Key(7)));
  collect_garbage();
  EXPECT_THAT(open_store().list_uncommitted_objects(), testing::IsEmpty());
}

TEST_F(SegmentStoreTest, RebuildSurvivesConcurrentCollection) {
  const proto::SiteVersion version = ingest_rows(make_rows(10, 1)).version;
  disk.remove_file(find_files(".index").at(0));
  disk.set_fault_hook([&](FileOperation operation, const auto& path) {
    if (operation == FileOperation::kRename && path.filename() != kTemporaryViewFileName) {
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
  EXPECT_TRUE(is_repetition(ingest_inputs({other_ids})));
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
