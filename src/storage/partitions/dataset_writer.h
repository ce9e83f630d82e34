#pragma once

#include <cstdint>
#include <functional>
#include <memory>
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
  // Considers only the contents that no current partition has.
  void purge_partitions(const PartitionFilter& should_purge);

 private:
  proto::Manifest manifest_;
  bool follows_catalog_;
  bool has_changes_ = false;
};

// What a command asked for, which the catalog also applies to partitions that only other holders have.
struct CommandIntent {
  // The site keeps only this holder's contents of these names, if it has any.
  std::vector<std::string> dropped_partitions;
  std::vector<std::string> purged_partitions;
  bool is_replacement = false;
  bool is_purge = false;
};

// Changes one dataset, and holds its writer lock. Not thread-safe.
class DatasetWriter {
 public:
  // The references must outlive the writer. Throws kDataLoss if the manifest is damaged or another site's.
  DatasetWriter(const StoreContext& context, std::unique_ptr<FileLock> writer_lock, VersionRegistry& registry);

  [[nodiscard]] const StoreContext& get_context() const { return context_; }
  [[nodiscard]] const proto::Manifest& get_manifest() const { return manifest_; }
  [[nodiscard]] std::uint64_t get_recorded_version() const { return recorded_version_; }

  // Applies the drops and purges that other holders of the site have recorded. Throws kDataLoss if the manifest lacks
  // the recorded version. Call before any method below, except accept_state.
  void synchronize_with_catalog();

  // Makes `new_partitions`, whose files are not synced yet, and then `draft` durable. If this throws, the version may
  // still be committed.
  void commit_version(VersionDraft draft, const CommandIntent& intent, const PartitionList& new_partitions = {});

  // Records the newest version in the catalog, and collects garbage. Throws if a purge is incomplete.
  CommitReport publish_version(const CommandIntent& intent);

  void collect_garbage(CollectionReport& report);
  // Logs a failure instead of throwing.
  void try_collect_garbage();

  // See SegmentStore::accept_state.
  proto::SiteVersion accept_state();

 private:
  [[nodiscard]] proto::SiteRecord make_record(const proto::Manifest& manifest, const CommandIntent& intent) const;
  void complete_manifest(proto::Manifest& manifest) const;
  void sync_partitions(const PartitionList& partitions) const;
  void write_manifest(proto::Manifest manifest);
  std::vector<std::string> record_version(const CommandIntent& intent);
  void mark_acknowledged();

  const StoreContext& context_;
  std::unique_ptr<FileLock> writer_lock_;
  VersionRegistry& registry_;
  proto::Manifest manifest_;
  bool is_manifest_durable_ = false;
  std::uint64_t recorded_version_ = 0;
};

}  // namespace coreset
