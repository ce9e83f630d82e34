#include "storage/partitions/row_table.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/error.h"

namespace coreset {
namespace {

std::span<char> view_writable_bytes(MutableMatrixView rows) {
  return {reinterpret_cast<char*>(rows.data), rows.get_values().size_bytes()};
}

}  // namespace

void ExtentReader::read_range(std::uint64_t first_row, MutableMatrixView output) {
  if (source_ != nullptr) {
    std::vector<std::uint64_t> row_indexes(output.row_count);
    std::ranges::iota(row_indexes, first_row);
    source_->read_rows(row_indexes, output);
    return;
  }
  const std::uint64_t offset = offset_bytes_ + first_row * row_stride_bytes_;
  const std::size_t row_size_bytes = output.dimension * sizeof(float);
  if (row_stride_bytes_ == row_size_bytes) {
    file_->read_at(offset, view_writable_bytes(output));
    return;
  }
  strided_rows_.resize((output.row_count - 1) * row_stride_bytes_ + row_size_bytes);
  file_->read_at(offset, strided_rows_);
  for (std::size_t row = 0; row < output.row_count; ++row) {
    std::memcpy(output.get_row(row).data(), &strided_rows_[row * row_stride_bytes_], row_size_bytes);
  }
}

void ExtentReader::read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) {
  if (source_ != nullptr) {
    source_->read_rows(row_indexes, output);
    return;
  }
  std::vector<std::uint64_t> offsets(row_indexes.size());
  std::ranges::transform(row_indexes, offsets.begin(),
                         [&](std::uint64_t row) { return offset_bytes_ + row * row_stride_bytes_; });
  file_->read_scattered(offsets, view_writable_bytes(output));
}

RowTable::RowTable(FileSystem& file_system, std::filesystem::path row_path, const proto::Manifest& manifest,
                   RowSourceFactory open_row_source)
    : file_system_(file_system),
      row_path_(std::move(row_path)),
      manifest_(manifest),
      open_row_source_(std::move(open_row_source)),
      sources_(manifest.extents().size()) {
  std::uint64_t first_row = 0;
  for (const proto::Extent& extent : manifest.extents()) {
    first_rows_.push_back(first_row);
    first_row += extent.row_count();
  }
}

const proto::Extent& RowTable::get_extent(std::size_t extent_index) const {
  return manifest_.extents(static_cast<int>(extent_index));
}

ExtentRange RowTable::locate_rows(std::uint64_t first_row, std::size_t max_row_count) const {
  const auto index =
      static_cast<std::size_t>(std::ranges::upper_bound(first_rows_, first_row) - first_rows_.begin()) - 1;
  const std::uint64_t row_in_extent = first_row - first_rows_[index];
  return {index, row_in_extent, std::min(max_row_count, get_extent(index).row_count() - row_in_extent)};
}

ExtentReader RowTable::open_extent(std::size_t extent_index) const {
  const proto::Extent& extent = get_extent(extent_index);
  if (extent.has_generator()) return ExtentReader(get_source(extent_index));
  if (extent.has_registered()) {
    return {open_file(extent_index), extent.registered().offset_bytes(), extent.registered().row_stride_bytes()};
  }
  return {open_file(extent_index), extent.copy_offset_bytes(), get_dimension() * sizeof(float)};
}

std::unique_ptr<File> RowTable::open_file(std::size_t extent_index) const {
  const proto::Extent& extent = get_extent(extent_index);
  try {
    return file_system_.open_file(extent.has_registered() ? std::filesystem::path(extent.registered().path())
                                                          : row_path_);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    throw Error(ErrorCode::kDataLoss, "{} is missing; restore it, or ingest the dataset again with --replace",
                describe_extent(extent_index));
  }
}

std::string RowTable::describe_extent(std::size_t extent_index) const {
  const proto::Extent& extent = get_extent(extent_index);
  if (extent.has_generator()) return fmt::format("generated input {}", extent.name());
  if (extent.has_registered()) return fmt::format("registered file {}", extent.registered().path());
  return fmt::format("row file {} (the copy of {})", row_path_.string(), extent.name());
}

const RowSource& RowTable::get_source(std::size_t extent_index) const {
  const std::scoped_lock lock(mutex_);
  if (sources_[extent_index] == nullptr) {
    const proto::Extent& extent = get_extent(extent_index);
    std::unique_ptr<RowSource> source = open_generator(open_row_source_, extent);
    if (source->get_row_count() != extent.row_count() || source->get_dimension() != get_dimension()) {
      throw Error(ErrorCode::kDataLoss, "{} has row_count={}, dimension={}, expected {} and {}",
                  describe_extent(extent_index), source->get_row_count(), source->get_dimension(), extent.row_count(),
                  get_dimension());
    }
    sources_[extent_index] = std::move(source);
  }
  return *sources_[extent_index];
}

std::unique_ptr<RowSource> open_generator(const RowSourceFactory& open_row_source, const proto::Extent& extent) {
  check_argument(open_row_source != nullptr, "cannot read {}: the store has no RowSourceFactory", extent.name());
  try {
    return open_row_source(extent.generator());
  } catch (const Error& error) {
    throw Error(error.get_code(), "cannot read {}: {}", extent.name(), error.what());
  }
}

FileStatus get_registered_status(const proto::RegisteredFile& file) {
  return {.size_bytes = file.size_bytes(), .inode = file.inode(), .change_time_ns = file.change_time_ns()};
}

}  // namespace coreset
