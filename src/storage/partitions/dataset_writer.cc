#include "storage/partitions/dataset_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <set>

#include "base/error.h"
#include "base/partition_digest.h"
#include "storage/partitions/manifest_file.h"
#include "storage/partitions/snapshot.h"

namespace coreset {
namespace {

bool has_files(const StoreContext& context, const proto::Manifest& manifest, const proto::PartitionEntry& entry) {
  if (!entry.has_layout()) return false;
  try {
    Snapshot(context, {}, manifest.schema(), {&entry}).check_files();
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
    spdlog::warn("accepting the loss of partition={}: {}", entry.name(), error.what());
    return false;
  }
}

bool has_registered_files(const proto::PartitionEntry& entry) {
  return std::ranges::any_of(entry.layout().extents(), &proto::Extent::has_registered);
}

// Returns the index files, first those of removed partitions; or none if the newest version neither drops nor purges.
std::vector<std::filesystem::path> list_expendable_indexes(const DatasetDirectory& directory,
                                                           const proto::Manifest& manifest) {
  std::vector<std::filesystem::path> paths;
  std::vector<std::filesystem::path> later_paths;
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    if (!entry.has_layout()) continue;
    const bool is_removed = entry.removed_version() == get_newest_version(manifest) || entry.is_purged();
    (is_removed ? paths : later_paths).push_back(directory.get_data_path(entry.file_id(), kIndexExtension));
  }
  if (!paths.empty()) paths.append_range(later_paths);
  return paths;
}

// Whether `purge` only repeats one that `manifest` has stored: no holder has removed other contents of its name since.
bool is_repeated_purge(const proto::Manifest& manifest, const proto::SiteRetention& catalog,
                       const proto::Removal& purge) {
  const auto is_equal = [&](const proto::Removal& stored) {
    return stored.is_purge() && stored.partition() == purge.partition();
  };
  const auto has_purge = [&](const auto& version) { return std::ranges::any_of(version.removals(), is_equal); };
  std::set<PartitionKey> settled_keys = collect_partition_keys(catalog.purged());
  settled_keys.merge(collect_partition_keys(catalog.current()));
  const auto is_unpurged = [&](const proto::Partition& partition) {
    return !partition.name().empty() && (purge.partition().empty() || purge.partition() == partition.name()) &&
           !settled_keys.contains(make_partition_key(partition));
  };
  return std::ranges::any_of(manifest.versions(), has_purge) && std::ranges::none_of(catalog.superseded(), is_unpurged);
}

void add_followed_purges(const proto::Manifest& manifest, proto::SiteRecord& record) {
  const std::set<PartitionKey> purged_keys = list_purged_partitions(manifest);
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    if (entry.purge_command_version() > 0 || !purged_keys.contains(make_partition_key(entry))) continue;
    proto::Partition& purge = *record.add_followed_purges();
    purge.set_name(entry.name());
    purge.set_digest(entry.digest());
    purge.set_order(get_order(manifest, entry.removed_version()));
  }
}

// A catalog from before job store version 4 lacks the keys of recorded versions. An acceptance erases the key of a lost
// append, which must not return.
void add_missing_keys(const proto::Manifest& manifest, std::uint64_t recorded_version,
                      const proto::SiteRetention& catalog, proto::SiteRecord& record) {
  std::set<std::uint64_t> known_checksums = {compute_key_checksum("")};
  for (const proto::IngestKey& key : catalog.keys()) known_checksums.insert(key.key_checksum());
  std::set<PartitionKey> removed_keys = collect_partition_keys(catalog.superseded());
  removed_keys.merge(collect_partition_keys(catalog.purged()));
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    if (!entry.name().starts_with(kUnnamedPrefix)) continue;
    // An append that a command has removed, here or at another holder, is not lost.
    if ((entry.removed_version() > 0 && !entry.follows_drop()) || removed_keys.contains(make_partition_key(entry)))
      continue;
    known_checksums.insert(compute_key_checksum(manifest.versions(static_cast<int>(entry.added_version() - 1)).key()));
  }
  for (const proto::VersionEntry& version : manifest.versions() | std::views::take(recorded_version)) {
    if (known_checksums.contains(compute_key_checksum(version.key()))) continue;
    proto::IngestKey& key = *record.add_keys();
    key.set_key_checksum(compute_key_checksum(version.key()));
    key.set_input_checksum(compute_checksum(version.input_digest()));
  }
}

