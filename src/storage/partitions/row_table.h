#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/matrix.h"
#include "storage/partitions/decoded_file.h"
#include "storage/partitions/row_file.h"
#include "storage/partitions/store_context.h"

namespace coreset {

// Reads flat or generated rows, without verification. Thread-safe.
class ExtentReader {
 public:
  ExtentReader(std::unique_ptr<File> file, std::uint64_t offset_bytes, std::uint64_t row_stride_bytes, ValueType type)
      : file_(std::move(file)), offset_bytes_(offset_bytes), row_stride_bytes_(row_stride_bytes), value_type_(type) {}
  ExtentReader(std::unique_ptr<File> file, const proto::SourceFile& layout)
      : ExtentReader(std::move(file), layout.offset_bytes(), layout.row_stride_bytes(),
                     static_cast<ValueType>(layout.value_type())) {}
  explicit ExtentReader(const RowSource& source) : source_(&source) {}

  void read_range(std::uint64_t first_row, MutableMatrixView output) const;
  // `row_indexes` ascend, and are not empty.
  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const;

 private:
  const RowSource* source_ = nullptr;
  std::unique_ptr<File> file_;
  std::uint64_t offset_bytes_ = 0;
  std::uint64_t row_stride_bytes_ = 0;
  ValueType value_type_ = ValueType::kFloat32;
};

// Consecutive rows within one extent.
struct ExtentRange {
  std::size_t extent_index = 0;
  std::uint64_t first_row = 0;  // From the extent's first row.
  std::size_t row_count = 0;
};

// Presents the extents of one partition as one sequence of rows, without verification. Thread-safe.
//
// A method that reads throws kDataLoss if a file is missing.
class RowTable {
 public:
  // The references must outlive the table.
  RowTable(const StoreContext& context, const proto::PartitionEntry& entry, DecodedFilePool& decoded_files);

  [[nodiscard]] std::size_t get_dimension() const { return entry_.layout().dimension(); }
  [[nodiscard]] const proto::Extent& get_extent(std::size_t extent_index) const;

  // Returns the rows from `first_row` to the end of its extent, at most `max_row_count` of them.
  [[nodiscard]] ExtentRange locate_rows(std::uint64_t first_row, std::size_t max_row_count) const;

  // Writes row `row_indexes[i]`, minus the layout's origin, to row i of `output`, in parallel. The indexes ascend.
  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const;

  // Returns the index of each row in its input file, which also counts skipped rows.
  [[nodiscard]] std::vector<std::uint64_t> read_file_row_indexes(const ExtentRange& range) const;

  // Requires an extent that is not decoded.
  [[nodiscard]] ExtentReader open_extent(std::size_t extent_index) const;
  // Requires a copied extent.
  [[nodiscard]] std::unique_ptr<File> open_row_file(std::size_t extent_index) const;

  // Names the file that holds the extent, for messages.
  [[nodiscard]] std::string describe_extent(std::size_t extent_index) const;

 private:
  const RowSource& get_source(std::size_t extent_index) const;
  void read_extent_rows(std::size_t extent_index, std::vector<std::uint64_t> row_indexes,
                        MutableMatrixView output) const;

  const StoreContext& context_;
  const proto::PartitionEntry& entry_;
  DecodedFilePool& decoded_files_;
  // Of each extent, and then the total: the rows before it, and the values before its own in the position file.
  std::vector<std::uint64_t> first_rows_{0};
  std::vector<std::uint64_t> first_positions_{0};
  mutable std::mutex mutex_;
  mutable std::vector<std::unique_ptr<RowSource>> sources_;  // By extent; opened on first use.
};

// Throws kInvalidArgument, naming the input, if there is no factory or the description is malformed.
std::unique_ptr<RowSource> open_generator(const RowSourceFactory& open_row_source, const proto::Extent& extent);

// Divides `row_indexes`, which do not descend, where they cross a boundary. `find_end(index)` returns the first
// boundary above `index`.
template <typename FindEnd>
std::vector<std::span<const std::uint64_t>> split_row_indexes(std::span<const std::uint64_t> row_indexes,
                                                              const FindEnd& find_end) {
  std::vector<std::span<const std::uint64_t>> groups;
  while (!row_indexes.empty()) {
    groups.emplace_back(row_indexes.begin(), std::ranges::lower_bound(row_indexes, find_end(row_indexes.front())));
    row_indexes = row_indexes.subspan(groups.back().size());
  }
  return groups;
}

}  // namespace coreset
