#include "storage/partitions/version_part.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "base/error.h"
#include "base/parallel.h"

namespace coreset {
namespace {

constexpr std::string_view kRemedy = "restore the file, or ingest the dataset again with --replace";

}  // namespace

VersionPart::VersionPart(DatasetDirectory directory, proto::Manifest manifest, Runtime& runtime,
                         RowSourceFactory open_row_source)
    : directory_(std::move(directory)),
      manifest_(std::move(manifest)),
      runtime_(runtime),
      table_(directory_.get_file_system(), directory_.get_row_path(manifest_.file_id()), manifest_,
             std::move(open_row_source)),
      segment_first_rows_{0} {
  for (const proto::Segment& segment : manifest_.segments()) {
    segment_first_rows_.push_back(segment_first_rows_.back() + segment.row_count());
  }
  for (const proto::Extent& extent : manifest_.extents()) {
    verified_statuses_.push_back(get_registered_status(extent.registered()));
  }
}

std::size_t VersionPart::find_segment(std::uint64_t row_index) const {
  return static_cast<std::size_t>(std::ranges::upper_bound(segment_first_rows_, row_index) -
                                  segment_first_rows_.begin() - 1);
}

const proto::Segment& VersionPart::get_segment(std::size_t segment_index) const {
  return manifest_.segments(static_cast<int>(segment_index));
}

SegmentScan VersionPart::scan_verified_segment(std::size_t segment_index, const Projection* projection) const {
  const proto::Segment& segment = get_segment(segment_index);
  const std::uint64_t first_row = segment_first_rows_[segment_index];
  SegmentScan scan;
  scan_segment(table_, first_row, segment.row_count(), projection, scan);
  if (scan.digest == segment.digest()) return scan;
  std::vector<std::string> locations;
  for (std::size_t row = 0; row < segment.row_count();) {
    const ExtentRange range = table_.locate_rows(first_row + row, segment.row_count() - row);
    locations.push_back(fmt::format("rows {} to {} of {}", range.first_row, range.first_row + range.row_count - 1,
                                    table_.describe_extent(range.extent_index)));
    row += range.row_count;
  }
  throw Error(ErrorCode::kDataLoss, "data has changed since ingest in {}: digest={}, expected {}; {}",
              fmt::join(locations, " or "), format_digest(scan.digest), format_digest(segment.digest()), kRemedy);
}

void VersionPart::check_files() const {
  std::uint64_t first_row = 0;
  std::optional<std::size_t> last_copied_index;
  for (std::size_t index = 0; index < verified_statuses_.size(); ++index) {
    const proto::Extent& extent = table_.get_extent(index);
    if (extent.has_registered()) check_registered_file(index, first_row);
    if (extent.has_copy_offset_bytes()) last_copied_index = index;
    first_row += extent.row_count();
  }
  if (last_copied_index) check_row_file(*last_copied_index);
}

void VersionPart::check_row_file(std::size_t extent_index) const {
  const proto::Extent& extent = table_.get_extent(extent_index);
  const std::unique_ptr<File> file = table_.open_file(extent_index);
  const std::uint64_t size_bytes = file->get_status().size_bytes;
  const std::uint64_t expected_size_bytes =
      extent.copy_offset_bytes() + extent.row_count() * manifest_.dimension() * sizeof(float);
  std::string header(kRowFileHeader.size(), '\0');
  file->read_at(0, header);
  if (size_bytes < expected_size_bytes || header != kRowFileHeader) {
    throw Error(ErrorCode::kDataLoss, "{} has size_bytes={} and format={:?}, expected {} and {:?}; {}",
                table_.describe_extent(extent_index), size_bytes, header, expected_size_bytes, kRowFileHeader, kRemedy);
  }
}

void VersionPart::check_registered_file(std::size_t extent_index, std::uint64_t first_row) const {
  const std::scoped_lock lock(status_mutex_);
  FileStatus& verified_status = verified_statuses_[extent_index];
  const FileStatus status = table_.open_file(extent_index)->get_status();
  if (status == verified_status) return;
  if (status.size_bytes != verified_status.size_bytes) {
    throw Error(ErrorCode::kDataLoss, "{} has changed since ingest: size_bytes={}, expected {}; {}",
                table_.describe_extent(extent_index), status.size_bytes, verified_status.size_bytes, kRemedy);
  }
  // A restore from backup, a chmod or a new hard link also changes the status, so the contents decide.
  const std::size_t last_segment = find_segment(first_row + table_.get_extent(extent_index).row_count() - 1);
  for (std::size_t index = find_segment(first_row); index <= last_segment; ++index) {
    scan_verified_segment(index, nullptr);
  }
  verified_status = status;
}

void VersionPart::verify_contents() const {
  check_files();
  std::optional<IdFileReader> id_reader = open_ids();
  std::vector<std::string> ids;
  for (std::size_t index = 0; index + 1 < segment_first_rows_.size(); ++index) {
    scan_verified_segment(index, nullptr);
    if (!id_reader) continue;
    ids.resize(get_segment(index).row_count());
    id_reader->read_ids(ids);
  }
}

const std::vector<std::unique_ptr<SketchFile>>& VersionPart::load_sketch_files() const {
  const std::scoped_lock lock(sketch_mutex_);
  if (!sketch_files_.empty()) return sketch_files_;
  std::vector<std::unique_ptr<SketchFile>> files(manifest_.segments().size());
  run_parallel(files.size(), [&](std::size_t index) {
    const std::filesystem::path path = directory_.get_sketch_path(manifest_.file_id(), index);
    try {
      files[index] =
          std::make_unique<SketchFile>(*directory_.get_file_system().open_file(path), manifest_, get_segment(index));
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound && error.get_code() != ErrorCode::kDataLoss) throw;
      spdlog::warn("rebuilding {}: {}", path.string(), error.what());
    }
  });
  // One segment at a time, to bound the site's memory. Each rebuild is parallel.
  for (std::size_t index = 0; index < files.size(); ++index) {
    if (files[index] == nullptr) files[index] = rebuild_sketch_file(index);
  }
  sketch_files_ = std::move(files);
  return sketch_files_;
}

