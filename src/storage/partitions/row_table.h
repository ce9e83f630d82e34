#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/matrix.h"
#include "formats/row_source.h"
#include "proto/manifest.pb.h"
#include "storage/file_system/file_system.h"

namespace coreset {

// A row file is this line, then float32 rows from kRowFileDataOffset, which aligns them to pages.
inline constexpr std::string_view kRowFileHeader = "coreset rows 1\n";
inline constexpr std::uint64_t kRowFileDataOffset = 4096;

// Reads one extent, without verification. Row indexes count from the extent's first row. Not thread-safe.
class ExtentReader {
 public:
  ExtentReader(std::unique_ptr<File> file, std::uint64_t offset_bytes, std::uint64_t row_stride_bytes)
      : file_(std::move(file)), offset_bytes_(offset_bytes), row_stride_bytes_(row_stride_bytes) {}
  explicit ExtentReader(const RowSource& source) : source_(&source) {}

  void read_range(std::uint64_t first_row, MutableMatrixView output);
  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output);

 private:
  const RowSource* source_ = nullptr;
  std::unique_ptr<File> file_;
  std::uint64_t offset_bytes_ = 0;
  std::uint64_t row_stride_bytes_ = 0;
  Buffer<char> strided_rows_;
};

// Consecutive rows within one extent.
struct ExtentRange {
  std::size_t extent_index = 0;
  std::uint64_t first_row = 0;  // From the extent's first row.
  std::size_t row_count = 0;
};

// Presents the extents of one manifest as one sequence of rows. Keeps no file open. Thread-safe.
class RowTable {
 public:
  // `manifest` supplies the extents and the dimension, and must outlive the table.
  RowTable(FileSystem& file_system, std::filesystem::path row_path, const proto::Manifest& manifest,
           RowSourceFactory open_row_source);

  [[nodiscard]] std::size_t get_dimension() const { return manifest_.dimension(); }
  [[nodiscard]] const proto::Extent& get_extent(std::size_t extent_index) const;

  // Returns the rows from `first_row` to the end of its extent, at most `max_row_count` of them.
  [[nodiscard]] ExtentRange locate_rows(std::uint64_t first_row, std::size_t max_row_count) const;

  // Both throw kDataLoss if the file is missing. open_file requires an extent that is not generated.
  [[nodiscard]] ExtentReader open_extent(std::size_t extent_index) const;
  [[nodiscard]] std::unique_ptr<File> open_file(std::size_t extent_index) const;

  // Names the file that holds the extent, for messages.
  [[nodiscard]] std::string describe_extent(std::size_t extent_index) const;

 private:
  const RowSource& get_source(std::size_t extent_index) const;

  FileSystem& file_system_;
  std::filesystem::path row_path_;
  const proto::Manifest& manifest_;
  RowSourceFactory open_row_source_;
  std::vector<std::uint64_t> first_rows_;  // Of each extent.
  mutable std::mutex mutex_;
  mutable std::vector<std::unique_ptr<RowSource>> sources_;  // By extent; opened on first use.
};

// Throws kInvalidArgument, naming the input, if there is no factory or the description is malformed.
std::unique_ptr<RowSource> open_generator(const RowSourceFactory& open_row_source, const proto::Extent& extent);

FileStatus get_registered_status(const proto::RegisteredFile& file);

}  // namespace coreset
