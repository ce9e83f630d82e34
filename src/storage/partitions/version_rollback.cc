// The members of DatasetWriter that roll back a version which the catalog has not recorded.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"
#include "storage/partitions/dataset_writer.h"
#include "storage/partitions/duplicate_detection.h"

namespace coreset {
namespace {

// Whether an ingest of `partitions` with `order` would change `catalog` if only the orders decided.
bool changes_catalog(const proto::SiteRetention& catalog, const PartitionList& partitions, std::uint64_t order,
                     bool is_replacement) {
  std::map<std::string_view, std::string_view> digests;
  for (const proto::PartitionEntry* entry : partitions) digests[entry->name()] = entry->digest();
  for (const proto::Partition& current : catalog.current()) {
    const auto ingested = digests.extract(current.name());
    if (current.order() < order && (ingested ? ingested.mapped() != current.digest() : is_replacement)) return true;
  }
  for (const auto* removals : {&catalog.named_removals(), &catalog.unnamed_removals()}) {
    for (const proto::Removal& removal : *removals) {
      if (removal.order() <= order) continue;
      if (removal.partition().empty()) return false;
      digests.erase(removal.partition());
    }
  }
  return !digests.empty();
}

// Returns `parent` with one more version. It has those partitions of the newest version of `refused` that a later
// ingest has made current in `catalog`, since this disk may have their only copy.
proto::Manifest keep_current_partitions(proto::Manifest parent, const proto::Manifest& refused,
                                        const proto::SiteRetention& catalog) {
  const std::set<PartitionKey> current_keys = collect_partition_keys(catalog.current());
  const bool has_other_schema = parent.schema().SerializeAsString() != refused.schema().SerializeAsString();
  VersionDraft draft(std::move(parent), true);
  std::set<PartitionKey> retained_keys = current_keys;
  PartitionList kept;
  for (const proto::PartitionEntry* entry : list_current_partitions(refused)) {
    retained_keys.insert(make_partition_key(*entry));
    if (entry->added_version() == get_newest_version(refused) && entry->has_layout() &&
        current_keys.contains(make_partition_key(*entry))) {
      kept.push_back(entry);
    }
  }
  if (std::ranges::any_of(kept, &proto::PartitionEntry::row_count)) {
    // What both `refused` and the catalog have removed may have the rows of `kept`, or other columns.
    const std::set<PartitionKey> superseded_keys = collect_partition_keys(catalog.superseded());
    draft.drop_partitions([&](const proto::PartitionEntry& entry) {
      const bool is_dropped =
          superseded_keys.contains(make_partition_key(entry)) &&
          (entry.name().starts_with(kUnnamedPrefix) ||
           !std::ranges::binary_search(catalog.current(), entry.name(), {}, &proto::Partition::name));
      return !retained_keys.contains(make_partition_key(entry)) && (is_dropped || has_other_schema);
    });
    if (std::ranges::none_of(list_current_partitions(draft.get_manifest()), &proto::PartitionEntry::row_count)) {
      draft.set_schema(refused.schema());
    }
  }
  for (const proto::PartitionEntry* entry : kept) draft.add_partition(*entry);
  return std::move(draft.get_manifest());
}

bool is_late_retry(const proto::Manifest& manifest, const proto::SiteRetention& catalog,
                   const PartitionList& partitions, const IngestOptions& options) {
  try {
    check_not_late_retry(manifest, catalog, partitions, options);
    return false;
  } catch (const Error&) {
    return true;
  }
}

// Returns the partitions with rows that the newest version added.
PartitionList list_added_partitions(const proto::Manifest& manifest) {
  PartitionList partitions = list_current_partitions(manifest);
  std::erase_if(partitions, [&](const auto* entry) {
    return entry->added_version() < get_newest_version(manifest) || entry->row_count() == 0;
  });
  return partitions;
}

}  // namespace

bool DatasetWriter::try_roll_back_version(const PartitionList& interrupted_partitions,
                                          const proto::SiteRetention& later_catalog) {
  const DatasetDirectory& directory = context_.directory;
  const std::uint64_t version = get_newest_version(manifest_);
  std::optional<proto::Manifest> manifest = version == 1 ? proto::Manifest() : directory.load_parent_manifest();
  if (!manifest) return false;
  manifest = keep_current_partitions(*std::move(manifest), manifest_, later_catalog);
  // Jobs would take an empty first version for an ingest of zero rows, unless it copied another holder's ingest.
  if (version == 1 && interrupted_partitions.empty() && manifest->partitions().empty()) {
    context_.get_file_system().remove_file(directory.get_manifest_path(version));
    directory.sync_entries();
    manifest_.Clear();
    return true;
  }
  std::set<std::uint64_t> available_file_ids;
  std::vector<std::filesystem::path> cache_paths;
  for (const proto::PartitionEntry& entry : manifest_.partitions()) {
    if (!entry.has_layout()) continue;
    available_file_ids.insert(entry.file_id());
    cache_paths.push_back(directory.get_data_path(entry.file_id(), kIndexExtension));
  }
  for (proto::PartitionEntry& entry : *manifest->mutable_partitions()) {
    if (available_file_ids.contains(entry.file_id())) continue;
    // A job store that was since restored had recorded the version.
    if (entry.removed_version() == 0) return false;
    discard_layout(entry);
  }
  // The version stays without changes, because a job may have pinned its number.
  manifest->set_dataset(context_.dataset);
  manifest->set_site(context_.site);
  manifest->set_store_id(manifest_.store_id());
  *manifest->mutable_versions() = manifest_.versions();
  proto::VersionEntry unchanged;
  unchanged.set_digest(compute_list_digest(list_current_partitions(*manifest)));
  unchanged.set_commit_unix_ms(manifest_.versions().rbegin()->commit_unix_ms());
  unchanged.set_order(get_order(manifest_, version));
  for (const proto::PartitionEntry* entry : interrupted_partitions) {
    if (std::ranges::contains(manifest->partitions(), entry->file_id(), &proto::PartitionEntry::file_id)) continue;
    proto::Partition& partition = *unchanged.add_rolled_back_partitions();
    partition.set_name(entry->name());
    partition.set_digest(entry->digest());
  }
  *manifest->mutable_versions()->rbegin() = std::move(unchanged);
  proto::Manifest original = manifest_;
  try {
    write_manifest(*std::move(manifest), cache_paths);
  } catch (const Error&) {
    // Either manifest may be durable, so the files of both must stay.
    manifest_ = std::move(original);
    throw;
  }
  return true;
}

bool DatasetWriter::try_roll_back_command() {
  // An attempt whose reply was lost may have recorded the version.
  const proto::SiteVersion recorded = registry_.get_recorded_version().value_or(proto::SiteVersion());
  if (recorded.version() >= get_newest_version(manifest_) || !try_roll_back_version()) return false;
  // Either call releases the reservation.
  register_holder();
  try_record_interrupted_version();
  return true;
}

void DatasetWriter::roll_back_outdated_copy() {
  const std::uint64_t version = get_newest_version(manifest_);
  // A release before manifest format 3 stored neither orders nor acknowledgments.
  if (version <= std::max(recorded_version_, acknowledged_version_) || manifest_.versions().rbegin()->order() == 0)
    return;
  catalog_ = registry_.get_retention();
  const proto::VersionEntry& interrupted = *manifest_.versions().rbegin();
  IngestOptions options;
  options.key = interrupted.key();
  options.should_replace = std::ranges::any_of(interrupted.removals(), [&](const proto::Removal& removal) {
    return removal.partition().empty() && removal.order() == interrupted.order();
  });
  PartitionList partitions;
  for (const proto::PartitionEntry* entry : list_current_partitions(manifest_)) {
    // Only this entry can show that a retry would return purged rows.
    if (is_interrupted_before_purge(*entry)) return;
    if (options.should_replace || entry->added_version() == version) partitions.push_back(entry);
  }
  if (!changes_catalog(catalog_, partitions, interrupted.order(), options.should_replace)) return;
  // A restore may have lost this version's record, and have that of a later copy of a part of its input.
  const bool has_reused_key =
      !catalog_.is_restore_unconfirmed() && is_key_reused(catalog_, options.key, interrupted.input_digest());
  if (!has_reused_key && !is_late_retry(manifest_, catalog_, partitions, options)) return;
  if (!try_roll_back_version(list_added_partitions(manifest_))) return;
  spdlog::warn(
      "rolled back the interrupted version={} of dataset={:?}, which conflicts with a command at another holder",
      version, context_.dataset);
}

void DatasetWriter::repeat_lost_rollback(const proto::SiteVersion& recorded) {
  const std::uint64_t version = get_newest_version(manifest_);
  if (version == 0 || recorded.store_id() != manifest_.store_id() || recorded.version() < version ||
      includes_version(manifest_, recorded) ||
      context_.directory.list_files().acknowledged_versions.contains(version)) {
    return;
  }
  const proto::VersionEntry& newest = *manifest_.versions().rbegin();
  const proto::SiteRetention catalog = registry_.get_retention();
  const auto was_refused = [&](const proto::Removal& removal) {
    const auto is_same_or_later = [&](const proto::Removal& stored) {
      return stored.partition() == removal.partition() && stored.order() >= removal.order();
    };
    return removal.holder().empty() && std::ranges::none_of(catalog.named_removals(), is_same_or_later) &&
           std::ranges::none_of(catalog.unnamed_removals(), is_same_or_later);
  };
  // A rollback changes the version's digest and keeps its commit time.
  const bool is_rollback_recorded =
      recorded.version() == version && recorded.commit_unix_ms() == newest.commit_unix_ms();
  if ((is_rollback_recorded || std::ranges::any_of(newest.removals(), was_refused)) &&
      try_roll_back_version(list_added_partitions(manifest_), catalog)) {
    spdlog::warn("rolled back version={} of dataset={:?}, which the catalog had refused", version, context_.dataset);
  }
}

}  // namespace coreset
