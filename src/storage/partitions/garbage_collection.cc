#include "storage/partitions/garbage_collection.h"

#include <algorithm>
#include <limits>
#include <map>
#include <set>
#include <utility>
#include <vector>

namespace coreset {
namespace {

// A cache of format 1.
constexpr std::string_view kSketchExtension = ".sketch";

void insert_keys(const PartitionList& partitions, std::set<PartitionKey>& keys) {
  for (const proto::PartitionEntry* entry : partitions) keys.insert(make_partition_key(*entry));
}

std::set<PartitionKey> list_retained_partitions(const proto::Manifest& manifest,
                                                const proto::SiteRetention& retention) {
  std::set<PartitionKey> keys;
  std::set<std::string_view> digests;
  for (const proto::SiteVersion& selection : retention.versions()) {
    if (digests.contains(selection.digest())) continue;
    if (const std::optional<std::uint64_t> version = find_selected_version(manifest, selection)) {
      insert_keys(list_selected_partitions(manifest, *version, selection), keys);
      digests.insert(selection.digest());
    }
  }
  return keys;
}

std::size_t count_complete_versions(const proto::Manifest& manifest) {
  std::vector<bool> is_complete(get_newest_version(manifest), true);
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    if (entry.has_layout()) continue;
    for (std::uint64_t version = entry.added_version(); version < entry.removed_version(); ++version) {
      is_complete[version - 1] = false;
    }
  }
  return static_cast<std::size_t>(std::ranges::count(is_complete, true));
}

// Whether `entry` is removed, and either that is recorded or the catalog has purged or never listed it.
bool is_removal_final(const proto::PartitionEntry& entry, const proto::SiteRetention& retention,
                      std::uint64_t recorded_version) {
  if (entry.removed_version() <= recorded_version) return entry.removed_version() > 0;
  if (retention.is_restore_unconfirmed()) return false;
  if (entry.added_version() > recorded_version && entry.follows_drop()) return true;
  return entry.is_purged() &&
         std::ranges::contains(retention.purged(), make_partition_key(entry), make_partition_key<proto::Partition>);
}

// Marks the removed partitions that are purged, or that neither a job in `retention` nor a pin selects.
void mark_unneeded_partitions(const StoreContext& context, const proto::SiteRetention& retention,
                              std::uint64_t recorded_version, proto::Manifest& manifest, CollectionReport& report) {
  // The manifest that removed a marked partition must survive a crash. A recorded one is already durable.
  if (recorded_version < get_newest_version(manifest)) context.directory.sync_entries();
  std::set<PartitionKey> needed = list_retained_partitions(manifest, retention);
  const DatasetDirectory& directory = context.directory;
  const Milliseconds expiry_unix_time = context.runtime.get_unix_time() - context.options.retention;
  const std::unique_ptr<FileLock> lock = directory.lock_pins();
  std::set<std::uint64_t> pinned_versions;
  for (const Pin& pin : directory.list_files().pins) {
    if (std::cmp_greater(pin.unix_ms, expiry_unix_time.count())) {
      pinned_versions.insert(pin.version);
    } else {
      context.get_file_system().remove_file(directory.get_pin_path(pin));
      ++report.expired_pin_count;
    }
  }
  for (const std::uint64_t version : pinned_versions) insert_keys(list_partitions(manifest, version), needed);
  for (proto::PartitionEntry& entry : *manifest.mutable_partitions()) {
    if (!entry.has_layout() || !is_removal_final(entry, retention, recorded_version) ||
        (!entry.is_purged() && needed.contains(make_partition_key(entry)))) {
      continue;
    }
    context.get_file_system().create_file(directory.get_data_path(entry.file_id(), kCollectedExtension));
    discard_layout(entry);
  }
}

// Returns the number of files removed.
std::size_t remove_data_files(const DatasetDirectory& directory, const proto::Manifest& manifest) {
  std::set<std::uint64_t> needed_file_ids;
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    if (entry.has_layout()) needed_file_ids.insert(entry.file_id());
  }
  std::vector<DataFile> files = directory.list_files().data_files;
  std::erase_if(files, [&](const DataFile& file) {
    return needed_file_ids.contains(file.file_id) && !file.name.ends_with(kSketchExtension);
  });
  if (files.empty()) return 0;
  // The markers must be durable first, or a crash would leave a partition that can be pinned but has no rows.
  directory.sync_entries();
  for (const DataFile& file : files) directory.get_file_system().remove_file(directory.get_path() / file.name);
  return files.size();
}

