#include "formats/fvecs_reader.h"

#include <cmath>

#include "base/bytes.h"
#include "formats/reader_test_fixture.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class FvecsReaderTest : public ReaderTestFixture {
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
    return capture_refusal([&] { read_contents(*open_fvecs_reader(path)); });
  }
};

TEST_F(FvecsReaderTest, RowsAndFlatLayoutOmitTheDimensionPrefix) {
  const auto reader = open_fvecs_reader(write_rows({{1, 2}, {3, 4}, {5, 6}}));
  EXPECT_THAT(read_contents(*reader).values, ElementsAre(1, 2, 3, 4, 5, 6));
  const std::optional<FlatLayout> layout = reader->get_flat_layout();
  ASSERT_TRUE(layout);
  EXPECT_EQ(layout->offset_bytes, 4);
  EXPECT_EQ(layout->row_stride_bytes, 12);
  EXPECT_EQ(layout->row_count, 3);
}

TEST_F(FvecsReaderTest, EmptyFileHasNoRows) {
  EXPECT_EQ(read_contents(*open_fvecs_reader(write_rows({}))).dimension, 0);
}

TEST_F(FvecsReaderTest, RaggedNonFiniteAndTruncatedRowsAreRefusedByIndex) {
  EXPECT_THAT(get_refusal(write_rows({{1, 2}, {3}, {5, 6}})), HasSubstr("row 1 has dimension=1, expected 2"));
  EXPECT_THAT(get_refusal(write_rows({{1, 2}, {3, 4}, {5}})), HasSubstr("row 2 has dimension=1, expected 2"));
  EXPECT_THAT(get_refusal(write_rows({{1, 2}, {INFINITY, 4}})), HasSubstr("row 1: column 0 is infinite"));
  const std::filesystem::path path = write_rows({{1, 2}, {3, 4}});
  std::filesystem::resize_file(path, 23);
  EXPECT_THAT(get_refusal(path), HasSubstr("truncated: row 1"));
}

}  // namespace
}  // namespace coreset
