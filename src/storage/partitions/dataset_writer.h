#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "storage/partitions/garbage_collection.h"
#include "storage/partitions/ingest_request.h"
#include "storage/partitions/store_context.h"

namespace coreset {

using PartitionFilter = std::function<bool(const proto::PartitionEntry&)>;

// The next version of a manifest, in memory. Not thread-safe.
class VersionDraft {
 public:
  // With `follows_catalog`, the changes repeat what another holder has recorded, and are not reported as new ones.
  explicit VersionDraft(proto::Manifest parent, bool follows_catalog = false);

  [[nodiscard]] proto::Manifest& get_manifest() { return manifest_; }
  [[nodiscard]] proto::VersionEntry& get_version() { return *manifest_.mutable_versions()->rbegin(); }
  // Whether any of the methods below has had an effect.
  [[nodiscard]] bool has_changes() const { return has_changes_; }

  // Returns the names of the current partitions that it has dropped.
  std::vector<std::string> drop_partitions(const PartitionFilter& should_drop);
  // Replaces any current partition of the same name.
  void add_partition(proto::PartitionEntry entry);
  // Gives the current partition of the same name and contents the layout of `entry`, in all its versions.
  void update_layout(const proto::PartitionEntry& entry);
  void set_schema(const proto::DatasetSchema& schema);
  // Considers only the contents that no current partition has.
  void purge_partitions(const PartitionFilter& should_purge);

 private:
  proto::Manifest manifest_;
  bool follows_catalog_;
  bool has_changes_ = false;
};

// What a command asked for, which the catalog also applies to partitions that only other holders have.
struct CommandIntent {
  std::vector<std::string> dropped_partitions;
  std::vector<std::string> purged_partitions;
  bool is_replacement = false;
  bool is_purge = false;
  std::string key;
  // The partitions that have the ingest's rows. An interrupted command of another holder must not remove them, even if
  // they were stored before it.
  std::set<std::string> ingested_partitions;
  // Whether the ingest has read column names for each of the holder's partitions that has rows.
  bool has_names_for_all_rows = false;
  // If not 0, the command repeats the one that committed this version, and so spares whatever was stored since.
  std::uint64_t repeated_version = 0;
};

struct WriterLock {
  std::unique_ptr<FileLock> file_lock;
  // The site when the command began to wait for `file_lock`. Empty if it did not wait.
  std::optional<proto::SiteRetention> initial_catalog;
};

// Changes one dataset, and holds its writer lock. Not thread-safe.
class DatasetWriter {
 public:
  // The references must outlive the writer. Throws kDataLoss if the manifest is damaged or another site's.
  DatasetWriter(const StoreContext& context, WriterLock writer_lock, VersionRegistry& registry);

  [[nodiscard]] const StoreContext& get_context() const { return context_; }
  [[nodiscard]] const proto::Manifest& get_manifest() const { return manifest_; }

  // Records the acknowledged versions that the catalog lacks, and then applies the drops and purges that other holders
  // of the site have recorded. Throws kDataLoss if the manifest lacks the recorded version, and kConflict if the
  // catalog refuses such a version. Does neither while a restore is unconfirmed. Call before any method below, except
  // accept_state.
  void synchronize_with_catalog();
  // Records a version whose command ended before it could, unless the catalog refuses it.
  void complete_interrupted_command();
  // Ensures that later purges reach this holder even if it never records a version. Call before writing any row.
  void register_holder();

  // The site as the two methods above found it. A command decides from this, and not from the manifest.
  [[nodiscard]] const proto::SiteRetention& get_catalog() const { return catalog_; }
  // Returns the current partitions of `manifest` without those that another holder has replaced or dropped.
  [[nodiscard]] PartitionList list_held_partitions(const proto::Manifest& manifest) const;

  // Throws kConflict during an unconfirmed restore if the site has several holders, and one of them is not accepted.
  // Until then, the catalog cannot tell any ingest from a late retry or copy.
  void check_holders_accepted() const;

  // Makes `new_partitions`, whose files are not synced yet, and then `draft` durable. If this throws, the version may
  // still be committed.
  void commit_version(VersionDraft draft, const CommandIntent& intent, const PartitionList& new_partitions = {});

  // Records the newest version in the catalog, and collects garbage. Throws if a purge is incomplete, and
  // kConflict, after a rollback, if a concurrent command at another holder has prevailed over a part of the command.
  CommitReport publish_version(const CommandIntent& intent);

  void collect_garbage(CollectionReport& report);
  // Logs a failure instead of throwing.
  void try_collect_garbage();

  // See SegmentStore::accept_state.
  proto::SiteVersion accept_state();

