#pragma once

#include <cstdint>
#include <functional>
#include <future>
#include <map>
#include <stop_token>
#include <string>
#include <vector>

#include "base/guarded.h"
#include "base/runtime.h"
#include "catalog/catalog_leader.h"
#include "coordinator/lifecycle/leader_context.h"
#include "coordinator/lifecycle/plan_lineage.h"
#include "proto/pin.pb.h"
#include "rpc/cluster_config.h"
#include "rpc/transport.h"

namespace coreset {

// Returns the jobs for which nodes may keep data now.
[[nodiscard]] proto::CacheRetention compute_cache_retention(const LeaderContext& leader);

// After a purge, sends the retention to every configured relay, and through them to every site, until each has
// confirmed it. A job's release reaches only the relays of its regions, so it also sends the retention to the other
// relays after a job's end, and to all after a deletion. Confirmations are not stored, so each leader asks once if the
// catalog has any purge or deletion. Thread-safe.
class CacheNotifier {
 public:
  // The references must outlive the object.
  CacheNotifier(const ClusterConfig& config, CatalogLeader& catalog, Transport& transport, Runtime& runtime,
                std::function<proto::CacheRetention()> compute_retention);
  CacheNotifier(const CacheNotifier&) = delete;
  CacheNotifier& operator=(const CacheNotifier&) = delete;
  // Interrupts the open calls.
  ~CacheNotifier();

  // See JobLifecycle::RecordObserver.
  void observe_record(const proto::JobRecord& record, bool has_new_state);

  // Starts the calls that are due, and does not block. Call it periodically.
  void start_calls();
  // Likewise, and then waits a few seconds at most, until each relay has confirmed the last purge or failed to.
  void wait_for_relays();

  // Return the nodes that have not confirmed the purges up to `purge_index`.
  [[nodiscard]] std::vector<std::string> list_pending_relays(std::uint64_t purge_index) const;
  [[nodiscard]] std::vector<std::string> list_pending_sites(std::uint64_t purge_index) const;

 private:
  // The calls for one relay's own cache, or for those of a region's sites.
  struct Target {
    const RegionConfig* region = nullptr;
    // Null for the sites.
    const NodeConfig* relay = nullptr;
    // By node.
    std::map<std::string, std::uint64_t> confirmed_indexes;
    // The purge index at the start of the last call that has ended.
    std::uint64_t attempted_index = 0;
    // Whether a relay needs a retention from after a job's end or deletion.
    bool is_outdated = false;
    Milliseconds retry_delay{};
    Milliseconds retry_time{};
    bool is_running = false;
    std::shared_future<void> task;

    [[nodiscard]] std::vector<std::string> list_pending_nodes(std::uint64_t purge_index) const;
  };

  struct State {
    // Never resized.
    std::vector<Target> targets;
    std::uint64_t catalog_index = 0;
    // Over all datasets, at catalog_index.
    std::uint64_t purge_index = 0;
    std::size_t deleted_job_count = 0;
  };

  void follow_catalog();
  void notify_target(std::size_t target_index, std::uint64_t purge_index);
  [[nodiscard]] std::vector<std::string> list_pending_nodes(bool are_relays, std::uint64_t purge_index) const;

  CatalogLeader& catalog_;
  Transport& transport_;
  Runtime& runtime_;
  std::function<proto::CacheRetention()> compute_retention_;
  std::stop_source stop_source_;
  // Locked after the catalog's state.
  Guarded<State> state_;
};

}  // namespace coreset
