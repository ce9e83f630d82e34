// Appends the input to a valid manifest, which overrides or adds fields, stores it with a correct digest, and reads the
// version. Also decodes the input as it is.
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "storage/file_system/memory/memory_file_system.h"
#include "storage/partitions/row_table.h"
#include "storage/partitions/segment_store.h"

namespace coreset {
namespace {

constexpr std::size_t kDigestSizeBytes = 16;
// Larger manifests are valid but slow to read.
constexpr std::uint64_t kMaxValueCount = 4096;

proto::Manifest make_valid_manifest() {
  proto::Manifest manifest;
  manifest.set_dataset("default");
  manifest.set_version(1);
  manifest.set_base_version(1);
  manifest.set_dimension(1);
  manifest.set_total_row_count(1);
  proto::Extent& extent = *manifest.add_extents();
  extent.set_row_count(1);
  extent.set_copy_offset_bytes(kRowFileDataOffset);
  manifest.add_segments()->set_row_count(1);
  manifest.mutable_segments(0)->set_digest(compute_digest(view_bytes(std::array{compute_checksum(std::array{0.0F})})));
  return manifest;
}

void read_manifest(std::string_view added_fields) {
  std::string bytes = encode_manifest(make_valid_manifest());
  bytes.replace(bytes.size() - kDigestSizeBytes, kDigestSizeBytes, added_fields);
  bytes += compute_digest(bytes);
  const StoredManifest manifest = decode_manifest(bytes, "input");
  const proto::SiteVersion version = make_site_version(manifest);
  if (version.row_count() > kMaxValueCount || version.dimension() > kMaxValueCount / (version.row_count() + 1)) return;

  MemoryFileSystem disk;
  const DatasetDirectory directory = DatasetDirectory::locate_dataset(disk, "/site", "default");
  directory.create_if_new();
  disk.create_file(directory.get_manifest_path(1))->write_at(0, bytes);
  disk.create_file(directory.get_row_path(0))->write_at(0, kRowFileHeader);
  disk.resize_file(directory.get_row_path(0), kRowFileDataOffset + kMaxValueCount * sizeof(float));
  disk.create_file(directory.get_id_path(0))->write_at(0, added_fields);

  SegmentStore store(disk, "/site", get_system_runtime());
  const auto snapshot = store.open_snapshot("default", store.pin_version("job", "default", &version, true));
  std::ignore = snapshot->get_sketches();
  const std::unique_ptr<RowReader> reader = snapshot->open_reader();
  std::uint64_t row_count = 0;
  for (RowBatch batch; reader->read_batch(batch);) row_count += batch.rows.get_row_count();
  if (row_count != version.row_count()) std::abort();
  store.collect_garbage([&](const std::string& /*dataset*/) { return version; });
}

}  // namespace
}  // namespace coreset

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  coreset::set_thread_count(1);
  spdlog::set_level(spdlog::level::off);
  const std::string_view input = coreset::view_bytes(std::span(data, size));
  try {
    coreset::read_manifest(input);
    coreset::decode_manifest(input, "input");
  } catch (const coreset::Error&) {
    return 0;
  }
  return 0;
}
