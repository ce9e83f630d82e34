#include "storage/partitions/row_file.h"

#include <cmath>

#include "base/row_view.h"
#include "sample_index/index_format.h"
#include "storage/partitions/object_files.h"
#include "storage/partitions/stored_partition.h"
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

using enum ValueType;

// Returns integers from 0 to 100, but for `last_value`.
Matrix make_integer_rows(std::size_t row_count, float last_value) {
  Matrix rows = make_rows(row_count, row_count);
  for (float& value : rows.get_mutable_view().get_values()) value = std::floor(100 * (value + 0.5F));
  rows.get_mutable_view().get_values().back() = last_value;
  return rows;
}

std::uint64_t get_row_bytes(SiteFixture& site) {
  return read_whole_file(site.disk, site.find_files(".rows").at(0)).size() - kRowFileDataOffset;
}

TEST(RowFileTest, LaterInputsWidenTheEarlierRowsWithoutChangingThem) {
  const std::vector<std::pair<std::vector<float>, ValueType>> cases{{{1, 255}, kUint8},
                                                                    {{1, -1}, kInt8},
                                                                    {{1, -1, 200}, kFloat16},
                                                                    {{1, -1, 0.5, 1e30F}, kFloat32},
                                                                    {{1, -1, 0.5, 0x1p30}, kBfloat16},
                                                                    {{1, -1, 0.5, 0x1p30, 257}, kFloat32}};
  for (const auto& [last_values, type] : cases) {
    SiteFixture site;
    std::vector<Matrix> matrices;
    std::vector<IngestInput> inputs;
    for (const float value : last_values) {
      // The first input is longer than one chunk of the conversion.
      matrices.push_back(make_integer_rows(matrices.empty() ? 7001 : 70 + matrices.size(), value));
      inputs.push_back(make_input({.rows = matrices.back()}, fmt::format("{}.csv", inputs.size())));
    }
    const Matrix expected = concatenate_rows(matrices);
    const auto snapshot = site.open_snapshot(site.ingest_inputs(inputs).version);
    snapshot->check_files();
    EXPECT_EQ(read_all_rows(*snapshot), expected);
    EXPECT_EQ(read_all_batches(*snapshot).rows, expected);
    EXPECT_EQ(get_row_bytes(site), expected.get_view().get_values().size() * get_value_size_bytes(type));
    const std::vector<std::uint64_t> row_indexes{3, 500, 7000, 7040};
    Matrix rows(row_indexes.size(), kDimension);
    snapshot->read_rows(row_indexes, rows.get_mutable_view());
    EXPECT_EQ(rows, RowView(expected).gather_rows(row_indexes));
  }
}

TEST(RowFileTest, DamagedNarrowRowIsDataLoss) {
  SiteFixture site;
  const proto::SiteVersion version = site.ingest_rows(make_integer_rows(100, 1)).version;
  site.flip_bit(site.find_files(".rows").at(0), kRowFileDataOffset + 70 * kDimension);
  EXPECT_ERROR(site.read_version(version), ErrorCode::kDataLoss, "rows 68 to 71");
}

TEST(RowFileTest, OriginWidensRowsWhoseRoundingsWereNarrow) {
  SiteFixture site;
  MockFile file{.rows = Matrix(200, kDimension, 0x1p40F), .errors = std::vector<double>(200 * kDimension)};
  for (std::size_t index = 0; index < file.errors.size(); ++index) file.errors[index] = static_cast<double>(index);
  const auto snapshot = site.open_snapshot(site.ingest_inputs({make_input(file)}).version);
  const Matrix rows = read_all_rows(*snapshot);
  const std::span<const double> origin = snapshot->list_segments().front().origin;
  ASSERT_FALSE(origin.empty());
  for (std::size_t index = 0; index < file.errors.size(); ++index)
    ASSERT_EQ(origin[index % kDimension] + rows.get_view().get_values()[index], 0x1p40 + file.errors[index]);
}

TEST(RowFileTest, RebuiltIndexHasNarrowRecordsOnlyIfThePartitionAllowsThem) {
  SiteFixture site;
  site.ingest_rows(make_integer_rows(kSegmentRowCount, 1));
  const std::filesystem::path path = site.find_files(".header").at(0);
  proto::ObjectHeader header = decode_object_header(read_whole_file(site.disk, path), path.native());
  const StoreContext context{
      "a", "default", DatasetDirectory::locate_dataset(site.disk, kStoreDirectory, "default"), site.runtime, {}};
  const auto get_record_type = [&] {
    DecodedFilePool decoded_files(context, header.schema(), {});
    const StoredPartition partition(context, header.entry(), decoded_files);
    partition.build_index();
    return decode_summary(partition.load_index_directory().segments(0).summary()).header.record_type;
  };
  EXPECT_EQ(get_record_type(), kUint8);
  header.mutable_entry()->mutable_layout()->clear_allows_narrow_index();
  EXPECT_EQ(get_record_type(), kFloat32);
}

}  // namespace
}  // namespace coreset
