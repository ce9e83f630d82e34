#pragma once

#include <atomic>
#include <cstdint>
#include <future>
#include <map>
#include <stop_token>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "catalog/catalog_leader.h"
#include "rpc/cluster_config.h"
#include "rpc/transport.h"

namespace coreset {

// Asks each configured holder to synchronize until the catalog shows that it has. Not thread-safe.
class HolderNotifier {
 public:
  // The references must outlive the object.
  HolderNotifier(const ClusterConfig& config, CatalogLeader& catalog, std::uint64_t epoch, Transport& transport,
                 Runtime& runtime)
      : config_(config), catalog_(catalog), epoch_(epoch), transport_(transport), runtime_(runtime) {}

  // Returns once `stop_token` is signaled.
  void notify_holders(const std::stop_token& stop_token);

 private:
  // What one node lacks of one dataset.
  struct Notification {
    std::vector<std::string> sites;
    // The largest one of those sites. The backoff restarts when it grows.
    std::uint64_t garbage_index = 0;
    Milliseconds retry_delay{};
    Milliseconds retry_time{};
    std::shared_future<void> task;
    // The only member that `task` uses.
    std::atomic<bool> is_running = false;
  };

  void update_notifications();
  void start_calls(const std::stop_token& stop_token);

  const ClusterConfig& config_;
  CatalogLeader& catalog_;
  const std::uint64_t epoch_;
  Transport& transport_;
  Runtime& runtime_;
  // Of the state that notifications_ reflect.
  std::uint64_t catalog_index_ = 0;
  // By node and dataset.
  std::map<std::pair<std::string, std::string>, Notification> notifications_;
};

}  // namespace coreset