// Keeps the manifest before the newest, which an operator can accept if the newest is lost.
void remove_old_manifests(const DatasetDirectory& directory, const DatasetListing& listing,
                          const proto::Manifest& manifest, std::uint64_t recorded_version) {
  // A manifest of format 1 needs all earlier ones.
  if (recorded_version <= manifest.migrated_version_count() + 1) return;
  for (const std::uint64_t version : listing.manifest_versions) {
    if (version < recorded_version - 1) directory.get_file_system().remove_file(directory.get_manifest_path(version));
  }
  for (const std::uint64_t version : listing.collected_versions) {
    directory.get_file_system().remove_file(directory.get_collected_marker_path(version));
  }
}

// Returns the labelled partitions, or nothing if the file belongs to another dataset.
std::optional<std::set<PartitionKey>> list_labelled_partitions(const LabelFile& file, const proto::Manifest& manifest,
                                                               const std::vector<Pin>& pins) {
  if (file.header) {
    if (file.header->dataset() != manifest.dataset()) return std::nullopt;
    return collect_partition_keys(file.header->partitions());
  }
  const auto pin = std::ranges::find(pins, file.job_digest, &Pin::job_digest);
  if (pin == pins.end()) return std::nullopt;
  std::set<PartitionKey> keys;
  insert_keys(list_partitions(manifest, pin->version), keys);
  return keys;
}

// Labels outlive a lost manifest, so they can cover purged partitions that only the catalog knows.
std::set<PartitionKey> list_lost_purged_partitions(const proto::Manifest& manifest,
                                                   const proto::SiteRetention& retention) {
  if (retention.is_restore_unconfirmed()) return {};
  std::set<PartitionKey> keys = collect_partition_keys(retention.purged());
  for (const proto::PartitionEntry& entry : manifest.partitions()) keys.erase(make_partition_key(entry));
  return keys;
}

void remove_job_files(const StoreContext& context, const proto::Manifest& manifest,
                      const proto::SiteRetention& retention, const std::vector<Pin>& pins,
                      std::vector<LabelFile> label_files, CollectionReport& report) {
  std::set<std::string> job_digests;
  for (const std::string& job_id : retention.job_ids()) job_digests.insert(format_digest(compute_digest(job_id)));
  // A job store that is older than this disk lacks jobs that nobody has deleted.
  const auto is_deleted = [&](const std::string& job_digest) {
    return !retention.is_restore_unconfirmed() && !job_digests.contains(job_digest);
  };
  std::set<PartitionKey> purged = list_purged_partitions(manifest);
  purged.merge(list_lost_purged_partitions(manifest, retention));
  std::erase_if(label_files, [&](const LabelFile& file) {
    const std::optional<std::set<PartitionKey>> keys = list_labelled_partitions(file, manifest, pins);
    return !keys || (!is_deleted(file.job_digest) &&
                     std::ranges::none_of(*keys, [&](const PartitionKey& key) { return purged.contains(key); }));
  });
  const LabelDirectory labels = locate_label_directory(context);
  report.removed_file_count += label_files.size() + labels.remove_expired_labels();
  // A purge that is repeated may find removals that are not durable yet.
  if (!label_files.empty() || !purged.empty()) labels.remove_files_durably(label_files);
  for (const Pin& pin : pins) {
    if (!is_deleted(pin.job_digest)) continue;
    context.get_file_system().remove_file(context.directory.get_pin_path(pin));
    ++report.expired_pin_count;
  }
}

}  // namespace

LabelDirectory locate_label_directory(const StoreContext& context) {
  return {context.get_file_system(), context.directory.get_path().parent_path(), context.site, context.runtime,
          context.options.retention};
}

