#include <cmath>
#include <limits>

#include "base/parallel.h"
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

class IngestTest : public testing::Test, public SiteFixture {};

TEST_F(IngestTest, AppendKeepsEarlierRowsAndReplaceDropsThem) {
  Matrix first = make_rows(150, 1);
  first.get_row(7)[3] = -9;
  const proto::SiteVersion version_1 = ingest_rows(first).version;
  const proto::SiteVersion version_2 = ingest_rows(make_rows(30, 2)).version;
  EXPECT_EQ(read_version(version_1), first);
  EXPECT_EQ(read_version(version_2), concatenate_rows({first, make_rows(30, 2)}));
  EXPECT_EQ(version_2.max_magnitude(), 9);

  const proto::SiteVersion version_3 = ingest_rows(make_rows(5, 3), {.should_replace = true}).version;
  EXPECT_EQ(read_version(version_3), make_rows(5, 3));
  EXPECT_LE(version_3.max_magnitude(), 0.5);
  EXPECT_EQ(version_3.store_id(), version_1.store_id());
  EXPECT_EQ(select_partitions().digest(), version_3.digest());
}

TEST_F(IngestTest, DigestAndIndexDoNotDependOnFormatBatchingThreadsOrStorage) {
  const Matrix rows = make_rows(200, 1);
  const proto::SiteVersion version = ingest_rows(rows).version;
  const std::vector<std::string> expected = read_whole_index(*open_snapshot(version));
  ASSERT_EQ(expected.size(), 4);

  const Matrix head(rows.get_view().slice_rows(0, 70));
  const Matrix tail(rows.get_view().slice_rows(70, 130));
  for (const bool should_register : {false, true}) {
    set_thread_count(should_register ? 1 : 0);
    for (int layout = 0; layout < 6; ++layout) {
      SiteFixture site;
      const std::vector<std::vector<IngestInput>> inputs{
          {make_input({.rows = rows, .batch_row_count = 1})},
          {write_flat_input(site.disk, "/a.npy", rows)},
          {site.write_table("/a.parquet", {.rows = head}), site.write_table("/b.parquet", {.rows = tail})},
          {write_flat_input(site.disk, "/a.fvecs", rows, 4)},
          {write_flat_input(site.disk, "/b.npy", head), make_input({.rows = tail})},
          {{.name = "a.synthetic", .generator = "70"}, write_flat_input(site.disk, "/c.npy", tail)}};
      const IngestReport report = site.ingest_inputs(inputs[layout], {.should_register = should_register});
      EXPECT_EQ(report.version.digest(), version.digest()) << layout;
      EXPECT_EQ(read_whole_index(*site.open_snapshot(version)), expected) << layout;
      EXPECT_EQ(site.read_version(report.version), rows) << layout;
    }
  }
  set_thread_count(0);
}

TEST_F(IngestTest, GeneratedRowsStoreOnlyTheirIndex) {
  const IngestReport report = ingest_inputs({{.name = "a.synthetic", .generator = std::to_string(kSegmentRowCount)}});
  EXPECT_EQ(read_version(report.version), make_rows(kSegmentRowCount, 1));
  EXPECT_THAT(find_files("data-"), testing::ElementsAre(find_files(".header").at(0), find_files(".index").at(0)));
}

TEST_F(IngestTest, CopiedRowsOutliveTheInputFile) {
  const IngestReport report = ingest_inputs({write_flat_input(disk, "/a.npy", make_rows(100, 1))});
  disk.remove_file("/a.npy");
  EXPECT_EQ(report.registered_row_count, 0);
  EXPECT_EQ(read_version(report.version), make_rows(100, 1));
}

