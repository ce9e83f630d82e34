#include "coordinator/relay_client/blocked_sites.h"

#include <algorithm>

#include "base/message.h"

namespace coreset {
namespace {

using Seconds = std::chrono::duration<double>;

}  // namespace

BlockedSites::BlockedSites(std::string key, JobContext& context, Runtime& runtime)
    : key_(std::move(key)), context_(context), runtime_(runtime) {
  const auto stored = parse_message<proto::BlockedStatus>(context.load_blob(key_).value_or(""));
  for (const proto::BlockingNode& site : stored.sites()) {
    outages_[site.node()].start_time =
        runtime.get_monotonic_time() - std::chrono::round<Milliseconds>(Seconds(site.blocked_seconds()));
  }
}

Milliseconds BlockedSites::record_blocking_sites(int relay_index, const proto::BlockedStatus& blocked_status,
                                                 Milliseconds report_time) {
  const std::lock_guard lock(mutex_);
  const Milliseconds now = runtime_.get_monotonic_time();
  Milliseconds start_time = report_time;
  std::map<std::string, Outage> previous = std::exchange(outages_, {});
  for (const proto::BlockingNode& site : blocked_status.sites()) {
    auto node = previous.extract(site.node());
    Outage& outage = outages_[site.node()] = node ? std::move(node.mapped()) : Outage{now};
    outage.reason = site.reason();
    outage.relay_indexes.insert(relay_index);
    start_time = std::min(start_time, outage.start_time);
  }
  std::erase_if(previous, [&](const auto& entry) {
    return entry.second.relay_indexes.empty() || entry.second.relay_indexes.contains(relay_index);
  });
  outages_.merge(previous);
  context_.store_blob(key_, describe_outages().SerializeAsString());
  return report_time - start_time;
}

proto::BlockedStatus BlockedSites::describe_outages() const {
  proto::BlockedStatus blocked_status;
  for (const auto& [name, outage] : outages_) {
    proto::BlockingNode& site = *blocked_status.add_sites();
    site.set_node(name);
    site.set_reason(outage.reason);
    site.set_blocked_seconds(Seconds(runtime_.get_monotonic_time() - outage.start_time).count());
  }
  return blocked_status;
}

std::vector<proto::BlockingNode> BlockedSites::list_sites() const {
  const std::lock_guard lock(mutex_);
  const proto::BlockedStatus blocked_status = describe_outages();
  return {blocked_status.sites().begin(), blocked_status.sites().end()};
}

void BlockedSites::clear_sites() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(outages_, {}).empty()) context_.store_blob(key_, "");
}

}  // namespace coreset
