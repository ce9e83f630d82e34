#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "coordinator/lifecycle/job_lifecycle.h"
#include "relay/relay_service.h"
#include "site/site_service.h"
#include "storage/file_system/memory/memory_file_system.h"
#include "storage/partitions/segment_store.h"
#include "testbed/simulation/network.h"

// The production services as simulated processes. Reference arguments must outlive the process.
namespace coreset {

inline constexpr const char* kSiteDirectory = "/site";

class SiteProcess final : public ServerProcess {
 public:
  using RegistryOpener = std::function<std::unique_ptr<VersionRegistry>(Process& holder, const std::string& site,
                                                                        const std::string& dataset)>;

  // Starts on a copy of `disk`, so that a killed process cannot affect its successor.
  SiteProcess(Scheduler& scheduler, const NodeConfig& node, FaultHook fault_hook, const MemoryFileSystem& disk,
              const RegistryOpener& open_registry);

  [[nodiscard]] MemoryFileSystem& get_disk() { return disk_; }
  [[nodiscard]] SegmentStore& get_store() { return store_; }
  void set_disk_full(bool is_full) { is_disk_full_ = is_full; }

  std::string handle_request(std::string_view request) override { return service_.handle_request(request); }
  [[nodiscard]] std::vector<std::string> list_session_job_ids() const override {
    return service_.list_session_job_ids();
  }

 private:
  MemoryFileSystem disk_;
  SegmentStore store_;
  SiteService service_;
  bool is_disk_full_ = false;
};

class RelayProcess final : public ServerProcess {
 public:
  RelayProcess(Scheduler& scheduler, const NodeConfig& node, FaultHook fault_hook, Network& network)
      : ServerProcess(scheduler, node, std::move(fault_hook)),
        transport_(network, *this),
        service_(transport_, *this) {}

  void expire_sessions() { service_.expire_sessions(); }
  std::string handle_request(std::string_view request) override { return service_.handle_request(request); }
  [[nodiscard]] std::vector<std::string> list_session_job_ids() const override {
    return service_.list_session_job_ids();
  }

 private:
  SimulatedTransport transport_;
  RelayService service_;
};

// The job store, which outlives coordinators. A transaction is atomic, and durable once it has committed.
struct SharedDatabase {
  std::unique_ptr<Database> sqlite;
  // While this is positive, every transaction fails, and a write may commit nevertheless.
  int outage_count = 0;
};

// Takes the lease regardless of its holder, as a standby does when a leader seems dead, and drives a JobLifecycle.
class CoordinatorProcess final : public Process, private Database {
 public:
  CoordinatorProcess(Scheduler& scheduler, const ClusterConfig& config, FaultHook fault_hook, Network& network,
                     SharedDatabase& database);

  // The process's main task. Returns when the life cycle has stopped.
  void run_term();

  [[nodiscard]] bool is_serving() const { return is_alive() && is_loaded_ && !lifecycle_->is_stopped(); }
  // Both require that is_serving has been true.
  [[nodiscard]] JobLifecycle& get_lifecycle() { return *lifecycle_; }
  [[nodiscard]] JobStore& get_store() { return *store_; }

 private:
  [[nodiscard]] SqlDialect get_dialect() const override;
  ProcessLock try_lock_process() override { return ProcessLock::kAcquired; }
  void run_transaction(Access access, const std::function<void(Transaction&)>& body) override;

  const ClusterConfig& config_;
  SharedDatabase& database_;
  SimulatedTransport transport_;
  std::optional<JobStore> store_;
  std::optional<JobLifecycle> lifecycle_;
  bool is_loaded_ = false;
  bool has_changed_ = false;
};

}  // namespace coreset