// Without the removal that freed its name, a restored catalog takes an unnamed partition for a conflicting append.
void copy_last_removal(const proto::SiteRetention& catalog, const std::string& name, proto::VersionEntry& version) {
  auto removals = catalog.unnamed_removals() | std::views::filter([&](const proto::Removal& removal) {
                    return removal.partition().empty() || removal.partition() == name;
                  });
  if (!name.starts_with(kUnnamedPrefix) || removals.empty()) return;
  const proto::Removal& last_removal = *std::ranges::max_element(removals, {}, &proto::Removal::order);
  proto::Removal& copy = *version.add_removals();
  copy.set_partition(name);
  copy.set_order(last_removal.order());
  copy.set_holder(last_removal.holder());
}

// Returns the names of the current, unnamed partitions that were added after `version`. A release before manifest
// format 3 stored no acknowledgments, so its partitions are omitted.
std::set<std::string> list_appends_after(const proto::Manifest& manifest, std::uint64_t version) {
  std::set<std::string> names;
  for (const proto::PartitionEntry* entry : list_current_partitions(manifest)) {
    if (entry->name().starts_with(kUnnamedPrefix) && entry->added_version() > version &&
        manifest.versions(static_cast<int>(entry->added_version() - 1)).order() > 0) {
      names.insert(entry->name());
    }
  }
  return names;
}

PartitionFilter make_purge_filter(const proto::SiteRetention& retention) {
  std::set<PartitionKey> keys = collect_partition_keys(retention.purged());
  for (const proto::Partition& partition : retention.current()) keys.erase(make_partition_key(partition));
  return
      [keys = std::move(keys)](const proto::PartitionEntry& entry) { return keys.contains(make_partition_key(entry)); };
}

// Whether the catalog would leave out the unrecorded, unnamed `entry`, and its command would remove no other partition.
bool is_superseded_append(const proto::Manifest& manifest, const proto::SiteRetention& catalog,
                          const proto::PartitionEntry& entry) {
  const auto has_later_removal = [&](std::string_view name) {
    return std::ranges::any_of(catalog.unnamed_removals(), [&](const proto::Removal& removal) {
      return removal.partition() == name && get_order(manifest, entry.added_version()) < removal.order();
    });
  };
  if (has_later_removal("")) return true;
  const proto::VersionEntry& version = manifest.versions(static_cast<int>(entry.added_version() - 1));
  const auto is_earlier = [&](const proto::Partition& other) {
    return other.order() < get_order(manifest, entry.added_version());
  };
  if ((version.is_replacement() || std::ranges::contains(version.removals(), "", &proto::Removal::partition)) &&
      std::ranges::any_of(catalog.current(), is_earlier)) {
    return false;
  }
  return has_later_removal(entry.name()) || std::ranges::any_of(catalog.current(), [&](const proto::Partition& other) {
           return other.name() == entry.name() && other.digest() != entry.digest();
         });
}

bool is_covered_by_purge(const proto::Manifest& manifest, const proto::PartitionEntry& entry,
                         const proto::Removal& purge, bool matches_any_name = false) {
  return (matches_any_name || purge.partition().empty() || purge.partition() == entry.name()) &&
         get_order(manifest, entry.added_version()) < purge.order();
}

}  // namespace

std::set<PartitionKey> list_removed_partitions(const proto::SiteRetention& catalog, const proto::Manifest& manifest,
                                               const CommandIntent& intent) {
  if (intent.repeated_version > 0) return {};
  std::set<PartitionKey> keys;
  for (const proto::Partition& partition : catalog.current()) {
    if (intent.is_replacement || intent.ingested_partitions.contains(partition.name()) ||
        std::ranges::contains(intent.dropped_partitions, partition.name())) {
      keys.insert(make_partition_key(partition));
    }
  }
  for (const proto::PartitionEntry* entry : list_current_partitions(manifest)) keys.erase(make_partition_key(*entry));
  return keys;
}

