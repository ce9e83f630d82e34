#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "storage/file_system/file_system.h"
#include "storage/labels/label_directory.h"
#include "storage/partitions/ingest_request.h"
#include "storage/partitions/snapshot.h"
#include "storage/store/acceptance.h"
#include "storage/store/locked_dataset.h"

namespace coreset {

using ScratchBuffer = MappedRegion;

struct HeldDataset {
  std::string dataset;
  std::string site;

  auto operator<=>(const HeldDataset&) const = default;
};

// One holder's objects of one site (docs/data-versions.md). The catalog alone decides which of them are current.
// Thread-safe. Several processes may open one directory; an ingest never delays a job. Holds no thread, descriptor or
// cache between calls.
class SegmentStore {
 public:
  // Performs no I/O; `directory` is created on the first write. `file_system` and `runtime` must outlive the store and
  // its snapshots.
  SegmentStore(FileSystem& file_system, const std::filesystem::path& directory, std::string site, Runtime& runtime,
               SegmentStoreOptions options = {});

  [[nodiscard]] const std::string& get_site() const { return site_; }

  // Returns the store for this node's copy of `site`: this one's directory, or a subdirectory for another site.
  [[nodiscard]] SegmentStore locate_site(const std::string& site) const;

  // Throws as SegmentStoreOptions::identify_disk does.
  void check_owner() const { options_.identify_disk(); }

  // Both find the objects of selection.partition_runs, write nothing, and throw as resolve_selection does. The first
  // returns the disk's watermark.
  [[nodiscard]] proto::LogPosition check_selection(const std::string& dataset, const proto::SiteVersion& selection,
                                                   const CatalogClientFactory& open_catalog) const;
  [[nodiscard]] std::shared_ptr<const Snapshot> open_snapshot(const std::string& dataset,
                                                              const proto::SiteVersion& selection,
                                                              const CatalogClientFactory& open_catalog) const;

  // Throws kFenced if `epoch` is below the highest seen. Remembers a higher one durably.
  void check_epoch(std::uint64_t epoch);

  // Returns uninitialized memory aligned to 64 bytes: anonymous when small, otherwise backed by an unnamed file.
  // A buffer that is one of several with `total_size_bytes` in all is small only if they are together.
  // Throws kResourceExhausted if the disk is full.
  [[nodiscard]] std::unique_ptr<ScratchBuffer> allocate_scratch(std::size_t size_bytes,
                                                                std::size_t total_size_bytes = 0);

  [[nodiscard]] LabelDirectory locate_labels() const;
  // Returns the objects that their dataset's view does not list: those of a running or an interrupted ingest.
  // Omits those that may be a copy in transfer, which holds no lock between its chunks.
  [[nodiscard]] std::map<std::uint64_t, HeldDataset> list_uncommitted_objects() const;

  // Includes those of the replicas here.
  void remove_job_labels(const std::string& job_id) const;

  // Stores the request's partitions, and commits them as one entry of the catalog. Waits for any other writer of the
  // dataset. On return the disk durably has the rows, and none that the command has purged.
  //
  // Throws as CatalogClient does; kInvalidArgument for a bad row; kCancelled if the stop token was signaled. Whatever
  // the outcome, a retry adds nothing twice.
  IngestReport ingest_rows(const IngestRequest& request, CatalogClient& catalog);

  // Commits the drop. Then, if `has_disk`, frees the partitions' space, even on a full disk; a purge returns only once
  // the catalog has confirmed that. Throws as CatalogClient does.
  CommitReport drop_partitions(const DropRequest& request, CatalogClient& catalog, bool has_disk = true);

  // See run_acceptance.
  AcceptanceReport accept_disk(const AcceptanceRequest& request, CatalogClient& catalog);

  // Has no effect unless the dataset's directory is still in an earlier release's format.
  void import_dataset(const std::string& dataset, const std::stop_token& stop_token = {});

  // See LockedDataset::synchronize. Returns nothing if another writer holds the lock.
  std::optional<CollectionReport> try_synchronize_dataset(const std::string& dataset, CatalogClient& catalog,
                                                          const proto::CatalogRequest& additions = {});
  // Synchronizes `datasets` and every other one on the disk, including replicas, and removes expired labels. Waits for
  // their writers. Throws the first failure after it has tried all.
  CollectionReport synchronize_all(std::set<HeldDataset> datasets, const CatalogClientFactory& open_catalog,
                                   const std::stop_token& stop_token = {}, const proto::CatalogRequest& additions = {});

  // Includes those of the replicas here.
  [[nodiscard]] std::vector<DatasetDirectory> list_directories() const;

  [[nodiscard]] StoreContext locate_dataset(const std::string& dataset) const;

 private:
  void complete_import(const DatasetDirectory& directory, const std::stop_token& stop_token);

  FileSystem& file_system_;
  std::filesystem::path directory_;
  std::string site_;
  Runtime& runtime_;
  SegmentStoreOptions options_;
  std::mutex epoch_mutex_;
  std::optional<std::uint64_t> durable_epoch_;
};

}  // namespace coreset
