#include "storage/partitions/staged_version.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <mutex>
#include <set>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "base/random.h"
#include "storage/partitions/row_table.h"
#include "storage/partitions/segment_scan.h"
#include "storage/partitions/sketch_file.h"

namespace coreset {
namespace {

// Bounds memory: a segment in progress holds about 200 bytes a row. Each segment's scan is parallel too.
constexpr std::size_t kMaxConcurrentSegmentCount = 8;

static_assert(static_cast<int>(IdType::kInteger) == proto::Manifest::ID_TYPE_INTEGER &&
              static_cast<int>(IdType::kString) == proto::Manifest::ID_TYPE_STRING);

// The sum of these terms is a checksum that depends on the order of the items, but not on how they were batched.
std::uint64_t compute_checksum_term(std::uint64_t item_checksum, std::uint64_t item_index) {
  return mix_bits(item_checksum + item_index * 0x9e3779b97f4a7c15);
}

// Returns the largest absolute value. Throws kInvalidArgument if a value is not finite.
float validate_rows(MatrixView rows, const std::string& name, std::uint64_t first_row) {
  // Without the sign, bit patterns are ordered like magnitudes, with infinity and NaN last.
  std::uint32_t max_bits = 0;
  for (const float value : rows.get_values()) {
    max_bits = std::max(max_bits, std::bit_cast<std::uint32_t>(value) & 0x7fffffffU);
  }
  const auto max_magnitude = std::bit_cast<float>(max_bits);
  if (std::isfinite(max_magnitude)) return max_magnitude;
  const std::span<const float> values = rows.get_values();
  const auto invalid = std::ranges::find_if_not(values, [](float value) { return std::isfinite(value); });
  const auto index = static_cast<std::size_t>(invalid - values.begin());
  throw Error(ErrorCode::kInvalidArgument,
              "cannot ingest {}: row {}, column {} is {}, expected a finite value; correct the file, or pass "
              "--skip-invalid-rows",
              name, first_row + index / rows.dimension, index % rows.dimension, *invalid);
}

}  // namespace

StagedVersion::StagedVersion(const DatasetDirectory& directory, const StoredManifest* parent,
                             const IngestOptions& options, Runtime& runtime, const RowSourceFactory& open_row_source)
    : directory_(directory),
      file_system_(directory.get_file_system()),
      options_(options),
      runtime_(runtime),
      open_row_source_(open_row_source) {
  manifest_.set_dataset(options.dataset);
  manifest_.set_key(options.key);
  manifest_.set_file_id(runtime.generate_identifier());
  if (parent == nullptr) {
    manifest_.set_store_id(runtime.generate_identifier());
    manifest_.set_version(1);
    manifest_.set_base_version(1);
    manifest_.set_projection_seed(options.projection_seed.value_or(0));
    return;
  }
  const proto::Manifest& previous = parent->contents;
  check_argument(options.projection_seed.value_or(previous.projection_seed()) == previous.projection_seed(),
                 "cannot ingest into dataset={:?}: projection_seed={}, expected {}; another seed needs another dataset",
                 options.dataset, options.projection_seed.value_or(0), previous.projection_seed());
  manifest_.set_store_id(previous.store_id());
  manifest_.set_version(previous.version() + 1);
  manifest_.set_parent_digest(parent->digest);
  manifest_.set_dimension(previous.dimension());
  manifest_.set_projection_seed(previous.projection_seed());
  manifest_.set_base_version(options.should_replace ? manifest_.version() : previous.base_version());
  if (options.should_replace) return;
  manifest_.set_total_row_count(previous.total_row_count());
  manifest_.set_max_magnitude(previous.max_magnitude());
  manifest_.set_id_type(previous.id_type());
  *manifest_.mutable_feature_names() = previous.feature_names();
}

StagedVersion::~StagedVersion() {
  if (should_keep_files_) return;
  try {
    for (const DataFile& file : directory_.list_files().data_files) {
      if (file.file_id == manifest_.file_id()) file_system_.remove_file(directory_.get_path() / file.name);
    }
  } catch (const std::exception& error) {
    spdlog::warn("uncommitted files remain until the next garbage collection: {}", error.what());
  }
}

void StagedVersion::check_dimension(const std::string& name, std::size_t dimension) {
  check_argument(dimension >= 1 && dimension <= kMaxStoredDimension, "cannot ingest {}: dimension={}, expected 1 to {}",
                 name, dimension, kMaxStoredDimension);
  if (manifest_.dimension() == 0) manifest_.set_dimension(static_cast<std::uint32_t>(dimension));
  if (dimension == manifest_.dimension()) return;
  throw Error(ErrorCode::kInvalidArgument, "cannot ingest {}: dimension={}, expected {} as in {}", name, dimension,
              manifest_.dimension(),
              manifest_.version() > 1 ? fmt::format("dataset={:?}", options_.dataset) : manifest_.extents(0).name());
}

void StagedVersion::check_id_type(const std::string& name, IdType id_type) {
  const bool has_ids = id_type != IdType::kNone;
  if (manifest_.total_row_count() + row_count_ > 0) {
    check_argument(has_ids == (manifest_.id_type() != proto::Manifest::ID_TYPE_NONE),
                   "cannot ingest {}: it has {} ID column, unlike the other rows of dataset={:?}", name,
                   has_ids ? "an" : "no", options_.dataset);
  }
  // Integers are stored in decimal, so a mixture of integers and strings is a column of strings.
  manifest_.set_id_type(std::max(manifest_.id_type(), static_cast<proto::Manifest::IdType>(id_type)));
}

void StagedVersion::check_feature_names(const std::string& name, const std::vector<std::string>& feature_names) {
  auto& expected_names = *manifest_.mutable_feature_names();
  if (expected_names.empty()) expected_names.Assign(feature_names.begin(), feature_names.end());
  const auto [actual, expected] = std::ranges::mismatch(feature_names, expected_names);
  if (actual == feature_names.end() || expected == expected_names.end()) return;
  throw Error(
      ErrorCode::kInvalidArgument,
      "cannot ingest {}: feature column {} is {:?}, expected {:?} as in the other rows of dataset={:?}; list the "
      "columns in the dataset's order with --feature-columns",
      name, actual - feature_names.begin(), *actual, *expected, options_.dataset);
}

void StagedVersion::check_not_cancelled() const {
  if (options_.stop_token.stop_requested()) {
    throw Error(ErrorCode::kCancelled, "ingest into dataset={:?} was cancelled", options_.dataset);
  }
}

std::uint64_t StagedVersion::reserve_rows(std::uint64_t row_count) {
  if (row_file_ == nullptr) {
    row_file_ = file_system_.create_file(directory_.get_row_path(manifest_.file_id()));
    row_file_->write_at(0, kRowFileHeader);
    row_file_size_bytes_ = kRowFileDataOffset;
  }
  return std::exchange(row_file_size_bytes_, row_file_size_bytes_ + row_count * manifest_.dimension() * sizeof(float));
}

void StagedVersion::write_rows(std::uint64_t offset, MatrixView rows) {
  row_file_->write_at(offset, view_bytes(rows.get_values()));
}

void StagedVersion::add_input(const IngestInput& input) {
  check_not_cancelled();
  proto::Extent extent;
  extent.set_name(input.name);
  if (input.open_reader) {
    const std::unique_ptr<RowReader> reader = input.open_reader();
    if (const std::optional<FlatLayout> layout = reader->get_flat_layout()) {
      add_flat_file(extent, *reader, *layout);
    } else {
      copy_batches(extent, *reader);
    }
    if (skipped_row_count_ == 0 && reader->get_skipped_row_count() > 0) {
      skipped_row_description_ = fmt::format("{}: {}", input.name, reader->describe_skipped_row());
    }
    skipped_row_count_ += reader->get_skipped_row_count();
  } else {
    extent.set_generator(input.generator);
    const std::unique_ptr<RowSource> source = open_generator(open_row_source_, extent);
    extent.set_row_count(source->get_row_count());
    if (extent.row_count() > 0) {
      check_dimension(input.name, source->get_dimension());
      check_id_type(input.name, IdType::kNone);
    }
  }
  if (extent.row_count() == 0) return;
  row_count_ += extent.row_count();
  *sources_.add_extents() = extent;
  if (extent.has_registered() && !options_.should_register) {
    extent.set_copy_offset_bytes(reserve_rows(extent.row_count()));
  }
  *manifest_.add_extents() = std::move(extent);
}

void StagedVersion::add_flat_file(proto::Extent& extent, RowReader& reader, const FlatLayout& layout) {
  if (layout.row_count == 0) return;
  check_dimension(extent.name(), reader.get_dimension());
  check_id_type(extent.name(), IdType::kNone);
  const std::filesystem::path path = file_system_.resolve_path(layout.path);
  const FileStatus status = file_system_.open_file(path)->get_status();
  extent.set_row_count(layout.row_count);
  proto::RegisteredFile& file = *extent.mutable_registered();
  file.set_path(path.string());
  file.set_offset_bytes(layout.offset_bytes);
  file.set_row_stride_bytes(layout.row_stride_bytes);
  file.set_size_bytes(status.size_bytes);
  file.set_inode(status.inode);
  file.set_change_time_ns(status.change_time_ns);
  if (layout.row_stride_bytes == reader.get_dimension() * sizeof(float)) return;
  // Only the reader can validate the bytes between the rows.
  for (RowBatch batch; reader.read_batch(batch);) check_not_cancelled();
}

void StagedVersion::copy_batches(proto::Extent& extent, RowReader& reader) {
  std::uint64_t extent_id_checksum = 0;
  std::uint64_t id_checksum = manifest_.id_checksum();
  for (RowBatch batch; reader.read_batch(batch);) {
    check_not_cancelled();
    check_dimension(extent.name(), batch.rows.get_dimension());
    const std::uint64_t offset = reserve_rows(batch.rows.get_row_count());
    if (extent.row_count() == 0) {
      check_id_type(extent.name(), reader.get_id_type());
      check_feature_names(extent.name(), reader.get_feature_names());
      extent.set_copy_offset_bytes(offset);
    }
    write_rows(offset, batch.rows);
    if (reader.get_id_type() != IdType::kNone) {
      if (!id_writer_)
        id_writer_.emplace(file_system_, directory_.get_id_path(manifest_.file_id()), manifest_.file_id());
      id_writer_->append_ids(batch.ids);
      for (std::size_t row = 0; row < batch.ids.size(); ++row) {
        const std::uint64_t checksum = compute_checksum(batch.ids[row]);
        extent_id_checksum += compute_checksum_term(checksum, extent.row_count() + row);
        id_checksum += compute_checksum_term(checksum, row_count_ + extent.row_count() + row);
      }
    }
    extent.set_row_count(extent.row_count() + batch.rows.get_row_count());
    if (options_.report_progress) options_.report_progress(row_count_ + extent.row_count(), 0);
  }
  extent.set_content_checksum(extent_id_checksum);
  manifest_.set_id_checksum(id_checksum);
}

void StagedVersion::build_segments(std::size_t max_segment_row_count) {
  if (row_count_ == 0) return;
  sources_.set_dimension(manifest_.dimension());
  const RowTable table(file_system_, directory_.get_row_path(manifest_.file_id()), sources_, open_row_source_);
  const Projection projection(manifest_.dimension(), manifest_.projection_seed());

  std::mutex mutex;
  float max_magnitude = manifest_.max_magnitude();
  std::vector<std::uint64_t> content_checksums(manifest_.extents().size());
  std::atomic<std::uint64_t> scanned_row_count = 0;
  const auto visit_chunk = [&](const ExtentRange& chunk, MatrixView rows, std::span<const std::uint64_t> checksums) {
    check_not_cancelled();
    const proto::Extent& extent = manifest_.extents(static_cast<int>(chunk.extent_index));
    const float magnitude = validate_rows(rows, extent.name(), chunk.first_row);
    if (extent.has_copy_offset_bytes() && table.get_extent(chunk.extent_index).has_registered()) {
      write_rows(extent.copy_offset_bytes() + chunk.first_row * rows.dimension * sizeof(float), rows);
    }
    std::uint64_t checksum = 0;
    for (std::size_t row = 0; row < checksums.size(); ++row) {
      checksum += compute_checksum_term(checksums[row], chunk.first_row + row);
    }
    if (options_.report_progress) options_.report_progress(scanned_row_count += chunk.row_count, row_count_);
    const std::scoped_lock lock(mutex);
    max_magnitude = std::max(max_magnitude, magnitude);
    content_checksums[chunk.extent_index] += checksum;
  };

  std::vector<proto::Segment> segments((row_count_ + max_segment_row_count - 1) / max_segment_row_count);
  std::vector<SegmentScan> scans(kMaxConcurrentSegmentCount);
  run_parallel_in_order(segments.size(), scans.size(), [&](std::size_t index, std::size_t worker_index) {
    const std::uint64_t first_row = index * max_segment_row_count;
    const std::size_t row_count = std::min(max_segment_row_count, row_count_ - first_row);
    SegmentScan& scan = scans[worker_index];
    scan_segment(table, first_row, row_count, &projection, scan, visit_chunk);
    segments[index].set_row_count(static_cast<std::uint32_t>(row_count));
    segments[index].set_digest(scan.digest);
    write_sketch_file(*file_system_.create_file(directory_.get_sketch_path(manifest_.file_id(), index)), manifest_,
                      scan);
  });
  check_sources_unchanged();

  manifest_.mutable_segments()->Assign(segments.begin(), segments.end());
  for (std::size_t index = 0; proto::Extent& extent : *manifest_.mutable_extents()) {
    extent.set_content_checksum(mix_bits(extent.content_checksum()) + content_checksums[index++]);
  }
  manifest_.set_max_magnitude(max_magnitude);
  manifest_.set_total_row_count(manifest_.total_row_count() + row_count_);
}

void StagedVersion::check_sources_unchanged() const {
  for (const proto::Extent& extent : sources_.extents()) {
    if (!extent.has_registered()) continue;
    check_argument(
        file_system_.open_file(extent.registered().path())->get_status() == get_registered_status(extent.registered()),
        "cannot ingest {}: the file changed while it was read; retry once it is complete", extent.name());
  }
}

void StagedVersion::sync_rows() {
  std::set<std::filesystem::path> directories;
  for (const proto::Extent& extent : manifest_.extents()) {
    if (!extent.has_registered()) continue;
    const std::filesystem::path path = extent.registered().path();
    file_system_.open_file(path)->sync_contents();
    // A new file's name is not durable until its directory is synced.
    if (directories.insert(path.parent_path()).second) file_system_.sync_directory(path.parent_path());
  }
  if (row_file_ == nullptr) return;
  row_file_->sync_contents();
  if (id_writer_) id_writer_->sync_contents();
  directory_.sync_entries();
}

StoredManifest StagedVersion::commit_manifest() {
  manifest_.set_commit_unix_ms(runtime_.get_unix_time().count());
  const std::string bytes = encode_manifest(manifest_);
  const std::filesystem::path path = directory_.get_manifest_path(manifest_.version());
  // Decoding first ensures that a manifest beyond the format's limits is never stored.
  StoredManifest stored = decode_manifest(bytes, path.string());
  const std::filesystem::path temporary_path = directory_.get_temporary_path(manifest_.file_id());
  const std::unique_ptr<File> file = file_system_.create_file(temporary_path);
  file->write_at(0, bytes);
  file->sync_contents();
  should_keep_files_ = true;
  file_system_.rename_file(temporary_path, path);
  directory_.sync_entries();
  return stored;
}

}  // namespace coreset