VersionDraft::VersionDraft(proto::Manifest parent, bool follows_catalog)
    : manifest_(std::move(parent)), follows_catalog_(follows_catalog) {
  manifest_.add_versions();
}

std::vector<std::string> VersionDraft::drop_partitions(const PartitionFilter& should_drop) {
  std::vector<std::string> names;
  for (proto::PartitionEntry& entry : *manifest_.mutable_partitions()) {
    if (entry.removed_version() > 0 || !should_drop(entry)) continue;
    entry.set_removed_version(get_newest_version(manifest_));
    entry.set_follows_drop(follows_catalog_);
    names.emplace_back(entry.name());
    has_changes_ = true;
  }
  return names;
}

void VersionDraft::add_partition(proto::PartitionEntry entry) {
  auto& entries = *manifest_.mutable_partitions();
  const auto index = static_cast<int>(
      std::ranges::upper_bound(entries, entry.name(), {}, &proto::PartitionEntry::name) - entries.begin());
  if (index > 0 && entries[index - 1].name() == entry.name() && entries[index - 1].removed_version() == 0) {
    entries[index - 1].set_removed_version(get_newest_version(manifest_));
  }
  entry.set_added_version(get_newest_version(manifest_));
  entries.Add(std::move(entry));
  std::rotate(entries.pointer_begin() + index, entries.pointer_end() - 1, entries.pointer_end());
  has_changes_ = true;
}

void VersionDraft::update_layout(const proto::PartitionEntry& entry) {
  const auto next =
      std::ranges::upper_bound(*manifest_.mutable_partitions(), entry.name(), {}, &proto::PartitionEntry::name);
  *std::prev(next)->mutable_layout() = entry.layout();
  has_changes_ = true;
}

void VersionDraft::set_schema(const proto::DatasetSchema& schema) {
  has_changes_ |= schema.SerializeAsString() != manifest_.schema().SerializeAsString();
  *manifest_.mutable_schema() = schema;
}

void VersionDraft::purge_partitions(const PartitionFilter& should_purge) {
  std::set<PartitionKey> current_keys;
  for (const auto* entry : list_current_partitions(manifest_)) current_keys.insert(make_partition_key(*entry));
  for (proto::PartitionEntry& entry : *manifest_.mutable_partitions()) {
    if (entry.is_purged() || !should_purge(entry) || current_keys.contains(make_partition_key(entry))) continue;
    entry.set_is_purged(true);
    if (!follows_catalog_) entry.set_purge_command_version(get_newest_version(manifest_));
    has_changes_ = true;
  }
}

DatasetWriter::DatasetWriter(const StoreContext& context, WriterLock writer_lock, VersionRegistry& registry)
    : context_(context),
      writer_lock_(std::move(writer_lock)),
      registry_(registry),
      manifest_(context.directory.load_manifest(context.site)) {}

void DatasetWriter::synchronize_with_catalog() {
  const proto::SiteVersion recorded = registry_.get_recorded_version().value_or(proto::SiteVersion());
  context_.directory.check_history_includes(manifest_, context_.dataset, recorded);
  recorded_version_ = recorded.version();
  const bool is_format_1 = get_newest_version(manifest_) > 0 && manifest_.site().empty();
  if (is_format_1 && recorded_version_ == 0) {
    throw Error(ErrorCode::kDataLoss,
                "{} holds dataset={:?}, which site={} never recorded, so it may be another site's; remove it, or "
                "confirm it with `coreset site-accept`",
                context_.directory.get_path().string(), context_.dataset, context_.site);
  }
  find_acknowledged_version();
  mark_interrupted_versions();
  roll_back_outdated_copy();
  if (is_format_1) record_version({});
  follow_catalog();
  if (!catalog_.lacks_schema() || recorded_version_ == 0 || recorded_version_ != get_newest_version(manifest_)) return;
  try_record_version();
}

void DatasetWriter::find_acknowledged_version() {
  for (const std::uint64_t version : context_.directory.list_files().acknowledged_versions) {
    if (version <= get_newest_version(manifest_)) acknowledged_version_ = version;
  }
}

