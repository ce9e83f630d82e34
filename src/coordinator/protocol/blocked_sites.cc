#include "coordinator/protocol/blocked_sites.h"

#include <algorithm>

#include "base/message.h"

namespace coreset {
namespace {

using Seconds = std::chrono::duration<double>;

}  // namespace

BlockedSites::BlockedSites(const std::string& region, JobContext& context, Runtime& runtime)
    : key_("blockage/" + region), context_(context), runtime_(runtime) {
  const auto stored = parse_message<proto::SiteBlockage>(context.load_blob(key_).value_or(""));
  for (const proto::BlockingNode& site : stored.sites()) {
    outages_[site.node()].start_time =
        runtime.get_monotonic_time() - std::chrono::round<Milliseconds>(Seconds(site.blocked_seconds()));
  }
  is_stored_ = !outages_.empty();
}

std::vector<proto::BlockingNode> BlockedSites::record_blockage(int relay_index, const proto::SiteBlockage& blockage) {
  const std::lock_guard lock(mutex_);
  const Milliseconds now = runtime_.get_monotonic_time();
  std::vector<proto::BlockingNode> sites(blockage.sites().begin(), blockage.sites().end());
  std::map<std::string, Outage> previous = std::exchange(outages_, {});
  for (proto::BlockingNode& site : sites) {
    auto node = previous.extract(site.node());
    Outage& outage = outages_[site.node()] = node ? std::move(node.mapped()) : Outage{now};
    outage.relay_indexes.insert(relay_index);
    site.set_blocked_seconds(Seconds(now - outage.start_time).count());
  }
  std::erase_if(previous, [&](const auto& entry) {
    return entry.second.relay_indexes.empty() || entry.second.relay_indexes.contains(relay_index);
  });
  outages_.merge(previous);

  proto::SiteBlockage stored;
  stored.mutable_sites()->Assign(sites.begin(), sites.end());
  is_stored_ = true;
  context_.store_blob(key_, stored.SerializeAsString());
  return sites;
}

void BlockedSites::clear_sites() {
  const std::lock_guard lock(mutex_);
  outages_.clear();
  if (std::exchange(is_stored_, false)) context_.store_blob(key_, "");
}

}  // namespace coreset
