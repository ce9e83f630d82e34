#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "base/guarded.h"
#include "base/rate_limiter.h"
#include "storage/store/segment_store.h"

namespace coreset {

// Finds the missing and damaged objects of the datasets that have a copy_count, and reports them to the catalog
// (docs/copies.md). It reads an object in full if one of its files has changed, on request, and once a week.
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

 private:
  struct ObjectState {
    // Covers the names and the status of its files, except the index.
    std::uint64_t status_checksum = 0;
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
    // Of the view. It falls if the disk is replaced by a backup.
    std::uint64_t watermark_index = 0;
    bool needs_synchronization = false;
  };

  // Returns false if the dataset no longer needs scans.
  bool scan_dataset(const HeldDataset& held, bool is_requested, DatasetState& state);
  void report_unreadable_objects(const HeldDataset& held, DatasetState& state);
  void scan_object(const StoreContext& context, const proto::SiteView& view, const proto::LiveObject& live,
                   const std::vector<std::filesystem::path>& paths, bool is_requested, DatasetState& state);
  [[nodiscard]] bool is_object_damaged(const StoreContext& context, std::uint64_t object_id, double mib_per_second);

  const SegmentStore& store_;
  Runtime& runtime_;
  CatalogClientFactory open_catalog_;
  Guarded<std::set<HeldDataset>> requests_;
  // Outlive their directories, so that a removed one is noticed.
  std::map<HeldDataset, DatasetState> datasets_;
  RateLimiter rate_limiter_;
};

}  // namespace coreset