bool DatasetWriter::mark_interrupted_versions() {
  const std::uint64_t completed_version = std::max(acknowledged_version_, manifest_.migrated_version_count());
  for (std::uint64_t version = completed_version; version < get_newest_version(manifest_); ++version) {
    manifest_.mutable_versions(static_cast<int>(version))->set_is_interrupted(true);
  }
  return completed_version < get_newest_version(manifest_);
}

void DatasetWriter::complete_interrupted_command() {
  if (try_record_interrupted_version()) follow_catalog();
}

void DatasetWriter::register_holder() {
  if (get_newest_version(manifest_) == 0) registry_.reserve_version(make_record(manifest_, {}));
}

bool DatasetWriter::try_record_interrupted_version() {
  return recorded_version_ != get_newest_version(manifest_) && try_record_version();
}

bool DatasetWriter::try_record_version() {
  try {
    record_version({});
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kConflict) throw;
    // The current command may remove the cause.
    spdlog::warn("{}", error.what());
    return false;
  }
}

void DatasetWriter::follow_catalog() {
  catalog_ = registry_.get_retention();
  // A catalog that lacks an acknowledged version was restored, and its drops and purges may be older than these rows.
  if (!catalog_.is_restore_unconfirmed() && acknowledged_version_ > recorded_version_) {
    record_version({});
    catalog_ = registry_.get_retention();
  }
  try {
    if (!catalog_.is_restore_unconfirmed()) apply_catalog_removals();
  } catch (const Error& error) {
    // The record of an interrupted command needs write permission for the site.
    if (error.get_code() != ErrorCode::kPermissionDenied) throw;
    spdlog::warn("{}", error.what());
    apply_purges_without_record();
  }
  parent_version_ = get_newest_version(manifest_);
}

PartitionFilter DatasetWriter::make_stale_content_filter() const {
  return [this, current_keys = collect_partition_keys(catalog_.current())](const proto::PartitionEntry& entry) {
    if (current_keys.contains(make_partition_key(entry))) return false;
    // A purge of any name covers the removed appends that have one of its files.
    const bool is_removed_append =
        entry.name().starts_with(kUnnamedPrefix) &&
        (entry.added_version() <= recorded_version_ || is_superseded_append(manifest_, catalog_, entry));
    return std::ranges::any_of(catalog_.purges(), [&](const proto::Removal& purge) {
      return purge.order() < std::numeric_limits<std::uint64_t>::max() &&
             is_covered_by_purge(manifest_, entry, purge, is_removed_append);
    });
  };
}

bool DatasetWriter::is_interrupted_before_purge(const proto::PartitionEntry& entry) const {
  return entry.added_version() > recorded_version_ && std::ranges::any_of(catalog_.purges(), [&](const auto& purge) {
           return is_covered_by_purge(manifest_, entry, purge);
         });
}

void DatasetWriter::apply_purges_without_record() {
  const PartitionFilter is_purged = make_purge_filter(catalog_);
  const PartitionFilter is_stale = make_stale_content_filter();
  VersionDraft draft(manifest_, true);
  draft.drop_partitions([&](const proto::PartitionEntry& entry) { return is_purged(entry) || is_stale(entry); });
  draft.purge_partitions([&](const proto::PartitionEntry& entry) {
    return is_purged(entry) || (is_interrupted_before_purge(entry) && is_stale(entry));
  });
  if (!draft.has_changes()) return;
  complete_manifest(draft.get_manifest());
  const auto cache_paths = list_expendable_indexes(context_.directory, draft.get_manifest());
  write_manifest(std::move(draft.get_manifest()), cache_paths);
}

