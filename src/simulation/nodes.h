#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "coordinator/leadership/cluster_log.h"
#include "coordinator/lifecycle/catalog_operations.h"
#include "relay/log_file.h"
#include "relay/relay_service.h"
#include "relay/session_marks.h"
#include "relay/slice_store.h"
#include "simulation/network.h"
#include "site/site_service.h"
#include "storage/file_system/memory/memory_file_system.h"
#include "storage/store/segment_store.h"

// The production services as simulated processes. Reference arguments must outlive the process.
namespace coreset {

inline constexpr const char* kSiteDirectory = "/site";
inline constexpr const char* kSliceDirectory = "/relay/slices";

// A process with a disk, each write to which takes time and is a fault point.
class DiskProcess : public ServerProcess {
 public:
  // Starts on a copy of `disk`, so that a killed process cannot affect its successor.
  DiskProcess(Scheduler& scheduler, const NodeConfig& node, FaultHook fault_hook, const MemoryFileSystem& disk)
      : ServerProcess(scheduler, node, std::move(fault_hook)), disk_(disk) {}

  [[nodiscard]] MemoryFileSystem& get_disk() { return disk_; }
  void set_disk_full(bool is_full) { is_disk_full_ = is_full; }

 protected:
  // Earlier writes may come from outside a task.
  void enable_disk_faults();

 private:
  MemoryFileSystem disk_;
  bool is_disk_full_ = false;
};

class SiteProcess final : public DiskProcess {
 public:
  using CatalogOpener = std::function<std::unique_ptr<CatalogClient>(Process& holder, const std::string& dataset,
                                                                     const std::string& site)>;

  SiteProcess(Scheduler& scheduler, const NodeConfig& node, FaultHook fault_hook, const MemoryFileSystem& disk,
              const CatalogOpener& open_catalog);

  // What a daemon does at its start. Returns once the catalog has answered for the disk's datasets and for `datasets`.
  void synchronize_store(const std::function<std::set<HeldDataset>()>& list_datasets);

  [[nodiscard]] SegmentStore& get_store() { return store_; }

  std::string handle_request(std::string_view request) override { return service_.handle_request(request); }
  [[nodiscard]] std::vector<std::string> list_session_job_ids() const override {
    return service_.list_session_job_ids();
  }

 private:
  CatalogClientFactory open_catalog_;
  SegmentStore store_;
  SiteService service_;
};

class RelayProcess final : public DiskProcess {
 public:
  RelayProcess(Scheduler& scheduler, const NodeConfig& node, FaultHook fault_hook, const MemoryFileSystem& disk,
               Network& network)
      : DiskProcess(scheduler, node, std::move(fault_hook), disk),
        transport_(network, *this),
        log_file_(get_disk(), "/relay"),
        slice_store_(get_disk(), kSliceDirectory),
        session_marks_(get_disk(), "/relay"),
        service_(transport_, *this, &log_file_, &slice_store_, &session_marks_) {
    enable_disk_faults();
  }

  void expire_sessions() { service_.expire_sessions(); }
  std::string handle_request(std::string_view request) override { return service_.handle_request(request); }
  [[nodiscard]] std::vector<std::string> list_session_job_ids() const override {
    return service_.list_session_job_ids();
  }

 private:
  SimulatedTransport transport_;
  LogFile log_file_;
  SliceStore slice_store_;
  SessionMarks session_marks_;
  RelayService service_;
};

// The job store, which outlives coordinators. A transaction is atomic, and durable once it has committed.
struct SharedDatabase {
  std::unique_ptr<Database> sqlite;
  // While this is positive, every transaction fails, and a write may commit nevertheless.
  int outage_count = 0;
};

// Takes the lease regardless of its holder, as a standby does when a leader seems dead, recovers the catalog
// log, and drives a JobScheduler.
class CoordinatorProcess final : public Process, private Database {
 public:
  CoordinatorProcess(Scheduler& scheduler, const ClusterConfig& config, FaultHook fault_hook, Network& network,
                     SharedDatabase& database);

  // The process's main task. Returns when a later leader is known.
  void run_term();

  [[nodiscard]] bool is_serving() const { return is_alive() && is_loaded_ && !is_fenced(); }
  // These require that is_serving has been true.
  [[nodiscard]] JobServices& get_jobs() { return *jobs_; }
  [[nodiscard]] JobStore& get_store() { return *store_; }
  [[nodiscard]] CatalogLeader& get_catalog() { return *catalog_; }
  [[nodiscard]] CatalogOperations& get_operations() { return *operations_; }

 private:
  // Continues from the step that last failed.
  void start_term(const std::stop_token& stop_token);
  [[nodiscard]] bool is_fenced() const { return is_fenced_ || (jobs_ && jobs_->lifecycle.is_stopped()); }

  [[nodiscard]] SqlDialect get_dialect() const override;
  ProcessLock try_lock_process() override { return ProcessLock::kAcquired; }
  void run_transaction(Access access, const std::function<void(Transaction&)>& body) override;

  const ClusterConfig& config_;
  SharedDatabase& database_;
  SimulatedTransport transport_;
  std::uint64_t epoch_ = 0;
  LeaderHistory history_;
  std::shared_ptr<ClusterLog> replicas_;
  std::shared_ptr<ReplicatedLog> log_;
  std::optional<JobStore> store_;
  std::optional<CatalogLeader> catalog_;
  std::optional<JobServices> jobs_;
  std::optional<CatalogOperations> operations_;
  bool is_fenced_ = false;
  bool is_loaded_ = false;
  bool has_changed_ = false;
};

}  // namespace coreset
