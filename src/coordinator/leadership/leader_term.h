#pragma once

#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <thread>

#include "coordinator/copies/copy_manager.h"
#include "coordinator/lifecycle/catalog_operations.h"
#include "coordinator/lifecycle/job_services.h"
#include "coordinator/operations/operation_manager.h"

namespace coreset {

// One epoch of leadership: drives a JobScheduler with a thread per stage in progress. Thread-safe.
class LeaderTerm {
 public:
  // Replays `log`, brings the job store in line with it, and resumes the unreleased jobs. The references must outlive
  // the object.
  LeaderTerm(const ClusterConfig& config, Database& database, std::uint64_t epoch, std::shared_ptr<CatalogLog> log,
             Transport& transport, Runtime& runtime, EntryLinkSource list_entry_links);
  // Calls stop() and waits for the stages in progress.
  ~LeaderTerm();

  [[nodiscard]] JobStore& get_store() { return store_; }
  [[nodiscard]] CatalogLeader& get_catalog() { return catalog_; }
  [[nodiscard]] CatalogOperations& get_catalog_operations() { return catalog_operations_; }
  [[nodiscard]] JobServices& get_jobs() { return jobs_; }
  [[nodiscard]] OperationManager& get_operations() { return operations_; }
  [[nodiscard]] CopyManager& get_copy_manager() { return copy_manager_; }

  // Returns the job as soon as its state is final, and otherwise after `timeout` or when the term ends.
  [[nodiscard]] proto::JobRecord wait_for_job(const std::string& job_id, Milliseconds timeout);

  // Interrupts the jobs and the calls of wait_for_job.
  void stop() {
    jobs_.lifecycle.stop();
    operations_.stop();
    notifier_.request_stop();
    maintainer_.request_stop();
    copier_.request_stop();
  }

 private:
  void notify_change();
  [[nodiscard]] std::uint64_t get_change_count();
  // Returns false if `deadline` passes first.
  bool wait_for_change(std::uint64_t change_count, std::chrono::steady_clock::time_point deadline);
  void run_scheduler();

  std::shared_ptr<CatalogLog> log_;
  Runtime& runtime_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::uint64_t change_count_ = 0;
  JobStore store_;
  CatalogLeader catalog_;
  JobServices jobs_;
  CatalogOperations catalog_operations_;
  OperationManager operations_;
  CopyManager copy_manager_;
  std::jthread scheduler_;
  std::jthread notifier_;
  std::jthread maintainer_;
  std::jthread copier_;
};

}  // namespace coreset
