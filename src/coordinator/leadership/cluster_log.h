#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/guarded.h"
#include "catalog/log/log_replica.h"
#include "catalog/log/replicated_log.h"
#include "job_store/log_tables.h"
#include "rpc/cluster_config.h"
#include "rpc/transport.h"

namespace coreset {

// Of the calls to the relays' replicas, in both directions.
struct LogTraffic {
  std::uint64_t total_bytes = 0;
  std::uint64_t cross_region_bytes = 0;
};

// The replicas of the catalog log as the holder of one lease reaches them: its job store, and the configured relays.
// Create it with std::make_shared. Thread-safe.
class ClusterLog final : public LogPeers, public std::enable_shared_from_this<ClusterLog> {
 public:
  // `epoch` comes from acquire_lease. The references must outlive the object and the logs that it opens.
  ClusterLog(const ClusterConfig& config, Database& database, std::uint64_t epoch, Transport& transport,
             Runtime& runtime);

  // Makes one attempt to recover or create the log, which is established when this returns. `acquire_epoch` is as in
  // RecoveryOptions, and calls raise_lease_epoch. Throws like seal_log and ReplicatedLog::wait_for_commit.
  [[nodiscard]] std::shared_ptr<ReplicatedLog> open_log(
      LeaderHistory& history, const std::function<std::uint64_t(std::uint64_t min_epoch)>& acquire_epoch,
      const std::optional<ForcedRecovery>& forced = {}, const std::stop_token& stop_token = {});

  [[nodiscard]] LogTraffic get_traffic() const { return *traffic_.lock(); }
  // Returns the bytes that have carried a recent entry, by region. A call's bytes are divided among its entries by
  // size.
  [[nodiscard]] std::vector<proto::LinkBytes> list_entry_links(std::uint64_t index) const;

  proto::LogReply call_replica(const std::string& node, const proto::LogRequest& request,
                               std::stop_token stop_token) override;

 private:
  void count_entry_bytes(const RegionConfig& region, const proto::LogRequest& request, const ByteCount& byte_count);

  Transport& transport_;
  Runtime& runtime_;
  Milliseconds heartbeat_interval_;
  RecoveryOptions options_;
  std::map<std::string, const RegionConfig*> relay_regions_;
  LogTables tables_;
  LogReplica replica_;
  Guarded<LogTraffic> traffic_;
  // By index.
  Guarded<std::map<std::uint64_t, std::map<const RegionConfig*, ByteCount>>> entry_bytes_;
};

// Returns the relays that hold a new log of this cluster.
[[nodiscard]] std::vector<std::string> list_default_relays(const ClusterConfig& config);

}  // namespace coreset
