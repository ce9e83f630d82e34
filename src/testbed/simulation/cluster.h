#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "storage/file_system/temporary_directory.h"
#include "testbed/simulation/nodes.h"
#include "testbed/simulation/workload.h"

namespace coreset {

// The processes, disks, job store and network of one workload. Methods that wait are called from a task.
// Not thread-safe.
class SimulatedCluster {
 public:
  // The references must outlive the cluster. Starts every process, with empty disks.
  SimulatedCluster(Scheduler& scheduler, const Workload& workload);

  void set_fault_hook(Process::FaultHook hook) { fault_hook_ = std::move(hook); }

  [[nodiscard]] const Workload& get_workload() const { return workload_; }
  [[nodiscard]] Network& get_network() { return network_; }
  [[nodiscard]] SharedDatabase& get_database() { return database_; }
  // These return the node's latest process.
  [[nodiscard]] SiteProcess& get_site(const std::string& site) const;
  [[nodiscard]] Process& get_process(const NodeConfig& node) const;

  // A site starts on its previous process's disk unless `disk` is given. A previous coordinator process keeps running
  // until it is fenced.
  void start_process(const NodeConfig& node, const MemoryFileSystem* disk = nullptr);
  void kill_all_processes();

  // Waits for a leader and runs the idempotent `operation` in its process, again after each failure that a client
  // would retry. Other errors propagate.
  void call_leader(const std::function<void(CoordinatorProcess&)>& operation);

  // Runs the idempotent `operation` on the copy of `site` at `holder`, again after each failure that a client would
  // retry.
  void update_store(const std::string& site, const std::string& holder,
                    const std::function<void(SegmentStore&, VersionRegistry&)>& operation);
  // Waits until the site, or `holder`, has ingested `version` of the workload and the job store has recorded it.
  void ingest_version(const std::string& site, std::uint64_t version, const std::string& holder = {});
  // Ingests the first two versions at every site that has rows.
  void ingest_initial_rows();
  // Returns the site's disk as it was before its second version.
  [[nodiscard]] const MemoryFileSystem& get_old_disk(const std::string& site) { return old_disks_[site]; }

 private:
  std::unique_ptr<VersionRegistry> open_registry(Process& holder, const std::string& site, const std::string& dataset);

  Scheduler& scheduler_;
  const Workload& workload_;
  Process::FaultHook fault_hook_;
  TemporaryDirectory directory_;  // Only for SQLite's lock file.
  SharedDatabase database_;
  Network network_;
  std::vector<std::shared_ptr<CoordinatorProcess>> coordinators_;
  std::map<std::string, MemoryFileSystem> old_disks_;
};

}  // namespace coreset