TEST_F(IngestTest, RefusedInputChangesNothingStored) {
  ingest_inputs({make_input({.rows = make_rows(100, 1), .feature_names = {"x", "y"}})});
  const auto expected_files = read_stored_files();
  const IngestInput valid = make_input({.rows = make_rows(100, 2)});

  Matrix invalid = make_rows(300, 3);
  invalid.get_row(130)[4] = std::numeric_limits<float>::infinity();
  invalid.get_row(290)[0] = std::nanf("");
  EXPECT_ERROR(ingest_inputs({valid, write_flat_input(disk, "/bad.npy", invalid)}), ErrorCode::kInvalidArgument,
               "/bad.npy: row 130, column 4 is inf");
  EXPECT_ERROR(ingest_rows(make_rows(10, 4, 3)), ErrorCode::kInvalidArgument, "dimension=3, expected 20");
  EXPECT_ERROR(ingest_rows(make_rows(10, 4, 3), {.should_replace = true}), ErrorCode::kInvalidArgument, "dimension=3");
  EXPECT_ERROR(ingest_inputs({make_input({.rows = make_rows(1, 5), .weights = {2}})}), ErrorCode::kInvalidArgument,
               "weight column");
  EXPECT_ERROR(ingest_inputs({valid}, {.should_purge = true}), ErrorCode::kInvalidArgument, "--purge needs");
  EXPECT_ERROR(ingest_inputs({make_input({.rows = make_rows(1, 5), .ids = {"a"}})}), ErrorCode::kInvalidArgument,
               "ID column");
  EXPECT_ERROR(ingest_inputs({make_input({.rows = make_rows(1, 5), .feature_names = {"y", "x"}})}),
               ErrorCode::kInvalidArgument, R"(column 0 is "y", expected "x")");
  const std::stop_source stop_source;
  const auto request_stop = [&](std::uint64_t, std::uint64_t) { stop_source.request_stop(); };
  EXPECT_ERROR(ingest_inputs({valid}, {.stop_token = stop_source.get_token(), .report_progress = request_stop}),
               ErrorCode::kCancelled);
  const auto modify_input = [&](std::uint64_t, std::uint64_t) { flip_bit("/changing.npy", 0); };
  EXPECT_ERROR(
      ingest_inputs({write_flat_input(disk, "/changing.npy", make_rows(9, 6))}, {.report_progress = modify_input}),
      ErrorCode::kInvalidArgument, "changed while it was read");
  EXPECT_ERROR(ingest_inputs({valid}, {.if_version = 7}), ErrorCode::kConflict, "--if-version is 7");

  EXPECT_EQ(read_stored_files(), expected_files);
  EXPECT_EQ(select_partitions().version(), 1);
}

