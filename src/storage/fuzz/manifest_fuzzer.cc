// Merges the input into a valid manifest of either format, or into its partition, stores the result with a correct
// digest, and reads every version. Also uses the input as each of the partition's other files and as a label file.
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "storage/file_system/memory/memory_file_system.h"
#include "storage/partitions/manifest_file.h"
#include "storage/partitions/row_table.h"
#include "storage/partitions/segment_store.h"

namespace coreset {
namespace {

// Larger manifests are valid but slow to read.
constexpr std::uint64_t kMaxValueCount = 4096;

std::string add_digest(const std::string& bytes) { return bytes + compute_digest(bytes); }

std::string encode_format_1(std::string_view added_fields) {
  proto::ManifestFormat1 manifest;
  manifest.set_dataset("default");
  manifest.set_version(1);
  manifest.set_base_version(1);
  manifest.set_dimension(1);
  manifest.set_total_row_count(1);
  proto::Extent& extent = *manifest.add_extents();
  extent.set_row_count(1);
  extent.set_copy_offset_bytes(kRowFileDataOffset);
  manifest.add_runs()->set_row_count(1);
  manifest.mutable_runs(0)->set_digest(compute_digest(view_bytes(std::array{compute_checksum(std::array{0.0F})})));
  return add_digest(std::string(kFormat1ManifestHeader).append(manifest.SerializeAsString()).append(added_fields));
}

std::string encode_input(std::uint8_t target, std::string_view added_fields) {
  if (target % 3 == 0) return encode_format_1(added_fields);
  ManifestMigration migration;
  migration.add_version(encode_format_1(""), "input", false);
  proto::Manifest manifest = migration.finish_manifest("input");
  if (target % 3 == 1) {
    return add_digest(std::string(kManifestHeader).append(manifest.SerializeAsString()).append(added_fields));
  }
  check_argument(manifest.mutable_partitions(0)->MergeFromString(added_fields), "the input is malformed");
  return encode_manifest(manifest);
}

void read_snapshot(const Snapshot& snapshot) {
  const proto::SiteVersion& version = snapshot.get_version();
  if (version.row_count() > kMaxValueCount || version.dimension() > kMaxValueCount / (version.row_count() + 1)) return;
  for (std::size_t index = 0; const SnapshotSegment& segment : snapshot.list_segments()) {
    std::ignore = snapshot.read_index(std::array{IndexRange{index++, 0, segment.index_size_bytes}});
  }
  std::ignore = snapshot.sum_rounding_errors();
  const std::unique_ptr<RowReader> reader = snapshot.open_reader();
  std::uint64_t row_count = 0;
  for (RowBatch batch; reader->read_batch(batch);) row_count += batch.rows.get_row_count();
  if (row_count != version.row_count()) std::abort();
}

void read_store(std::uint8_t target, std::string_view input) {
  MemoryFileSystem disk;
  const DatasetDirectory directory = DatasetDirectory::locate_dataset(disk, "/site", "default");
  directory.create_if_new();
  disk.create_file(directory.get_manifest_path(1))->write_at(0, encode_input(target, input));
  disk.create_file(directory.get_data_path(0, kRowExtension))->write_at(0, kRowFileHeader);
  disk.resize_file(directory.get_data_path(0, kRowExtension), kRowFileDataOffset + kMaxValueCount * sizeof(float));
  for (const std::string_view extension : {kIdExtension, kWeightExtension, kPositionExtension, kIndexExtension}) {
    disk.create_file(directory.get_data_path(0, extension))->write_at(0, input);
  }
  disk.create_directory("/site/labels");
  disk.create_file("/site/labels/0-0-0.labels")->write_at(0, input);

  SegmentStore store(disk, "/site", "a", get_system_runtime());
  std::ignore = store.locate_labels().list_label_files();
  std::ignore = store.describe_dataset("default");
  for (const VersionStatus& status : store.list_versions("default")) {
    store.pin_version("job", "default", status.version);
    read_snapshot(*store.open_snapshot("default", status.version));
  }
}

}  // namespace
}  // namespace coreset

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  coreset::set_thread_count(1);
  spdlog::set_level(spdlog::level::off);
  const std::string_view input = coreset::view_bytes(std::span(data, size));
  try {
    if (size > 0) coreset::read_store(data[0], input.substr(1));
    coreset::decode_manifest(input, "input");
  } catch (const coreset::Error&) {
    return 0;
  }
  return 0;
}