void DatasetWriter::apply_catalog_removals() {
  std::set<std::string_view> current_names;
  for (const proto::Partition& partition : catalog_.current()) current_names.insert(partition.name());
  const PartitionFilter is_purged = make_purge_filter(catalog_);
  const PartitionFilter is_stale = make_stale_content_filter();
  VersionDraft draft(manifest_, true);
  draft.drop_partitions([&](const proto::PartitionEntry& entry) {
    // purge_outdated_disk has erased this copy, even if the site has the same contents again.
    if (!entry.has_layout()) return true;
    // Until a version is recorded, the catalog's list lacks its partitions.
    return is_purged(entry) || catalog_.is_retired() ||
           (entry.added_version() <= recorded_version_ && (!current_names.contains(entry.name()) || is_stale(entry)));
  });
  draft.purge_partitions(is_purged);
  const auto precedes_purge = [&](const proto::PartitionEntry& entry) {
    return is_interrupted_before_purge(entry) || (entry.added_version() > recorded_version_ && is_stale(entry));
  };
  // The interrupted command may be later than a purge, or have stored rows that the purge covers.
  if ((draft.has_changes() || std::ranges::any_of(manifest_.partitions(), precedes_purge)) &&
      try_record_interrupted_version()) {
    follow_catalog();
    return;
  }
  if (draft.has_changes()) {
    // A retired site refuses any record with a partition, and the interrupted command's were never acknowledged.
    if (catalog_.current().empty()) draft.drop_partitions([](const proto::PartitionEntry& /*entry*/) { return true; });
    commit_version(std::move(draft), {});
  }
  // Also after a crash between that commit and its record, since only a recorded removal is collected.
  const bool has_unrecorded_removal = std::ranges::any_of(manifest_.partitions(), [&](const auto& entry) {
    return entry.removed_version() > recorded_version_ && (entry.follows_drop() || entry.is_purged());
  });
  if (!has_unrecorded_removal) return;
  record_version({});
  catalog_ = registry_.get_retention();
}

PartitionList DatasetWriter::list_held_partitions(const proto::Manifest& manifest) const {
  const std::set<PartitionKey> current_keys = collect_partition_keys(catalog_.current());
  PartitionList partitions = list_current_partitions(manifest);
  std::erase_if(partitions, [&](const proto::PartitionEntry* entry) {
    return entry->added_version() <= recorded_version_ && !current_keys.contains(make_partition_key(*entry));
  });
  return partitions;
}

std::vector<proto::Removal> DatasetWriter::list_removals(const proto::Manifest& manifest,
                                                         const CommandIntent& intent) const {
  proto::Removal removal;
  removal.set_order(intent.repeated_version > 0 ? get_order(manifest_, intent.repeated_version) : get_next_order());
  removal.set_is_purge(intent.is_purge);
  if (intent.is_replacement) {
    const std::uint64_t version = intent.repeated_version > 0 ? intent.repeated_version : get_newest_version(manifest);
    removal.set_digest(compute_list_digest(list_partitions(manifest, version)));
    removal.set_key_checksum(compute_key_checksum(intent.key));
    return {removal};
  }
  std::vector<proto::Removal> removals;
  for (const std::string& name : intent.is_purge ? intent.purged_partitions : intent.dropped_partitions) {
    removals.emplace_back(removal).set_partition(name);
  }
  return removals;
}

proto::SiteRecord DatasetWriter::make_record(const proto::Manifest& manifest, const CommandIntent& intent) const {
  proto::SiteRecord record = make_site_record(manifest, context_.site, recorded_version_);
  record.set_is_purge(intent.is_purge);
  record.set_is_acknowledged(acknowledged_version_ > recorded_version_);
  if (record.is_acknowledged()) add_followed_purges(manifest, record);
  if (manifest.retirement_purge_order() > catalog_.retirement_purge_order()) {
    record.set_retirement_purge_order(manifest.retirement_purge_order());
  }
  const bool has_committed = get_newest_version(manifest) != parent_version_;
  for (proto::Partition& partition : *record.mutable_partitions()) {
    if (!intent.ingested_partitions.contains(partition.name())) continue;
    partition.set_order(has_committed ? record.order() : get_next_order());
  }
  // A commit has stored the command's removals in its version.
  if (!has_committed) {
    for (proto::Removal& removal : list_removals(manifest, intent)) *record.add_removals() = std::move(removal);
  }
  add_append_contents(manifest, record);
  add_missing_keys(manifest, recorded_version_, catalog_, record);
  return record;
}

