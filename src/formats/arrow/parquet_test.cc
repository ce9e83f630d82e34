#include <arrow/api.h>
#include <arrow/io/file.h>
#include <arrow/json/from_string.h>
#include <parquet/arrow/writer.h>
#include <parquet/file_reader.h>

#include <numeric>

#include <fstream>
#include <sstream>

#include "formats/arrow/open_row_reader.h"
#include "formats/arrow/parquet_writer.h"
#include "formats/reader_test_fixture.h"

namespace coreset {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

struct Column {
  std::string name;
  std::shared_ptr<arrow::DataType> type;
  std::string json;
};

class ParquetTest : public ReaderTestFixture {
 protected:
  // Writes row groups of two rows.
  void write_columns(const std::vector<Column>& columns, const std::string& pandas_metadata = "{}") const {
    arrow::FieldVector fields;
    arrow::ArrayVector arrays;
    for (const Column& column : columns) {
      fields.push_back(arrow::field(column.name, column.type));
      arrays.push_back(arrow::json::ArrayFromJSONString(column.type, column.json).ValueOrDie());
    }
    const auto schema = arrow::schema(fields, arrow::key_value_metadata({"pandas"}, {pandas_metadata}));
    ASSERT_TRUE(parquet::arrow::WriteTable(*arrow::Table::Make(schema, arrays), arrow::default_memory_pool(),
                                           *arrow::io::FileOutputStream::Open(get_file_path()), 2,
                                           parquet::default_writer_properties(),
                                           parquet::ArrowWriterProperties::Builder().store_schema()->build())
                    .ok());
  }

  [[nodiscard]] std::filesystem::path get_file_path() const { return get_path("rows.parquet"); }

  [[nodiscard]] FileContents read_file(const ReaderOptions& options = {}) const {
    return read_contents(*open_row_reader(get_file_path(), options));
  }

