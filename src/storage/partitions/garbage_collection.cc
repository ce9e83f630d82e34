#include "storage/partitions/garbage_collection.h"

#include <set>
#include <utility>

namespace coreset {
namespace {

// Marks the versions whose rows nothing needs, and returns the file IDs of the others.
std::set<std::uint64_t> mark_unneeded_versions(const DatasetDirectory& directory,
                                               const std::vector<StoredManifest>& chain, Milliseconds expiry_unix_time,
                                               CollectionReport& report) {
  FileSystem& file_system = directory.get_file_system();
  const std::unique_ptr<FileLock> lock = directory.lock_pins();
  const DatasetListing listing = directory.list_files();
  std::set<std::uint64_t> retained_versions{chain.size()};
  for (const Pin& pin : listing.pins) {
    if (std::cmp_greater(pin.unix_ms, expiry_unix_time.count())) {
      retained_versions.insert(pin.version);
    } else {
      file_system.remove_file(directory.get_pin_path(pin));
      ++report.expired_pin_count;
    }
  }

  std::set<std::uint64_t> needed_file_ids;
  bool is_newest_durable = false;
  for (const StoredManifest& manifest : chain) {
    const std::uint64_t version = manifest.contents.version();
    if (listing.collected_versions.contains(version)) continue;
    // Base versions never descend, so the next retained version needs these rows if any does.
    if (chain[*retained_versions.lower_bound(version) - 1].contents.base_version() <= version) {
      needed_file_ids.insert(manifest.contents.file_id());
      continue;
    }
    // An ingest may have crashed before it synced the manifest that replaces these rows.
    if (!std::exchange(is_newest_durable, true)) directory.sync_entries();
    file_system.create_file(directory.get_collected_marker_path(version));
    ++report.collected_version_count;
  }
  return needed_file_ids;
}

}  // namespace

void collect_dataset_garbage(const DatasetDirectory& directory, std::uint64_t newest_version,
                             Milliseconds expiry_unix_time, CollectionReport& report) {
  DatasetListing listing = directory.list_files();
  const std::set<std::uint64_t> needed_file_ids =
      mark_unneeded_versions(directory, directory.load_chain(1, newest_version), expiry_unix_time, report);
  std::erase_if(listing.data_files,
                [&](const DataFile& file) { return !file.is_temporary && needed_file_ids.contains(file.file_id); });
  if (listing.data_files.empty()) return;
  // The markers must be durable first, or a crash would leave a version that can be pinned but has no rows.
  directory.sync_entries();
  for (const DataFile& file : listing.data_files) {
    directory.get_file_system().remove_file(directory.get_path() / file.name);
    ++report.removed_file_count;
  }
}

}  // namespace coreset
