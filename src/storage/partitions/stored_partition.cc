#include "storage/partitions/stored_partition.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <numeric>

#include "base/error.h"
#include "base/parallel.h"
#include "features/origin.h"
#include "storage/partitions/extent_scan.h"
#include "storage/partitions/index_file.h"
#include "storage/partitions/partition_entry.h"
#include "storage/partitions/row_checksum.h"
#include "storage/partitions/value_file.h"

namespace coreset {
namespace {

// The rows or blocks that one task checksums.
constexpr std::size_t kChecksumTaskSize = 1024;

bool is_missing_or_damaged(const Error& error) {
  return error.get_code() == ErrorCode::kNotFound || error.get_code() == ErrorCode::kDataLoss;
}

}  // namespace

StoredPartition::StoredPartition(const StoreContext& context, proto::PartitionEntry entry,
                                 DecodedFilePool& decoded_files)
    : context_(context),
      entry_(std::move(entry)),
      table_(context, entry_, decoded_files),
      segment_row_count_(context.get_segment_size(table_.get_dimension())),
      index_seed_(compute_index_seed(context, entry_)),
      is_generated_(std::ranges::all_of(entry_.layout().extents(), &proto::Extent::has_generator)),
      origin_(std::from_range, entry_.layout().origin()) {
  const std::size_t dimension = table_.get_dimension();
  if (!origin_.empty() && origin_.size() != dimension) {
    throw Error(ErrorCode::kDataLoss, "partition={} has origin_count={}, expected 0 or dimension={}", entry_.name(),
                origin_.size(), dimension);
  }
  origin_.resize(dimension);
  for (const proto::StoredRounding& column : entry_.layout().column_rounding()) {
    // Format 5 and earlier have no origin, but an error that all rows share serves as one. The tolerance is that of
    // sums over thousands of files.
    const double mean_error = column.error_sum() / entry_.total_weight();
    const bool is_shared = mean_error != 0 && !column.has_merged_values() &&
                           mean_error * column.error_sum() >= (1 - 0x1p-40) * column.squared_error_sum();
    if (is_shared) origin_.at(squared_error_sums_.size()) = mean_error;
    squared_error_sums_.push_back(is_shared ? 0 : column.squared_error_sum());
  }
  clear_if_zero(origin_);
}

void StoredPartition::report_changed_rows(std::uint64_t first_row, std::size_t row_count) const {
  std::vector<std::string> locations;
  for (std::size_t row = 0; row < row_count;) {
    const ExtentRange range = table_.locate_rows(first_row + row, row_count - row);
    const std::string file = table_.describe_extent(range.extent_index);
    locations.push_back(range.row_count == 1 ? fmt::format("row {} of {}", range.first_row, file)
                                             : fmt::format("rows {} to {} of {}", range.first_row,
                                                           range.first_row + range.row_count - 1, file));
    row += range.row_count;
  }
  throw Error(ErrorCode::kDataLoss, "partition={} has changed since ingest: the checksum differs in {:.2000}; {}",
              entry_.name(), fmt::to_string(fmt::join(locations, " or ")), kDamageRemedy);
}

void StoredPartition::check_files() const {
  const auto& extents = entry_.layout().extents();
  run_source_checks(context_, extents.size(), has_object_sources(entry_), [&](std::size_t index) {
    if (table_.get_extent(index).has_registered()) check_registered_file(index);
  });
  const auto last_copied = std::ranges::find_last_if(extents, &proto::Extent::has_copy_offset_bytes);
  if (!last_copied.empty()) check_row_file(last_copied.begin() - extents.begin());
}

void StoredPartition::check_row_file(std::size_t extent_index) const {
  const proto::Extent& extent = table_.get_extent(extent_index);
  const std::unique_ptr<File> file = table_.open_row_file(extent_index);
  const std::uint64_t size_bytes = file->get_status().size_bytes;
  const ValueType type = get_copied_value_type(entry_.layout());
  const std::string_view expected_header = get_row_file_header(type);
  const std::uint64_t expected_size_bytes =
      extent.copy_offset_bytes() + extent.row_count() * table_.get_dimension() * get_value_size_bytes(type);
  std::string header(expected_header.size(), '\0');
  file->read_at(0, header);
  if (size_bytes < expected_size_bytes || header != expected_header) {
    throw Error(ErrorCode::kDataLoss, "{} has size_bytes={} and format={:?}, expected {} and {:?}; {}",
                table_.describe_extent(extent_index), size_bytes, header, expected_size_bytes, expected_header,
                kDamageRemedy);
  }
}

void StoredPartition::check_registered_file(std::size_t extent_index) const {
  const proto::SourceFile& file = table_.get_extent(extent_index).registered();
  const FileStatus status = read_registered_status(context_.get_file_system(), file);
  if (status == get_recorded_status(file)) return;
  if (status.size_bytes != file.size_bytes()) {
    report_changed_file(file, fmt::format("size_bytes={}, expected {}", status.size_bytes, file.size_bytes()));
  }
  // A restore from backup, a chmod or a new hard link also changes the status, so the contents decide.
  ExtentScan scan(context_, entry_.layout(), table_, extent_index);
  for (RowBatch batch; scan.read_batch(batch);) continue;
}

std::filesystem::path StoredPartition::get_index_path() const {
  return context_.directory.get_data_path(entry_.file_id(), kIndexExtension);
}

void StoredPartition::write_index(File& file) const {
  IndexFileWriter writer(context_, entry_, !is_generated_, file);
  Matrix rows(0, table_.get_dimension());
  Buffer<std::uint64_t> row_indexes;
  Buffer<std::uint64_t> row_checksums;
  for (std::uint64_t first_row = 0; first_row < entry_.row_count(); first_row += segment_row_count_) {
    rows.resize_rows(find_segment_end(first_row) - first_row);
    row_indexes.resize(rows.get_row_count());
    row_checksums.resize(rows.get_row_count());
    std::ranges::iota(row_indexes, first_row);
    table_.read_rows(row_indexes, rows.get_mutable_view());
    run_parallel_blocks(rows.get_row_count(), kChecksumTaskSize, [&](std::size_t begin, std::size_t end) {
      for (std::size_t row = begin; row < end; ++row) {
        // The runs are compared only at the end, and the index needs finite values.
        if (!std::isfinite(find_max_magnitude(rows.get_row(row)))) report_changed_rows(first_row + row, 1);
        row_checksums[row] = compute_checksum(rows.get_row(row));
      }
    });
    writer.add_segment(rows, row_checksums, read_weights(first_row, rows.get_row_count()));
  }
  const std::vector<proto::RowRun> runs = writer.finish_file();
  for (std::size_t index = 0; index < runs.size(); ++index) {
    if (runs[index].digest() != entry_.layout().runs(static_cast<int>(index)).digest()) {
      report_changed_rows(index * kRunRowCount, runs[index].row_count());
    }
  }
}

void StoredPartition::rebuild_index() const {
  FileSystem& file_system = context_.get_file_system();
  const std::filesystem::path temporary_path =
      context_.directory.get_data_path(context_.runtime.generate_identifier(), kTemporaryExtension);
  const std::shared_ptr<File> file = file_system.create_file(temporary_path);
  try {
    // A purge that began before the temporary file existed would not remove it.
    if (!context_.directory.has_header(entry_.file_id())) {
      throw Error(ErrorCode::kNotFound, "partition={} of dataset={:?} was purged or garbage collected", entry_.name(),
                  context_.dataset);
    }
    write_index(*file);
  } catch (const Error&) {
    file_system.remove_file(temporary_path);
    throw;
  }
  try {
    file_system.rename_file(temporary_path, get_index_path());
    index_.unnamed_file.reset();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    index_.unnamed_file = file;
  }
  ++index_.rebuild_count;
}

template <typename Read>
auto StoredPartition::read_index_file(std::unique_lock<std::mutex>& lock, const Read& read_file) const {
  for (bool is_retry = false;; is_retry = true) {
    const std::size_t rebuild_count = index_.rebuild_count;
    const std::shared_ptr<File> unnamed_file = index_.unnamed_file;
    lock.unlock();
    try {
      auto result = read_file(unnamed_file ? *unnamed_file : *context_.get_file_system().open_file(get_index_path()));
      lock.lock();
      return result;
    } catch (const Error& error) {
      if (!is_missing_or_damaged(error)) throw;
      // The rows were just verified, so the job must not fail.
      if (is_retry) throw Error(ErrorCode::kUnavailable, "an index file changed after its rebuild: {}", error.what());
      spdlog::warn("rebuilding the index of partition={}: {}", entry_.name(), error.what());
    }
    lock.lock();
    if (index_.rebuild_count == rebuild_count) rebuild_index();
  }
}

const proto::IndexDirectory& StoredPartition::load_index_directory() const {
  std::unique_lock lock(mutex_);
  if (index_.directory) return *index_.directory;
  const std::size_t segment_count = (entry_.row_count() + segment_row_count_ - 1) / segment_row_count_;
  proto::IndexDirectory directory = read_index_file(
      lock, [&](File& file) { return read_index_directory(file, get_index_path(), index_seed_, segment_count); });
  return index_.directory ? *index_.directory : index_.directory.emplace(std::move(directory));
}

std::vector<std::string> StoredPartition::read_index_sections(std::span<const SectionRange> ranges) const {
  std::unique_lock lock(mutex_);
  return read_index_file(lock, [&](File& file) { return read_section_ranges(file, get_index_path(), ranges); });
}

std::vector<std::string> StoredPartition::read_index(std::span<const IndexRange> ranges) const {
  const proto::IndexDirectory& directory = load_index_directory();
  std::vector<SectionRange> section_ranges;
  for (const IndexRange& range : ranges) {
    const auto& segment = directory.segments(static_cast<int>(range.segment_index));
    section_ranges.push_back({locate_index_section(index_seed_, segment.body_offset_bytes(), segment.body_size_bytes()),
                              range.offset, range.size_bytes});
  }
  return read_index_sections(section_ranges);
}

std::uint64_t StoredPartition::find_segment_end(std::uint64_t row_index) const {
  return std::min(entry_.row_count(), (row_index / segment_row_count_ + 1) * segment_row_count_);
}

std::vector<std::uint64_t> StoredPartition::expand_to_blocks(std::span<const std::uint64_t> row_indexes) const {
  const std::size_t block_row_count = is_generated_ ? 1 : get_block_row_count(table_.get_dimension());
  std::vector<std::uint64_t> block_rows;
  block_rows.reserve(row_indexes.size());
  for (const std::uint64_t row : row_indexes) {
    if (!block_rows.empty() && row <= block_rows.back()) continue;
    const std::uint64_t first_row = row - row % segment_row_count_ % block_row_count;
    const std::uint64_t end_row = std::min(first_row + block_row_count, find_segment_end(row));
    for (std::uint64_t block_row = first_row; block_row < end_row; ++block_row) block_rows.push_back(block_row);
  }
  return block_rows;
}

void StoredPartition::check_blocks(std::span<const std::uint64_t> row_indexes, MatrixView rows) const {
  const std::size_t block_row_count = get_block_row_count(rows.dimension);
  const auto get_checksum_offset = [&](std::uint64_t row) {
    return row % segment_row_count_ / block_row_count * sizeof(BlockChecksum);
  };
  const auto groups = split_row_indexes(row_indexes, [&](std::uint64_t row) { return find_segment_end(row); });
  const proto::IndexDirectory& directory = load_index_directory();
  std::vector<SectionRange> ranges;
  for (const std::span<const std::uint64_t> group : groups) {
    const auto& segment = directory.segments(static_cast<int>(group.front() / segment_row_count_));
    const std::uint64_t offset = get_checksum_offset(group.front());
    ranges.push_back({locate_index_section(index_seed_, segment.checksum_offset_bytes(), segment.checksum_size_bytes()),
                      offset, get_checksum_offset(group.back()) + sizeof(BlockChecksum) - offset});
  }
  for (std::size_t group_index = 0; group_index < groups.size(); ++group_index) {
    const std::span<const std::uint64_t> group = groups[group_index];
    const MatrixView group_rows = rows.slice_rows(group.data() - row_indexes.data(), group.size());
    const std::string checksums = std::move(read_index_sections({&ranges[group_index], 1}).front());
    run_parallel_blocks(group.size(), kChecksumTaskSize * block_row_count, [&](std::size_t begin, std::size_t end) {
      for (std::size_t row = begin; row < end; row += block_row_count) {
        const MatrixView block = group_rows.slice_rows(row, std::min(block_row_count, end - row));
        BlockChecksum expected = 0;
        std::memcpy(&expected, &checksums[get_checksum_offset(group[row]) - ranges[group_index].offset],
                    sizeof(expected));
        if (static_cast<BlockChecksum>(sum_row_terms(block, 0)) != expected) {
          report_changed_rows(group[row], block.row_count);
        }
      }
    });
  }
}

void StoredPartition::read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const {
  const std::vector<std::uint64_t> block_rows = expand_to_blocks(row_indexes);
  const bool is_direct = std::ranges::equal(block_rows, row_indexes);
  Matrix buffer(is_direct ? 0 : block_rows.size(), output.dimension);
  const MutableMatrixView rows = is_direct ? output : buffer.get_mutable_view();
  table_.read_rows(block_rows, rows);
  if (!is_generated_) check_blocks(block_rows, rows);
  for (std::size_t row = 0, source_row = 0; !is_direct && row < row_indexes.size(); ++row) {
    while (block_rows[source_row] < row_indexes[row]) ++source_row;
    std::ranges::copy(rows.get_row(source_row), output.get_row(row).begin());
  }
}

std::vector<double> StoredPartition::read_weights(std::uint64_t first_row, std::size_t row_count) const {
  if (!entry_.layout().has_weights()) return {};
  return ValueFileReader(context_.directory, entry_.file_id(), kWeightExtension, entry_.row_count())
      .read_values<double>(first_row, row_count);
}

}  // namespace coreset
