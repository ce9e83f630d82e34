#include "coordinator/lifecycle/cache_notifier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <ranges>

#include "base/error.h"
#include "base/hash.h"
#include "coordinator/lifecycle/notification_call.h"

namespace coreset {
namespace {

constexpr Milliseconds kPollInterval{10};
// Covers a new connection over a thin link and two syncs, and is far below a client's timeout.
constexpr Milliseconds kMaxWaitTime{3000};

}  // namespace

proto::CacheRetention compute_cache_retention(const LeaderContext& leader) {
  const Locked<JobIndex> job_index = leader.lifecycle.lock_partial_job_index();
  const auto state = leader.catalog.read_state();
  proto::CacheRetention retention;
  retention.set_epoch(leader.store.get_epoch());
  retention.set_catalog_index(state->get_index());
  for (const std::string& job_id : list_retained_jobs(*state, *job_index)) {
    retention.add_job_checksums(compute_checksum(job_id));
    for (const std::string& source_job_id : list_recent_plan_sources(*job_index, job_id)) {
      retention.add_plan_source_checksums(compute_checksum(source_job_id));
    }
  }
  return retention;
}

std::vector<std::string> CacheNotifier::Target::list_pending_nodes(std::uint64_t purge_index) const {
  std::vector<std::string> nodes;
  for (const auto& [node, index] : confirmed_indexes) {
    if (index < purge_index) nodes.push_back(node);
  }
  return nodes;
}

CacheNotifier::CacheNotifier(const ClusterConfig& config, CatalogLeader& catalog, Transport& transport,
                             Runtime& runtime, std::function<proto::CacheRetention()> compute_retention)
    : catalog_(catalog), transport_(transport), runtime_(runtime), compute_retention_(std::move(compute_retention)) {
  const auto state = state_.lock();
  for (const RegionConfig& region : config.regions) {
    for (const NodeConfig& relay : region.relays) {
      state->targets.push_back({.region = &region, .relay = &relay, .confirmed_indexes = {{relay.name, 0}}});
    }
    Target& target = state->targets.emplace_back(&region);
    for (const NodeConfig& site : region.sites) target.confirmed_indexes[site.name] = 0;
  }
}

CacheNotifier::~CacheNotifier() {
  stop_source_.request_stop();
  std::vector<std::shared_future<void>> tasks;
  for (const auto state = state_.lock(); const Target& target : state->targets) {
    if (target.is_running) tasks.push_back(target.task);
  }
  for (const std::shared_future<void>& task : tasks) task.wait();
}

void CacheNotifier::follow_catalog() {
  const auto catalog_state = catalog_.read_state();
  const auto state = state_.lock();
  if (std::exchange(state->catalog_index, catalog_state->get_index()) == catalog_state->get_index()) return;
  for (const DatasetCatalog& catalog : catalog_state->get_datasets() | std::views::values) {
    for (const SiteState& site : catalog.sites | std::views::values) {
      state->purge_index = std::max(state->purge_index, get_purge_index(site));
    }
  }
  const std::size_t deleted_job_count = catalog_state->get_deleted_jobs().size();
  if (std::exchange(state->deleted_job_count, deleted_job_count) == deleted_job_count) return;
  for (Target& target : state->targets) target.is_outdated |= target.relay != nullptr;
}

void CacheNotifier::observe_record(const proto::JobRecord& record, bool has_new_state) {
  if (!has_new_state || record.state() != proto::JOB_STATE_DONE || record.pin_index() == 0 || record.is_released())
    return;
  for (const auto state = state_.lock(); Target& target : state->targets) {
    const bool gets_release =
        std::ranges::contains(record.specification().regions(), target.region->name, &proto::Region::name);
    target.is_outdated |= target.relay != nullptr && !gets_release;
  }
}

void CacheNotifier::start_calls() {
  follow_catalog();
  const auto state = state_.lock();
  for (std::size_t index = 0; index < state->targets.size(); ++index) {
    Target& target = state->targets[index];
    const bool is_new_purge = target.attempted_index < state->purge_index;
    const bool is_due = is_new_purge || runtime_.get_monotonic_time() >= target.retry_time;
    const bool is_needed = target.is_outdated || !target.list_pending_nodes(state->purge_index).empty();
    if (target.is_running || !is_due || !is_needed) continue;
    target.retry_delay = compute_notification_delay(is_new_purge ? Milliseconds(0) : target.retry_delay);
    target.task = runtime_.start_task(std::bind_front(&CacheNotifier::notify_target, this, index, state->purge_index));
    target.is_running = true;
  }
}

void CacheNotifier::notify_target(std::size_t target_index, std::uint64_t purge_index) {
  // Only `region` and `relay` may be read without the lock.
  Target& target = state_.lock()->targets[target_index];
  auto state = state_.lock();
  bool is_outdated = std::exchange(target.is_outdated, false);
  const std::vector<std::string> nodes = target.list_pending_nodes(purge_index);
  state.unlock();
  const boost::scope::scope_exit end_call([&] {
    const auto lock = state_.lock();
    target.is_outdated |= is_outdated;
    target.attempted_index = purge_index;
    target.retry_time = runtime_.get_monotonic_time() + target.retry_delay;
    target.is_running = false;
  });
  proto::RelayCall request;
  try {
    *request.mutable_release()->mutable_retention() = compute_retention_();
  } catch (const Error& error) {
    spdlog::warn("cannot yet send the retention to the nodes' caches: {}", error.what());
    return;
  }
  const proto::CacheRetention& retention = request.release().retention();
  request.set_epoch(retention.epoch());
  if (target.relay == nullptr) request.mutable_release()->mutable_sites()->Assign(nodes.begin(), nodes.end());
  for (const NodeConfig& relay : target.region->relays) {
    if (target.relay != nullptr && target.relay != &relay) continue;
    const std::string description = target.relay != nullptr ? relay.name : relay.name + "/sites";
    const proto::RelayReply reply =
        send_notification(transport_, *target.region, relay.name, description, request, stop_source_.get_token());
    if (!reply.has_payload() && (target.relay != nullptr || !reply.has_blocked_status())) continue;
    is_outdated = false;
    state.lock();
    if (target.relay != nullptr) target.retry_delay = {};
    for (const std::string& node : nodes) {
      if (!std::ranges::contains(reply.blocked_status().sites(), node, &proto::BlockingNode::node)) {
        target.confirmed_indexes[node] = retention.catalog_index();
      }
    }
    state.unlock();
    return;
  }
  if (target.relay != nullptr)
    spdlog::warn("relay={} has not yet erased the rows that it may no longer keep", target.relay->name);
}

void CacheNotifier::wait_for_relays() {
  follow_catalog();
  const std::uint64_t purge_index = state_.lock()->purge_index;
  const auto is_settled = [&](const Target& target) {
    return target.relay == nullptr || target.attempted_index >= purge_index ||
           target.list_pending_nodes(purge_index).empty();
  };
  const Milliseconds deadline = runtime_.get_monotonic_time() + kMaxWaitTime;
  for (; runtime_.get_monotonic_time() < deadline; runtime_.sleep_for(kPollInterval, stop_source_.get_token())) {
    start_calls();
    if (std::ranges::all_of(state_.lock()->targets, is_settled)) return;
  }
}

std::vector<std::string> CacheNotifier::list_pending_nodes(bool are_relays, std::uint64_t purge_index) const {
  std::vector<std::string> nodes;
  for (const auto state = state_.lock(); const Target& target : state->targets) {
    if ((target.relay != nullptr) == are_relays) nodes.append_range(target.list_pending_nodes(purge_index));
  }
  return nodes;
}

std::vector<std::string> CacheNotifier::list_pending_relays(std::uint64_t purge_index) const {
  return list_pending_nodes(true, purge_index);
}

std::vector<std::string> CacheNotifier::list_pending_sites(std::uint64_t purge_index) const {
  return list_pending_nodes(false, purge_index);
}

}  // namespace coreset
