#pragma once

#include <chrono>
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
#include "formats/row_source.h"
#include "proto/job.pb.h"
#include "storage/file_system/file_system.h"
#include "storage/labels/label_directory.h"
#include "storage/partitions/garbage_collection.h"
#include "storage/partitions/ingest_request.h"
#include "storage/partitions/snapshot.h"

namespace coreset {

using ScratchBuffer = MappedRegion;
// Returns the job store's record of a dataset at this site.
using RecordLookup = std::function<std::optional<proto::SiteVersion>(const std::string& dataset)>;

struct SegmentStoreOptions {
  // Required only for datasets with generated rows.
  RowSourceFactory open_row_source;
  // A pin protects its version from garbage collection for this long.
  Milliseconds retention = std::chrono::days(30);
  // Affects job results, so only tests lower it. Stored segments keep their size.
  std::size_t max_segment_row_count = kMaxSegmentRowCount;
};

struct VersionStatus {
  proto::SiteVersion version;
  bool is_replacement = false;
  bool is_collected = false;
  std::size_t pin_count = 0;
};

// The versioned rows of one site (docs/data-versions.md). Thread-safe. Several processes may open one directory; an
// ingest never delays a pin or a read. Holds no thread, descriptor or cache between calls.
//
// A dataset that was never ingested has version 0, whose fields are all zero. SiteVersion.site is left empty.
class SegmentStore {
 public:
  // Performs no I/O; `directory` is created on the first write. `file_system` and `runtime` must outlive the store and
  // its snapshots.
  SegmentStore(FileSystem& file_system, const std::filesystem::path& directory, Runtime& runtime,
               SegmentStoreOptions options = {});

  // Durably pins the newest version, or `*required` if `is_exact`. A retry returns the version pinned before, unless
  // `required` has since become later than it.
  //
  // `required` is the job store's record, or null. Throws kDataLoss if the manifest chain lacks it (an empty or older
  // disk), and kNotFound if `is_exact` and its rows were garbage collected.
  proto::SiteVersion pin_version(const std::string& job_id, const std::string& dataset,
                                 const proto::SiteVersion* required, bool is_exact);

  // Throws kNotFound if the manifest chain lacks `version` but includes `recorded`, the job store's record: an operator
  // has then accepted its loss. Throws kDataLoss if the chain lacks both.
  void check_not_discarded(const std::string& dataset, const proto::SiteVersion& version,
                           const proto::SiteVersion& recorded) const;

  // Does nothing without such a pin. A crash may restore the pin, which then expires.
  void release_pin(const std::string& job_id, const std::string& dataset);

  // Throws kDataLoss unless the store has a version with this store_id and digest, and kNotFound if its rows were
  // garbage collected. Reads only manifests.
  [[nodiscard]] std::shared_ptr<const Snapshot> open_snapshot(const std::string& dataset,
                                                              const proto::SiteVersion& version);

  // Throws kFenced if `epoch` is below the highest seen. Remembers a higher one durably.
  void check_epoch(std::uint64_t epoch);

  // Returns uninitialized memory aligned to 64 bytes: anonymous when small, otherwise backed by an unnamed file.
  // A buffer that is one of several with `total_size_bytes` in all is small only if they are together.
  // Throws kResourceExhausted if the disk is full.
  [[nodiscard]] std::unique_ptr<ScratchBuffer> allocate_scratch(std::size_t size_bytes,
                                                                std::size_t total_size_bytes = 0);

  [[nodiscard]] LabelDirectory locate_labels() const;

  // Validates and stores `request.inputs` as one new version, records the newest version in `registry`, then collects
  // the dataset's garbage. Waits for any other ingest of the dataset. Whatever the outcome, a retry adds nothing twice.
  //
  // These errors change nothing stored:
  //   kInvalidArgument  a bad row, or a dimension, projection seed, column name or ID column that differs from the
  //   dataset's. kConflict         the key was used for other rows, or some but not all inputs were ingested before.
  //   kDataLoss         the manifest chain lacks the recorded version.
  //   kCancelled        request.stop_token was signaled.
  IngestReport ingest_rows(const IngestRequest& request, VersionRegistry& registry);

  // Replaces the record in `registry` with this store's newest version, and returns that version.
  proto::SiteVersion accept_state(const std::string& dataset, VersionRegistry& registry);

  // Removes expired pins and labels, the rows that neither the newest version nor a pin needs, and the files of crashed
  // ingests. Skips a dataset that is being ingested or has no manifest; the ingest collects it. Throws kDataLoss,
  // and removes nothing of that dataset, if a manifest chain lacks the recorded version.
  CollectionReport collect_garbage(const RecordLookup& get_recorded_version);

  // Returns the datasets that have a version, in ascending order.
  [[nodiscard]] std::vector<std::string> list_datasets();
  // Returns the versions from 1 to the newest.
  [[nodiscard]] std::vector<VersionStatus> list_versions(const std::string& dataset);

 private:
  [[nodiscard]] DatasetDirectory locate_dataset(const std::string& dataset) const;
  [[nodiscard]] std::unique_ptr<FileLock> wait_for_writer_lock(const DatasetDirectory& directory,
                                                               const std::stop_token& stop_token) const;
  [[nodiscard]] Milliseconds get_expiry_unix_time() const;

  FileSystem& file_system_;
  std::filesystem::path directory_;
  Runtime& runtime_;
  SegmentStoreOptions options_;
  std::mutex epoch_mutex_;
  std::optional<std::uint64_t> durable_epoch_;
};

}  // namespace coreset
