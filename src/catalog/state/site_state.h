#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "catalog/state/file_list.h"
#include "catalog/state/partition_runs.h"
#include "proto/catalog_entry.pb.h"

namespace coreset {

using ObjectId = std::uint64_t;

// One object that holds a partition's rows, on one holder's disk.
struct PartitionCopy {
  ObjectId object_id = 0;
  std::string holder;
  // Of the entry that bound the object.
  std::uint64_t bound_index = 0;
  // Of the last entry that recorded it on this disk, or 0 if the disk no longer has it.
  std::uint64_t present_index = 0;
  // Empty if the object has the partition's files.
  FileList files;
  // False only if its rows are known to be on the holder's disk.
  bool is_registered = false;
  // It has failed its last verification. Jobs may still try it, since they verify what they read.
  bool is_damaged = false;
  // A surplus copy, which the holder must delete. It is never present again.
  bool is_evicted = false;
};

struct PartitionState {
  // Without its files, which only `files` has.
  proto::CatalogPartition description;
  // The first version without it, or 0 while it is current.
  std::uint64_t removed_version = 0;
  // The version that purged it, or 0.
  std::uint64_t purge_version = 0;
  // Removed with its site's retirement, or lost under an earlier release.
  bool is_revoked = false;
  // Purged only with its whole dataset, so that its rows may be ingested again.
  bool is_deleted = false;
  FileList files;
  std::vector<PartitionCopy> copies;

  [[nodiscard]] PartitionNumber get_number() const { return description.number(); }
  [[nodiscard]] const std::string& get_name() const { return description.name(); }
  [[nodiscard]] bool is_current() const { return removed_version == 0; }
  [[nodiscard]] bool is_purged() const { return purge_version != 0; }
  // Returns null if the catalog has never recorded the object at that holder.
  [[nodiscard]] const PartitionCopy* find_copy(ObjectId object_id, std::string_view holder) const;
  // Returns the newest object on the holder's disk, which its jobs read, or null.
  [[nodiscard]] const PartitionCopy* find_present_copy(std::string_view holder) const;
  // `copy` is one of `copies`.
  [[nodiscard]] const FileList& get_files(const PartitionCopy& copy) const {
    return copy.files.is_empty() ? files : copy.files;
  }
};

// Passes the partition's own files and those of each of its copies to `visit_list`.
void visit_file_lists(auto& partition, const auto& visit_list) {
  visit_list(partition.files);
  for (auto& copy : partition.copies) visit_list(copy.files);
}

// Returns the partition's description as a command would have it.
[[nodiscard]] proto::CatalogPartition describe_with_files(const PartitionState& partition);

// Everything that has happened to one partition name.
struct NameState {
  // 0 if the site has no partition of this name.
  PartitionNumber current = 0;
  // Every partition that has had the name, in ascending order.
  std::vector<PartitionNumber> partitions;
  // The first index after the base of every command that has named it, whether or not that changed anything.
  std::uint64_t touch_index = 0;
  // The same, of the commands that have dropped it.
  std::uint64_t drop_index = 0;
  // Like touch_index, but a retry counts with the base of its first attempt.
  std::uint64_t order_index = 0;
  // The same, of the commands that have dropped the name or replaced its rows.
  std::uint64_t removal_order_index = 0;
  // The last versions that changed it and that purged it.
  std::uint64_t change_version = 0;
  std::uint64_t purge_version = 0;
};

// A directory that a holder has reported before its current one.
struct FormerDirectory {
  // Whether it is only a copy of `current`, or is known to be gone. Otherwise it may be a volume that is not mounted.
  [[nodiscard]] bool is_replaced_by(const proto::DiskIdentity& current) const {
    return disk.disk_id() == current.disk_id() || disk.location_id() == current.location_id();
  }

  proto::DiskIdentity disk;
  // Those of which it may still have rows or labels.
  std::vector<PartitionNumber> partitions;
};

// A node that has, had or was about to write objects of the site.
struct HolderRecord {
  // It has erased everything that was dead at this index.
  std::uint64_t confirmed_index = 0;
  // The last entries that gave it something to erase or new settings, and that purged rows of the site.
  std::uint64_t garbage_index = 0;
  std::uint64_t purge_index = 0;
  bool needs_import = false;
  // See HolderChange.
  bool is_assigned = false;
  proto::SiteVersion imported_version;
  proto::DiskIdentity disk;
  // Whether `disk` may be a copy on a host from which the node has moved, so that the leader must ask the node.
  bool needs_verification = false;
  // By directory_id. An unmounted disk stays until it returns, and one that `disk` replaces until that is verified.
  std::map<std::uint64_t, FormerDirectory> former_directories;