void DatasetWriter::complete_manifest(proto::Manifest& manifest) const {
  manifest.set_dataset(context_.dataset);
  manifest.set_site(context_.site);
  if (get_newest_version(manifest) == 1) manifest.set_store_id(context_.runtime.generate_identifier());
  proto::VersionEntry& version = *manifest.mutable_versions()->rbegin();
  version.set_digest(compute_list_digest(list_current_partitions(manifest)));
  version.set_commit_unix_ms(context_.runtime.get_unix_time().count());
  version.set_order(get_next_order());
  // A restored catalog repeats this purge, but spares the holder's partitions, so none of them may precede it.
  if (list_current_partitions(manifest).empty()) {
    manifest.set_retirement_purge_order(std::max(manifest.retirement_purge_order(), catalog_.retirement_purge_order()));
  }
}

bool DatasetWriter::renames_columns(const proto::Manifest& manifest, const CommandIntent& intent) const {
  if (!has_column_names(manifest.schema())) return false;
  const std::uint64_t checksum = compute_column_name_checksum(manifest.schema());
  if (has_column_names(manifest_.schema())) return checksum != compute_column_name_checksum(manifest_.schema());
  // These are the holder's first names. If the site has had them, the input may be an outdated copy.
  const auto& site_checksums = catalog_.column_name_checksums();
  return intent.has_names_for_all_rows && !site_checksums.empty() && !std::ranges::contains(site_checksums, checksum);
}

void DatasetWriter::sync_partitions(const PartitionList& partitions) const {
  std::vector<std::filesystem::path> paths;
  std::set<std::uint64_t> file_ids;
  for (const proto::PartitionEntry* entry : partitions) {
    file_ids.insert(entry->file_id());
    for (const proto::Extent& extent : entry->layout().extents()) {
      if (extent.has_registered()) paths.emplace_back(extent.registered().path());
    }
  }
  for (const DataFile& file : context_.directory.list_files().data_files) {
    if (file_ids.contains(file.file_id) && !file.name.ends_with(kIndexExtension)) {
      paths.push_back(context_.directory.get_path() / file.name);
    }
  }
  FileSystem& file_system = context_.get_file_system();
  std::set<std::filesystem::path> directories;
  for (const std::filesystem::path& path : paths) {
    file_system.open_file(path)->start_writeback();
    directories.insert(path.parent_path());
  }
  for (const std::filesystem::path& path : paths) file_system.open_file(path)->sync_contents();
  // A new file's name is not durable until its directory is synced.
  for (const std::filesystem::path& directory : directories) file_system.sync_directory(directory);
}

std::filesystem::path DatasetWriter::write_temporary_file(std::string_view bytes,
                                                          std::span<const std::filesystem::path> cache_paths) const {
  FileSystem& file_system = context_.get_file_system();
  while (true) {
    auto path = context_.directory.get_data_path(context_.runtime.generate_identifier(), kTemporaryExtension);
    try {
      const std::unique_ptr<File> file = file_system.create_file(path);
      file->write_at(0, bytes);
      file->sync_contents();
      return path;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kResourceExhausted) throw;
      file_system.remove_file(path);
      if (cache_paths.empty()) throw;
    }
    file_system.remove_file(cache_paths.front());
    cache_paths = cache_paths.subspan(1);
  }
}

void DatasetWriter::write_manifest(proto::Manifest manifest, std::span<const std::filesystem::path> cache_paths) {
  const DatasetDirectory& directory = context_.directory;
  FileSystem& file_system = context_.get_file_system();
  const std::string bytes = encode_manifest(manifest);
  const std::filesystem::path path = directory.get_manifest_path(get_newest_version(manifest));
  // Decoding first ensures that a manifest beyond the format's limits is never stored.
  decode_manifest(bytes, path.string());
  const std::filesystem::path temporary_path = write_temporary_file(bytes, cache_paths);
  // A rename that fails may have had its effect, so the new partitions' files must stay.
  manifest_ = std::move(manifest);
  file_system.rename_file(temporary_path, path);
  directory.sync_entries();
  is_manifest_durable_ = true;
  // The manifest now lacks the layouts of the marked partitions.
  for (const std::uint64_t file_id : directory.list_files().collected_file_ids) {
    file_system.remove_file(directory.get_data_path(file_id, kCollectedExtension));
  }
}

