#include <arrow/api.h>
#include <arrow/extension/bool8.h>
#include <arrow/io/file.h>
#include <arrow/ipc/writer.h>
#include <arrow/json/from_string.h>
#include <fmt/ranges.h>
#include <parquet/arrow/writer.h>
#include <parquet/file_reader.h>

#include <numeric>

#include <fstream>
#include <sstream>

#include "formats/arrow/arrow_functions.h"
#include "formats/arrow/open_row_reader.h"
#include "formats/arrow/parquet_writer.h"
#include "formats/reader_test_fixture.h"

namespace coreset {

const ArrowFunctions& get_arrow_functions() { return kCoresetArrowFunctions; }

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
  static std::shared_ptr<arrow::Table> make_table(const std::vector<Column>& columns,
                                                  const std::string& pandas_metadata = "{}") {
    arrow::FieldVector fields;
    arrow::ArrayVector arrays;
    for (const Column& column : columns) {
      fields.push_back(arrow::field(column.name, column.type));
      arrays.push_back(arrow::json::ArrayFromJSONString(column.type, column.json).ValueOrDie());
    }
    return arrow::Table::Make(arrow::schema(fields, arrow::key_value_metadata({"pandas"}, {pandas_metadata})), arrays);
  }

  // Writes record batches of two rows, as an IPC file or stream.
  [[nodiscard]] std::filesystem::path write_ipc(const std::vector<Column>& columns, bool is_stream = true) const {
    const auto table = make_table(columns);
    const auto output = *arrow::io::FileOutputStream::Open(get_path("rows.arrow"));
    const auto writer = *(is_stream ? arrow::ipc::MakeStreamWriter(output, table->schema())
                                    : arrow::ipc::MakeFileWriter(output, table->schema()));
    EXPECT_TRUE(writer->WriteTable(*table, 2).ok() && writer->Close().ok());
    return get_path("rows.arrow");
  }

