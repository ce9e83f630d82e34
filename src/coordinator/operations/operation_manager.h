#pragma once

#include <condition_variable>
#include <future>
#include <map>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "base/guarded.h"
#include "catalog/catalog_leader.h"
#include "coordinator/admission/site_location.h"
#include "job_store/operation_table.h"
#include "rpc/transport.h"

namespace coreset {

struct OperationView {
  proto::OperationRecord record;
  // Why each running site that has failed an attempt or is unreachable has no result yet.
  std::map<std::string, std::string> blocking_reasons;
};

[[nodiscard]] bool has_failed_site(const proto::OperationRecord& record);

// Drives each stored operation until all of its sites have a result, for the leader of one epoch. Thread-safe.
//
// Invariant: a site's result is visible only after the job store has committed it. A later leader asks the other sites
// again, whose commands the catalog applies once.
class OperationManager {
 public:
  // The references must outlive the object.
  OperationManager(const ClusterConfig& config, FencedDatabase database, CatalogLeader& catalog, Transport& transport,
                   Runtime& runtime);
  // Calls stop() and waits for the tasks.
  ~OperationManager();

  void resume_operations();

  // Stores and starts an operation that has a kind, parameters and optionally an idempotency_key, after
  // `complete_record` has added its sites. With the key of an earlier operation, returns that one, or throws kConflict
  // if it has other parameters; one that has failed passes its key on. Throws kResourceExhausted if too many are
  // running.
  OperationView submit_operation(proto::OperationRecord record,
                                 const std::function<void(proto::OperationRecord&)>& complete_record);
  // Returns as soon as the operation has ended, and otherwise after `timeout` or stop(). Throws kNotFound.
  [[nodiscard]] OperationView wait_for_operation(const std::string& operation_id, Milliseconds timeout);
  // Fails the sites that have no result, and asks them once to stop. Their commands may still have committed.
  OperationView cancel_operation(const std::string& operation_id);
  [[nodiscard]] std::vector<proto::OperationRecord> list_operations(std::int64_t limit) {
    return table_.list_operations(limit);
  }

  [[nodiscard]] std::vector<proto::OperationRecord> list_running_operations(const std::string& dataset);
  // Whether an ingest operation awaits the site's result.
  [[nodiscard]] bool is_ingest_running(const std::string& dataset, const std::string& site);

  // Interrupts the tasks without changing any operation.
  void stop();

 private:
  struct ActiveOperation {
    Guarded<OperationView> view;
    // Signaled when the operation ends, and by stop().
    std::stop_source stop_source;
    std::condition_variable_any ended;
  };
  using SiteResults = std::map<std::string, proto::SiteStatus>;

  // Starts an operation that is stored as running and not active, which a failed insert may have left. Requires
  // write_mutex_.
  std::shared_ptr<ActiveOperation> open_operation(proto::OperationRecord record);
  std::shared_ptr<ActiveOperation> find_operation(const std::string& operation_id);
  void run_operation(ActiveOperation& operation);
  // `region` is null for a drop, and for sites without a configured holder.
  void run_sites(ActiveOperation& operation, const RegionConfig* region, std::vector<std::string> sites);
  // Returns one status per site.
  std::vector<proto::SiteStatus> poll_sites(const proto::RegionOperation& request, const RegionConfig* region,
                                            std::size_t& relay_index, const std::stop_token& stop_token);
  // Has no effect on a site that has a result. With `is_cancellation`, gives every other one the result "cancelled".
  void store_results(ActiveOperation& operation, const SiteResults& results, bool is_cancellation = false);

  const SiteRegions nodes_;
  const std::uint64_t epoch_;
  OperationTable table_;
  CatalogLeader& catalog_;
  Transport& transport_;
  Runtime& runtime_;
  std::stop_source stop_source_;
  // Held across an access to the table and the matching change of operations_. Guards tasks_.
  std::mutex write_mutex_;
  Guarded<std::map<std::string, std::shared_ptr<ActiveOperation>>> operations_;
  std::vector<std::shared_future<void>> tasks_;
};

}  // namespace coreset
