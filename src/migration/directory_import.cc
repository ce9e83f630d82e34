#include "migration/directory_import.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "base/partition_digest.h"
#include "migration/earlier_manifest.h"
#include "storage/partitions/object_files.h"
#include "storage/partitions/partition_entry.h"

namespace coreset {
namespace {

using proto::earlier::Manifest;
using proto::earlier::ManifestPartition;

// An empty file. While it exists, the import is complete, and any subset of the earlier files may remain.
constexpr std::string_view kMarkerName = "imported";

// A manifest of format 1 names no site, and predates replicas.
std::string find_site(const DatasetDirectory& directory, const Manifest& manifest, const std::string& holder) {
  const std::string& site = manifest.site().empty() ? holder : manifest.site();
  const std::string store_name = directory.get_path().parent_path().filename();
  if (site != holder && store_name != "replica-" + format_digest(compute_digest(site))) {
    throw Error(ErrorCode::kDataLoss,
                "cannot upgrade {}: it belongs to site={}; restore the directory of holder={}, and move this one away",
                directory.get_path().string(), site, holder);
  }
  return site;
}

proto::ObjectHeader make_header(const Manifest& manifest, const ManifestPartition& partition) {
  proto::ObjectHeader header;
  proto::PartitionEntry& entry = *header.mutable_entry();
  entry.set_name(partition.name());
  entry.set_digest(partition.digest());
  entry.set_float32_digest(partition.digest());
  entry.set_row_count(partition.row_count());
  entry.set_max_magnitude(partition.max_magnitude());
  entry.set_total_weight(partition.total_weight());
  entry.set_file_id(partition.file_id());
  *entry.mutable_layout() = partition.layout();
  *header.mutable_schema() = manifest.schema();
  if (partition.row_count() > 0) {
    header.mutable_schema()->set_id_type(partition.layout().id_type());
    header.mutable_schema()->set_has_weights(partition.layout().has_weights());
  }
  return header;
}

// Returns false if the store has no index file left. A job rebuilds an index from its rows.
bool try_remove_index(const DatasetDirectory& directory) {
  FileSystem& file_system = directory.get_file_system();
  for (const DatasetDirectory& other :
       DatasetDirectory::list_datasets(file_system, directory.get_path().parent_path())) {
    for (const std::string& name : file_system.list_directory(other.get_path())) {
      if (!name.ends_with(kIndexExtension) && !name.ends_with(".sketch")) continue;
      file_system.remove_file(other.get_path() / name);
      return true;
    }
  }
  return false;
}

// No drop can free a full disk before its import, so indexes make room for `write_file`.
void write_with_eviction(const DatasetDirectory& directory, const std::function<void()>& write_file) {
  while (true) {
    try {
      return write_file();
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kResourceExhausted || !try_remove_index(directory)) throw;
    }
  }
}

// Writes the headers, but does not sync the directory.
proto::HolderImport write_headers(const DatasetDirectory& directory, const Manifest& manifest, EarlierFiles files) {
  proto::HolderImport request;
  request.set_store_id(manifest.store_id());
  request.set_format_1_version_count(manifest.format_1_version_count());
  *request.mutable_schema() = manifest.schema();
  for (const proto::earlier::ManifestVersion& version : manifest.versions()) {
    proto::HolderImport::Version& added = *request.add_versions();
    added.set_digest(version.digest());
    if (!version.key().empty()) added.set_key_checksum(compute_checksum(version.key()));
    // Nothing tells whether a command before format 3 was acknowledged.
    if (version.order() == 0) request.set_acknowledged_version(request.versions_size());
  }
  request.set_acknowledged_version(std::max(request.acknowledged_version(), files.acknowledged_version));
  for (const ManifestPartition& partition : manifest.partitions()) {
    const proto::ObjectHeader header = make_header(manifest, partition);
    proto::HolderImport::Partition& added = *request.add_partitions();
    proto::CatalogPartition& description = *added.mutable_description() = describe_partition(header.entry());
    description.clear_float32_digest();
    description.set_added_version(partition.added_version());
    description.set_key_checksum(request.versions(static_cast<int>(partition.added_version() - 1)).key_checksum());
    added.set_removed_version(partition.removed_version());
    added.set_is_purged(partition.is_purged());
    added.set_follows_drop(partition.follows_drop());
    const bool is_headerless = files.headerless_object_ids.erase(partition.file_id()) > 0;
    if (partition.has_layout()) {
      write_with_eviction(directory, [&] { write_object_header(directory, header); });
      added.set_object_id(partition.file_id());
    } else if (is_headerless) {
      request.add_collected_object_ids(partition.file_id());
    }
  }
  request.mutable_unlisted_object_ids()->Assign(files.headerless_object_ids.begin(), files.headerless_object_ids.end());
  return request;
}

// Earlier releases detected a restored job store by these files in the store's root.
void remove_job_markers(FileSystem& file_system, const std::filesystem::path& store_directory) {
  for (const std::string& name : file_system.list_directory(store_directory)) {
    if (name.starts_with("job1-")) file_system.remove_file(store_directory / name);
  }
  file_system.sync_directory(store_directory);
}

}  // namespace

void import_directory(const DatasetDirectory& directory, const std::string& holder, const ImportSender& send_import) {
  FileSystem& file_system = directory.get_file_system();
  const std::filesystem::path marker_path = directory.get_path() / kMarkerName;
  const EarlierFiles files = list_earlier_files(directory);
  // An interrupted first ingest has left no manifest, and the synchronization deletes its files.
  const bool has_version = files.newest_version > 0 || files.acknowledged_version > 0;
  if (has_version && !std::ranges::contains(file_system.list_directory(directory.get_path()), kMarkerName)) {
    const Manifest manifest = read_earlier_manifest(directory, files);
    proto::SiteView view;
    view.set_site(find_site(directory, manifest, holder));
    view.set_dataset(manifest.dataset());
    const proto::HolderImport request = write_headers(directory, manifest, files);
    directory.sync_entries();
    if (send_import(view.dataset(), view.site(), request).undecided_object_count() > 0) {
      // The disk has seen commits that the log lacks. No log has an entry without a hash, so the holder has diverged.
      view.mutable_watermark()->set_index(1);
      for (const proto::HolderImport::Partition& held : request.partitions()) {
        if (!held.has_object_id()) continue;
        proto::LiveObject& live = *view.add_live_objects();
        live.set_object_id(held.object_id());
        live.set_is_current(held.removed_version() == 0 || held.removed_version() > request.acknowledged_version());
      }
    }
    write_with_eviction(directory, [&] { write_view(directory, view); });
    file_system.remove_file(directory.get_path() / kDowngradeGuardName);
    file_system.create_file(directory.get_path() / kDowngradeGuardName);
    directory.sync_entries();
    file_system.create_file(marker_path);
    spdlog::info("imported dataset={:?} of site={} with partition_count={}", view.dataset(), view.site(),
                 request.partitions_size());
  }
  directory.sync_entries();
  for (const std::string& name : files.names) file_system.remove_file(directory.get_path() / name);
  remove_job_markers(file_system, directory.get_path().parent_path());
  directory.sync_entries();
  file_system.remove_file(marker_path);
}

}  // namespace coreset
