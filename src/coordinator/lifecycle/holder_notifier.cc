#include "coordinator/lifecycle/holder_notifier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <boost/scope/scope_fail.hpp>
#include <exception>
#include <ranges>
#include <utility>

#include "coordinator/admission/site_location.h"
#include "coordinator/lifecycle/notification_call.h"

namespace coreset {
namespace {

// The first call waits as long, since the holder may be about to synchronize.
constexpr Milliseconds kPollInterval{250};
// An ingest confirms the deletions of its own commit, which takes a round trip from its site and another commit.
constexpr Milliseconds kIngestConfirmationWait{2000};
// Bounds the rate and not the open calls, so that unresponsive nodes do not block the others.
constexpr std::size_t kMaxCallCountPerPoll = 64;

// Whether the entry that last gave the holder something to delete was an ingest at that holder, and purged nothing.
bool is_confirmed_by_ingest(const SiteState& site, const std::string& node, const HolderRecord& holder) {
  return !holder.has_pending_purge() && !site.partitions.empty() &&
         std::ranges::any_of(site.partitions.back().copies, [&](const PartitionCopy& copy) {
           return copy.holder == node && copy.bound_index == holder.garbage_index;
         });
}

}  // namespace

void HolderNotifier::update_notifications() {
  const auto state = catalog_.read_state();
  if (std::exchange(catalog_index_, state->get_index()) == state->get_index()) return;
  for (Notification& notification : notifications_ | std::views::values) notification.sites.clear();
  for (const auto& [dataset, catalog] : state->get_datasets()) {
    for (const auto& [name, site] : catalog.sites) {
      for (const auto& [node, holder] : site.holders) {
        if (!holder.needs_synchronization() && !holder.needs_verification) continue;
        Notification& notification = notifications_[{node, dataset}];
        notification.sites.push_back(name);
        if (holder.garbage_index <= notification.garbage_index) continue;
        // Further entries must not postpone a call that is already due.
        const Milliseconds time =
            runtime_.get_monotonic_time() +
            (is_confirmed_by_ingest(site, node, holder) ? kIngestConfirmationWait : kPollInterval);
        notification.retry_time = notification.garbage_index == 0 ? time : std::min(notification.retry_time, time);
        notification.garbage_index = holder.garbage_index;
        notification.retry_delay = {};
      }
    }
  }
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
    notification.retry_delay = compute_notification_delay(notification.retry_delay);
    notification.is_running = true;
    const boost::scope::scope_fail cancel_call([&] { notification.is_running = false; });
    notification.task = runtime_.start_task([this, &notification, &region = *nodes.at(node), request, stop_token] {
      const boost::scope::scope_exit end_call([&] { notification.is_running = false; });
      if (std::ranges::none_of(region.relays, [&](const NodeConfig& relay) {
            return send_notification(transport_, region, relay.name, request.release().sites(0), request, stop_token)
                .has_payload();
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
