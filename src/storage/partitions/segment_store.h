#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "storage/file_system/file_system.h"
#include "storage/labels/label_directory.h"
#include "storage/partitions/garbage_collection.h"
#include "storage/partitions/ingest_request.h"
#include "storage/partitions/snapshot.h"

namespace coreset {

using ScratchBuffer = MappedRegion;

struct VersionStatus {
  proto::SiteVersion version;
  bool is_replacement = false;
  // Whether any of its partitions is garbage collected or purged.
  bool is_collected = false;
  std::size_t pin_count = 0;
};

// The versioned rows of one site (docs/data-versions.md). Thread-safe. Several processes may open one directory; an
// ingest never delays a pin or a read. Holds no thread, descriptor or cache between calls.
//
// A job names a selection: a SiteVersion of which only the range, the omitted names and the digest matter. Any version
// of any store with those partitions serves it.
class SegmentStore {
 public:
  // Performs no I/O; `directory` is created on the first write. `file_system` and `runtime` must outlive the store and
  // its snapshots.
  SegmentStore(FileSystem& file_system, const std::filesystem::path& directory, std::string site, Runtime& runtime,
               SegmentStoreOptions options = {});

  [[nodiscard]] const std::string& get_site() const { return site_; }

  // Returns the store for this node's copy of `site`: this one's directory, or a subdirectory for another site.
  [[nodiscard]] SegmentStore locate_site(const std::string& site) const;
  // Returns the other sites of which this node holds a readable dataset, in ascending order. An empty `dataset` matches
  // any.
  [[nodiscard]] std::vector<std::string> list_replica_sites(const std::string& dataset = {}) const;

  // Durably protects the selected partitions from garbage collection. Throws like open_snapshot. Returns the store_id
  // and the version, or 0, with its commit time, that the job store has last acknowledged. For an empty
  // `selection`, it also returns that version's partition_count.
  //
  // A job has one pin: that of its highest `epoch` and, within it, of the highest selection.version. A delayed request
  // for an earlier selection therefore has no effect.
  proto::SiteVersion pin_version(const std::string& job_id, const std::string& dataset,
                                 const proto::SiteVersion& selection, std::uint64_t epoch = 0);

  // Does nothing without such a pin. A crash may restore the pin, which then expires.
  void release_pin(const std::string& job_id, const std::string& dataset);

  // Throws kDataLoss unless a version has the selected partitions (an empty, older or foreign disk), and kNotFound if
  // one of them was garbage collected or purged. Reads only the manifest.
  [[nodiscard]] std::shared_ptr<const Snapshot> open_snapshot(const std::string& dataset,
                                                              const proto::SiteVersion& selection);

  // Throws kFenced if `epoch` is below the highest seen. Remembers a higher one durably.
  void check_epoch(std::uint64_t epoch);

  // Durably remembers the job as the last one of its epoch, and removes the jobs of the epochs below `checked_epoch`.
  // Returns those of the other earlier epochs, oldest first. Call check_epoch first. Calls must not overlap.
  std::vector<proto::PinnedJob> record_job(const std::string& job_id, std::uint64_t epoch, std::uint64_t checked_epoch);

  // Returns uninitialized memory aligned to 64 bytes: anonymous when small, otherwise backed by an unnamed file.
  // A buffer that is one of several with `total_size_bytes` in all is small only if they are together.
  // Throws kResourceExhausted if the disk is full.
  [[nodiscard]] std::unique_ptr<ScratchBuffer> allocate_scratch(std::size_t size_bytes,
                                                                std::size_t total_size_bytes = 0);

  [[nodiscard]] LabelDirectory locate_labels() const;

  // Validates and stores the request's partitions as one new version, records the newest version in `registry`, then
  // collects the dataset's garbage. Waits for any other writer of the dataset. Whatever the outcome, a retry adds
  // nothing twice.
  //
  // These errors change nothing stored:
  // - kInvalidArgument: a bad row, columns that differ from the dataset's, or a replacement by no rows.
  // - kConflict: the key was used for other rows, or some inputs are already in other partitions.
  // - kDataLoss: the manifest lacks the recorded version, or is another site's.
  // - kCancelled: the stop token was signaled.
  IngestReport ingest_rows(const IngestRequest& request, VersionRegistry& registry);

  // Commits and records a version without the named partitions. Throws kNotFound if neither this store's history nor
  // the catalog has one of the names. With `should_purge`, erases all their contents, even if pinned.
  CommitReport drop_partitions(const std::string& dataset, const std::vector<std::string>& names, bool should_purge,
                               VersionRegistry& registry, const std::stop_token& stop_token = {});

  // Replaces the record in `registry` with this store's newest version, and returns that version. First commits a
  // version without any partition whose files are missing or incomplete.
  proto::SiteVersion accept_state(const std::string& dataset, VersionRegistry& registry);

  // Applies the catalog's drops and purges, and then removes what collect_dataset_garbage does. Throws kUnavailable if
  // the dataset is being written, and kDataLoss, without removing anything, if it is damaged or lacks its recorded
  // version.
  void collect_dataset(const std::string& dataset, VersionRegistry& registry);
  // Ensures that purges reach an interrupted first ingest whose reservation a restore has lost. Has no effect if this
  // store lacks the dataset. Throws kUnavailable if another process is writing it.
  void restore_reservation(const std::string& dataset, const RegistryFactory& open_registry);
  // The same for every dataset of this site and of the replicas here. Skips one that is being written or has no
  // manifest; its next writer collects it. Throws the first failure after it has collected the others.
  CollectionReport collect_garbage(const RegistryFactory& open_registry);

  // Returns the datasets that have a version, in ascending order.
  [[nodiscard]] std::vector<std::string> list_datasets();
  // Returns the versions from 1 to the newest.
  [[nodiscard]] std::vector<VersionStatus> list_versions(const std::string& dataset);
  // Returns the partitions of the newest version.
  [[nodiscard]] proto::SiteRecord describe_dataset(const std::string& dataset);

 private:
  [[nodiscard]] StoreContext locate_dataset(const std::string& dataset) const;
  [[nodiscard]] std::vector<DatasetDirectory> list_replica_datasets() const;

  FileSystem& file_system_;
  std::filesystem::path directory_;
  std::string site_;
  Runtime& runtime_;
  SegmentStoreOptions options_;
  std::mutex epoch_mutex_;
  std::optional<std::uint64_t> durable_epoch_;
};

}  // namespace coreset