 private:
  [[nodiscard]] proto::SiteRecord make_record(const proto::Manifest& manifest, const CommandIntent& intent) const;
  [[nodiscard]] std::uint64_t get_next_order() const;
  [[nodiscard]] std::vector<proto::Removal> list_removals(const proto::Manifest& manifest,
                                                          const CommandIntent& intent) const;
  void find_acknowledged_version();
  // Marks those after the acknowledged version, in memory. Returns whether there are any.
  bool mark_interrupted_versions();
  // Returns whether there was one, and the catalog has taken it.
  bool try_record_interrupted_version();
  // Returns false if the catalog refuses the newest version for a conflict.
  bool try_record_version();
  // Reads catalog_, and applies its removals unless it comes from a backup.
  void follow_catalog();
  void apply_catalog_removals();
  // Commits the catalog's purges, which the holder's next command with write permission records.
  void apply_purges_without_record();
  // Selects the contents that the site lacks and that a later purge may cover. The catalog cannot list them as purged
  // if no version of the site had them, but then no job retains them either, so a drop erases them.
  [[nodiscard]] PartitionFilter make_stale_content_filter() const;
  // Whether `entry` is unrecorded, and its name has a purge of a later or unknown order.
  [[nodiscard]] bool is_interrupted_before_purge(const proto::PartitionEntry& entry) const;
  // A command takes its order only with the lock, because a manifest's orders ascend. Throws kConflict if `manifest`
  // would thus undo a command that took its order during the wait for the lock.
  void check_later_commands(const proto::Manifest& manifest, const CommandIntent& intent,
                            const PartitionList& new_partitions) const;
  // Takes a new order if another holder has since copied contents that the command removes, and so raised their order.
  // Throws kConflict if the site's partitions have changed too.
  void renew_overtaken_order(const proto::Manifest& manifest, const CommandIntent& intent);
  void complete_manifest(proto::Manifest& manifest) const;
  // Whether the command that commits `manifest` gives the site's columns other names.
  [[nodiscard]] bool renames_columns(const proto::Manifest& manifest, const CommandIntent& intent) const;
  void sync_partitions(const PartitionList& partitions) const;
  // Returns the path of a new, synced file. While the disk is full, both remove one of `cache_paths` after another.
  [[nodiscard]] std::filesystem::path write_temporary_file(std::string_view bytes,
                                                           std::span<const std::filesystem::path> cache_paths) const;
  void write_manifest(proto::Manifest manifest, std::span<const std::filesystem::path> cache_paths = {});
  // The catalog applies all of an ingest or purge that `intent` describes, or none of it.
  std::vector<std::string> record_version(const CommandIntent& intent);
  // Call after the catalog has refused the command's version. Returns false if that version stays.
  bool try_roll_back_command();
  // Durably discards the changes of the newest version, which must be unrecorded. Returns false if the manifest or a
  // partition of the version before it is gone. `interrupted_partitions` become the version's rolled_back_partitions.
  // Keeps the added partitions that are current in `later_catalog`.
  bool try_roll_back_version(const PartitionList& interrupted_partitions = {},
                             const proto::SiteRetention& later_catalog = {});
  // Rolls back an interrupted ingest that has become a late retry. A restore of the job store would replay it by its
  // order, and so undo the command that it overlapped.
  void roll_back_outdated_copy();
  // Rolls back the newest version of a disk backup that was taken before the catalog refused that version.
  void repeat_lost_rollback(const proto::SiteVersion& recorded);
  // Returns an upper bound on the orders of the other holders' versions that `latest` has reserved and catalog_ had not
  // recorded, or 0 if there are none.
  [[nodiscard]] std::uint64_t find_concurrent_order(const proto::SiteRetention& latest) const;
  // The record of an ingest raises the order of its unchanged partitions. Stores that order in the manifest if it may
  // have prevailed over another holder's version, which a restore of the job store would replay. Call after the record.
  void store_raised_orders(const CommandIntent& intent);
  void mark_acknowledged();

  const StoreContext& context_;
  WriterLock writer_lock_;
  VersionRegistry& registry_;
  proto::Manifest manifest_;
  bool is_manifest_durable_ = false;
  std::uint64_t recorded_version_ = 0;
  // Above recorded_version_ only if the job store was restored.
  std::uint64_t acknowledged_version_ = 0;
  proto::SiteRetention catalog_;
  // The newest version before the command's own commit.
  std::uint64_t parent_version_ = 0;
};

// Returns the current partitions of `catalog` that the command which leads to `manifest` replaces or drops.
[[nodiscard]] std::set<PartitionKey> list_removed_partitions(const proto::SiteRetention& catalog,
                                                             const proto::Manifest& manifest,
                                                             const CommandIntent& intent);

}  // namespace coreset
