#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>

#include "catalog/catalog_leader.h"
#include "catalog/copies/copy_planner.h"
#include "coordinator/admission/site_location.h"
#include "coordinator/copies/missing_copy_counter.h"
#include "coordinator/copies/node_monitor.h"
#include "rpc/transport.h"

namespace coreset {

struct CopyManagerDependencies {
  CatalogLeader& catalog;
  Transport& transport;
  Runtime& runtime;
  // See probe_nodes.
  std::function<HealthReport()> probe_nodes;
  // Returns the IDs of the unfinished jobs.
  std::function<std::vector<std::string>()> list_active_jobs;
};

// Executes plan_site_copies for the leader of one epoch (docs/copies.md). All of its state is a cache. A site is
// planned again only if its catalog state, the nodes or the outcome of its orders have changed.
class CopyManager {
 public:
  // The references must outlive the object.
  CopyManager(const ClusterConfig& config, std::uint64_t epoch, CopyManagerDependencies dependencies);

  // Returns once `stop_token` is signaled and the orders in progress have ended. Call it once.
  void maintain_copies(const std::stop_token& stop_token);

  // These are thread-safe. The first returns once the monitor has a probe that began after the call.
  void probe_nodes();
  [[nodiscard]] const NodeMonitor& get_node_monitor() const { return monitor_; }
  [[nodiscard]] std::uint64_t get_copied_bytes() const { return copied_bytes_; }
  // Returns why the site's last order failed, or the empty string.
  [[nodiscard]] std::string get_site_error(const std::string& dataset, const std::string& site) const;

 private:
  using SiteKey = std::pair<std::string, std::string>;  // Dataset and site.

  struct HolderFailures {
    std::size_t count = 0;
    Milliseconds first_time{};
    Milliseconds last_time{};
  };

  struct RunningOrder {
    proto::CopyOrder order;
    // The task sets these two.
    proto::CopyOutcome outcome;
    std::atomic<bool> has_ended = false;
    std::shared_future<void> task;
  };

  struct SiteTask {
    const RegionConfig* region = nullptr;
    // The change_index that `plan` reflects, or 0 if it is stale.
    std::uint64_t planned_index = 0;
    CopyPlan plan;
    CopyHistory history;
    std::map<std::string, HolderFailures> failures;
    // Of the orders since the last success.
    std::size_t failure_count = 0;
    Milliseconds retry_delay{};
    Milliseconds retry_time{};
    std::unique_ptr<RunningOrder> running;
  };

  struct DatasetTasks {
    proto::CopySettings settings;
    std::map<const RegionConfig*, CopyNodes> nodes;
    std::map<std::string, SiteTask> sites;
  };

  void run_probes(const std::stop_token& stop_token);
  void finish_order(DatasetTasks& dataset, SiteTask& site);
  void update_history(const proto::CopySettings& settings, SiteTask& site) const;
  void update_nodes(const DatasetCatalog& catalog, DatasetTasks& dataset) const;
  // Returns the entry that records the sites' regions and assigns the new holders.
  proto::CatalogEntry plan_dataset(const DatasetCatalog& catalog, DatasetTasks& dataset);
  void evict_holders();
  void start_orders(bool are_urgent, const std::stop_token& stop_token);
  void run_round(const std::stop_token& stop_token);
  [[nodiscard]] proto::CopyOutcome send_order(const proto::CopyOrder& order, const RegionConfig& region,
                                              const std::stop_token& stop_token) const;

  const ClusterConfig& config_;
  const std::uint64_t epoch_;
  const CopyManagerDependencies dependencies_;
  NodeMonitor monitor_;
  // Held during a probe, so that concurrent callers share the next one.
  std::mutex probe_mutex_;
  // Both count the probes. They differ while one runs.
  std::atomic<std::uint64_t> started_probe_count_ = 0;
  std::atomic<std::uint64_t> probe_count_ = 0;
  std::atomic<bool> needs_probe_ = false;
  std::atomic<std::uint64_t> copied_bytes_ = 0;
  Guarded<std::map<SiteKey, std::string>> errors_;
  // Signaled when an order ends.
  Guarded<std::stop_source> wakeup_;
  // Only maintain_copies uses the rest. The first two are those that the plans reflect.
  std::uint64_t planned_index_ = 0;
  std::uint64_t planned_probe_count_ = 0;
  std::map<std::string, DatasetTasks> datasets_;
};

}  // namespace coreset
