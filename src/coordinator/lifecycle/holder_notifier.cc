#include "coordinator/lifecycle/holder_notifier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <boost/scope/scope_fail.hpp>
#include <exception>
#include <ranges>
#include <utility>

#include "algorithm/plan/message_bounds.h"
#include "base/message.h"
#include "coordinator/lifecycle/site_location.h"
#include "rpc/retry.h"

namespace coreset {
namespace {

// A command's own holder confirms within about one interval, so the first call waits as long.
constexpr Milliseconds kPollInterval{250};
constexpr Milliseconds kMinRetryDelay{1000};
constexpr Milliseconds kMaxRetryDelay{60'000};
// Bounds the rate and not the open calls, so that unresponsive nodes do not block the others.
constexpr std::size_t kMaxCallCountPerPoll = 64;

}  // namespace

void HolderNotifier::update_notifications() {
  const auto state = catalog_.read_state();
  if (std::exchange(catalog_index_, state->get_index()) == state->get_index()) return;
  for (Notification& notification : notifications_ | std::views::values) notification.sites.clear();
  for (const auto& [dataset, catalog] : state->get_datasets()) {
    for (const auto& [name, site] : catalog.sites) {
      for (const auto& [node, holder] : site.holders) {
        if (!holder.needs_synchronization()) continue;
        Notification& notification = notifications_[{node, dataset}];
        notification.sites.push_back(name);
        if (holder.garbage_index <= notification.garbage_index) continue;
        notification.garbage_index = holder.garbage_index;
        notification.retry_delay = {};
        notification.retry_time = runtime_.get_monotonic_time() + kPollInterval;
      }
    }
  }
}

bool HolderNotifier::try_call_relay(const RegionConfig& region, const std::string& relay,
                                    const proto::RelayCall& request, const std::stop_token& stop_token) {
  const std::string& node = request.release().sites(0);
  const std::uint64_t max_call_bytes = compute_call_byte_bound(request.ByteSizeLong() + kEnvelopeSizeBytes);
  std::uint64_t link_bytes = max_call_bytes;
  std::uint64_t site_bytes = max_call_bytes;
  bool is_upper_bound = true;
  const auto log_bytes = [&](std::string_view event) {
    spdlog::info("notification of node={} {}: total_bytes={} cross_region_bytes={} is_upper_bound={}", node, event,
                 link_bytes + site_bytes, region.is_local ? 0 : link_bytes, is_upper_bound);
  };
  // Accounts for the call if this process crashes.
  log_bytes("started");
  ByteCount count;
  proto::RelayReply reply;
  try {
    reply = parse_message<proto::RelayReply>(transport_.call(
        relay, request.SerializeAsString(), {.max_reply_bytes = kEnvelopeSizeBytes, .stop_token = stop_token}, count));
    site_bytes = reply.committed_site_bytes();
    is_upper_bound = reply.site_traffic().is_upper_bound();
  } catch (const Error& error) {
    if (count.request_state == RequestState::kUnsent) site_bytes = 0;
    spdlog::debug("cannot notify node={} through relay={}: {}", node, relay, error.what());
  }
  link_bytes = count.sent + count.received + bound_lost_bytes(count, max_call_bytes, true);
  log_bytes("ended");
  return reply.has_payload();
}

void HolderNotifier::start_calls(const std::stop_token& stop_token) {
  if (notifications_.empty()) return;
  const SiteRegions nodes = locate_nodes(config_);
  const Milliseconds now = runtime_.get_monotonic_time();
  for (std::size_t call_count = 0; auto& [key, notification] : notifications_) {
    const auto& [node, dataset] = key;
    if (notification.is_running) continue;
    if (notification.task.valid()) {
      std::exchange(notification.task, {}).wait();
      notification.retry_time = now + notification.retry_delay;
    }
    if (notification.sites.empty() || !nodes.contains(node) || now < notification.retry_time ||
        call_count++ >= kMaxCallCountPerPoll) {
      continue;
    }
    proto::RelayCall request;
    request.set_epoch(epoch_);
    request.mutable_release()->set_dataset(dataset);
    request.mutable_release()->mutable_collected_sites()->Assign(notification.sites.begin(), notification.sites.end());
    request.mutable_release()->add_sites(node);
    notification.retry_delay = std::clamp(2 * notification.retry_delay, kMinRetryDelay, kMaxRetryDelay);
    notification.is_running = true;
    const boost::scope::scope_fail cancel_call([&] { notification.is_running = false; });
    notification.task = runtime_.start_task([this, &notification, &region = *nodes.at(node), request, stop_token] {
      const boost::scope::scope_exit end_call([&] { notification.is_running = false; });
      if (std::ranges::none_of(region.relays, [&](const NodeConfig& relay) {
            return try_call_relay(region, relay.name, request, stop_token);
          })) {
        spdlog::warn("node={} has not yet synchronized dataset={} with the catalog", request.release().sites(0),
                     request.release().dataset());
      }
    });
  }
  std::erase_if(notifications_,
                [](const auto& entry) { return entry.second.sites.empty() && !entry.second.task.valid(); });
}

void HolderNotifier::notify_holders(const std::stop_token& stop_token) {
  std::exception_ptr failure;
  try {
    for (; !stop_token.stop_requested(); runtime_.sleep_for(kPollInterval, stop_token)) {
      try {
        update_notifications();
        start_calls(stop_token);
      } catch (const std::exception& error) {
        spdlog::warn("cannot notify the holders: {}", error.what());
      }
    }
  } catch (...) {
    failure = std::current_exception();
  }
  // The tasks refer to this object.
  for (const Notification& notification : notifications_ | std::views::values) {
    if (notification.task.valid()) notification.task.wait();
  }
  if (failure) std::rethrow_exception(failure);
}

}  // namespace coreset