void DatasetWriter::commit_version(VersionDraft draft, const CommandIntent& intent,
                                   const PartitionList& new_partitions) {
  // After an acceptance, the catalog takes only the version that directly follows the recorded one.
  try_record_interrupted_version();
  proto::Manifest& manifest = draft.get_manifest();
  check_later_commands(manifest, intent, new_partitions);
  sync_partitions(new_partitions);
  renew_overtaken_order(manifest, intent);
  complete_manifest(manifest);
  if (renames_columns(manifest, intent)) manifest.set_column_name_order(draft.get_version().order());
  for (proto::Removal& removal : list_removals(manifest, intent)) {
    *draft.get_version().add_removals() = std::move(removal);
  }
  for (const proto::PartitionEntry* entry : new_partitions)
    copy_last_removal(catalog_, entry->name(), draft.get_version());
  registry_.reserve_version(make_record(manifest, intent));
  // Only a recorded removal frees space, so it must succeed on a full disk.
  const auto cache_paths = new_partitions.empty() ? list_expendable_indexes(context_.directory, manifest)
                                                  : std::vector<std::filesystem::path>();
  write_manifest(std::move(manifest), cache_paths);
}

void DatasetWriter::mark_acknowledged() {
  const DatasetDirectory& directory = context_.directory;
  acknowledged_version_ = recorded_version_ = get_newest_version(manifest_);
  context_.get_file_system().create_file(directory.get_acknowledgment_path(recorded_version_));
  const std::set<std::uint64_t> versions = directory.list_files().acknowledged_versions;
  directory.sync_entries();
  for (const std::uint64_t version : versions) {
    if (version != recorded_version_)
      context_.get_file_system().remove_file(directory.get_acknowledgment_path(version));
  }
}

std::vector<std::string> DatasetWriter::record_version(const CommandIntent& intent) {
  proto::SiteRecord record = make_record(manifest_, intent);
  const bool has_committed = get_newest_version(manifest_) != parent_version_;
  if (!intent.ingested_partitions.empty() || !intent.dropped_partitions.empty() || intent.is_replacement ||
      intent.is_purge) {
    record.set_command_order(has_committed ? record.order() : get_next_order());
    for (const auto& [name, digest] : list_removed_partitions(catalog_, manifest_, intent)) {
      proto::Partition& removed = *record.add_removed_partitions();
      removed.set_name(name);
      removed.set_digest(digest);
    }
  }
  // An earlier command may have crashed between its rename and its record.
  if (!is_manifest_durable_) context_.directory.sync_entries();
  std::vector<std::string> affected_job_ids;
  try {
    affected_job_ids = registry_.record_version(record);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kConflict && record.command_order() > 0 &&
        (has_committed ? try_roll_back_command() : recorded_version_ == parent_version_)) {
      throw;
    }
    throw Error(error.get_code(),
                "version={} of dataset={:?} is stored but may not be recorded; repeat the command: {}",
                get_newest_version(manifest_), context_.dataset, error.what());
  }
  mark_acknowledged();
  return affected_job_ids;
}

CommitReport DatasetWriter::publish_version(const CommandIntent& intent) {
  const std::set<PartitionKey> removed_keys = list_removed_partitions(catalog_, manifest_, intent);
  // Every change of the site must be on a disk, so that it outlives a restore of the job store.
  const auto is_new_purge = [&](const proto::Removal& removal) {
    return removal.is_purge() && !is_repeated_purge(manifest_, catalog_, removal);
  };
  if (get_newest_version(manifest_) == parent_version_ &&
      (!removed_keys.empty() || std::ranges::any_of(list_removals(manifest_, intent), is_new_purge))) {
    commit_version(VersionDraft(manifest_), intent);
  }
  CommitReport report{.version = make_site_version(manifest_, context_.site, get_newest_version(manifest_))};
  // The catalog checks the command's own partitions, but not those of an unrecorded version that it repeats.
  PartitionList added = list_current_partitions(manifest_);
  std::erase_if(added, [&](const proto::PartitionEntry* entry) {
    return entry->added_version() <= recorded_version_ || entry->added_version() > parent_version_;
  });
  std::vector<std::string> affected_job_ids = record_version(intent);
  if (!added.empty() && intent.dropped_partitions.empty()) {
    const proto::SiteRetention latest = registry_.get_retention();
    const std::set<PartitionKey> current_keys = collect_partition_keys(latest.current());
    for (const proto::PartitionEntry* entry : added) {
      if (!current_keys.contains(make_partition_key(*entry))) throw make_concurrent_change_error(entry->name());
    }
  }
  store_raised_orders(intent);
  if (!intent.is_purge) {
    try_collect_garbage();
    return report;
  }
  // The catalog extends a purge to the removed appends with the same files.
  const PartitionFilter is_purged = make_purge_filter(registry_.get_retention());
  const auto is_pending = [&](const proto::PartitionEntry& entry) { return !entry.is_purged() && is_purged(entry); };
  if (std::ranges::any_of(manifest_.partitions(), is_pending)) follow_catalog();
  CollectionReport collection;
  collect_garbage(collection);
  report.affected_job_ids = std::move(affected_job_ids);
  return report;
}

