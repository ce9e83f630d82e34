#include "coordinator/lifecycle/holder_notifier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope/scope_fail.hpp>
#include <exception>
#include <ranges>
#include <set>
#include <vector>

#include "algorithm/plan/message_bounds.h"
#include "base/hash.h"
#include "base/message.h"
#include "base/partition_digest.h"
#include "coordinator/lifecycle/version_selection.h"
#include "rpc/retry.h"

namespace coreset {
namespace {

// Each check reads only memory.
constexpr Milliseconds kCheckInterval{1000};
constexpr Milliseconds kMaxRetryDelay{60'000};
// Excludes calls older than kCheckInterval, so that unresponsive nodes do not block the others.
constexpr std::size_t kMaxConcurrentCallCount = 16;
constexpr Milliseconds kAttemptPollInterval{20};

// Extends `digest` by what `holder` must apply. The catalog does not know which earlier partitions a holder still has,
// so that includes every purge.
std::uint64_t extend_required_digest(std::uint64_t digest, const proto::CatalogSite& site,
                                     const proto::CatalogHolder& holder) {
  if (is_unlisted(holder) || lacks_schema(site)) digest = compute_checksum(holder.version().digest(), digest);
  for (const proto::Partition& partition : holder.partitions()) {
    const bool is_dropped =
        !std::ranges::binary_search(site.partitions(), partition.name(), {}, &proto::Partition::name);
    if (!is_dropped && !contains_partition(site.purged(), partition)) continue;
    digest = compute_checksum(partition.name(), digest + holder.version().version());
  }
  // A purge may cover only the contents of an interrupted ingest, which site.purged lacks.
  const std::uint64_t purge_order = find_last_purge_order(site);
  if (site.purged().empty() && !site.is_retired() && purge_order == 0) return digest;
  // Contents can be purged, ingested and purged again, which adds a revocation.
  return compute_checksum(compute_partition_list_digest(site.purged()), digest + site.revocations_size() + purge_order);
}

}  // namespace

void HolderNotifier::request_lost_reservations(const std::string& dataset, const CatalogSnapshot& snapshot) {
  DatasetState& state = datasets_[dataset];
  const auto has_purge = [](const auto& entry) { return find_last_purge_order(*entry.second) > 0; };
  if (state.has_requested_reservations || std::ranges::none_of(snapshot, has_purge) ||
      !lifecycle_.has_been_restored(dataset)) {
    return;
  }
  for (const auto& [site, region] : locate_all_sites(config_, snapshot)) {
    for (const NodeConfig& node : region->sites) state.notifications[node.name].candidate_sites.push_back(site);
  }
  state.has_requested_reservations = true;
}

void HolderNotifier::update_notifications(const std::string& dataset) {
  DatasetState& state = datasets_[dataset];
  CatalogSnapshot snapshot = store_.get_catalog().get_snapshot(dataset);
  ReservedOrders reserved_orders = store_.get_catalog().get_reserved_orders(dataset);
  if (snapshot == state.snapshot && reserved_orders == state.reserved_orders) return;
  request_lost_reservations(dataset, snapshot);
  state.reserved_orders = reserved_orders;
  state.snapshot = std::move(snapshot);
  for (auto& [node, notification] : state.notifications) {
    notification.sites.clear();
    notification.required_digest = 0;
  }
  for (const auto& [name, site] : state.snapshot) {
    std::set<std::string> nodes(std::from_range, reserved_orders[name] | std::views::keys);
    for (const proto::CatalogHolder& holder : site->holders()) nodes.insert(holder.name());
    if (nodes.size() < 2 && !site->is_retired() && std::ranges::none_of(site->holders(), is_unlisted)) continue;
    for (const std::string& node : nodes) {
      const proto::CatalogHolder* holder = find_holder(*site, node);
      Notification& notification = state.notifications[node];
      const std::uint64_t digest = extend_required_digest(
          notification.required_digest, *site, holder != nullptr ? *holder : proto::CatalogHolder::default_instance());
      if (std::exchange(notification.required_digest, digest) != digest) notification.sites.push_back(name);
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

bool HolderNotifier::try_notify_node(const std::string& dataset, const std::string& node,
                                     const Notification& notification, const std::stop_token& stop_token) {
  proto::RelayCall request;
  request.set_epoch(store_.get_epoch());
  request.mutable_release()->set_dataset(dataset);
  request.mutable_release()->mutable_collected_sites()->Assign(notification.sites.begin(), notification.sites.end());
  for (const std::string& site : notification.candidate_sites) request.mutable_release()->add_candidate_sites(site);
  request.mutable_release()->add_sites(node);
  for (const RegionConfig& region : config_.regions) {
    if (!std::ranges::contains(region.sites, node, &NodeConfig::name)) continue;
    for (const NodeConfig& relay : region.relays) {
      if (try_call_relay(region, relay.name, request, stop_token)) return true;
    }
    spdlog::warn("node={} has not yet listed its partitions of dataset={}, or applied its drops and purges", node,
                 dataset);
  }
  return false;
}

std::size_t HolderNotifier::count_recent_attempts() const {
  const Milliseconds min_start_time = runtime_.get_monotonic_time() - kCheckInterval;
  return std::ranges::count_if(attempts_, [&](const auto& entry) { return entry.second.start_time > min_start_time; });
}

void HolderNotifier::start_attempts(const std::string& dataset, const std::stop_token& stop_token) {
  const std::size_t recent_count = count_recent_attempts();
  std::vector<std::pair<const std::string, Notification>*> due;
  for (auto& entry : datasets_[dataset].notifications) {
    const Notification& notification = entry.second;
    if (recent_count + due.size() >= kMaxConcurrentCallCount) break;
    const bool is_outdated =
        notification.required_digest != 0 && notification.required_digest != notification.confirmed_digest;
    if ((is_outdated || !notification.candidate_sites.empty()) &&
        notification.retry_time <= runtime_.get_monotonic_time() && !attempts_.contains(entry.first)) {
      due.push_back(&entry);
    }
  }
  if (due.empty() || lifecycle_.is_restore_unconfirmed()) return;
  for (auto* entry : due) {
    auto& [node, notification] = *entry;
    Attempt& attempt = attempts_[node];
    const boost::scope::scope_fail erase_attempt([&] { attempts_.erase(node); });
    attempt.notification = &notification;
    attempt.required_digest = notification.required_digest;
    attempt.has_candidate_sites = !notification.candidate_sites.empty();
    attempt.start_time = runtime_.get_monotonic_time();
    attempt.task = runtime_.start_task([this, &attempt, dataset, node, request = notification, stop_token] {
      try {
        // A node applies nothing if a restore was detected during the call.
        attempt.is_confirmed =
            try_notify_node(dataset, node, request, stop_token) && !lifecycle_.is_restore_unconfirmed();
      } catch (const std::exception& error) {
        spdlog::debug("cannot notify node={} of dataset={}: {}", node, dataset, error.what());
      }
      attempt.is_finished = true;
    });
  }
}

void HolderNotifier::collect_finished_attempts() {
  std::erase_if(attempts_, [&](const auto& entry) {
    const Attempt& attempt = entry.second;
    if (!attempt.is_finished) return false;
    attempt.task.wait();
    Notification& notification = *attempt.notification;
    if (attempt.is_confirmed) {
      notification.confirmed_digest = attempt.required_digest;
      if (attempt.has_candidate_sites) notification.candidate_sites.clear();
      notification.retry_delay = {};
    } else {
      notification.retry_delay = std::clamp(2 * notification.retry_delay, kCheckInterval, kMaxRetryDelay);
      notification.retry_time = runtime_.get_monotonic_time() + notification.retry_delay;
    }
    return true;
  });
}

void HolderNotifier::poll_datasets(const std::stop_token& stop_token) {
  try {
    for (const std::string& dataset : store_.get_catalog().list_datasets()) datasets_.try_emplace(dataset);
  } catch (const Error& error) {
    spdlog::debug("cannot list the datasets: {}", error.what());
  }
  for (const auto& [dataset, state] : datasets_) {
    try {
      update_notifications(dataset);
      start_attempts(dataset, stop_token);
    } catch (const std::exception& error) {
      spdlog::debug("cannot notify the holders of dataset={}: {}", dataset, error.what());
    }
  }
}

void HolderNotifier::notify_holders(const std::stop_token& stop_token) {
  std::exception_ptr failure;
  try {
    while (!stop_token.stop_requested()) {
      collect_finished_attempts();
      poll_datasets(stop_token);
      runtime_.sleep_for(count_recent_attempts() > 0 ? kAttemptPollInterval : kCheckInterval, stop_token);
    }
  } catch (...) {
    failure = std::current_exception();
  }
  // The tasks refer to this object.
  for (const auto& [node, attempt] : attempts_) attempt.task.wait();
  if (failure) std::rethrow_exception(failure);
}

}  // namespace coreset
