#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/guarded.h"
#include "base/rate_limiter.h"
#include "base/task_context.h"
#include "storage/store/segment_store.h"

namespace coreset {

// Finds the missing and damaged objects of the datasets that have a copy_count, and reports them to the catalog
// (docs/copies.md). It reads an object in full if one of its stored or registered files has changed, on request, and
// once a week.
class Scrubber {
 public:
  // The references must outlive the object. `store` is the node's.
  Scrubber(const SegmentStore& store, Runtime& runtime, CatalogClientFactory open_catalog)
      : store_(store), runtime_(runtime), open_catalog_(std::move(open_catalog)) {}

  // The next scan reads all of the site's objects. Thread-safe.
  void request_verification(HeldDataset held) { requests_.lock()->insert(std::move(held)); }

  // Logs failures, which the next call retries. Throws only as report_progress does. Not thread-safe.
  void scan_disk();
  // Calls that every few seconds, until `stop_token` is signaled.
  void run_scans(const std::stop_token& stop_token);

  // Returns why the disk may have damage that the catalog lacks: no scan has ended, the last one has failed, or the
  // current one makes no progress. Otherwise returns the empty string. Thread-safe.
  [[nodiscard]] std::string get_error();

 private:
  struct ScanStatus {
    std::string error = "its disk is not yet scanned";
    std::uint64_t progress_value = 0;
    // When progress_value was first seen. Unset between scans.
    std::optional<Milliseconds> progress_time;
  };
  struct ObjectState {
    // From its header, once that was readable.
    std::optional<std::vector<proto::SourceFile>> registered_files;
    // Covers the status of its stored and registered files, except the index.
    std::uint64_t status_checksum = 0;
    // Of the last status check.
    Milliseconds status_time{};
    Milliseconds verification_unix_time{};
    // Doubles while the object stays damaged. Registered files can return without any change in the store.
    Milliseconds retry_delay{};
    // The result of a verification that the catalog does not have yet.
    std::optional<bool> is_damaged;
    // Whether the catalog knows that its header was unreadable in a scan that failed.
    bool is_reported_unreadable = false;
  };
  struct DatasetState {
    std::map<std::uint64_t, ObjectState> objects;
    // Their requested verification has no result yet.
    std::set<std::uint64_t> requested_object_ids;
    // Of the view. It falls if the disk is replaced by a backup.
    std::uint64_t watermark_index = 0;
    bool needs_synchronization = false;
  };

  // Returns false if the dataset no longer needs scans. Throws if it cannot check an object, or report its results.
  bool scan_dataset(const HeldDataset& held, bool is_requested, DatasetState& state);
  void report_results(const StoreContext& context, DatasetState& state);
  void report_unreadable_objects(const HeldDataset& held, DatasetState& state);
  void scan_object(const StoreContext& context, const proto::SiteView& view, const proto::LiveObject& live,
                   const std::vector<std::filesystem::path>& paths, bool is_requested, DatasetState& state);
  [[nodiscard]] bool is_object_damaged(const StoreContext& context, std::uint64_t object_id, bool reads_object_store,
                                       double mib_per_second);

  const SegmentStore& store_;
  Runtime& runtime_;
  CatalogClientFactory open_catalog_;
  Guarded<std::set<HeldDataset>> requests_;
  // Outlive their directories, so that a removed one is noticed.
  std::map<HeldDataset, DatasetState> datasets_;
  // Of the registered files in object stores, as of the last scan.
  std::int64_t remote_file_count_ = 0;
  RateLimiter rate_limiter_;
  const std::shared_ptr<ProgressCounter> progress_ = std::make_shared<ProgressCounter>();
  Guarded<ScanStatus> status_;
};

}  // namespace coreset
