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
      heartbeat_interval_(config.limits.log_heartbeat_interval),
      options_{.default_relays = list_default_relays(config)},
      tables_(database, epoch, config.job_store.sqlite_path),
      replica_(tables_, runtime) {
  for (const RegionConfig& region : config.regions) {
    for (const NodeConfig& relay : region.relays) {
      options_.relays.push_back(relay.name);
      relay_regions_[relay.name] = &region;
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
  auto log = std::make_shared<ReplicatedLog>(seal_log(*this, runtime_, options, history), shared_from_this(), runtime_,
                                             heartbeat_interval_);
  const std::stop_callback stop_log(stop_token, [&] { log->stop(); });
  const boost::scope::scope_fail record_promise([&] { history.max_promised_epoch = log->get_max_promised_epoch(); });
  log->wait_until_established();
  return log;
}

void ClusterLog::count_entry_bytes(const RegionConfig& region, const proto::LogRequest& request,
                                   const ByteCount& byte_count) {
  // Several nights of a large fleet, so an entry is still known when its job ends.
  constexpr std::size_t kMaxEntryCount = 1 << 14;
  std::uint64_t size_bytes = 0;
  for (const std::string& entry : request.entries()) size_bytes += entry.size();
  if (size_bytes == 0) return;
  const auto entry_bytes = entry_bytes_.lock();
  for (std::uint64_t index = request.previous().index(); const std::string& entry : request.entries()) {
    ByteCount& bytes = (*entry_bytes)[++index][&region];
    bytes.sent += byte_count.sent * entry.size() / size_bytes;
    bytes.received += byte_count.received * entry.size() / size_bytes;
  }
  while (entry_bytes->size() > kMaxEntryCount) entry_bytes->erase(entry_bytes->begin());
}

std::vector<proto::LinkBytes> ClusterLog::list_entry_links(std::uint64_t index) const {
  std::vector<proto::LinkBytes> links;
  const auto entry_bytes = entry_bytes_.lock();
  if (!entry_bytes->contains(index)) return links;
  for (const auto& [region, bytes] : entry_bytes->at(index)) {
    proto::LinkBytes& link = links.emplace_back();
    link.set_region(region->name);
    link.set_is_cross_region(!region->is_local);
    link.set_downstream_bytes(bytes.sent);
    link.set_upstream_bytes(bytes.received);
  }
  return links;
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
    const auto region = relay_regions_.find(node);
    if (region == relay_regions_.end() || !region->second->is_local) {
      traffic->cross_region_bytes += byte_count.sent + byte_count.received;
    }
    if (region != relay_regions_.end()) count_entry_bytes(*region->second, request, byte_count);
  });
  return parse_message<proto::LogReply>(
      transport_.call(node, call.SerializeAsString(),
                      {.max_reply_bytes = kMaxTransferBytes, .stop_token = std::move(stop_token)}, byte_count));
}

}  // namespace coreset
