#include "storage/partitions/row_file.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/parallel.h"
#include "base/task_context.h"
#include "storage/partitions/extent_scan.h"

namespace coreset {

RowFileWriter::RowFileWriter(std::unique_ptr<File> file, proto::PartitionLayout& layout)
    : file_(std::move(file)), layout_(layout) {
  file_->write_at(0, get_row_file_header(get_copied_value_type(layout_)));
}

std::uint64_t RowFileWriter::get_offset(std::uint64_t row, ValueType type) const {
  return kRowFileDataOffset + row * layout_.dimension() * get_value_size_bytes(type);
}

std::uint64_t RowFileWriter::get_first_row(const proto::Extent& extent) const {
  return (extent.copy_offset_bytes() - kRowFileDataOffset) / layout_.dimension() /
         get_value_size_bytes(get_copied_value_type(layout_));
}

void RowFileWriter::append_rows(MatrixView rows, const ChunkFiller& fill_chunk) {
  write_rows(row_count_, rows, fill_chunk);
  row_count_ += rows.row_count;
}

void RowFileWriter::replace_rows(const proto::Extent& extent, std::uint64_t first_row, MatrixView rows) {
  write_rows(get_first_row(extent) + first_row, rows, {});
}

void RowFileWriter::write_rows(std::uint64_t first_row, MatrixView rows, const ChunkFiller& fill_chunk) {
  const std::size_t chunk_row_count = get_chunk_row_count(rows.dimension);
  std::vector chunk_types((rows.row_count + chunk_row_count - 1) / chunk_row_count, exact_types_);
  const auto get_chunk = [&](std::size_t index) {
    const std::size_t begin = index * chunk_row_count;
    return rows.slice_rows(begin, std::min(chunk_row_count, rows.row_count - begin));
  };
  const ValueType previous_type = get_copied_value_type(layout_);
  run_parallel_in_order(chunk_types.size(), chunk_types.size(), [&](std::size_t index, std::size_t /*worker_index*/) {
    if (fill_chunk) fill_chunk(index);
    chunk_types[index].add_values(get_chunk(index).get_values());
    if (chunk_types[index].get_narrowest_type() == previous_type)
      write_chunk(first_row + index * chunk_row_count, get_chunk(index), previous_type);
  });
  const auto is_written = [&](const ExactValueTypes& types) { return types.get_narrowest_type() == previous_type; };
  for (const ExactValueTypes& types : chunk_types) exact_types_.intersect_types(types);
  const ValueType type = exact_types_.get_narrowest_type();
  if (type != previous_type) convert_file(type);
  if (type == previous_type && std::ranges::all_of(chunk_types, is_written)) return;
  run_parallel(chunk_types.size(),
               [&](std::size_t index) { write_chunk(first_row + index * chunk_row_count, get_chunk(index), type); });
}

void RowFileWriter::write_chunk(std::uint64_t first_row, MatrixView rows, ValueType type) {
  if (type == ValueType::kFloat32) {
    file_->write_at(get_offset(first_row, type), view_bytes(rows.get_values()));
    return;
  }
  Buffer<char> bytes(rows.get_values().size() * get_value_size_bytes(type));
  narrow_values(type, rows.get_values(), bytes.data());
  file_->write_at(get_offset(first_row, type), view_bytes(bytes));
}

// The new type is no narrower, so converting from the end overwrites only converted rows.
void RowFileWriter::convert_file(ValueType type) {
  const ValueType previous_type = get_copied_value_type(layout_);
  Matrix rows(0, layout_.dimension());
  Buffer<char> bytes;
  for (std::uint64_t first_row = row_count_; first_row > 0;) {
    report_progress();
    rows.resize_rows(std::min(first_row, get_chunk_row_count(layout_.dimension())));
    first_row -= rows.get_row_count();
    const std::span<float> values = rows.get_mutable_view().get_values();
    bytes.resize(values.size() * get_value_size_bytes(previous_type));
    file_->read_at(get_offset(first_row, previous_type), bytes);
    widen_values(previous_type, bytes.data(), values);
    write_chunk(first_row, rows, type);
  }
  for (proto::Extent& extent : *layout_.mutable_extents()) {
    if (extent.has_copy_offset_bytes()) extent.set_copy_offset_bytes(get_offset(get_first_row(extent), type));
  }
  layout_.set_copied_value_type(static_cast<std::uint32_t>(type));
  file_->write_at(0, get_row_file_header(type));
}

}  // namespace coreset
