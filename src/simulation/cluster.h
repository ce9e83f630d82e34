#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "simulation/nodes.h"
#include "simulation/workload.h"
#include "storage/file_system/temporary_directory.h"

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
  [[nodiscard]] DiskProcess& get_server(const std::string& node) const;
  [[nodiscard]] CoordinatorProcess& get_coordinator() const { return *coordinators_.back(); }
  [[nodiscard]] Process& get_process(const NodeConfig& node) const;

  // A server starts on its previous process's disk unless `disk` is given. A previous coordinator process keeps running
  // until it is fenced.
  void start_process(const NodeConfig& node, const MemoryFileSystem* disk = nullptr);
  void kill_all_processes();

  // Waits for a leader and runs the idempotent `operation` in its process, again after each failure that a client
  // would retry. Other errors propagate.
  void call_leader(const std::function<void(CoordinatorProcess&)>& operation);

  // Runs the idempotent `operation` on the copy of `site` at `holder`, again after each failure that a client would
  // retry. Waits while the holder is on a temporary disk.
  void update_store(const std::string& site, const std::string& holder,
                    const std::function<void(SegmentStore&, CatalogClient&)>& operation);
  // Waits until the site, or `holder`, has ingested `version` of the workload and the catalog has committed it.
  void ingest_version(const std::string& site, std::uint64_t version, const std::string& holder = {});
  // Ingests the first two versions at every site that has rows.
  void ingest_initial_rows();

  // Backs up every disk and the job store.
  void take_backups();
  // Returns the node's disk of the last backup, or an empty one. ingest_initial_rows sets those of the sites.
  [[nodiscard]] const MemoryFileSystem& get_old_disk(const std::string& node) { return old_disks_[node]; }
  // Kills the coordinators, and starts one on the job store's backup.
  void restore_job_store();
  // The sites whose present disks will be discarded.
  [[nodiscard]] std::set<std::string>& get_temporary_disk_sites() { return temporary_disk_sites_; }

 private:
  class Client;

  // Runs `operation` in the leader's process for a task of `caller`. Throws kUnavailable after the client's timeout.
  void call_leader_from(Process& caller, const std::function<void(CoordinatorProcess&)>& operation);
  bool try_call_leader(const std::function<void(CoordinatorProcess&)>& operation);
  std::unique_ptr<CatalogClient> open_catalog(Process& holder, const std::string& dataset, const std::string& site);
  std::set<HeldDataset> list_held_datasets(Process& holder);
  // Runs each statement for each of the job store's tables, whose name replaces {0}.
  void execute_for_tables(std::initializer_list<const char*> statements);

  Scheduler& scheduler_;
  const Workload& workload_;
  Process::FaultHook fault_hook_;
  TemporaryDirectory directory_;  // Only for SQLite's lock file.
  SharedDatabase database_;
  Network network_;
  std::vector<std::shared_ptr<CoordinatorProcess>> coordinators_;
  std::map<std::string, MemoryFileSystem> old_disks_;
  std::set<std::string> temporary_disk_sites_;
};

}  // namespace coreset
