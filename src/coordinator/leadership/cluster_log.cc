#include "coordinator/leadership/cluster_log.h"

#include <boost/scope/scope_exit.hpp>
#include <boost/scope/scope_fail.hpp>

#include "base/message.h"
#include "proto/relay_call.pb.h"
#include "rpc/wire_format.h"

namespace coreset {

std::vector<std::string> list_default_relays(const ClusterConfig& config) {
  std::vector<RelayRegion> regions;
  for (const RegionConfig& region : config.regions) {
    regions.push_back({.is_local = region.is_local});
    for (const NodeConfig& relay : region.relays) regions.back().relays.push_back(relay.name);
  }
  return select_default_relays(regions);
}

ClusterLog::ClusterLog(const ClusterConfig& config, Database& database, std::uint64_t epoch, Transport& transport,
                       Runtime& runtime)
    : transport_(transport),
      runtime_(runtime),
      options_{.default_relays = list_default_relays(config)},
      tables_(database, epoch, config.job_store.sqlite_path),
      replica_(tables_, runtime) {
  for (const RegionConfig& region : config.regions) {
    for (const NodeConfig& relay : region.relays) {
      options_.relays.push_back(relay.name);
      if (region.is_local) local_relays_.insert(relay.name);
    }
  }
}

std::shared_ptr<ReplicatedLog> ClusterLog::open_log(LeaderHistory& history,
                                                    const std::function<std::uint64_t(std::uint64_t)>& acquire_epoch,
                                                    const std::optional<ForcedRecovery>& forced,
                                                    const std::stop_token& stop_token) {
  RecoveryOptions options = options_;
  options.forced = forced;
  options.stop_token = stop_token;
  options.acquire_epoch = [&](std::uint64_t min_epoch) {
    const std::uint64_t epoch = acquire_epoch(min_epoch);
    tables_.set_epoch(epoch);
    return epoch;
  };
  auto log = std::make_shared<ReplicatedLog>(seal_log(*this, runtime_, options, history), shared_from_this(), runtime_);
  const std::stop_callback stop_log(stop_token, [&] { log->stop(); });
  const boost::scope::scope_fail record_promise([&] { history.max_promised_epoch = log->get_max_promised_epoch(); });
  log->wait_until_established();
  return log;
}

proto::LogReply ClusterLog::call_replica(const std::string& node, const proto::LogRequest& request,
                                         std::stop_token stop_token) {
  if (node == kJobStoreNode) return replica_.handle_request(request);
  proto::RelayCall call;
  call.set_log_request(request.SerializeAsString());
  ByteCount byte_count;
  const boost::scope::scope_exit count_bytes([&] {
    const auto traffic = traffic_.lock();
    traffic->total_bytes += byte_count.sent + byte_count.received;
    if (!local_relays_.contains(node)) traffic->cross_region_bytes += byte_count.sent + byte_count.received;
  });
  return parse_message<proto::LogReply>(
      transport_.call(node, call.SerializeAsString(),
                      {.max_reply_bytes = kMaxTransferBytes, .stop_token = std::move(stop_token)}, byte_count));
}

}  // namespace coreset