void collect_dataset_garbage(const StoreContext& context, VersionRegistry& registry, std::uint64_t recorded_version,
                             proto::Manifest& manifest, CollectionReport& report) {
  const DatasetDirectory& directory = context.directory;
  const DatasetListing listing = directory.list_files();
  std::vector<LabelFile> label_files = locate_label_directory(context).list_label_files();
  const bool has_candidates = std::ranges::any_of(manifest.partitions(), [](const proto::PartitionEntry& entry) {
    return entry.removed_version() > 0 && entry.has_layout();
  });
  const bool has_purges = std::ranges::any_of(manifest.partitions(), &proto::PartitionEntry::is_purged);
  if (has_candidates || has_purges || !listing.pins.empty() || !label_files.empty()) {
    // A job is stored before its pins and labels exist, so this list covers those that were listed before it.
    const proto::SiteRetention retention = registry.get_retention();
    remove_job_files(context, manifest, retention, listing.pins, std::move(label_files), report);
    const std::size_t complete_version_count = count_complete_versions(manifest);
    mark_unneeded_partitions(context, retention, recorded_version, manifest, report);
    report.collected_version_count += complete_version_count - count_complete_versions(manifest);
  }
  report.removed_file_count += remove_data_files(directory, manifest);
  remove_old_manifests(directory, listing, manifest, recorded_version);
  if (!has_purges) return;
  // A job may have renamed a rebuilt index since it was listed as a temporary file.
  report.removed_file_count += remove_data_files(directory, manifest);
  directory.sync_entries();
}

void purge_outdated_disk(const StoreContext& context, VersionRegistry& registry, const proto::Manifest& manifest) {
  const proto::SiteVersion recorded = registry.get_recorded_version().value_or(proto::SiteVersion());
  // A manifest of format 1 does not name its site.
  if (includes_version(manifest, recorded) || (manifest.site().empty() && manifest.store_id() != recorded.store_id()))
    return;
  const DatasetDirectory& directory = context.directory;
  const DatasetListing listing = directory.list_files();
  const LabelDirectory labels = locate_label_directory(context);
  std::vector<LabelFile> label_files = labels.list_label_files();
  const proto::SiteRetention retention = registry.get_retention();
  if (retention.is_restore_unconfirmed()) return;
  // By name. The empty name stands for all.
  std::map<std::string_view, std::uint64_t> purge_orders;
  for (const proto::Removal& purge : retention.purges()) {
    if (purge.order() < std::numeric_limits<std::uint64_t>::max()) purge_orders[purge.partition()] = purge.order();
  }
  const auto holder = retention.recorded_orders().find(registry.get_holder());
  const std::uint64_t recorded_order = holder == retention.recorded_orders().end() ? 0 : holder->second;
  std::set<PartitionKey> purged = collect_partition_keys(retention.purged());
  // The catalog may never have listed the contents of an interrupted ingest. Their order shows a purge only for a
  // retirement, since `ingest --purge` spares its own contents without changing their order on disk.
  const std::uint64_t acknowledged_version =
      listing.acknowledged_versions.empty() ? 0 : *listing.acknowledged_versions.rbegin();
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    // A release before manifest format 3 stored neither orders nor acknowledgments.
    const bool is_interrupted = entry.added_version() > acknowledged_version &&
                                manifest.versions(static_cast<int>(entry.added_version() - 1)).order() > 0;
    if (is_interrupted && get_partition_order(manifest, entry) < retention.retirement_purge_order())
      purged.insert(make_partition_key(entry));
  }
  for (const proto::Partition& partition : retention.current()) purged.erase(make_partition_key(partition));
  // The disk may instead be newer than a restored catalog, and have contents that were ingested again.
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    const std::uint64_t order = get_partition_order(manifest, entry);
    if (order > recorded_order && order >= std::max(purge_orders[entry.name()], purge_orders[""]))
      purged.erase(make_partition_key(entry));
  }
  if (purged.empty()) return;
  const auto is_purged = [&](const PartitionKey& key) { return purged.contains(key); };
  std::erase_if(label_files, [&](const LabelFile& file) {
    const std::optional<std::set<PartitionKey>> keys = list_labelled_partitions(file, manifest, listing.pins);
    return !keys || std::ranges::none_of(*keys, is_purged);
  });
  labels.remove_files_durably(label_files);
  // Files that `manifest` does not list may belong to a lost manifest, which an operator can restore.
  std::set<std::uint64_t> file_ids;
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    if (!is_purged(make_partition_key(entry))) continue;
    file_ids.insert(entry.file_id());
    if (entry.has_layout())
      context.get_file_system().create_file(directory.get_data_path(entry.file_id(), kCollectedExtension));
  }
  // The markers must be durable first, or a crash would leave a listed partition without rows.
  directory.sync_entries();
  for (const DataFile& file : listing.data_files) {
    if (file_ids.contains(file.file_id)) context.get_file_system().remove_file(directory.get_path() / file.name);
  }
  directory.sync_entries();
}

}  // namespace coreset
