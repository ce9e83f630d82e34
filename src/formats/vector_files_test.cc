#include "formats/vector_files.h"

#include <cmath>
#include <map>

#include "base/bytes.h"
#include "formats/reader_test_fixture.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::unique_ptr<RowReader> open_reader(const std::filesystem::path& path) {
  return open_vector_file_reader(path, path.extension().native());
}

// The values are 1 to 3 * dimension.
template <typename T>
std::string encode_three_rows(bool has_row_headers, std::uint32_t dimension) {
  std::string bytes(has_row_headers ? "" : view_bytes(std::array{3U, dimension}));
  for (std::uint32_t index = 0; index < 3 * dimension; ++index) {
    if (has_row_headers && index % dimension == 0) append_value(bytes, dimension);
    append_value(bytes, static_cast<T>(index + 1));
  }
  return bytes;
}

std::map<std::string, std::string> encode_files(std::uint32_t dimension) {
  return {{".fvecs", encode_three_rows<float>(true, dimension)},
          {".bvecs", encode_three_rows<std::uint8_t>(true, dimension)},
          {".fbin", encode_three_rows<float>(false, dimension)},
          {".f16bin", encode_three_rows<_Float16>(false, dimension)},
          {".u8bin", encode_three_rows<std::uint8_t>(false, dimension)},
          {".i8bin", encode_three_rows<std::int8_t>(false, dimension)}};
}

class VectorFilesTest : public ReaderTestFixture {
 protected:
  [[nodiscard]] std::filesystem::path write_rows(const std::vector<std::vector<float>>& rows) const {
    std::string bytes;
    for (const std::vector<float>& row : rows) {
      append_value(bytes, static_cast<std::int32_t>(row.size()));
      bytes += view_bytes(row);
    }
    return write_file("rows.fvecs", bytes);
  }

  static std::string get_refusal(const std::filesystem::path& path) {
    return capture_refusal([&] { read_contents(*open_reader(path)); });
  }
};

TEST_F(VectorFilesTest, RowsAndFlatLayoutOmitTheDimensionPrefix) {
  const auto reader = open_reader(write_rows({{1, 2}, {3, 4}, {5, 6}}));
  EXPECT_THAT(read_contents(*reader).values, ElementsAre(1, 2, 3, 4, 5, 6));
  const std::optional<FlatLayout> layout = reader->get_flat_layout();
  ASSERT_TRUE(layout);
  EXPECT_EQ(layout->offset_bytes, 4);
  EXPECT_EQ(layout->row_stride_bytes, 12);
  EXPECT_EQ(layout->row_count, 3);
}

TEST_F(VectorFilesTest, EmptyFileHasNoRows) { EXPECT_EQ(read_contents(*open_reader(write_rows({}))).dimension, 0); }

TEST_F(VectorFilesTest, RaggedNonFiniteAndTruncatedRowsAreRefusedByIndex) {
  EXPECT_THAT(get_refusal(write_rows({{1, 2}, {3}, {5, 6}})), HasSubstr("row 1 has dimension=1, expected 2"));
  EXPECT_THAT(get_refusal(write_rows({{1, 2}, {3, 4}, {5}})), HasSubstr("row 2 has dimension=1, expected 2"));
  EXPECT_THAT(get_refusal(write_rows({{1, 2}, {INFINITY, 4}})), HasSubstr("row 1: column 0 is infinite"));
  const std::filesystem::path path = write_rows({{1, 2}, {3, 4}});
  std::filesystem::resize_file(path, 23);
  EXPECT_THAT(get_refusal(path), HasSubstr("truncated: row 1"));
}

TEST_F(VectorFilesTest, EveryFormatGivesTheSameRowsThroughItsReaderAndItsFlatLayout) {
  for (const auto& [extension, bytes] : encode_files(2)) {
    SCOPED_TRACE(extension);
    const auto reader = open_reader(write_file("rows" + extension, bytes));
    EXPECT_THAT(read_contents(*reader).values, ElementsAre(1, 2, 3, 4, 5, 6));
    const FlatLayout layout = reader->get_flat_layout().value();
    std::array<float, 2> row{};
    widen_values(layout.value_type, &bytes[layout.offset_bytes + (layout.row_count - 1) * layout.row_stride_bytes],
                 row);
    EXPECT_THAT(row, ElementsAre(5, 6));
  }
}

TEST_F(VectorFilesTest, ExtensionDecidesTheSignOfBytes) {
  const std::string bytes = std::string(view_bytes(std::array{1U, 1U})) + "\xff";
  EXPECT_THAT(read_contents(*open_reader(write_file("rows.u8bin", bytes))).values, ElementsAre(255));
  EXPECT_THAT(read_contents(*open_reader(write_file("rows.i8bin", bytes))).values, ElementsAre(-1));
}

TEST_F(VectorFilesTest, FileWithTheExtensionOfAnotherLayoutIsRefusedWithItsOwn) {
  for (const std::uint32_t dimension : {1, 2, 3, 4, 8, 40}) {
    for (const auto& [extension, bytes] : encode_files(dimension)) {
      for (const auto& [other_extension, other_bytes] : encode_files(dimension)) {
        if (other_bytes == bytes) continue;
        EXPECT_THAT(get_refusal(write_file("rows" + other_extension, bytes)),
                    testing::ContainsRegex("the layout of .*\\" + extension))
            << extension << " as " << other_extension << " at dimension=" << dimension;
      }
    }
  }
}

TEST_F(VectorFilesTest, FileThatEndsWithinARowOrHasMoreBytesIsRefused) {
  for (const auto& [extension, bytes] : encode_files(5)) {
    SCOPED_TRACE(extension);
    for (const std::size_t size_bytes : {3UZ, 7UZ, bytes.size() - 1})
      EXPECT_THAT(get_refusal(write_file("rows" + extension, bytes.substr(0, size_bytes))), HasSubstr("truncated"));
    EXPECT_THAT(get_refusal(write_file("rows" + extension, bytes + "\r\n")), HasSubstr("size_bytes="));
  }
  EXPECT_THAT(get_refusal(write_file("rows.fbin", encode_three_rows<float>(false, 5).substr(0, 48))),
              HasSubstr("holds 2 rows, expected 68 for its header's row_count=3 and dimension=5"));
}

}  // namespace
}  // namespace coreset
