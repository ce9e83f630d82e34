#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <functional>
#include <string>
#include <vector>

#include "base/error.h"
#include "formats/row_reader.h"

namespace coreset {

struct FileContents {
  std::size_t dimension = 0;
  std::vector<float> values;
  std::vector<std::string> ids;
  std::vector<double> weights;
  std::vector<std::uint64_t> file_row_indexes;
  std::uint64_t skipped_row_count = 0;
  std::vector<double> rounding_errors;
};

inline FileContents read_contents(RowReader& reader) {
  FileContents contents{.dimension = reader.get_dimension()};
  for (RowBatch batch; reader.read_batch(batch);) {
    contents.values.append_range(batch.rows.get_view().get_values());
    contents.ids.append_range(batch.ids);
    contents.weights.append_range(batch.weights);
    contents.file_row_indexes.append_range(batch.file_row_indexes);
    contents.rounding_errors.append_range(reader.get_batch_rounding_errors());
  }
  contents.skipped_row_count = reader.get_skipped_row_count();
  return contents;
}

// Returns the message of the kInvalidArgument error that `operation` throws.
inline std::string capture_refusal(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const Error& error) {
    EXPECT_EQ(error.get_code(), ErrorCode::kInvalidArgument);
    return error.what();
  }
  return "no error";
}

// Gives each test an empty directory.
class ReaderTestFixture : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(::mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  [[nodiscard]] std::filesystem::path get_path(std::string_view name) const {
    return std::filesystem::path(directory_) / name;
  }

  [[nodiscard]] std::filesystem::path write_file(std::string_view name, std::string_view bytes) const {
    std::ofstream(get_path(name), std::ios::binary) << bytes;
    return get_path(name);
  }

 private:
  std::string directory_ = testing::TempDir() + "formats-XXXXXX";
};

}  // namespace coreset
