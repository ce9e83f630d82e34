#include "storage/partitions/dataset_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/error.h"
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

PartitionFilter make_purge_filter(const proto::SiteRetention& retention) {
  std::set<PartitionKey> keys = collect_partition_keys(retention.purged());
  for (const proto::Partition& partition : retention.current()) keys.erase(make_partition_key(partition));
  return
      [keys = std::move(keys)](const proto::PartitionEntry& entry) { return keys.contains(make_partition_key(entry)); };
}

}  // namespace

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

DatasetWriter::DatasetWriter(const StoreContext& context, std::unique_ptr<FileLock> writer_lock,
                             VersionRegistry& registry)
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
  if (get_newest_version(manifest_) == 0) return;
  if (is_format_1) record_version({});

  const proto::SiteRetention retention = registry_.get_retention();
  if (retention.is_restore_unconfirmed()) return;
  std::set<std::string_view> current_names;
  for (const proto::Partition& partition : retention.current()) current_names.insert(partition.name());
  const PartitionFilter is_purged = make_purge_filter(retention);
  VersionDraft draft(manifest_, true);
  draft.drop_partitions([&](const proto::PartitionEntry& entry) {
    // Until a version is recorded, the catalog's list lacks its partitions.
    return is_purged(entry) || (entry.added_version() <= recorded_version_ && !current_names.contains(entry.name()));
  });
  draft.purge_partitions(is_purged);
  if (draft.has_changes()) commit_version(std::move(draft), {});
  // Also after a crash between that commit and its record, since only a recorded removal is collected.
  const bool has_unrecorded_removal = std::ranges::any_of(manifest_.partitions(), [&](const auto& entry) {
    return entry.removed_version() > recorded_version_ && (entry.follows_drop() || entry.is_purged());
  });
  if (has_unrecorded_removal) record_version({});
}

proto::SiteRecord DatasetWriter::make_record(const proto::Manifest& manifest, const CommandIntent& intent) const {
  proto::SiteRecord record = make_site_record(manifest, context_.site, recorded_version_);
  record.mutable_dropped_partitions()->Assign(intent.dropped_partitions.begin(), intent.dropped_partitions.end());
  record.set_is_replacement(intent.is_replacement);
  record.mutable_purged_partitions()->Assign(intent.purged_partitions.begin(), intent.purged_partitions.end());
  record.set_is_purge(intent.is_purge);
  return record;
}

void DatasetWriter::complete_manifest(proto::Manifest& manifest) const {
  manifest.set_dataset(context_.dataset);
  manifest.set_site(context_.site);
  if (get_newest_version(manifest) == 1) manifest.set_store_id(context_.runtime.generate_identifier());
  proto::VersionEntry& version = *manifest.mutable_versions()->rbegin();
  version.set_digest(compute_list_digest(list_current_partitions(manifest)));
  version.set_commit_unix_ms(context_.runtime.get_unix_time().count());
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

void DatasetWriter::write_manifest(proto::Manifest manifest) {
  const DatasetDirectory& directory = context_.directory;
  FileSystem& file_system = context_.get_file_system();
  const std::string bytes = encode_manifest(manifest);
  const std::filesystem::path path = directory.get_manifest_path(get_newest_version(manifest));
  // Decoding first ensures that a manifest beyond the format's limits is never stored.
  decode_manifest(bytes, path.string());
  const auto temporary_path = directory.get_data_path(context_.runtime.generate_identifier(), kTemporaryExtension);
  const std::unique_ptr<File> file = file_system.create_file(temporary_path);
  file->write_at(0, bytes);
  file->sync_contents();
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
  proto::Manifest& manifest = draft.get_manifest();
  complete_manifest(manifest);
  sync_partitions(new_partitions);
  registry_.reserve_version(make_record(manifest, intent));
  write_manifest(std::move(manifest));
}

void DatasetWriter::mark_acknowledged() {
  const DatasetDirectory& directory = context_.directory;
  recorded_version_ = get_newest_version(manifest_);
  context_.get_file_system().create_file(directory.get_acknowledgment_path(recorded_version_));
  const std::set<std::uint64_t> versions = directory.list_files().acknowledged_versions;
  directory.sync_entries();
  for (const std::uint64_t version : versions) {
    if (version != recorded_version_)
      context_.get_file_system().remove_file(directory.get_acknowledgment_path(version));
  }
}

std::vector<std::string> DatasetWriter::record_version(const CommandIntent& intent) {
  // An earlier command may have crashed between its rename and its record.
  if (!is_manifest_durable_) context_.directory.sync_entries();
  std::vector<std::string> affected_job_ids;
  try {
    affected_job_ids = registry_.record_version(make_record(manifest_, intent));
  } catch (const Error& error) {
    throw Error(error.get_code(),
                "version={} of dataset={:?} is stored but may not be recorded; repeat the command: {}",
                get_newest_version(manifest_), context_.dataset, error.what());
  }
  mark_acknowledged();
  return affected_job_ids;
}

CommitReport DatasetWriter::publish_version(const CommandIntent& intent) {
  CommitReport report{.version = make_site_version(manifest_, context_.site, get_newest_version(manifest_))};
  std::vector<std::string> affected_job_ids = record_version(intent);
  if (!intent.is_purge) {
    try_collect_garbage();
    return report;
  }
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
  // The disk may be older than a purge.
  const PartitionFilter is_purged = make_purge_filter(registry_.get_retention());
  VersionDraft draft(manifest_);
  draft.drop_partitions(
      [&](const proto::PartitionEntry& entry) { return is_purged(entry) || !has_files(context_, manifest_, entry); });
  draft.purge_partitions(is_purged);
  if (draft.has_changes()) {
    complete_manifest(draft.get_manifest());
    write_manifest(std::move(draft.get_manifest()));
  }
  context_.directory.sync_entries();
  const proto::SiteRecord record = make_record(manifest_, {});
  registry_.accept_version(record);
  mark_acknowledged();
  if (CollectionReport report; std::ranges::any_of(manifest_.partitions(), is_purged)) collect_garbage(report);
  return record.version();
}

}  // namespace coreset
