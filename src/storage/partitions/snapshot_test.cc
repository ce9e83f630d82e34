// Reads from files in place, weights and skipped rows, and what reads cost.
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

class SnapshotTest : public testing::Test, public SiteFixture {};

MockFile make_table(std::size_t row_count, std::uint64_t seed, std::size_t dimension = kDimension) {
  MockFile file{.rows = make_rows(row_count, seed, dimension), .row_group_sizes = {{30, 0, row_count - 30}}};
  for (std::size_t row = 0; row < row_count; ++row) {
    file.ids.push_back(fmt::format("{}-{}", seed, row));
    file.weights.push_back(0.5 + static_cast<double>(row));
  }
  return file;
}

TEST_F(SnapshotTest, CopiedAndRegisteredTablesReturnTheSameRowsIdsWeightsAndPositions) {
  for (const auto& [should_register, dimension] :
       std::views::cartesian_product(std::array{false, true}, std::array{1UL, 20UL, 64UL})) {
    SCOPED_TRACE(fmt::format("should_register={}, dimension={}", should_register, dimension));
    std::vector files{make_table(150, 1, dimension), make_table(77, 2, dimension), make_table(90, 3, dimension)};
    files[0].invalid_rows = {29, 30, 100, 149};
    files[2].invalid_rows = {0};
    RowBatch expected{.rows = Matrix(0, dimension)};
    for (const MockFile& file : files) append_batches(*std::make_unique<MockReader>(file), expected);
    SiteFixture site;
    const IngestReport report = site.ingest_inputs(
        {site.write_table("/a.parquet", files[0]), make_input(files[1]), site.write_table("/c.parquet", files[2])},
        {.should_register = should_register});
    EXPECT_EQ(report.registered_row_count, should_register ? 235 : 0);
    EXPECT_EQ(site.has_stored_bytes("3-89"), !should_register);
    EXPECT_EQ(report.version.total_weight(), std::reduce(expected.weights.begin(), expected.weights.end()));

    const std::vector<std::string> expected_index = read_whole_index(*site.open_snapshot(report.version));
    site.disk.remove_file(site.find_files(".index").at(0));
    const auto snapshot = site.open_snapshot(report.version);
    EXPECT_EQ(read_whole_index(*snapshot), expected_index);
    const RowBatch actual = read_all_batches(*snapshot);
    EXPECT_EQ(std::tie(actual.rows, actual.ids, actual.weights, actual.file_row_indexes),
              std::tie(expected.rows, expected.ids, expected.weights, expected.file_row_indexes));
    EXPECT_THAT(snapshot->read_weights(2),
                testing::ElementsAreArray(std::span(expected.weights).subspan(2 * kSegmentRowCount, kSegmentRowCount)));
    const std::vector<std::uint64_t> row_indexes{0, 28, 29, 29, 99, 145, 146, 223, 311};
    Matrix rows(row_indexes.size(), dimension);
    snapshot->read_rows(row_indexes, rows.get_mutable_view());
    for (std::size_t row = 0; row < row_indexes.size(); ++row) {
      EXPECT_TRUE(std::ranges::equal(rows.get_row(row), expected.rows.get_row(row_indexes[row]))) << row;
    }
  }
}

TEST_F(SnapshotTest, EveryChangeToARegisteredTableIsDataLossBeforeAndDuringAJob) {
  const MockFile original = make_table(100, 1);
  const auto version = ingest_inputs({write_table("/a.parquet", original)}, {.should_register = true}).version;
  const std::vector<std::function<void(MockFile&)>> changes{[](MockFile& file) { file.rows.get_row(99)[0] += 1; },
                                                            [](MockFile& file) { std::swap(file.ids[3], file.ids[4]); },
                                                            [](MockFile& file) { file.weights[0] = 7; },
                                                            [](MockFile& file) { file.invalid_rows = {99}; },
                                                            [](MockFile& file) { file = make_table(99, 1); },
                                                            [](MockFile& file) { file = make_table(100, 1, 3); }};
  for (const auto& change_file : changes) {
    write_table("/a.parquet", original);
    const auto running_job = open_snapshot(version);
    EXPECT_THAT(running_job->list_segments(), testing::SizeIs(2));
    MockFile changed = original;
    change_file(changed);
    write_table("/a.parquet", changed);
    EXPECT_ERROR(read_all_batches(*running_job), ErrorCode::kDataLoss, "/a.parquet");
    EXPECT_ERROR(open_snapshot(version)->list_segments(), ErrorCode::kDataLoss, "/a.parquet");
    if (changed.rows != original.rows || !changed.invalid_rows.empty()) {
      EXPECT_ERROR(read_all_rows(*running_job), ErrorCode::kDataLoss, "/a.parquet");
    }
  }
  disk.remove_file("/a.parquet");
  EXPECT_ERROR(open_snapshot(version)->list_segments(), ErrorCode::kDataLoss, "/a.parquet is missing");
}

TEST_F(SnapshotTest, DamagedWeightOrPositionIsDataLoss) {
  MockFile file = make_table(40, 1);
  file.invalid_rows = {3};
  const auto snapshot = open_snapshot(ingest_inputs({make_input(file)}).version);
  for (const char* extension : {".weights", ".positions"}) {
    flip_bit(find_files(extension).at(0), 100);
    EXPECT_ERROR(read_all_batches(*snapshot), ErrorCode::kDataLoss, extension);
    flip_bit(find_files(extension).at(0), 100);
  }
}

TEST_F(SnapshotTest, FilesWithANewStatusAreReadOncePerJobUntilTheyAreIngestedAgain) {
  constexpr std::size_t kFileCount = 1000;
  constexpr std::size_t kRowCount = 8;
  const auto write_files = [&] {
    std::vector<IngestInput> inputs;
    while (inputs.size() < kFileCount) {
      inputs.push_back(
          write_flat_input(disk, fmt::format("/{}.npy", inputs.size()), make_rows(kRowCount, inputs.size())));
    }
    return inputs;
  };
  const auto version = ingest_partitions({{"a", write_files()}}, {.should_register = true}).version;
  const auto measure_check = [&] {
    const auto snapshot = open_snapshot(version);
    const std::uint64_t initial_size_bytes = disk.get_read_size_bytes();
    snapshot->check_files();
    return disk.get_read_size_bytes() - initial_size_bytes;
  };
  EXPECT_EQ(measure_check(), 0);
  const std::vector<IngestInput> inputs = write_files();
  EXPECT_EQ(measure_check(), kFileCount * kRowCount * kDimension * sizeof(float));
  ingest_partitions({{"a", inputs}}, {.should_register = true});
  EXPECT_EQ(measure_check(), 0);
}

TEST_F(SnapshotTest, ReadingARowCostsTheSameWithManyVersions) {
  const auto measure_read = [&] {
    const auto snapshot = open_snapshot(pin_newest("job"));
    EXPECT_THAT(snapshot->list_segments(), testing::SizeIs(select_partitions().version()));
    const std::uint64_t initial_size_bytes = disk.get_read_size_bytes();
    Matrix row(1, kDimension);
    snapshot->read_rows(std::array<std::uint64_t, 1>{}, row.get_mutable_view());
    return disk.get_read_size_bytes() - initial_size_bytes;
  };
  ingest_rows(make_rows(8, 0));
  const std::uint64_t expected_size_bytes = measure_read();
  for (std::uint64_t seed = 1; seed < 100; ++seed) ingest_rows(make_rows(8, seed));
  EXPECT_EQ(measure_read(), expected_size_bytes);
}

}  // namespace
}  // namespace coreset