TEST_F(IngestTest, FullDiskIsRefusedAndLeavesNoFiles) {
  ingest_rows(make_rows(100, 1));
  const auto expected_files = read_stored_files();
  disk.set_capacity(80'000);
  EXPECT_ERROR(ingest_rows(make_rows(1000, 2)), ErrorCode::kResourceExhausted);
  EXPECT_EQ(read_stored_files(), expected_files);
  disk.set_capacity(0);
  EXPECT_ERROR(open_store().allocate_scratch(std::size_t{1} << 30), ErrorCode::kResourceExhausted);
  EXPECT_EQ(read_version(pin_newest("job")), make_rows(100, 1));
}

TEST_F(IngestTest, RegisteredFileThatWasNeverSyncedSurvivesPowerLoss) {
  create_durable_directory(disk, "/export");
  const Matrix rows = make_rows(100, 1);
  const IngestReport report =
      ingest_inputs({write_flat_input(disk, "/export/rows.npy", rows)}, {.should_register = true});
  disk.simulate_crash();
  EXPECT_EQ(read_version(report.version), rows);
}

TEST_F(IngestTest, IdenticalContentIsSkippedUnlessItHasANewKey) {
  const Matrix rows = make_rows(100, 1);
  ingest_rows(rows);
  ingest_rows(make_rows(10, 2));
  const IngestReport repeated = ingest_inputs({make_input({.rows = Matrix(rows.get_view().slice_rows(0, 40))}),
                                               make_input({.rows = Matrix(rows.get_view().slice_rows(40, 60))})});
  EXPECT_TRUE(is_repetition(repeated));
  EXPECT_EQ(repeated.version.row_count(), 110);

  EXPECT_EQ(ingest_rows(rows, {.key = "again"}).version.row_count(), 210);
  EXPECT_TRUE(is_repetition(ingest_rows(rows, {.key = "again"})));
  EXPECT_ERROR(ingest_rows(make_rows(100, 3), {.key = "again"}), ErrorCode::kConflict, "was used before");
  EXPECT_ERROR(ingest_rows(rows, {.should_replace = true, .key = "again"}), ErrorCode::kConflict, "was used before");
  EXPECT_THAT(find_files(".rows"), testing::SizeIs(3));
}

TEST_F(IngestTest, MixtureOfOldAndNewFilesIsRefused) {
  const IngestInput monday = make_input({.rows = make_rows(70, 1)}, "monday.csv");
  const IngestInput tuesday = make_input({.rows = make_rows(70, 2)}, "tuesday.csv");
  ingest_inputs({monday});
  EXPECT_ERROR(ingest_inputs({tuesday, monday}), ErrorCode::kConflict, "tuesday.csv is new, but monday.csv");
  ingest_inputs({tuesday});
  EXPECT_TRUE(is_repetition(ingest_inputs({tuesday, monday})));
}

TEST_F(IngestTest, EmptyInputIsAVersionButReplacesRowsOnlyOnRequest) {
  EXPECT_EQ(ingest_rows(Matrix()).version.version(), 1);
  EXPECT_EQ(read_version(pin_newest("job")).get_row_count(), 0);
  ingest_rows(make_rows(3, 1));
  EXPECT_EQ(ingest_rows(Matrix()).version.version(), 2);
  EXPECT_ERROR(ingest_rows(Matrix(), {.should_replace = true}), ErrorCode::kInvalidArgument, "--allow-empty");
  const proto::SiteVersion emptied =
      ingest_rows(Matrix(), {.should_replace = true, .allows_empty_replacement = true}).version;
  EXPECT_EQ(emptied.row_count(), 0);
  EXPECT_THAT(open_snapshot(emptied)->list_segments(), testing::IsEmpty());
  EXPECT_EQ(read_version(ingest_rows(make_rows(3, 2)).version), make_rows(3, 2));
}

TEST_F(IngestTest, DatasetNamesAreNeverPaths) {
  const std::vector<std::string> datasets{"..", "../../escape", "/etc/passwd", "A", "a", std::string(1000, 'z')};
  for (std::size_t index = 0; index < datasets.size(); ++index) {
    EXPECT_EQ(ingest_rows(make_rows(index + 1, 1), {.dataset = datasets[index]}).version.row_count(), index + 1);
  }
  EXPECT_THAT(open_store().list_directories(), testing::SizeIs(datasets.size()));
  EXPECT_THAT(disk.list_directory("/"), testing::ElementsAre("data"));
  EXPECT_THAT(disk.list_directory("/data"), testing::ElementsAre("site"));
}

TEST_F(IngestTest, IdTypeAndVectorColumnMustMatchTheOtherRows) {
  MockFile file{.rows = make_rows(1, 1), .ids = {"7"}, .id_type = IdType::kInteger, .vector_column = "embedding"};
  ingest_inputs({make_input(file)});
  EXPECT_EQ(open_catalog()->send_request({}).schema().id_type(), 1);
  EXPECT_EQ(open_catalog()->send_request({}).schema().vector_column(), "embedding");
  file.vector_column = "other";
  EXPECT_ERROR(ingest_inputs({make_input(file)}), ErrorCode::kInvalidArgument, R"("other", expected "embedding")");
  file.id_type = IdType::kString;
  EXPECT_ERROR(ingest_inputs({make_input(file)}), ErrorCode::kInvalidArgument, "expected an integer ID column");
  EXPECT_ERROR(ingest_partitions({{"1", {make_input(file)}}, {"2", {make_input({.rows = make_rows(1, 2)})}}},
                                 {.should_replace = true}),
               ErrorCode::kInvalidArgument, "partition=2: it has no ID column");
}

TEST_F(IngestTest, PinProceedsWhileAnIngestRuns) {
  ingest_rows(make_rows(100, 1));
  catalog->before_request = [&](const proto::CatalogRequest& request) {
    if (!request.has_command()) return;
    EXPECT_EQ(read_version(pin_newest("job")), make_rows(100, 1));
    EXPECT_FALSE(open_store().try_synchronize_dataset("default", *open_catalog()));
  };
  EXPECT_EQ(read_version(ingest_rows(make_rows(100, 2)).version).get_row_count(), 200);
  EXPECT_EQ(pin_newest("job").version(), 2);
}

TEST_F(IngestTest, ConcurrentIngestsAddEachContentOnce) {
  run_concurrently(runtime, 12, 6, [&](std::size_t index) { ingest_rows(make_rows(100, index / 3)); });
  EXPECT_EQ(read_version(pin_newest("job")).get_row_count(), 400);
}

TEST_F(IngestTest, IngestTakesTwoRequests) {
  std::size_t request_count = 0;
  catalog->before_request = [&](const auto&) { ++request_count; };
  ingest_rows(make_rows(10, 1));
  ingest_partition("a", make_rows(10, 2));
  EXPECT_EQ(request_count, 4);
}

TEST_F(IngestTest, RepeatedAppendReplacesARegisteredOrDamagedObjectByACopy) {
  const IngestInput input = write_flat_input(disk, "/a.npy", make_rows(100, 1));
  const proto::SiteVersion version = ingest_inputs({input}, {.should_register = true}).version;
  EXPECT_EQ(ingest_inputs({input}).stored_row_count, 100);
  EXPECT_EQ(ingest_inputs({input}).stored_row_count, 0);
  flip_bit(find_files(".rows").at(0), 5000);
  EXPECT_EQ(ingest_inputs({input}).version.version(), 1);
  disk.remove_file("/a.npy");
  EXPECT_EQ(read_version(version), make_rows(100, 1));
  EXPECT_THAT(find_files(".header"), testing::SizeIs(1));
}

TEST_F(IngestTest, RepetitionOfSeveralPartitionsIsNotAcknowledgedUnlessIntactCopiesAreStored) {
  const IngestInput first = write_flat_input(disk, "/a.npy", make_rows(100, 1));
  const IngestInput second = write_flat_input(disk, "/b.npy", make_rows(100, 2));
  ingest_inputs({first});
  ingest_inputs({second}, {.should_register = true});
  EXPECT_ERROR(ingest_inputs({first, second}), ErrorCode::kConflict, "as registered file /b.npy");
  EXPECT_TRUE(is_repetition(ingest_inputs({first, second}, {.should_register = true})));
  flip_bit(find_files(".rows").at(0), 5000);
  EXPECT_ERROR(ingest_inputs({first, second}, {.should_register = true}), ErrorCode::kDataLoss, "row file");
}

TEST_F(IngestTest, AppendThatLosesItsNameMovesToANewObjectWithTheSameIndex) {
  MockFile file{.rows = make_rows(100, 1), .invalid_rows = {3}};
  for (int row = 0; row < 100; ++row) {
    file.ids.push_back(std::to_string(row));
    file.weights.push_back(row + 1);
  }
  const MockFile dropped{.rows = make_rows(1, 2), .ids = {"x"}, .weights = {1}};
  SiteFixture other;
  other.join_catalog(*this, "b");
  catalog->before_request = [&, is_first = true](const proto::CatalogRequest& request) mutable {
    if (!request.has_command() || !std::exchange(is_first, false)) return;
    other.ingest_inputs({make_input(dropped)});
    other.drop_partitions({"+00000001"});
  };
  const IngestReport report = ingest_inputs({make_input(file)});
  EXPECT_THAT(list_names(report.outcome.added_partitions()), testing::ElementsAre("+00000002"));
  disk.simulate_crash();
  EXPECT_THAT(find_files(".header"), testing::SizeIs(1));

  other.ingest_inputs({make_input(file)});
  EXPECT_EQ(read_whole_index(*open_snapshot(report.version)), read_whole_index(*other.open_snapshot(report.version)));
  RowBatch expected{.rows = Matrix(0, kDimension)};
  append_batches(*std::make_unique<MockReader>(file), expected);
  const RowBatch actual = read_all_batches(*open_snapshot(report.version));
  EXPECT_EQ(std::tie(actual.rows, actual.ids, actual.weights, actual.file_row_indexes),
            std::tie(expected.rows, expected.ids, expected.weights, expected.file_row_indexes));
}

TEST_F(IngestTest, IngestThatWaitedForTheLockDoesNotUndoALaterDrop) {
  ingest_partition("a", make_rows(10, 1));
  std::unique_ptr<FileLock> lock = open_store().list_directories().at(0).try_lock_writer();
  catalog->after_request = [&, is_first = true](const auto&) mutable {
    if (!std::exchange(is_first, false)) return;
    drop_partitions({"a"});
    lock.reset();
  };
  EXPECT_ERROR(ingest_partition("a", make_rows(10, 2)), ErrorCode::kConflict, "while this one ran");
  EXPECT_THAT(find_files("data-"), testing::IsEmpty());
}

}  // namespace
}  // namespace coreset