bool VersionPart::are_sketches_intact(SketchCheck check) const {
  const std::scoped_lock lock(sketch_mutex_);
  for (std::size_t index = 0; index < sketch_files_.size(); ++index) {
    if (sketch_files_[index]->has_faulted()) return false;
    try {
      const auto file = directory_.get_file_system().open_file(directory_.get_sketch_path(manifest_.file_id(), index));
      if (file->get_status() != sketch_files_[index]->get_verified_status()) return false;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
      return false;
    }
  }
  if (check == SketchCheck::kStatus) return true;
  std::atomic<bool> is_intact = true;
  run_parallel(sketch_files_.size(), [&](std::size_t index) {
    if (!sketch_files_[index]->is_checksum_valid(manifest_, get_segment(index))) is_intact = false;
  });
  return is_intact;
}

std::unique_ptr<SketchFile> VersionPart::rebuild_sketch_file(std::size_t segment_index) const {
  const Projection projection(manifest_.dimension(), manifest_.projection_seed());
  const SegmentScan scan = scan_verified_segment(segment_index, &projection);
  // Another snapshot may have the old file mapped, so it is replaced and never overwritten.
  FileSystem& file_system = directory_.get_file_system();
  const std::filesystem::path temporary_path = directory_.get_temporary_path(runtime_.generate_identifier());
  const std::unique_ptr<File> file = file_system.create_file(temporary_path);
  try {
    write_sketch_file(*file, manifest_, scan);
    file_system.rename_file(temporary_path, directory_.get_sketch_path(manifest_.file_id(), segment_index));
  } catch (const Error& error) {
    // kNotFound: a concurrent collection removed the temporary name. The open file is still complete.
    if (error.get_code() != ErrorCode::kNotFound) {
      file_system.remove_file(temporary_path);
      throw;
    }
  }
  try {
    return std::make_unique<SketchFile>(*file, manifest_, get_segment(segment_index));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
    // The rows were just verified, so the job must not fail.
    throw Error(ErrorCode::kUnavailable, "a sketch file in {} changed while it was rebuilt: {}",
                directory_.get_path().string(), error.what());
  }
}

void VersionPart::check_row(std::uint64_t row_index, std::span<const float> row) const {
  const std::size_t segment_index = find_segment(row_index);
  if (sketch_files_[segment_index]->is_row_intact(row_index - segment_first_rows_[segment_index], row)) return;
  const ExtentRange range = table_.locate_rows(row_index, 1);
  throw Error(ErrorCode::kDataLoss, "row {} of {} has changed since ingest: its checksum differs; {}", range.first_row,
              table_.describe_extent(range.extent_index), kRemedy);
}

void VersionPart::read_rows(std::span<const std::uint64_t> row_indexes, std::uint64_t first_index,
                            MutableMatrixView output) const {
  std::vector<std::uint64_t> rows_in_extent;
  for (std::size_t begin = 0; begin < row_indexes.size(); begin += rows_in_extent.size()) {
    const ExtentRange range = table_.locate_rows(row_indexes[begin] - first_index, get_row_count());
    rows_in_extent.clear();
    for (const std::uint64_t row_index : row_indexes.subspan(begin)) {
      if (row_index - row_indexes[begin] >= range.row_count) break;
      rows_in_extent.push_back(range.first_row + (row_index - row_indexes[begin]));
    }
    table_.open_extent(range.extent_index).read_rows(rows_in_extent, output.slice_rows(begin, rows_in_extent.size()));
  }
  for (std::size_t row = 0; row < row_indexes.size(); ++row) {
    check_row(row_indexes[row] - first_index, output.get_row(row));
  }
}

void VersionPart::read_range(std::uint64_t first_row, std::size_t max_row_count, Matrix& output) const {
  load_sketch_files();
  const ExtentRange range = table_.locate_rows(first_row, max_row_count);
  output.resize_rows(range.row_count);
  table_.open_extent(range.extent_index).read_range(range.first_row, output.get_mutable_view());
  for (std::size_t row = 0; row < range.row_count; ++row) check_row(first_row + row, output.get_row(row));
}

std::optional<IdFileReader> VersionPart::open_ids() const {
  if (manifest_.id_type() == proto::Manifest::ID_TYPE_NONE || get_row_count() == 0) return std::nullopt;
  return IdFileReader(directory_.get_file_system(), directory_.get_id_path(manifest_.file_id()), manifest_.file_id());
}

}  // namespace coreset
