#pragma once

#include <atomic>
#include <cstdint>
#include <future>
#include <map>
#include <stop_token>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "coordinator/lifecycle/job_lifecycle.h"
#include "job_store/job_store.h"
#include "proto/relay_call.pb.h"
#include "rpc/cluster_config.h"
#include "rpc/transport.h"

namespace coreset {

// Makes each storage node apply the drops, purges and retirements that were recorded without it. The catalog is its
// only state, so a new leader repeats what may be incomplete. A site with one holder causes no call unless it is
// retired, or has yet to list the partitions of an upgraded store. Calls no node while a restore is unconfirmed. After
// one, it calls every node once for each dataset with a purge, to restore the lost reservations. Not thread-safe.
class HolderNotifier {
 public:
  // The references must outlive the object.
  HolderNotifier(const ClusterConfig& config, JobStore& store, JobLifecycle& lifecycle, Transport& transport,
                 Runtime& runtime)
      : config_(config), store_(store), lifecycle_(lifecycle), transport_(transport), runtime_(runtime) {}

  // Calls each node that is behind until it confirms. Returns once `stop_token` is signaled.
  void notify_holders(const std::stop_token& stop_token);

 private:
  struct Notification {
    // A node confirms only with the recorded version of each, so an empty or older disk cannot.
    std::vector<std::string> sites;
    // See ReleaseRequest. Empty once the node has confirmed.
    std::vector<std::string> candidate_sites;
    // Digests of what the node must apply, which is 0 for nothing, and of what it last confirmed.
    std::uint64_t required_digest = 0;
    std::uint64_t confirmed_digest = 0;
    Milliseconds retry_delay{};
    Milliseconds retry_time = Milliseconds::min();
  };
  struct DatasetState {
    CatalogSnapshot snapshot;
    ReservedOrders reserved_orders;
    bool has_requested_reservations = false;
    std::map<std::string, Notification> notifications;  // By node.
  };
  // One call of try_notify_node in its own task, which writes only `is_confirmed` and then `is_finished`.
  struct Attempt {
    Notification* notification = nullptr;
    std::uint64_t required_digest = 0;
    bool has_candidate_sites = false;
    Milliseconds start_time{};
    std::shared_future<void> task;
    bool is_confirmed = false;
    std::atomic<bool> is_finished = false;
  };

  void poll_datasets(const std::stop_token& stop_token);
  void request_lost_reservations(const std::string& dataset, const CatalogSnapshot& snapshot);
  void update_notifications(const std::string& dataset);
  void start_attempts(const std::string& dataset, const std::stop_token& stop_token);
  void collect_finished_attempts();
  [[nodiscard]] std::size_t count_recent_attempts() const;
  // Returns whether the node has confirmed.
  bool try_notify_node(const std::string& dataset, const std::string& node, const Notification& notification,
                       const std::stop_token& stop_token);
  // The call belongs to no job, so this logs its bytes and those of the relay's call.
  bool try_call_relay(const RegionConfig& region, const std::string& relay, const proto::RelayCall& request,
                      const std::stop_token& stop_token);

  const ClusterConfig& config_;
  JobStore& store_;
  JobLifecycle& lifecycle_;
  Transport& transport_;
  Runtime& runtime_;
  std::map<std::string, DatasetState> datasets_;
  std::map<std::string, Attempt> attempts_;  // By node.
};

}  // namespace coreset