  [[nodiscard]] std::string get_refusal(const ReaderOptions& options = {}) const {
    return capture_refusal([&] { static_cast<void>(read_file(options)); });
  }
};

TEST_F(ParquetTest, OnlyListColumnIsSelectedWhateverItsType) {
  for (const auto& type : {arrow::list(arrow::float32()), arrow::large_list(arrow::int64()),
                           arrow::fixed_size_list(arrow::float64(), 2), arrow::list(arrow::float16())}) {
    write_columns({{"id", arrow::int32(), "[7, 8, 9]"},
                   {"pair", arrow::struct_({{"a", arrow::int8()}, {"b", arrow::int8()}}), "[[0, 0], [0, 0], [0, 0]]"},
                   {"vector", type, "[[1, 2], [3, 4], [5, 6]]"}});
    EXPECT_THAT(read_file().values, ElementsAre(1, 2, 3, 4, 5, 6)) << type->ToString();
    EXPECT_THAT(read_file({.id_column = "id"}).ids, ElementsAre("7", "8", "9"));
  }
}

TEST_F(ParquetTest, ScalarColumnsAreFeaturesExceptThePandasIndex) {
  write_columns({{"a", arrow::uint8(), "[1, 4, 7]"},
                 {"customer", arrow::int64(), "[10, 11, 12]"},
                 {"b", arrow::decimal128(5, 2), R"(["2.50", "5.00", "8.00"])"},
                 {"c", arrow::boolean(), "[true, false, true]"}},
                R"({"index_columns": ["customer", {"kind": "range"}]})");
  EXPECT_THAT(read_file().values, ElementsAre(1, 2.5, 1, 4, 5, 0, 7, 8, 1));
  EXPECT_THAT(open_row_reader(get_file_path(), {})->get_feature_names(), ElementsAre("a", "b", "c"));
  EXPECT_THAT(read_file({.feature_columns = {"c", "a"}}).values, ElementsAre(1, 1, 0, 4, 1, 7));
  EXPECT_EQ(open_row_reader(get_file_path(), {.id_column = "customer"})->get_id_type(), IdType::kInteger);
}

TEST_F(ParquetTest, AmbiguousColumnsAreRefusedByName) {
  write_columns({{"id", arrow::int64(), "[1]"}, {"a", arrow::float32(), "[2]"}});
  EXPECT_THAT(get_refusal(), AllOf(HasSubstr("column \"id\""), HasSubstr("--id-column")));
  write_columns({{"city", arrow::utf8(), R"(["x"])"}, {"a", arrow::float32(), "[2]"}});
  EXPECT_THAT(get_refusal(), HasSubstr("column \"city\" has type string"));
  write_columns({{"a", arrow::list(arrow::int8()), "[[1]]"}, {"b", arrow::list(arrow::int8()), "[[2]]"}});
  EXPECT_THAT(get_refusal(), HasSubstr("--feature-columns"));
  EXPECT_THAT(read_file({.feature_columns = {"b"}}).values, ElementsAre(2));
  write_columns({{"a", arrow::int8(), "[1]"}, {"tag_ids", arrow::list(arrow::int8()), "[[2]]"}});
  EXPECT_THAT(get_refusal(), HasSubstr("column \"tag_ids\""));
}

TEST_F(ParquetTest, InvalidRowsAreRefusedByIndexOrSkippedWithTheirIds) {
  const auto list = arrow::list(arrow::float64());
  for (const Column& column :
       std::vector<Column>{{"v", list, "[[1, 2], null, [3, 4]]"},
                           {"v", list, "[[1, 2], [], [3, 4]]"},
                           {"v", list, "[[1, 2], [0, 0, 0], [3, 4]]"},
                           {"v", list, "[[1, 2], [0, null], [3, 4]]"},
                           {"v", list, "[[1, 2], [0, NaN], [3, 4]]"},
                           {"v", arrow::fixed_size_list(arrow::int8(), 2), "[[1, 2], null, [3, 4]]"}}) {
    write_columns({column, {"name", arrow::utf8(), R"(["a", "b", "c"])"}});
    EXPECT_THAT(get_refusal(), HasSubstr("rows.parquet: row 1: ")) << column.json;
    const FileContents contents = read_file({.id_column = "name", .skip_invalid_rows = true});
    EXPECT_THAT(contents.values, ElementsAre(1, 2, 3, 4));
    EXPECT_THAT(contents.ids, ElementsAre("a", "c"));
    EXPECT_EQ(contents.skipped_row_count, 1);
  }
  write_columns({{"v", list, "[[0], [1, 2], [3, 4]]"}});
  EXPECT_THAT(get_refusal(), HasSubstr("row 0: the list has 1 values, expected 2"));
  write_columns({{"a", arrow::int32(), "[1, 2, null]"}});
  EXPECT_THAT(get_refusal(), HasSubstr("row 2: column \"a\" is null"));
}

TEST_F(ParquetTest, DamagedPageHeaderNeverDropsRowsSilently) {
  write_columns({{"a", arrow::int32(), "[1, 2, 3, 4]"}});
  std::string contents = (std::ostringstream() << std::ifstream(get_file_path()).rdbuf()).str();
  const std::size_t page_offset = parquet::ParquetFileReader::OpenFile(get_file_path())
                                      ->metadata()
                                      ->RowGroup(0)
                                      ->ColumnChunk(0)
                                      ->data_page_offset();
  // The page's type becomes one that readers skip.
  contents[page_offset + 1] = 2;
  std::ofstream(get_file_path()) << contents;
  EXPECT_THAT(get_refusal({.skip_invalid_rows = true}), HasSubstr("row_count=2, but its footer has 4"));
}

TEST_F(ParquetTest, TruncatedFileIsRefused) {
  write_columns({{"a", arrow::int32(), "[1, 2, 3]"}});
  std::filesystem::resize_file(get_file_path(), std::filesystem::file_size(get_file_path()) - 1);
  EXPECT_THAT(get_refusal(), AllOf(HasSubstr("rows.parquet"), HasSubstr("truncated")));
}

TEST_F(ParquetTest, CoresetRoundTripsAcrossRowGroupsWithItsMetadata) {
  Matrix points(50'000, 100);
  std::ranges::iota(points.get_mutable_view().get_values(), 0);
  CoresetWriter writer(get_file_path(), 100, {{"versions", "[1]"}});
  writer.append_rows(points.get_view().slice_rows(0, 1), std::vector{2.5});
  writer.append_rows(points.get_view().slice_rows(1, 49'999), std::vector<double>(49'999, 2.5));
  writer.commit();
  EXPECT_TRUE(std::ranges::equal(read_file().values, points.get_view().get_values()));
  EXPECT_TRUE(read_file({.feature_columns = {"weight"}}).values == std::vector<float>(50'000, 2.5F));
  const auto metadata = parquet::ParquetFileReader::OpenFile(get_file_path())->metadata();
  EXPECT_GT(metadata->num_row_groups(), 1);
  EXPECT_EQ(metadata->key_value_metadata()->Get("versions").ValueOr(""), "[1]");
}

TEST_F(ParquetTest, FullDiskWhileWritingIsResourceExhausted) {
  try {
    CoresetWriter writer("/dev/full", 100, {});
    writer.append_rows(Matrix(1000, 100, 1), std::vector<double>(1000, 1));
    writer.commit();
    FAIL() << "expected an error";
  } catch (const Error& error) {
    EXPECT_EQ(error.get_code(), ErrorCode::kResourceExhausted) << error.what();
  }
}

TEST_F(ParquetTest, CentersKeepTheirIdsAndSizes) {
  write_centers_parquet(get_file_path(), std::vector<std::int64_t>{4, 9}, Float64Matrix(2, 1, 0.5),
                        std::vector{10.0, 20.0}, {});
  EXPECT_THAT(read_file().values, ElementsAre(0.5, 0.5));
  const FileContents contents = read_file({.feature_columns = {"cluster_size"}, .id_column = "id"});
  EXPECT_THAT(contents.values, ElementsAre(10, 20));
  EXPECT_THAT(contents.ids, ElementsAre("4", "9"));
}

TEST_F(ParquetTest, AssignmentsKeepEachTypeOfId) {
  using Ids = std::vector<std::string>;
  for (const auto& [id_type, ids] : std::vector<std::pair<IdType, Ids>>{{IdType::kNone, {"0", "1"}},
                                                                        {IdType::kInteger, {"-5", "9007199254740993"}},
                                                                        {IdType::kString, {"07", "é"}}}) {
    AssignmentWriter writer(get_file_path(), id_type, {});
    for (std::size_t row = 0; row < ids.size(); ++row) {
      writer.append_rows(
          {"site", row, id_type == IdType::kNone ? Ids{} : Ids{ids[row]}, std::vector{3}, std::vector{0.5F}});
    }
    writer.commit();
    const FileContents contents = read_file({.feature_columns = {"label", "distance"}, .id_column = "id"});
    EXPECT_THAT(contents.values, ElementsAre(3, 0.5, 3, 0.5));
    EXPECT_EQ(contents.ids, ids);
  }
}

TEST_F(ParquetTest, UncommittedWriterLeavesNoFile) {
  AssignmentWriter(get_file_path(), IdType::kNone, {}).append_rows({"site", 0, {}, std::vector{3}, std::vector{0.5F}});
  EXPECT_TRUE(std::filesystem::is_empty(get_path("")));
}

}  // namespace
}  // namespace coreset
