#include <arrow/io/compressed.h>
#include <arrow/io/file.h>
#include <arrow/util/compression.h>

#include "formats/arrow/open_row_reader.h"
#include "formats/reader_test_fixture.h"

namespace coreset {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

class CsvReaderTest : public ReaderTestFixture {
 protected:
  [[nodiscard]] FileContents read_text(std::string_view text, const ReaderOptions& options = {}) const {
    return read_contents(*open_row_reader(write_file("rows.csv", text), options));
  }

  [[nodiscard]] std::string get_refusal(std::string_view text, const ReaderOptions& options = {}) const {
    return capture_refusal([&] { static_cast<void>(read_text(text, options)); });
  }
};

TEST_F(CsvReaderTest, OrdinarySpellingsGiveTheSameRows) {
  for (const char* text : {
           "1,0.5,-2\n0,4,1e3\n",
           "a,b,c\n1,0.5,-2\n0,4,1000",
           "\xef\xbb\xbf\"a\",\"b\",\"c\"\r\n1,0.5,-2\r\n0,4,1000\r\n\r\n",
           "# a,b,c\n True, .5 ,\"-2\"\n  \nFalse,+4,1.0E+03\n",
           ",a,b,c\n7,1,0.5,-2\n8,0,4,1000\n",
           ",0,1,2\n7,1,0.5,-2\n8,0,4,1000\n",
           "0,1,2\n1,0.5,-2\n0,4,1000\n",
           "1,0.5,-2,\n0,4,1000,\n",
           "a,b,c,,\n1,0.5,-2,,\n0,4,1000,,\n,,,,\n,,,,\n",
           "a;b;c\r1;0.5;-2\r0;4;1000\r;;\r",
           "sep=:\r\n1:0.5:-2\r\n0:4:1000\r\n",
           "\"a,x\"\tb\tc\n1\t0.5\t-2\n0\t4\t1000\n",
           "a|b|c\n1|0.5|-2\n0|4|1000\n",
           "0,1,2\n1.0,0.5,-2.0\n0,1,2\n0.0,4.0,1000.0\n",
           "\xef\xbb\xbfx,y,z\n1,0.5,-2\n\xef\xbb\xbfx,y,z\n0,4,1000\n",
       }) {
    EXPECT_THAT(read_text(text).values, ElementsAre(1, 0.5, -2, 0, 4, 1000)) << text;
  }
}

TEST_F(CsvReaderTest, OnlyLineNeedsNoLineBreak) {
  EXPECT_THAT(read_text("1,2.5").values, ElementsAre(1, 2.5));
  EXPECT_EQ(read_text("a,b").dimension, 2);
}

TEST_F(CsvReaderTest, AmbiguousDelimiterNeedsTheOption) {
  EXPECT_THAT(get_refusal("1,5;2,5\n"), HasSubstr("--delimiter ';'"));
  EXPECT_THAT(get_refusal("a;b\n1,5;2,5\n"), HasSubstr("--decimal-comma"));
  EXPECT_THAT(read_text("1,5;2,5\n", {.delimiter = ';', .has_decimal_comma = true}).values, ElementsAre(1.5, 2.5));
  EXPECT_THAT(get_refusal("a;b\n1.500;2,5\n", {.has_decimal_comma = true, .skip_invalid_rows = true}),
              HasSubstr("number formatting"));
  EXPECT_THAT(get_refusal("1 2\n"), HasSubstr("--delimiter ' '"));
  EXPECT_THAT(read_text("a;b\n1;2\n", {.delimiter = ';'}).values, ElementsAre(1, 2));
  EXPECT_THAT(read_contents(*open_row_reader(write_file("rows.TSV", "1\t2\n"), {})).values, ElementsAre(1, 2));
}

TEST_F(CsvReaderTest, AmbiguousFirstLineNeedsAnOption) {
  EXPECT_THAT(get_refusal("0,1\n2,3\n"), HasSubstr("--no-header"));
  EXPECT_THAT(get_refusal("1,oops\n2,3\n"), HasSubstr("--no-header"));
  EXPECT_THAT(read_text("0,1\n2,3\n", {.has_header = true}).values, ElementsAre(2, 3));
  EXPECT_THAT(read_text("0,1\n2,3\n", {.has_header = false}).values, ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(read_text("name,2019\nx,3\n", {.id_column = "name"}).values, ElementsAre(3));
}

TEST_F(CsvReaderTest, NumericColumnNamesAreNotReadAsARow) {
  const char* years = "2019,2020,2021\n1.5,2.5,3.5\n";
  EXPECT_THAT(get_refusal(years), HasSubstr("--header"));
  EXPECT_THAT(read_text(years, {.has_header = true}).values, ElementsAre(1.5, 2.5, 3.5));
  EXPECT_THAT(get_refusal("11,12,13,20,21,30,31,32,40,41\n0,1,0,0,2,0,0,0,1,0\n"), HasSubstr("--header"));
  EXPECT_EQ(read_text("1.5,2,3\n4,6.5,5\n").values.size(), 6);
}

TEST_F(CsvReaderTest, DatesAndCountingNumbersAboveOtherRowsNeedAnOption) {
  for (const char* text : {"2029,2030\n5,7\n", "2030,2029\n1.5,2\n", "203001,203002\n5,7\n", "1,2,3\n4,5,6\n4,6,5\n"}) {
    EXPECT_THAT(get_refusal(text), HasSubstr("--header or --no-header")) << text;
  }
  for (const char* text :
       {"1985,2003\n1990,2011\n1971,1999\n", "1,2\n4,3\n5,5\n", "1,2,3\n4,5,6\n", "3,4,5\n9,1,1\n"}) {
    EXPECT_EQ(read_text(text).values.size(), 6) << text;
  }
}

TEST_F(CsvReaderTest, FormattedNumbersAreRefusedAndNeverSkipped) {
  for (const char* field :
       {"1,250.5", "2,5", "1.250,5", "1 250", "(4.75)", "4.75-", "\u22124.75", "12%", "$3", "1\u2019250.5",
        "1\u2009250", "1\222250", "1_250", "\u20134.75", "\u00a53", "1.2k", "<0.01"}) {
    for (const char* first_line : {"", "1;2\n"}) {
      EXPECT_THAT(
          get_refusal(fmt::format("a;b\n{}3;{}\n", first_line, field), {.delimiter = ';', .skip_invalid_rows = true}),
          AllOf(HasSubstr("column \"b\""), HasSubstr("number formatting")))
          << field;
    }
  }
}

TEST_F(CsvReaderTest, UnquotedThousandsCommasAreRefusedAndNeverSkipped) {
  const ReaderOptions options{.skip_invalid_rows = true};
  for (const char* line : {"1,250.5,2", "-12,250,000,2", "1,250,2,500.5", "1,250,712"})
    EXPECT_THAT(get_refusal(fmt::format("a,b\n950.5,1\n{}\n", line), options), HasSubstr("separate thousands")) << line;
  EXPECT_EQ(read_text("a,b\n950.5,1\n1.5,250,2\nn/a,1\n#DIV/0!,1\n3,4\n", options).skipped_row_count, 3);
}

TEST_F(CsvReaderTest, NumbersThatOnlyTheFirstLineQuotesAreNames) {
  const std::string unordered = "\"0.5\",\"7.25\",\"3\"\n1.5,2,4\n";
  EXPECT_THAT(get_refusal(unordered), HasSubstr("could be column names or data"));
  EXPECT_THAT(read_text(unordered, {.has_header = true}).values, ElementsAre(1.5, 2, 4));
  EXPECT_THAT(read_text("\"5\",\"7\",\"3\"\n1.5,2,4\n").values, ElementsAre(1.5, 2, 4));
  EXPECT_THAT(read_text("\"700.5\",\"400\"\n1.5,2\n").values, ElementsAre(1.5, 2));
  EXPECT_THAT(read_text("\"\",\"7\",\"4\"\n\"1\",1.5,2\n").values, ElementsAre(1.5, 2));
  EXPECT_THAT(read_text("\"7\",\"4\"\n\"1.5\",\"2\"\n").values, ElementsAre(7, 4, 1.5, 2));
  for (const char* missing : {"\\N", "NULL", "", "NaN"}) {
    const std::string text = fmt::format("\"7.5\",\"4\"\n\"1\",{}\n\"1.5\",\"2\"\n", missing);
    EXPECT_THAT(read_text(text, {.skip_invalid_rows = true}).values, ElementsAre(7.5, 4, 1.5, 2)) << text;
  }
}

TEST_F(CsvReaderTest, StrayQuotesNeverMergeCompleteRows) {
  const ReaderOptions options{.id_column = "note", .skip_invalid_rows = true};
  EXPECT_THAT(get_refusal("note,a\n\"big,1\nx,2\n32\",3\n", options), HasSubstr("joins lines 2 to 4"));
  EXPECT_THAT(get_refusal("a,b,note\r\n1,2,\"\r\n3,4,\"\r\n", options), HasSubstr("joins lines 2 to 3"));
  EXPECT_THAT(read_text("a,b,note\n1,2,\"sizes\n40,42,large\nin stock\"\n", options).values, ElementsAre(1, 2));
  EXPECT_THAT(read_text("a,b,note\n1,2,\"Main Street\nfloor 2, left, rear\"\n", options).values, ElementsAre(1, 2));
}

TEST_F(CsvReaderTest, LastLineOfSumsIsRefused) {
  EXPECT_THAT(get_refusal("name,a\nx,1\ny,2\nTotal,3\n\n", {.id_column = "name"}), HasSubstr("label \"Total\""));
  EXPECT_THAT(read_text("name,a\nx,1\nTotal,3\ny,2\n", {.id_column = "name"}).values, ElementsAre(1, 3, 2));
  EXPECT_THAT(read_text("a,total\n").values, testing::IsEmpty());
}

TEST_F(CsvReaderTest, AmbiguousColumnNeedsAnOption) {
  const char* text = "user_id,a,b\n007,1,2\n";
  EXPECT_THAT(get_refusal(text), AllOf(HasSubstr("\"user_id\""), HasSubstr("--id-column")));
  const FileContents contents = read_text(text, {.id_column = "user_id"});
  EXPECT_THAT(contents.values, ElementsAre(1, 2));
  EXPECT_THAT(contents.ids, ElementsAre("007"));
  EXPECT_THAT(read_text(text, {.ignored_columns = {"user_id", "a"}}).values, ElementsAre(2));
  EXPECT_THAT(read_text(text, {.feature_columns = {"b", "a"}}).values, ElementsAre(2, 1));
  EXPECT_THAT(read_text(text, {.feature_columns = {"*"}}).values, ElementsAre(7, 1, 2));
  EXPECT_THAT(get_refusal(text, {.id_column = "user"}), HasSubstr("--id-column=\"user\" matches 0 columns"));
  EXPECT_THAT(get_refusal("a,note\n1,x\n", {.skip_invalid_rows = true}), HasSubstr("column \"note\" has text"));
}

TEST_F(CsvReaderTest, InvalidRowsAreRefusedByIndexOrSkippedAndCounted) {
  std::string prefix = "a,b\n \n";
  for (int row = 0; row < 400'000; ++row) prefix += "1,2\n";
  for (const char* line : {"3", "3,4,5", "3,", "3,NaN", "3,inf", "3,x", "3,1e39", "3,1e400"}) {
    const std::string text = prefix + line + "\n5,6\n";
    EXPECT_THAT(get_refusal(text), HasSubstr("rows.csv: row 400000 (line 400003)")) << line;
    const FileContents contents = read_text(text, {.skip_invalid_rows = true});
    EXPECT_EQ(contents.skipped_row_count, 1) << line;
    EXPECT_EQ(contents.values.size(), 800'002) << line;
  }
}

TEST_F(CsvReaderTest, ValueAfterATrailingDelimiterIsRefused) {
  std::string text;
  for (int row = 0; row < 500; ++row) text += "1,2,\n";
  EXPECT_THAT(get_refusal(text + "1,2,3\n"), HasSubstr("row 500"));
}

TEST_F(CsvReaderTest, UnreadableFilesAreRefusedWithTheCause) {
  EXPECT_THAT(get_refusal(""), HasSubstr("size_bytes=0"));
  EXPECT_THAT(get_refusal({"\xff\xfe\x31\0,\0\x32\0\n\0", 10}), HasSubstr("UTF-16"));
  EXPECT_THAT(get_refusal("PK\x03\x04\t\n"), HasSubstr("binary data"));
  EXPECT_THAT(get_refusal("Sales report\na,b\n1,2\n"), HasSubstr("not a title"));
  EXPECT_THAT(get_refusal("Sales report,\n,\na,b\n1,2\n", {.skip_invalid_rows = true}), HasSubstr("not a title"));
  EXPECT_THAT(get_refusal("Details,,Sums\na,b,c\n1,2,3\n"), HasSubstr("second header"));
  EXPECT_THAT(get_refusal("id,a\nZo\xeb,1\n", {.id_column = "id", .skip_invalid_rows = true}), HasSubstr("not UTF-8"));
}

TEST_F(CsvReaderTest, OpenQuoteIsRefusedInsteadOfHidingLaterRows) {
  for (const char* text : {"x,y,id\n1,2,a\n3,4,\"b\n5,6,c\n", "x,id,y\n1,a,2\n3,\"b,4\n5,c,6", "x,id\n1,a\n2,\"b"}) {
    ReaderOptions options;
    options.id_column = "id";
    EXPECT_THAT(get_refusal(text, options), HasSubstr("quote is not closed")) << text;
    options.skip_invalid_rows = true;
    EXPECT_THAT(get_refusal(text, options), HasSubstr("quote is not closed")) << text;
  }
}

TEST_F(CsvReaderTest, BothStylesOfEscapedQuotesKeepEveryRow) {
  for (const char* quote : {"\\\"", "\"\""}) {
    const FileContents contents =
        read_text(fmt::format("note,a\n\"27{0}\",0.5\nx,1.5\n\"32{0}, {0}b\",100.5\n\"x\ny\",2.5\n", quote),
                  {.id_column = "note"});
    EXPECT_THAT(contents.values, ElementsAre(0.5, 1.5, 100.5, 2.5)) << quote;
    EXPECT_THAT(contents.ids, ElementsAre("27\"", "x", "32\", \"b", "x\ny")) << quote;
  }
  EXPECT_THAT(read_text("path,a\n\"C:\\\",1\n\"D:\\\",2\n", {.id_column = "path"}).ids, ElementsAre("C:\\", "D:\\"));
  EXPECT_THAT(read_text("note,a\n27\",1\n\"a\" b,2\n", {.id_column = "note"}).ids, ElementsAre("27\"", "\"a\" b"));
}

TEST_F(CsvReaderTest, StrayOpeningQuotesAreRefused) {
  const ReaderOptions options{.id_column = "note", .skip_invalid_rows = true};
  EXPECT_THAT(get_refusal("note,a\n\"big,1\nx,2\n\"wide,3\n", options), HasSubstr("line 2 has a field whose quote"));
}

TEST_F(CsvReaderTest, QuotedIdsKeepTheirSpaces) {
  EXPECT_THAT(read_text("id,a\n\"u\",1\n\"u \",2\n v ,3\n", {.id_column = "id"}).ids, ElementsAre("u", "u ", "v"));
}

TEST_F(CsvReaderTest, RepeatedHeaderIsRefusedIfAmbiguousOrReordered) {
  EXPECT_THAT(get_refusal("0,1,2\n5,0,3\n0,1,2\n", {.has_header = true}), HasSubstr("line 3 equals the header"));
  EXPECT_THAT(get_refusal("a,b\n1,2\nb,a\n2,1\n", {.skip_invalid_rows = true}), HasSubstr("another order"));
}

TEST_F(CsvReaderTest, NumericSecondHeaderOfPivotTableIsRefused) {
  for (const char* text :
       {"a,a,a\n2028,2029,2030\n1.5,2,3\n", "a,a,b,b\n1,2,1,2\n7,3,0,0\n", ",a,a\n,2029,2030\nid,,\n0,1.5,2.5\n"}) {
    EXPECT_THAT(get_refusal(text, {.skip_invalid_rows = true}), HasSubstr("second header")) << text;
  }
  EXPECT_THAT(read_text("a,a\n1.5,2.5\n", {.feature_columns = {"a", "a"}}).values, ElementsAre(1.5, 2.5));
  EXPECT_THAT(read_text("id,id,x\n1,2,3.5\n", {.feature_columns = {"x"}}).values, ElementsAre(3.5));
  EXPECT_THAT(read_text("a,a,b\n1,2,3\n", {}).values, ElementsAre(1, 2, 3));
  EXPECT_THAT(get_refusal("a,a\n2.5,0.5\n7,3\n"), HasSubstr("second header"));
}

TEST_F(CsvReaderTest, EmptySparkPartHasNoRows) {
  EXPECT_EQ(read_contents(*open_row_reader(write_file("part-00001-c000.csv", ""), {.id_column = "id"})).dimension, 0);
}

TEST_F(CsvReaderTest, SkippedRowsKeepWeightsAndRowIndexesAligned) {
  const char* text = "a,w\n1,2\n,\n,\n3\n4,0\n5,-1\n6,x\n7,0.25\n,\n";
  EXPECT_THAT(get_refusal(text, {.weight_column = "w"}), HasSubstr("row 1 (line 3)"));
  const FileContents contents = read_text(text, {.weight_column = "w", .skip_invalid_rows = true});
  EXPECT_THAT(contents.values, ElementsAre(1, 7));
  EXPECT_THAT(contents.weights, ElementsAre(2, 0.25));
  EXPECT_THAT(contents.file_row_indexes, ElementsAre(0, 7));
  EXPECT_EQ(contents.skipped_row_count, 6);
}

TEST_F(CsvReaderTest, PointThatMaySeparateThousandsNeedsAnOption) {
  for (const char* text : {"a,b\n950,1\n6.031,2\n", "a;b\n950;1\n6.031;2\n", "a;b\n12.500;1\n6.031;2\n"}) {
    EXPECT_THAT(get_refusal(text, {.skip_invalid_rows = true}),
                AllOf(HasSubstr("column \"a\""), HasSubstr("may separate thousands"), HasSubstr("--decimal-point")));
    EXPECT_FLOAT_EQ(read_text(text, {.has_decimal_point = true}).values[2], 6.031F);
  }
  EXPECT_THAT(get_refusal("a,w\n1,950\n2,6.031\n", {.weight_column = "w"}), HasSubstr("column \"w\""));
  for (const char* text : {"a,b\n12.500,1\n6.031,2\n", "a\tb\n12.500\t1\n6.031\t2\n", "a,b\n0,1\n6.031,2\n",
                           "a;b\n950;1\n6.031;2.5\n", "a,b\n950,0.125\n6.031,2\n"}) {
    EXPECT_FLOAT_EQ(read_text(text).values[2], 6.031F) << text;
  }
}

TEST_F(CsvReaderTest, SingleColumnWithADecimalCommaIsNotSplit) {
  EXPECT_THAT(get_refusal("1,25\n2,5\n", {.has_decimal_comma = true}), HasSubstr("--delimiter ';'"));
  EXPECT_THAT(read_text("1,25\n2,5\n", {.delimiter = ';', .has_decimal_comma = true}).values, ElementsAre(1.25, 2.5));
}

TEST_F(CsvReaderTest, EveryLevelOfAnUnnamedIndexIsLeftOut) {
  EXPECT_THAT(read_text(",,x,y\neast,0,1.5,2\nwest,1,3,4\n").values, ElementsAre(1.5, 2, 3, 4));
  EXPECT_THAT(get_refusal(",,0,1\n0,0,1.5,2\n", {.skip_invalid_rows = true}), HasSubstr("--header"));
}

TEST_F(CsvReaderTest, QuotedFieldWhoseLinesLookLikeRowsIsOneField) {
  const char* text = "a,note\n1,\"sizes\n42,large\"\n2,x\n";
  EXPECT_THAT(read_text(text, {.ignored_columns = {"note"}}).values, ElementsAre(1, 2));
}

TEST_F(CsvReaderTest, ShortLastNumberNeedsNoLineBreak) {
  std::string text;
  for (int row = 0; row < 30; ++row) text += fmt::format("1,{}\n", row + 1 / 7.0);
  for (const char* line : {"1,0.0", "1,0", "1,12.5"}) EXPECT_EQ(read_text(text + line).values.size(), 62) << line;
}

TEST_F(CsvReaderTest, WildcardNeverDropsAColumnOfDirectoryNames) {
  std::filesystem::create_directories(get_path("size=3/dt=2030-01-31"));
  const std::filesystem::path path = write_file("size=3/dt=2030-01-31/rows.csv", "a,b\n1,2\n");
  const auto read_values = [&](const ReaderOptions& options) {
    return read_contents(*open_row_reader(path, options)).values;
  };
  EXPECT_THAT(read_values({}), ElementsAre(1, 2));
  EXPECT_THAT(capture_refusal([&] { read_values({.feature_columns = {"*"}}); }), HasSubstr("'*,size'"));
  EXPECT_THAT(read_values({.feature_columns = {"*", "size"}}), ElementsAre(1, 2, 3));
  EXPECT_THAT(read_values({.feature_columns = {"size", "b"}}), ElementsAre(3, 2));
  EXPECT_THAT(read_values({.feature_columns = {"*"}, .ignored_columns = {"size"}}), ElementsAre(1, 2));
}

TEST_F(CsvReaderTest, RoundingErrorsAreExact) {
  EXPECT_THAT(read_text("time\n1152921504606846977\n1152921504606846978\n").rounding_errors, ElementsAre(1, 2));
  EXPECT_THAT(read_text("a,b\n0.5,16777217\n1.5,1000000003\n").rounding_errors, ElementsAre(0, 1, 0, 3));
}

TEST_F(CsvReaderTest, LineAboveTheSizeLimitIsRefusedWithTheLimit) {
  const std::string line = "1," + std::string(std::size_t{3} << 20U, '0') + "\n";
  EXPECT_THAT(get_refusal(line), HasSubstr("1 MiB"));
  EXPECT_THAT(get_refusal("1,2\n" + line), HasSubstr("1 MiB"));
}

TEST_F(CsvReaderTest, FileThatIsStillBeingWrittenIsRefused) {
  const std::filesystem::path path = write_file("rows.csv", "a,b\n1,2\n3,4");
  const std::unique_ptr<RowReader> reader = open_row_reader(path, {});
  std::ofstream(path, std::ios::app) << "5\n6,7\n";
  EXPECT_THAT(capture_refusal([&] { read_contents(*reader); }), HasSubstr("changed while it was read"));
}

TEST_F(CsvReaderTest, GzipFileIsReadUnlessTruncated) {
  const std::filesystem::path path = get_path("rows.csv.gz");
  const auto codec = arrow::util::Codec::Create(arrow::Compression::GZIP).ValueOrDie();
  const auto stream =
      arrow::io::CompressedOutputStream::Make(codec.get(), *arrow::io::FileOutputStream::Open(path)).ValueOrDie();
  ASSERT_TRUE(stream->Write("a,b\n1,2\n").ok() && stream->Close().ok());
  EXPECT_THAT(read_contents(*open_row_reader(path, {})).values, ElementsAre(1, 2));
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 4);
  EXPECT_THAT(capture_refusal([&] { read_contents(*open_row_reader(path, {})); }), HasSubstr("truncated"));
}

}  // namespace
}  // namespace coreset
