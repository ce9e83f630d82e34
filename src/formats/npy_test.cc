#include "formats/npy.h"

#include <limits>
#include <numeric>

#include "base/bytes.h"
#include "formats/npy_reader.h"
#include "formats/reader_test_fixture.h"

namespace coreset {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

std::string make_file(std::string_view dictionary, std::string_view values, char version = 1) {
  std::string bytes = std::string("\x93NUMPY") + version + '\0';
  append_value(bytes, static_cast<std::uint16_t>(dictionary.size()));
  if (version > 1) append_value(bytes, std::uint16_t{0});
  return bytes.append(dictionary).append(values);
}

class NpyTest : public ReaderTestFixture {
 protected:
  [[nodiscard]] FileContents read_file(std::string_view bytes, const ReaderOptions& options = {}) const {
    return read_contents(*open_npy_reader(write_file("rows.npy", bytes), options));
  }

  [[nodiscard]] std::string get_refusal(std::string_view bytes) const {
    return capture_refusal([&] { static_cast<void>(read_file(bytes)); });
  }

  template <typename T>
  void expect_all_layouts_match(std::string_view type_code, std::size_t row_count = 700, std::size_t dimension = 101) {
    std::vector<float> expected(row_count * dimension);
    for (std::size_t index = 0; index < expected.size(); ++index) expected[index] = static_cast<float>(index % 127);
    for (const char byte_order : {'<', '>'}) {
      for (const bool is_fortran_order : {false, true}) {
        std::string values;
        for (std::size_t index = 0; index < expected.size(); ++index) {
          const std::size_t source = is_fortran_order ? index % row_count * dimension + index / row_count : index;
          append_value(values, static_cast<T>(expected[source]));
          if (byte_order == '>') std::reverse(values.end() - sizeof(T), values.end());
        }
        const std::string header =
            fmt::format("{{'descr': '{}{}', 'fortran_order': {}, 'shape': ({}, {}), }}\n", byte_order, type_code,
                        is_fortran_order ? "True" : "False", row_count, dimension);
        EXPECT_TRUE(read_file(make_file(header, values)).values == expected) << header;
      }
    }
  }
};

TEST_F(NpyTest, EveryTypeByteOrderAndLayoutGivesTheSameRows) {
  expect_all_layouts_match<_Float16>("f2");
  expect_all_layouts_match<float>("f4");
  expect_all_layouts_match<double>("f8");
  expect_all_layouts_match<long double>("f16");
  expect_all_layouts_match<std::int8_t>("i1");
  expect_all_layouts_match<std::uint16_t>("u2");
  expect_all_layouts_match<std::int32_t>("i4");
  expect_all_layouts_match<std::uint64_t>("u8");
}

TEST_F(NpyTest, FortranOrderSpansSeveralBlocks) { expect_all_layouts_match<double>("f8", 2200, 1000); }

TEST_F(NpyTest, OneDimensionalArrayIsOneColumnInEveryHeaderVersion) {
  for (const char version : {'\1', '\2', '\3'}) {
    const FileContents contents =
        read_file(make_file(R"({"shape":(3L,),"fortran_order":False,"descr":"|b1"})", {"\1\0\1", 3}, version));
    EXPECT_EQ(contents.dimension, 1);
    EXPECT_THAT(contents.values, ElementsAre(1, 0, 1));
  }
}

TEST_F(NpyTest, WrittenArraysRoundTrip) {
  Matrix matrix(40'000, 3);
  std::ranges::iota(matrix.get_mutable_view().get_values(), 0);
  write_npy(get_path("matrix.npy"), matrix);
  EXPECT_TRUE(read_npy_matrix(get_path("matrix.npy")) == matrix);
  const std::vector<double> weights = {1e-300, 0.1, 3e10 + 1};
  write_npy(get_path("weights.npy"), weights);
  EXPECT_EQ(read_npy_vector(get_path("weights.npy")), weights);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(get_path("")), {}), 2);
}

TEST_F(NpyTest, OnlyNativeFloat32HasAFlatLayout) {
  write_npy(get_path("matrix.npy"), Matrix(5, 3, 1.0F));
  const std::optional<FlatLayout> layout = open_npy_reader(get_path("matrix.npy"))->get_flat_layout();
  ASSERT_TRUE(layout);
  EXPECT_EQ(layout->offset_bytes, 128);
  EXPECT_EQ(layout->row_stride_bytes, 12);
  EXPECT_EQ(layout->row_count, 5);
  EXPECT_FALSE(open_npy_reader(get_path("matrix.npy"), {.skip_invalid_rows = true})->get_flat_layout());
  write_npy(get_path("vector.npy"), std::vector<double>{1, 2});
  EXPECT_FALSE(open_npy_reader(get_path("vector.npy"))->get_flat_layout());
}

TEST_F(NpyTest, InvalidRowsAreRefusedByIndexOrSkippedAndCounted) {
  std::vector<double> values(200'000, 1.0);
  values[150'001] = std::numeric_limits<double>::quiet_NaN();
  values[150'010] = 1e39;
  const auto make_bytes = [&] { return make_npy_header("<f8", {100'000, 2}).append(view_bytes(values)); };
  EXPECT_THAT(get_refusal(make_bytes()), HasSubstr("rows.npy: row 75000: column 1 is NaN"));
  const FileContents contents = read_file(make_bytes(), {.skip_invalid_rows = true});
  EXPECT_EQ(contents.skipped_row_count, 2);
  EXPECT_TRUE(contents.values == std::vector<float>(199'996, 1.0F));
  values[150'001] = 0;
  EXPECT_THAT(get_refusal(make_bytes()), HasSubstr("row 75005: column 0 overflows float32"));
}

TEST_F(NpyTest, EveryTruncationIsRefused) {
  const std::string bytes = make_npy_header("<f4", {2, 2}) + std::string(16, '\0');
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THAT(get_refusal(bytes.substr(0, size)), AllOf(HasSubstr("rows.npy"), HasSubstr("truncated")));
  }
  EXPECT_THAT(get_refusal(bytes + bytes), HasSubstr("data follows the array"));
}

TEST_F(NpyTest, UnsupportedArraysAreRefusedWithTheCause) {
  EXPECT_THAT(get_refusal(make_npy_header("<c8", {0, 2})), HasSubstr("dtype=\"<c8\""));
  EXPECT_THAT(get_refusal(make_npy_header("<f4", {0, 28, 28})), HasSubstr("shape=(0, 28, 28)"));
  EXPECT_THAT(get_refusal(make_npy_header("<f4", {5, 0})), HasSubstr("dimension=0"));
  EXPECT_THAT(get_refusal(make_npy_header("<f4", {1ULL << 62, 4})), HasSubstr("overflows"));
  EXPECT_THAT(get_refusal(make_file("{'descr': [('a', '<f4')]}", "")), HasSubstr("structured"));
  EXPECT_THAT(get_refusal("1.0,2.0,3.0\n"), HasSubstr("signature"));
}

TEST_F(NpyTest, RoundingErrorsOfIntegersThatFloat64AlsoRoundsAreExact) {
  const std::vector<std::int64_t> values = {(1LL << 60) + 1, (1LL << 60) + 2, (1LL << 60) + 9};
  const std::string bytes = make_npy_header("<i8", {3}).append(view_bytes(values));
  EXPECT_THAT(read_file(bytes).rounding_errors, ElementsAre(1, 2, 9));
  EXPECT_THAT(read_file(bytes).values, ElementsAre(0x1p60F, 0x1p60F, 0x1p60F));
}

}  // namespace
}  // namespace coreset
