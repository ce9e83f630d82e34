#include "storage/partitions/staged_partition.h"

#include "storage/partitions/object_files.h"
#include "storage/partitions/stored_partition.h"
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

class StagedPartitionTest : public testing::Test {
 protected:
  StagedPartitionTest() { create_durable_directory(disk_, context_.directory.get_path()); }

  proto::PartitionEntry stage_inputs(std::vector<IngestInput> inputs) {
    Matrix segment_buffer;
    return stage_partition(
               context_, {}, {"day", std::move(inputs)}, runtime_.generate_identifier(), {},
               [](std::uint64_t /*row_count*/, std::uint64_t /*input_row_count*/) {}, segment_buffer)
        .entry;
  }
  proto::PartitionEntry stage_file(MockFile file) { return stage_inputs({make_input(std::move(file))}); }

  MemoryFileSystem disk_;
  MockRuntime runtime_;
  StoreContext context_{"a",
                        "default",
                        DatasetDirectory::locate_dataset(disk_, kStoreDirectory, "default"),
                        runtime_,
                        {.max_segment_row_count = kSegmentRowCount}};
};

// Only the last value has a rounding error.
MockFile make_rounded_file(std::size_t row_count, std::uint64_t seed, double error) {
  MockFile file{.rows = make_rows(row_count, seed), .errors = std::vector<double>(row_count * kDimension)};
  file.errors.back() = error;
  return file;
}

TEST_F(StagedPartitionTest, ExactValuesHaveTheHashesOfAFloat32File) {
  const proto::PartitionEntry flat = stage_inputs({write_flat_input(disk_, "/rows.npy", make_rows(100, 1))});
  const proto::PartitionEntry wide = stage_file(make_rounded_file(100, 1, 0));
  EXPECT_EQ(flat.digest(), compute_partition_digest(flat.layout()));
  EXPECT_EQ(wide.digest(), flat.digest());
  EXPECT_EQ(wide.float32_digest(), flat.digest());
  EXPECT_EQ(wide.row_set_hash(), flat.row_set_hash());
  EXPECT_EQ(flat.layout().extents(0).row_set_checksum(), flat.layout().extents(0).feature_set_checksum());
}

TEST_F(StagedPartitionTest, OneRoundedValueChangesOnlyTheHashesOfSourceValues) {
  const proto::PartitionEntry exact = stage_file(make_rounded_file(100, 1, 0));
  const proto::PartitionEntry rounded = stage_file(make_rounded_file(100, 1, 1e-12));
  EXPECT_NE(rounded.digest(), exact.digest());
  EXPECT_NE(rounded.digest(), stage_file(make_rounded_file(100, 1, 2e-12)).digest());
  EXPECT_NE(rounded.row_set_hash(), exact.row_set_hash());
  EXPECT_NE(rounded.layout().extents(0).feature_set_checksum(), exact.layout().extents(0).feature_set_checksum());
  EXPECT_EQ(rounded.float32_digest(), exact.digest());
  EXPECT_EQ(rounded.layout().extents(0).content_checksum(), exact.layout().extents(0).content_checksum());
}

TEST_F(StagedPartitionTest, RowSetHashIgnoresTheOrderAndAddsUp) {
  const IngestInput first = make_input(make_rounded_file(100, 1, 1e-12));
  const IngestInput second = make_input(make_rounded_file(70, 2, 1e-12));
  const proto::PartitionEntry both = stage_inputs({first, second});
  EXPECT_EQ(stage_inputs({second, first}).row_set_hash(), both.row_set_hash());
  EXPECT_NE(stage_inputs({second, first}).digest(), both.digest());
  const auto get_lanes = [](const proto::PartitionEntry& entry) {
    return ByteReader(entry.row_set_hash(), "row_set_hash").read_vector<std::uint64_t>(2);
  };
  const auto first_lanes = get_lanes(stage_inputs({first}));
  const auto second_lanes = get_lanes(stage_inputs({second}));
  EXPECT_THAT(get_lanes(both),
              testing::ElementsAre(first_lanes[0] + second_lanes[0], first_lanes[1] + second_lanes[1]));
  EXPECT_EQ(both.layout().extents(1).row_set_checksum(), second_lanes[0]);
}