  // Writes row groups of two rows.
  void write_columns(const std::vector<Column>& columns, const std::string& pandas_metadata = "{}") const {
    ASSERT_TRUE(parquet::arrow::WriteTable(*make_table(columns, pandas_metadata), arrow::default_memory_pool(),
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

TEST_F(ParquetTest, ValidRowsAreReadAcrossSkippedPagesInAnyOrderOfCalls) {
  constexpr std::size_t kGroupRowCount = 1000;
  std::string json;
  for (std::size_t row = 0; row < 2 * kGroupRowCount; ++row) json += fmt::format(",[{0}, {0}.5, -{0}]", row);
  for (const auto& type : {arrow::float32(), arrow::float64()}) {
    for (const auto version : {parquet::ParquetDataPageVersion::V1, parquet::ParquetDataPageVersion::V2}) {
      parquet::WriterProperties::Builder properties;
      properties.data_page_version(version)->data_pagesize(200)->write_batch_size(20)->dictionary_pagesize_limit(2000);
      ASSERT_TRUE(parquet::arrow::WriteTable(*make_table({{"vector", arrow::list(type), "[" + json.substr(1) + "]"}}),
                                             arrow::default_memory_pool(),
                                             *arrow::io::FileOutputStream::Open(get_file_path()), kGroupRowCount,
                                             properties.compression(parquet::Compression::SNAPPY)->build())
                      .ok());
      const auto reader = open_row_reader(get_file_path(), {});
      for (const std::vector<std::uint64_t>& row_indexes : std::vector<std::vector<std::uint64_t>>{
               {0, 1, 5, 300, 301, 330}, {331, 700, 999}, {1999}, {1000, 1500}, {1500}, {2}}) {
        Matrix rows(row_indexes.size(), 3);
        ASSERT_TRUE(reader->try_read_valid_rows(row_indexes, rows.get_mutable_view(), {}));
        for (std::size_t row = 0; row < row_indexes.size(); ++row) {
          const auto value = static_cast<float>(row_indexes[row]);
          EXPECT_THAT(rows.get_row(row), ElementsAre(value, value + 0.5F, -value));
        }
      }
    }
  }
}

TEST_F(ParquetTest, OneIrregularRowAmongDensePagesIsFound) {
  // With 100 values a row, a batch ends at row 655, and a page every 5 rows.
  constexpr std::size_t kRowCount = 1500;
  const auto make_list = [](std::size_t row, std::size_t length) {
    return fmt::format("[{}]", fmt::join(std::vector(length, row), ","));
  };
  for (const auto version : {parquet::ParquetDataPageVersion::V1, parquet::ParquetDataPageVersion::V2}) {
    for (const std::size_t invalid_row : {3, 654, 655, 656, 1498}) {
      // Each pair of lists keeps the chunk's value count.
      for (const auto& [first, second] :
           {std::pair(make_list(0, 101), make_list(0, 99)),
            {"null", make_list(0, 199)},
            {"[]", make_list(0, 199)},
            {"[null," + make_list(0, 99).substr(1), "[null," + make_list(0, 99).substr(1)}}) {
        std::vector<std::string> lists;
        std::vector<float> expected_values;
        for (std::size_t row = 0; row < kRowCount; ++row) {
          lists.push_back(row == invalid_row ? first : row == kRowCount - 1 ? second : make_list(row, 100));
          if (row != invalid_row && row != kRowCount - 1)
            expected_values.insert(expected_values.end(), 100, static_cast<float>(row));
        }
        parquet::WriterProperties::Builder properties;
        properties.data_page_version(version)->data_pagesize(1)->write_batch_size(500)->disable_dictionary();
        const auto table =
            make_table({{"vector", arrow::list(arrow::float32()), fmt::format("[{}]", fmt::join(lists, ","))}});
        ASSERT_TRUE(parquet::arrow::WriteTable(*table, arrow::default_memory_pool(),
                                               *arrow::io::FileOutputStream::Open(get_file_path()), kRowCount,
                                               properties.build())
                        .ok());
        EXPECT_THAT(get_refusal(), HasSubstr(fmt::format("row {}:", invalid_row)));
        EXPECT_EQ(read_file({.skip_invalid_rows = true}).values, expected_values);
      }
    }
  }
}

TEST_F(ParquetTest, ManyFloatColumnsAreTransposedInTheOrderOfTheFeatures) {
  constexpr std::size_t kColumnCount = 41;
  constexpr std::size_t kRowCount = 23;
  std::vector<Column> columns;
  ReaderOptions options{.skip_invalid_rows = true};
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    std::vector<std::string> values(kRowCount);
    for (std::size_t row = 0; row < kRowCount; ++row)
      values[row] = row == 5 && column == 30 ? "null" : std::to_string(100 * row + column);
    columns.push_back({fmt::format("f{}", column), column == 20 ? arrow::int32() : arrow::float32(),
                       fmt::format("[{}]", fmt::join(values, ","))});
    options.feature_columns.push_back(fmt::format("f{}", (column + 2) % kColumnCount));
  }
  ASSERT_TRUE(parquet::arrow::WriteTable(*make_table(columns), arrow::default_memory_pool(),
                                         *arrow::io::FileOutputStream::Open(get_file_path()))
                  .ok());
  std::vector<float> expected_values;
  for (std::size_t index = 0; index < kRowCount * kColumnCount; ++index) {
    const std::size_t row = index / kColumnCount;
    if (row != 5) expected_values.push_back(static_cast<float>(100 * row + (index + 2) % kColumnCount));
  }
  EXPECT_EQ(read_file(options).values, expected_values);
}

TEST_F(ParquetTest, ValidRowsOfScalarColumnsAreGatheredInTheOrderOfTheFeatures) {
  constexpr std::size_t kGroupRowCount = 5000;
  std::string json = "[0";
  for (std::size_t row = 1; row < 2 * kGroupRowCount; ++row) json += fmt::format(",{}", row);
  std::string negative_json;
  for (const char character : json += ']') negative_json += character == ',' ? ",-" : std::string(1, character);
  const auto table = make_table({{"a", arrow::int16(), negative_json},
                                 {"b", arrow::float64(), json},
                                 {"c", arrow::int64(), json},
                                 {"unsigned", arrow::uint32(), json}});
  ASSERT_TRUE(
      parquet::arrow::WriteTable(*table, arrow::default_memory_pool(),
                                 *arrow::io::FileOutputStream::Open(get_file_path()), kGroupRowCount,
                                 parquet::WriterProperties::Builder().data_pagesize(200)->write_batch_size(20)->build())
          .ok());
  const auto reader = open_row_reader(get_file_path(), {.feature_columns = {"c", "a", "b"}});
  for (const std::vector<std::uint64_t>& row_indexes :
       std::vector<std::vector<std::uint64_t>>{{0, 1, 2047, 2048, 2049}, {2050, 4999}, {9999}, {5000, 7500}, {2}}) {
    Matrix rows(row_indexes.size(), 3);
    ASSERT_TRUE(reader->try_read_valid_rows(row_indexes, rows.get_mutable_view(), {}));
    for (std::size_t row = 0; row < row_indexes.size(); ++row) {
      const auto value = static_cast<float>(row_indexes[row]);
      EXPECT_THAT(rows.get_row(row), ElementsAre(value, -value, value));
    }
  }
  EXPECT_FALSE(open_row_reader(get_file_path(), {.feature_columns = {"a", "unsigned"}})
                   ->try_read_valid_rows(std::array{1UL}, Matrix(1, 2).get_mutable_view(), {}));
}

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

TEST_F(ParquetTest, Bool8ThatAnEarlierReleaseRegisteredIsReadInPlaceAsInt8) {
  const auto flags = arrow::ExtensionType::WrapArray(
      arrow::extension::bool8(), arrow::json::ArrayFromJSONString(arrow::int8(), "[0, 1, 7]").ValueOrDie());
  const auto table = arrow::Table::Make(arrow::schema({arrow::field("is_member", flags->type())}), {flags});
  ASSERT_TRUE(parquet::arrow::WriteTable(*table, arrow::default_memory_pool(),
                                         *arrow::io::FileOutputStream::Open(get_file_path()), 2,
                                         parquet::default_writer_properties(),
                                         parquet::ArrowWriterProperties::Builder().store_schema()->build())
                  .ok());
  EXPECT_THAT(read_file().values, ElementsAre(0, 1, 1));
  const auto reader = open_row_reader(get_file_path(), {.is_ingested = true, .uses_earlier_conversions = true});
  reader->select_rows(1, 2);
  EXPECT_THAT(read_contents(*reader).values, ElementsAre(1, 7));
}

TEST_F(ParquetTest, IngestedFileIsNotJudgedAgain) {
  write_columns({{"order_number", arrow::float32(), "[0.5]"}, {"a", arrow::float32(), "[2]"}});
  EXPECT_THAT(get_refusal(), HasSubstr("suggests a key"));
  EXPECT_THAT(read_file({.is_ingested = true}).values, ElementsAre(0.5, 2));
  write_columns({{"a", arrow::float32(), "[1]"},
                 {"b", arrow::float32(), "[2]"},
                 {"members", arrow::list(arrow::float32()), "[[3, 4]]"}});
  EXPECT_THAT(get_refusal(), HasSubstr("could both"));
  EXPECT_THAT(read_file({.is_ingested = true}).values, ElementsAre(3, 4));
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

TEST_F(ParquetTest, SparkVectorsAreReadAndNeverLoseToAnotherList) {
  const auto type = arrow::struct_({{"type", arrow::int8()},
                                    {"size", arrow::int32()},
                                    {"indices", arrow::list(arrow::int32())},
                                    {"values", arrow::list(arrow::float64())}});
  const Column vectors{"features", type,
                       "[[1, null, null, [1, 2, 3]], [0, 3, [0, 2], [4, 5]], [0, 3, [3], [1]], [0, 3, [], []], null]"};
  write_columns({vectors, {"tags", arrow::list(arrow::int32()), "[[1], [2], [3], [4], [5]]"}});
  EXPECT_THAT(get_refusal(), HasSubstr("\"features\" and \"tags\" could both"));
  const ReaderOptions options{.feature_columns = {"features"}, .skip_invalid_rows = true};
  EXPECT_THAT(read_file(options).values, ElementsAre(1, 2, 3, 4, 0, 5, 0, 0, 0));
  EXPECT_EQ(open_row_reader(get_file_path(), options)->get_vector_column_name(), "features");
}

TEST_F(ParquetTest, IntegerListBesideOtherCandidatesNeedsTheOption) {
  for (const Column& column :
       std::vector<Column>{{"v", arrow::float64(), "[0.5]"},
                           {"v", arrow::list(arrow::list(arrow::float32())), "[[[1]]]"},
                           {"v", arrow::struct_({{"values", arrow::list(arrow::float32())}}), "[[[1]]]"}}) {
    write_columns({{"tags", arrow::list(arrow::int32()), "[[1]]"}, column});
    EXPECT_THAT(get_refusal(), HasSubstr("\"tags\" and \"v\" could both"));
  }
}

TEST_F(ParquetTest, DurationsAreRefusedSinceTheirUnitVaries) {
  write_columns({{"wait", arrow::duration(arrow::TimeUnit::MILLI), "[1000]"}});
  EXPECT_THAT(get_refusal(), HasSubstr("column \"wait\" has type duration"));
  write_columns({{"waits", arrow::list(arrow::duration(arrow::TimeUnit::SECOND)), "[[1]]"}});
  EXPECT_THAT(get_refusal({.feature_columns = {"waits"}}), HasSubstr("type list<duration>"));
}

TEST_F(ParquetTest, SelectedRowsAreReadInAnyOrder) {
  write_columns({{"w", arrow::int8(), "[1, 2, 3, 4, 5]"},
                 {"v", arrow::list(arrow::float32()), "[[10], [11], null, [13], [14]]"},
                 {"id", arrow::int64(), "[20, 21, 22, 23, 24]"}});
  const auto reader =
      open_row_reader(get_file_path(), {.id_column = "id", .weight_column = "w", .skip_invalid_rows = true});
  EXPECT_THAT(reader->get_row_group_sizes(), testing::Optional(ElementsAre(2, 2, 1)));
  reader->select_rows(4, 1);
  EXPECT_THAT(read_contents(*reader).values, ElementsAre(14));
  reader->select_rows(1, 3);
  const FileContents contents = read_contents(*reader);
  EXPECT_THAT(contents.values, ElementsAre(11, 13));
  EXPECT_THAT(contents.ids, ElementsAre("21", "23"));
  EXPECT_THAT(contents.weights, ElementsAre(2, 4));
  EXPECT_THAT(contents.file_row_indexes, ElementsAre(1, 3));
  reader->select_rows(5, 0);
  EXPECT_THAT(read_contents(*reader).values, testing::IsEmpty());
  EXPECT_THAT(capture_refusal([&] { reader->select_rows(4, 2); }), HasSubstr("file_row_count=5"));
}

TEST_F(ParquetTest, IpcFilesAndStreamsHoldEveryTypeOfListAndId) {
  for (const auto& type : {arrow::list(arrow::boolean()), arrow::large_list_view(arrow::boolean()),
                           arrow::list_view(arrow::boolean()), arrow::fixed_size_list(arrow::boolean(), 2)}) {
    for (const bool is_stream : {false, true}) {
      const auto path = write_ipc({{"v", type, "[[true, false], [false, false], [true, true]]"}}, is_stream);
      EXPECT_THAT(read_contents(*open_row_reader(path, {})).values, ElementsAre(1, 0, 0, 0, 1, 1)) << type->ToString();
    }
  }
  for (const auto& type :
       {arrow::utf8(), arrow::large_utf8(), arrow::utf8_view(), arrow::dictionary(arrow::int8(), arrow::utf8()),
        arrow::decimal64(18, 2), arrow::decimal256(40, 2)}) {
    const auto path = write_ipc({{"a", arrow::decimal32(5, 2), R"(["-0.25", "1.00", "2.50"])"},
                                 {"id", type, R"(["-0.05", "1234567890123456.00", "7.00"])"}});
    const FileContents contents = read_contents(*open_row_reader(path, {.id_column = "id"}));
    EXPECT_THAT(contents.values, ElementsAre(-0.25, 1, 2.5));
    EXPECT_THAT(contents.ids, ElementsAre("-0.05", "1234567890123456.00", "7.00")) << type->ToString();
  }
}

TEST_F(ParquetTest, IpcStreamMustEndAtItsMarker) {
  const auto path = write_ipc({{"a", arrow::float32(), "[1, 2, 3]"}});
  const auto read_stream = [&] { read_contents(*open_row_reader(path, {})); };
  const std::uintmax_t size_bytes = std::filesystem::file_size(path);
  std::filesystem::resize_file(path, size_bytes + 8);
  EXPECT_THAT(capture_refusal(read_stream), HasSubstr("expected one stream"));
  for (std::uintmax_t size = size_bytes; size-- > 0;) {
    std::filesystem::resize_file(path, size);
    EXPECT_THAT(capture_refusal(read_stream), HasSubstr("cannot read")) << size;
  }
}

TEST_F(ParquetTest, IdThatIsNotUtf8IsRefused) {
  write_columns({{"a", arrow::int32(), "[1]"}, {"id", arrow::utf8(), "[\"Zo\xeb\"]"}});
  EXPECT_THAT(get_refusal({.id_column = "id"}), HasSubstr("not UTF-8"));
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
  EXPECT_THAT(get_refusal({.skip_invalid_rows = true}), HasSubstr("row_count=0, but its footer has 2"));
}

TEST_F(ParquetTest, TruncatedFileIsRefused) {
  write_columns({{"a", arrow::int32(), "[1, 2, 3]"}});
  std::filesystem::resize_file(get_file_path(), std::filesystem::file_size(get_file_path()) - 1);
  EXPECT_THAT(get_refusal(), AllOf(HasSubstr("rows.parquet"), HasSubstr("truncated")));
}

TEST_F(ParquetTest, CoresetRoundTripsAcrossRowGroupsWithItsMetadata) {
  Matrix points(50'000, 100);
  std::ranges::iota(points.get_mutable_view().get_values(), 0);
  const auto writer = create_coreset_writer(get_file_path(), 100, {{"versions", "[1]"}});
  writer->append_rows(points.get_view().slice_rows(0, 1), std::vector{2.5});
  writer->append_rows(points.get_view().slice_rows(1, 49'999), std::vector<double>(49'999, 2.5));
  writer->commit();
  EXPECT_TRUE(std::ranges::equal(read_file().values, points.get_view().get_values()));
  EXPECT_TRUE(read_file({.feature_columns = {"weight"}}).values == std::vector<float>(50'000, 2.5F));
  const auto metadata = parquet::ParquetFileReader::OpenFile(get_file_path())->metadata();
  EXPECT_GT(metadata->num_row_groups(), 1);
  EXPECT_EQ(metadata->key_value_metadata()->Get("versions").ValueOr(""), "[1]");
}

TEST_F(ParquetTest, FullDiskWhileWritingIsResourceExhausted) {
  try {
    const auto writer = create_coreset_writer("/dev/full", 100, {});
    writer->append_rows(Matrix(1000, 100, 1), std::vector<double>(1000, 1));
    writer->commit();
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
    const auto writer = create_assignment_writer(get_file_path(), id_type, {});
    for (std::size_t row = 0; row < ids.size(); ++row) {
      writer->append_rows(
          {"site", row, id_type == IdType::kNone ? Ids{} : Ids{ids[row]}, std::vector{3}, std::vector{0.5F}});
    }
    writer->commit({});
    const FileContents contents = read_file({.feature_columns = {"label", "distance"}, .id_column = "id"});
    EXPECT_THAT(contents.values, ElementsAre(3, 0.5, 3, 0.5));
    EXPECT_EQ(contents.ids, ids);
  }
}

TEST_F(ParquetTest, UncommittedWriterLeavesNoFile) {
  create_assignment_writer(get_file_path(), IdType::kNone, {})
      ->append_rows({"site", 0, {}, std::vector{3}, std::vector{0.5F}});
  EXPECT_TRUE(std::filesystem::is_empty(get_path("")));
}

}  // namespace
}  // namespace coreset
