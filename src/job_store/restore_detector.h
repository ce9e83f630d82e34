#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "job_store/catalog.h"

namespace coreset {

struct HolderKey {
  std::string site;
  std::string holder;

  auto operator<=>(const HolderKey&) const = default;
};

// The last confirmation of a restore, as it concerns one dataset.
struct RestoreConfirmation {
  // 0 if there was none. An epoch is at least the Unix time of its start in milliseconds.
  std::uint64_t epoch = 0;
  // The holders that have since shown that they have no version that the catalog lacks. A key without a site stands for
  // all replicas on that node, and one without a holder for a site that an operator has since retired.
  std::set<HolderKey> verified_holders;
  // The replicas that had such a version when their node listed them. That node's other replicas are verified.
  std::set<HolderKey> unrecorded_replicas;
};

// Tells whether the job store was rolled back, so that it may lack acknowledged ingests and jobs. The evidence must lie
// outside the backup: a subclass has that of its back end, and report_lost_write takes that of other nodes.
// Thread-safe. Errors are those of JobStore.
class RestoreDetector {
 public:
  explicit RestoreDetector(const FencedDatabase& database) : database_(database) {}
  virtual ~RestoreDetector() = default;

  // Stays true, also across restarts, until confirm_catalog. Call it before a leader's first write to the catalog.
  [[nodiscard]] bool is_restored();
  // Reports that a node has seen a write that the store lacks. `write_time` is its epoch or its Unix time in
  // milliseconds. Has no effect if a later epoch has confirmed the catalog.
  void report_lost_write(std::uint64_t write_time, std::string_view description);
  void confirm_catalog();
  [[nodiscard]] RestoreConfirmation load_confirmation(const std::string& dataset) const;
  void add_verified_holders(const std::string& dataset, const std::set<HolderKey>& holders,
                            const std::set<HolderKey>& unrecorded_replicas = {}) const;
  // Records that the site's retirement is newer than the last restore, even if this leader confirms that later.
  void record_retirement(const std::string& dataset, const std::string& site);
  // Call it after each write to the catalog, before the write is acknowledged.
  virtual void record_commit() {}

 protected:
  // Both are called with mutex_ locked. The second makes the first return false.
  [[nodiscard]] virtual bool has_evidence() { return false; }
  virtual void reset_evidence() {}
  [[nodiscard]] std::uint64_t get_confirmed_epoch() const;

  FencedDatabase database_;
  // Orders each read of the evidence and the write that depends on it.
  std::mutex mutex_;

 private:
  void mark_restored(std::string_view description) const;

  // The dataset and site of each record_retirement. Guarded by mutex_.
  std::set<std::pair<std::string, std::string>> retirements_;
};

// Keeps the catalog's commit count and the last confirmation's epoch in a file beside the database, and recognizes a
// copy of that file. `catalog` must outlive the detector.
std::unique_ptr<RestoreDetector> create_sqlite_restore_detector(const Catalog& catalog,
                                                                const std::filesystem::path& database_path);

// Records the server's system identifier and the object IDs of the database and the catalog's table, of which
// pg_restore changes at least one. Without synchronous replicas it also records the timeline, which point-in-time
// recovery and the promotion of a replica change. If the timeline changes during this object's life, is_restored throws
// kFenced, since the leader's memory may be newer than the store.
std::unique_ptr<RestoreDetector> create_postgresql_restore_detector(const Catalog& catalog);

}  // namespace coreset