TEST_F(StagedPartitionTest, RowSetHashTiesIdsAndWeightsToTheirRows) {
  const proto::PartitionEntry entry = stage_file({.rows = make_rows(2, 1), .ids = {"a", "b"}, .weights = {1, 2}});
  EXPECT_NE(stage_file({.rows = make_rows(2, 1), .ids = {"b", "a"}, .weights = {1, 2}}).row_set_hash(),
            entry.row_set_hash());
  EXPECT_NE(stage_file({.rows = make_rows(2, 1), .ids = {"a", "b"}, .weights = {2, 1}}).row_set_hash(),
            entry.row_set_hash());
  EXPECT_EQ(stage_file({.rows = make_rows(2, 1)}).layout().extents(0).row_set_checksum(),
            entry.layout().extents(0).feature_set_checksum());
}

// Columns: dates that are exact in the first 100 rows; a constant that becomes wide; a constant that is exact.
double get_source_value(std::size_t row, std::size_t column) {
  const std::array<double, 3> values{20300112.0 + (row < 100 ? 0 : static_cast<double>(row % 3)), row < 190 ? 0.1 : 0,
                                     5};
  return values.at(column);
}

MockFile make_date_file(std::size_t batch_row_count) {
  MockFile file{.rows = Matrix(200, 3), .batch_row_count = batch_row_count};
  for (std::size_t index = 0; float& rounded : file.rows.get_mutable_view().get_values()) {
    const double value = get_source_value(index / 3, index % 3);
    rounded = static_cast<float>(value);
    file.errors.push_back(value - rounded);
    ++index;
  }
  return file;
}

TEST_F(StagedPartitionTest, OriginDependsOnAllRowsAndNotOnTheBatches) {
  const proto::PartitionEntry entry = stage_file(make_date_file(7));
  EXPECT_THAT(entry.layout().origin(), testing::ElementsAre(20300112, 0, 0));
  EXPECT_EQ(entry.layout().column_rounding(0).squared_error_sum(), 0);
  EXPECT_GT(entry.layout().column_rounding(1).squared_error_sum(), 0);
  EXPECT_EQ(stage_file(make_date_file(200)).layout().SerializeAsString(), entry.layout().SerializeAsString());
  EXPECT_THAT(disk_.list_directory(context_.directory.get_path()),
              testing::Each(testing::Not(testing::EndsWith(".errors"))));
}

TEST_F(StagedPartitionTest, RowsAndARebuiltIndexAreRelativeToTheOrigin) {
  const proto::PartitionEntry entry = stage_file(make_date_file(7));
  const std::filesystem::path index_path = context_.directory.get_data_path(entry.file_id(), kIndexExtension);
  const std::string index_bytes = read_whole_file(disk_, index_path);
  disk_.remove_file(index_path);
  proto::ObjectHeader header;
  *header.mutable_entry() = entry;
  write_object_header(context_.directory, header);
  DecodedFilePool decoded_files(context_, {}, {});
  const StoredPartition partition(context_, entry, decoded_files);
  Matrix rows(3, 3);
  partition.read_rows(std::array<std::uint64_t, 3>{0, 100, 197}, rows.get_mutable_view());
  EXPECT_THAT(rows.get_view().get_values(), testing::ElementsAre(0, 0.1F, 5, 1, 0.1F, 5, 2, 0, 5));
  EXPECT_EQ(read_whole_file(disk_, index_path), index_bytes);
}

TEST_F(StagedPartitionTest, ErrorThatAllRowsOfAnEarlierFormatShareIsTheirOrigin) {
  proto::PartitionEntry entry = stage_file({.rows = make_rows(10, 1, 2)});
  for (const double squared_error_sum : {90, 100}) {
    proto::StoredRounding& column = *entry.mutable_layout()->add_column_rounding();
    column.set_error_sum(30);
    column.set_squared_error_sum(squared_error_sum);
  }
  DecodedFilePool decoded_files(context_, {}, {});
  const StoredPartition partition(context_, entry, decoded_files);
  EXPECT_THAT(partition.get_origin(), testing::ElementsAre(3, 0));
  EXPECT_THAT(partition.get_squared_error_sums(), testing::ElementsAre(0, 100));
}

}  // namespace
}  // namespace coreset