void DatasetWriter::collect_garbage(CollectionReport& report) {
  collect_dataset_garbage(context_, registry_, recorded_version_, manifest_, report);
}

void DatasetWriter::try_collect_garbage() {
  try {
    CollectionReport report;
    collect_garbage(report);
  } catch (const Error& error) {
    spdlog::warn("garbage collection of dataset={:?} failed: {}", context_.dataset, error.what());
  }
}

proto::SiteVersion DatasetWriter::accept_state() {
  const proto::SiteVersion recorded = registry_.get_recorded_version().value_or(proto::SiteVersion());
  repeat_lost_rollback(recorded);
  const bool has_recorded_version = includes_version(manifest_, recorded);
  std::set<std::string> unacknowledged_names;
  if (has_recorded_version) {
    recorded_version_ = recorded.version();
    find_acknowledged_version();
    roll_back_outdated_copy();
    // The acceptance acknowledges these versions, but their commands may still be retried.
    if (mark_interrupted_versions()) write_manifest(manifest_);
    unacknowledged_names = list_appends_after(manifest_, std::max(recorded_version_, acknowledged_version_));
  }
  catalog_ = registry_.get_retention();
  VersionDraft draft(manifest_, true);
  draft.drop_partitions([&](const proto::PartitionEntry& entry) {
    // This disk has lost nothing, and the volume of a registered file may only be unmounted.
    return !(has_recorded_version && has_registered_files(entry)) && !has_files(context_, manifest_, entry);
  });
  // The return of a retired site must be on its disk, so that it outlives a restore of the job store.
  const bool returns_partitions = recorded_version_ == get_newest_version(manifest_) && catalog_.current().empty() &&
                                  (catalog_.is_retired() || !list_current_partitions(manifest_).empty());
  if (draft.has_changes() || returns_partitions) {
    complete_manifest(draft.get_manifest());
    write_manifest(std::move(draft.get_manifest()));
  }
  context_.directory.sync_entries();
  proto::SiteRecord record = make_record(manifest_, {});
  for (const proto::PartitionEntry& entry : manifest_.partitions()) {
    if (entry.removed_version() == 0) continue;
    proto::Partition& partition = *record.add_former_partitions();
    partition.set_name(entry.name());
    partition.set_digest(entry.digest());
    partition.set_order(get_order(manifest_, entry.added_version()));
  }
  for (proto::Partition& partition : *record.mutable_partitions()) {
    partition.set_is_unacknowledged(unacknowledged_names.contains(partition.name()));
  }
  if (!has_recorded_version) {
    // The disk may have a higher version of another history, so only its stored removals are drops.
    for (const proto::Partition& partition : catalog_.current()) record.add_followed_drops(partition.name());
  }
  registry_.accept_version(record);
  mark_acknowledged();
  // The disk may be older than a purge. Only now does the catalog know the contents that were ingested again.
  catalog_ = registry_.get_retention();
  if (std::ranges::any_of(manifest_.partitions(), make_purge_filter(catalog_)) ||
      (!catalog_.is_restore_unconfirmed() &&
       std::ranges::any_of(manifest_.partitions(), make_stale_content_filter()))) {
    apply_catalog_removals();
    CollectionReport report;
    collect_garbage(report);
  }
  return make_site_version(manifest_, context_.site, get_newest_version(manifest_));
}

}  // namespace coreset
