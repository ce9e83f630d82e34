#pragma once

#include <condition_variable>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/guarded.h"
#include "catalog/catalog_leader.h"
#include "catalog/commands/operation_plans.h"
#include "coordinator/admission/site_location.h"
#include "coordinator/operations/operation_view.h"
#include "job_store/operation_table.h"
#include "rpc/transport.h"

namespace coreset {

// Drives each operation that the log has as running until all of its sites have a result, for the leader of one epoch.
// Errors of CatalogLeader and OperationTable propagate. Thread-safe.
//
// Invariant: tasks start and stop by the committed state alone, so an entry also takes effect if its caller has failed.
class OperationManager {
 public:
  // The references must outlive the object.
  OperationManager(const ClusterConfig& config, FencedDatabase database, CatalogLeader& catalog, Transport& transport,
                   Runtime& runtime);
  // Calls stop() and waits for the tasks.
  ~OperationManager();

  // Imports the operations of an earlier release, and follows the log until stop().
  void resume_operations();

  // Starts an operation that has a kind, parameters and optionally an idempotency_key, after `complete_record` has
  // added its sites. Returns the operation of find_repeated_operation instead, and throws like plan_operation_start.
  OperationView submit_operation(proto::OperationRecord record,
                                 const std::function<void(proto::OperationRecord&)>& complete_record);
  // Returns as soon as the operation has ended, and otherwise after `timeout` or stop(). Throws kNotFound. With a
  // timeout, throws kUnavailable if its results have been unable to commit for its site_timeout_seconds.
  [[nodiscard]] OperationView wait_for_operation(const std::string& operation_id, Milliseconds timeout);
  // See plan_operation_cancellation. Also asks the sites once to stop, which only saves them work.
  OperationView cancel_operation(const std::string& operation_id);
  // Commits the result of a site that has written its labels. A relay reports only with its slowest site, so a
  // cancellation would miss it. Has no effect on another kind of operation, or on a site that has a result.
  void complete_export(const std::string& operation_id, const std::string& site, const proto::SiteStatus& status);
  // Newest first.
  [[nodiscard]] std::vector<proto::OperationRecord> list_operations(std::size_t limit);

  // Whether an ingest operation awaits the site's result.
  [[nodiscard]] bool is_ingest_running(const std::string& dataset, const std::string& site);

  // Interrupts the tasks without changing any operation.
  void stop();

 private:
  struct Progress {
    std::map<std::string, std::string> blocking_reasons;
    // Of the first attempt to commit results since the last that succeeded, and the error of the last one.
    std::optional<Milliseconds> commit_failure_time;
    std::string commit_error;
  };
  struct ActiveOperation {
    std::string operation_id;
    // Signaled when the operation has ended, and by stop().
    std::stop_source stop_source;
    Guarded<Progress> progress;
    // The job store's record, once the task has read it. Locked across its writes.
    Guarded<proto::OperationRecord> stored;
  };

  // Starts a task for each running operation, and stops those of the others.
  void follow_log();
  void commit_entry(const CatalogLeader::Planner& plan);
  proto::OperationRecord read_logged_record(const std::string& operation_id);
  void run_operation(ActiveOperation& operation);
  void run_regions(ActiveOperation& operation);
  // `region` is null for a drop, and for sites without a configured holder.
  void run_sites(ActiveOperation& operation, const proto::SiteOperation& site_operation, const RegionConfig* region,
                 std::vector<std::string> sites);
  // Returns one status per site.
  std::vector<proto::SiteStatus> poll_sites(const proto::RegionOperation& request, const RegionConfig* region,
                                            std::size_t& relay_index, const std::stop_token& stop_token);
  // Needs no node: the holders free the space when they next synchronize.
  std::vector<proto::SiteStatus> drop_partitions(const proto::RegionOperation& drop);
  void store_details(ActiveOperation& operation, const SiteResults& results);
  // Returns false if the results may not have committed.
  bool try_commit_results(ActiveOperation& operation, const SiteResults& results);

  const SiteRegions nodes_;
  const FencedDatabase database_;
  OperationTable table_;
  CatalogLeader& catalog_;
  Transport& transport_;
  Runtime& runtime_;
  std::stop_source stop_source_;
  // Locked before the catalog's state. Also guards tasks_.
  Guarded<std::map<std::string, std::shared_ptr<ActiveOperation>>> operations_;
  std::condition_variable_any ended_;
  std::vector<std::shared_future<void>> tasks_;
  std::shared_future<void> follower_;
};

}  // namespace coreset
