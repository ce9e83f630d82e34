#include "storage/partitions/row_table.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "base/parallel.h"
#include "features/origin.h"
#include "storage/partitions/partition_entry.h"
#include "storage/partitions/value_file.h"

namespace coreset {
namespace {

// The size of the rows whose reads one thread queues at a time.
constexpr std::size_t kReadSizeBytes = std::size_t{1} << 20;
// Bounds the memory for the part of the position file that is read at a time.
constexpr std::uint64_t kMaxPositionCount = std::uint64_t{1} << 16;

std::span<char> view_writable_bytes(MutableMatrixView rows) {
  return {reinterpret_cast<char*>(rows.data), rows.get_values().size_bytes()};
}

}  // namespace

void ExtentReader::read_range(std::uint64_t first_row, MutableMatrixView output) const {
  if (source_ != nullptr) {
    std::vector<std::uint64_t> row_indexes(output.row_count);
    std::ranges::iota(row_indexes, first_row);
    source_->read_rows(row_indexes, output);
    return;
  }
  const std::uint64_t offset = offset_bytes_ + first_row * row_stride_bytes_;
  const std::size_t row_size_bytes = output.dimension * get_value_size_bytes(value_type_);
  if (value_type_ == ValueType::kFloat32 && row_stride_bytes_ == row_size_bytes) {
    file_->read_at(offset, view_writable_bytes(output));
    return;
  }
  Buffer<char> strided_rows((output.row_count - 1) * row_stride_bytes_ + row_size_bytes);
  file_->read_at(offset, strided_rows);
  if (row_stride_bytes_ == row_size_bytes) {
    widen_values(value_type_, strided_rows.data(), output.get_values());
    return;
  }
  for (std::size_t row = 0; row < output.row_count; ++row)
    widen_values(value_type_, &strided_rows[row * row_stride_bytes_], output.get_row(row));
}

void ExtentReader::read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const {
  if (source_ != nullptr) {
    source_->read_rows(row_indexes, output);
  } else if (row_indexes.size() > 1 && row_indexes.back() - row_indexes.front() < row_indexes.size()) {
    read_range(row_indexes.front(), output);
  } else {
    const std::size_t row_size_bytes = output.dimension * get_value_size_bytes(value_type_);
    Buffer<char> narrow_rows(value_type_ == ValueType::kFloat32 ? 0 : output.row_count * row_size_bytes);
    const std::span<char> bytes = narrow_rows.empty() ? view_writable_bytes(output) : std::span(narrow_rows);
    std::vector<FileRange> ranges(row_indexes.size());
    for (std::size_t row = 0; row < ranges.size(); ++row) {
      ranges[row] = {offset_bytes_ + row_indexes[row] * row_stride_bytes_,
                     bytes.subspan(row * row_size_bytes, row_size_bytes)};
    }
    file_->read_ranges(ranges);
    if (!narrow_rows.empty()) widen_values(value_type_, narrow_rows.data(), output.get_values());
  }
}

RowTable::RowTable(const StoreContext& context, const proto::PartitionEntry& entry, DecodedFilePool& decoded_files)
    : context_(context), entry_(entry), decoded_files_(decoded_files), sources_(entry.layout().extents().size()) {
  for (const proto::Extent& extent : entry.layout().extents()) {
    first_rows_.push_back(first_rows_.back() + extent.row_count());
    first_positions_.push_back(first_positions_.back() + extent.displaced_row_count());
  }
}

const proto::Extent& RowTable::get_extent(std::size_t extent_index) const {
  return entry_.layout().extents(static_cast<int>(extent_index));
}

ExtentRange RowTable::locate_rows(std::uint64_t first_row, std::size_t max_row_count) const {
  const auto index =
      static_cast<std::size_t>(std::ranges::upper_bound(first_rows_, first_row) - first_rows_.begin()) - 1;
  return {index, first_row - first_rows_[index], std::min(max_row_count, first_rows_[index + 1] - first_row)};
}

std::vector<std::uint64_t> RowTable::read_file_row_indexes(const ExtentRange& range) const {
  const proto::Extent& extent = get_extent(range.extent_index);
  const std::uint64_t first_displaced_row = extent.row_count() - extent.displaced_row_count();
  const std::uint64_t end_row = range.first_row + range.row_count;
  const std::uint64_t first_stored_row = std::clamp(first_displaced_row, range.first_row, end_row);
  std::vector<std::uint64_t> indexes(first_stored_row - range.first_row);
  std::ranges::iota(indexes, range.first_row);
  if (first_stored_row == end_row) return indexes;
  const ValueFileReader positions(context_.directory, entry_.file_id(), kPositionExtension, first_positions_.back());
  indexes.append_range(positions.read_values<std::uint64_t>(
      first_positions_[range.extent_index] + first_stored_row - first_displaced_row, end_row - first_stored_row));
  return indexes;
}

void RowTable::read_extent_rows(std::size_t extent_index, std::vector<std::uint64_t> row_indexes,
                                MutableMatrixView output) const {
  const proto::Extent& extent = get_extent(extent_index);
  if (!is_decoded(extent)) {
    const ExtentReader reader = open_extent(extent_index);
    run_parallel_blocks(row_indexes.size(), std::max<std::size_t>(1, kReadSizeBytes / sizeof(float) / get_dimension()),
                        [&](std::size_t begin, std::size_t end) {
                          const MutableMatrixView rows = output.slice_rows(begin, end - begin);
                          reader.read_rows(std::span(row_indexes).subspan(begin, end - begin), rows);
                          if (!extent.has_copy_offset_bytes()) subtract_origin(rows, {}, entry_.layout().origin());
                        });
    return;
  }
  std::vector<std::uint64_t> file_rows;
  for (const auto group : split_row_indexes(row_indexes, [](std::uint64_t row) { return row + kMaxPositionCount; })) {
    const auto positions = read_file_row_indexes({extent_index, group.front(), group.back() - group.front() + 1});
    for (const std::uint64_t row : group) file_rows.push_back(positions[row - group.front()]);
  }
  decoded_files_.read_rows(entry_.layout(), extent, file_rows, output);
}

void RowTable::read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const {
  const auto groups =
      split_row_indexes(row_indexes, [&](std::uint64_t row) { return *std::ranges::upper_bound(first_rows_, row); });
  run_parallel(groups.size(), [&](std::size_t group_index) {
    const std::span<const std::uint64_t> group = groups[group_index];
    const std::size_t extent_index = locate_rows(group.front(), 1).extent_index;
    std::vector<std::uint64_t> rows_in_extent(group.begin(), group.end());
    for (std::uint64_t& row : rows_in_extent) row -= first_rows_[extent_index];
    read_extent_rows(extent_index, std::move(rows_in_extent),
                     output.slice_rows(group.data() - row_indexes.data(), group.size()));
  });
}

ExtentReader RowTable::open_extent(std::size_t extent_index) const {
  const proto::Extent& extent = get_extent(extent_index);
  if (extent.has_generator()) return ExtentReader(get_source(extent_index));
  if (extent.has_registered()) {
    const proto::SourceFile& file = extent.registered();
    return {open_registered_file(context_.get_file_system(), file), file};
  }
  const ValueType type = get_copied_value_type(entry_.layout());
  return {open_row_file(extent_index), extent.copy_offset_bytes(), get_dimension() * get_value_size_bytes(type), type};
}

std::unique_ptr<File> RowTable::open_row_file(std::size_t extent_index) const {
  try {
    return context_.get_file_system().open_file(context_.directory.get_data_path(entry_.file_id(), kRowExtension));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    throw Error(ErrorCode::kDataLoss, "{} is missing; {}", describe_extent(extent_index), kDamageRemedy);
  }
}

std::string RowTable::describe_extent(std::size_t extent_index) const {
  const proto::Extent& extent = get_extent(extent_index);
  if (extent.has_generator()) return fmt::format("generated input {}", extent.name());
  if (extent.has_registered()) return fmt::format("registered file {}", extent.registered().path());
  return fmt::format("row file {} (the copy of {})",
                     context_.directory.get_data_path(entry_.file_id(), kRowExtension).string(), extent.name());
}

const RowSource& RowTable::get_source(std::size_t extent_index) const {
  const std::scoped_lock lock(mutex_);
  if (sources_[extent_index] == nullptr) {
    const proto::Extent& extent = get_extent(extent_index);
    std::unique_ptr<RowSource> source = open_generator(context_.options.open_row_source, extent);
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

}  // namespace coreset