  [[nodiscard]] bool needs_synchronization() const { return needs_import || confirmed_index < garbage_index; }
  [[nodiscard]] bool has_pending_purge() const { return confirmed_index < purge_index; }
};

// The entry that gave a site a version.
struct VersionCommit {
  std::uint64_t version = 0;
  std::uint64_t index = 0;
  std::int64_t unix_ms = 0;
  std::uint32_t dimension = 0;
};

// The catalog of one site of a dataset. Only CatalogState changes it.
struct SiteState {
  std::string dataset;
  std::string name;
  // Of the last entry that changed its partitions, their liveness or their holders.
  std::uint64_t change_index = 0;
  // Counts the commits that changed or purged partitions, and the first one. 0 before that.
  std::uint64_t version = 0;
  // The version that last deleted the dataset, or 0.
  std::uint64_t deletion_version = 0;
  std::int64_t commit_unix_ms = 0;
  // In ascending order. Of the imported versions, it has only the last.
  std::vector<VersionCommit> version_commits;
  std::uint64_t store_id = 0;
  std::uint64_t last_imported_version = 0;
  proto::SiteVersion unlisted_version;
  bool is_retired = false;
  // See SiteChange. Empty if the dataset has never had a copy_count.
  std::string region;
  proto::DatasetSchema schema;
  // The earlier schemas that an unreleased pin may have, by the index of the entry that replaced each.
  std::map<std::uint64_t, proto::DatasetSchema> former_schemas;
  // Of the current partitions.
  std::uint64_t row_count = 0;
  // The last ingest of a table.
  proto::TableIngest table;

  // Element i has number i + 1.
  std::vector<PartitionState> partitions;
  std::map<std::string, NameState, std::less<>> names;
  // Maps each decided object to its partition, or to 0 if it is aborted.
  boost::unordered_flat_map<ObjectId, PartitionNumber> objects;
  std::map<std::string, HolderRecord, std::less<>> holders;
  // Maps the partitions of each unreleased pin to the indexes of the entries that pinned them.
  std::map<PartitionRuns, std::multiset<std::uint64_t>> pins;

  // Like NameState's touch_index and change_version, for each --replace and retirement.
  std::uint64_t touch_all_index = 0;
  std::uint64_t touch_all_version = 0;
  // Of the last deletion or retirement.
  std::uint64_t drop_all_index = 0;
  // Of the last replacement that was no table's, and of the last one of any kind. A retry counts from its first
  // attempt.
  std::uint64_t file_replacement_order_index = 0;
  std::uint64_t replacement_order_index = 0;
  // The bound of each drop with --before, by its touch_index.
  std::multimap<std::uint64_t, std::string> touched_bounds;
  // The same by its order_index.
  std::multimap<std::uint64_t, std::string> ordered_bounds;
  // The versions that retries have committed.
  std::set<std::uint64_t> retry_versions;
  std::unordered_map<std::string, proto::CommandRecord> commands;  // By command_id.
  std::set<std::string, std::less<>> fingerprints;
  std::set<std::uint64_t> key_checksums;
  std::set<std::uint64_t> column_name_checksums;

  // False before the first commit, and between a deletion and the next one.
  [[nodiscard]] bool has_commit() const { return version > deletion_version; }

  // `version_number` is the current version, or that of an unreleased pin.
  [[nodiscard]] const proto::DatasetSchema& get_schema(std::uint64_t version_number) const;
  // Throws kInvalidArgument for an unknown number.
  [[nodiscard]] const PartitionState& get_partition(PartitionNumber number) const;
  // Returns null if the site has no current partition of that name.
  [[nodiscard]] const PartitionState* find_current_partition(std::string_view partition_name) const;
  // Whether a partition has ever had that name. `names` also has those that were only touched.
  [[nodiscard]] bool has_had_name(std::string_view partition_name) const {
    const auto entry = names.find(partition_name);
    return entry != names.end() && !entry->second.partitions.empty();
  }
  // Returns the names that appends to `target`, or unnamed ones if that is empty, have had, in ascending order.
  [[nodiscard]] std::vector<std::string_view> list_append_names(std::string_view target) const;
  [[nodiscard]] std::vector<const PartitionState*> list_current_appends(std::string_view target) const;
  // All three are in ascending byte order of name, which is the order of a job's rows.
  [[nodiscard]] std::vector<const PartitionState*> list_current_partitions() const;
  [[nodiscard]] std::vector<const PartitionState*> list_version_partitions(std::uint64_t version_number) const;
  [[nodiscard]] std::vector<const PartitionState*> list_partitions(std::span<const std::uint32_t> runs) const;

  // Returns null unless the object is bound to a partition.
  [[nodiscard]] const PartitionState* find_bound_partition(ObjectId object_id) const;

  [[nodiscard]] bool is_assigned(const std::string& holder) const {
    return holders.contains(holder) && holders.at(holder).is_assigned;
  }
  // Whether the holder has an object of a partition that is not dead.
  [[nodiscard]] bool has_live_copy(std::string_view holder) const;

  // Whether an operator has given the holder such an object. Its disk may have lost it since.
  [[nodiscard]] bool is_manual_replica(const std::string& holder) const;
  // Whether a former directory of the holder may have purged rows. Those that its disk replaces count only with
  // `includes_replaced`.
  [[nodiscard]] bool has_unerased_directory(const HolderRecord& holder, bool includes_replaced) const;

  // Whether an unreleased pin covers the partition.
  [[nodiscard]] bool is_pinned(PartitionNumber number) const;
  // Whether its objects may be deleted. This is final, since no job can pin a dead partition.
  [[nodiscard]] bool is_dead(const PartitionState& partition) const;
};

}  // namespace coreset
