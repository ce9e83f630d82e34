// A row file is a header line, then a partition's copied rows from kRowFileDataOffset, which aligns them to pages.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "base/matrix.h"
#include "base/value_type.h"
#include "proto/manifest.pb.h"
#include "storage/file_system/file_system.h"

namespace coreset {

inline constexpr std::uint64_t kRowFileDataOffset = 4096;

// Version 1 has only float32.
constexpr std::string_view get_row_file_header(ValueType type) {
  return type == ValueType::kFloat32 ? "coreset rows 1\n" : "coreset rows 2\n";
}

inline ValueType get_copied_value_type(const proto::PartitionLayout& layout) {
  return static_cast<ValueType>(layout.copied_value_type());
}

// Writes rows in the narrowest type that holds all their values exactly. When later rows need another type, it converts
// the file in place, which happens at most four times. Does not sync. Not thread-safe.
class RowFileWriter {
 public:
  using ChunkFiller = std::function<void(std::size_t chunk_index)>;

  // `layout` has its dimension, and outlives the writer, which keeps its value type and its extents' offsets current.
  RowFileWriter(std::unique_ptr<File> file, proto::PartitionLayout& layout);

  // Returns the copy_offset_bytes of an extent that starts with the next row.
  [[nodiscard]] std::uint64_t get_end_offset() const { return get_offset(row_count_, get_copied_value_type(layout_)); }

  // The values are finite. Parallel. fill_chunk(i), if set, first fills the i-th get_chunk_row_count() of `rows`, which
  // are then still in the cache. Rethrows its exception of the lowest index.
  void append_rows(MatrixView rows, const ChunkFiller& fill_chunk = {});
  // Replaces rows of an extent of the layout, from its row `first_row` on.
  void replace_rows(const proto::Extent& extent, std::uint64_t first_row, MatrixView rows);

 private:
  [[nodiscard]] std::uint64_t get_offset(std::uint64_t row, ValueType type) const;
  [[nodiscard]] std::uint64_t get_first_row(const proto::Extent& extent) const;
  void write_rows(std::uint64_t first_row, MatrixView rows, const ChunkFiller& fill_chunk);
  void write_chunk(std::uint64_t first_row, MatrixView rows, ValueType type);
  void convert_file(ValueType type);

  std::unique_ptr<File> file_;
  proto::PartitionLayout& layout_;
  ExactValueTypes exact_types_;
  std::uint64_t row_count_ = 0;
};

}  // namespace coreset
