#include "coordinator/copies/copy_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <ranges>

#include "base/message.h"
#include "catalog/copies/copy_entries.h"
#include "coordinator/lifecycle/notification_call.h"
#include "proto/relay_call.pb.h"

namespace coreset {
namespace {

constexpr Milliseconds kPollInterval{250};
// Each probe crosses the metered links.
constexpr Milliseconds kMinProbeInterval{1000};
constexpr Milliseconds kMaxProbeInterval{30'000};
constexpr int kProbeCountPerDeadTimeout = 20;
// Each order holds a few chunks of 4 MiB at the relay, and a connection to it.
constexpr std::size_t kMaxRegionOrderCount = 16;
constexpr std::size_t kMaxNodeOrderCount = 2;
constexpr std::uint64_t kMaxOutcomeSizeBytes = 4096;
// A holder without a failure for this long, and for dead_node_seconds, gets another chance. Exceeds the backoff.
constexpr Milliseconds kMinFailureLifetime = std::chrono::minutes(10);

// A job knows only the holders from before its pin, unless it waits for them.
bool has_job_before_copies(const CatalogState& state, const SiteState& site, const std::vector<std::string>& job_ids) {
  return std::ranges::any_of(job_ids, [&](const std::string& job_id) {
    const JobPin* job = state.find_job(job_id);
    const JobPin::Selection* selection = job == nullptr ? nullptr : job->find_selection(site.name);
    if (selection == nullptr || selection->site != &site) return false;
    return std::ranges::any_of(site.list_partitions(*selection->runs), [&](const PartitionState* partition) {
      return std::ranges::any_of(partition->copies,
                                 [&](const auto& copy) { return copy.present_index > selection->index; });
    });
  });
}

// Returns the site's holders that are up in another region than `region`.
std::set<std::string> list_moved_holders(const SiteState& site, const RegionConfig& region,
                                         const std::map<const RegionConfig*, CopyNodes>& region_nodes) {
  std::set<std::string> holders;
  for (const auto& [other_region, nodes] : region_nodes) {
    for (const std::string& name : site.holders | std::views::keys) {
      if (other_region != &region && is_up(nodes, name)) holders.insert(name);
    }
  }
  return holders;
}

}  // namespace

CopyManager::CopyManager(const ClusterConfig& config, std::uint64_t epoch, CopyManagerDependencies dependencies)
    : config_(config), epoch_(epoch), dependencies_(std::move(dependencies)), monitor_(config) {}

std::string CopyManager::get_site_error(const std::string& dataset, const std::string& site) const {
  const auto errors = errors_.lock();
  const auto error = errors->find({dataset, site});
  return error == errors->end() ? std::string() : error->second;
}

void CopyManager::probe_nodes() {
  const std::uint64_t earlier_count = started_probe_count_;
  const std::scoped_lock lock(probe_mutex_);
  if (probe_count_ > earlier_count) return;
  const std::uint64_t count = ++started_probe_count_;
  const HealthReport report = dependencies_.probe_nodes();
  monitor_.record_probe(report, dependencies_.runtime.get_monotonic_time());
  probe_count_ = count;
}

void CopyManager::run_probes(const std::stop_token& stop_token) {
  Runtime& runtime = dependencies_.runtime;
  for (std::optional<Milliseconds> probe_time; !stop_token.stop_requested();
       runtime.sleep_for(kPollInterval, stop_token)) {
    std::optional<Milliseconds> interval;
    for (const auto state = dependencies_.catalog.read_state(); const auto& [name, catalog] : state->get_datasets()) {
      if (catalog.copy_settings.copy_count() == 0) continue;
      const Milliseconds timeout = std::chrono::seconds(catalog.copy_settings.dead_node_seconds());
      interval = std::min(interval.value_or(kMaxProbeInterval), timeout / kProbeCountPerDeadTimeout);
    }
    if (!interval) continue;
    // Most outages are restarts, so the interval doubles from an outage's start.
    if (const auto outage_time = monitor_.find_latest_outage_time(); outage_time && probe_time)
      interval = std::min(*interval, *probe_time - *outage_time);
    if (needs_probe_) interval = kMinProbeInterval;
    if (probe_time && runtime.get_monotonic_time() < *probe_time + std::max(*interval, kMinProbeInterval)) continue;
    needs_probe_ = false;
    try {
      probe_nodes();
    } catch (const std::exception& error) {
      spdlog::warn("cannot probe the nodes: {}", error.what());
    }
    probe_time = runtime.get_monotonic_time();
  }
}

proto::CopyOutcome CopyManager::send_order(const proto::CopyOrder& order, const RegionConfig& region,
                                           const std::stop_token& stop_token) const {
  proto::RelayCall call;
  call.set_epoch(epoch_);
  call.set_copy_order(order.SerializeAsString());
  proto::CopyOutcome outcome;
  // In order of preference, so that one relay limits the region's rate.
  for (const NodeConfig& relay : region.relays) {
    try {
      ByteCount count;
      return parse_message<proto::CopyOutcome>(
          dependencies_.transport.call(relay.name, call.SerializeAsString(),
                                       {.max_reply_bytes = kMaxOutcomeSizeBytes, .stop_token = stop_token}, count));
    } catch (const std::exception& error) {
      outcome.set_error_message(error.what());
    }
  }
  return outcome;
}

void CopyManager::finish_order(DatasetTasks& dataset, SiteTask& site) {
  const std::unique_ptr<RunningOrder> running = std::move(site.running);
  running->task.wait();
  const proto::CopyOrder& order = running->order;
  const proto::CopyOutcome& outcome = running->outcome;
  const Milliseconds now = dependencies_.runtime.get_monotonic_time();
  site.planned_index = planned_index_ = 0;
  if (outcome.error_message().empty()) {
    spdlog::info("{} partition_count={} of site={} in dataset={}: source={} target={} size_bytes={}",
                 order.target().empty() ? "verified" : "copied", order.objects_size(), order.site(), order.dataset(),
                 order.source(), order.target(), outcome.size_bytes());
    for (const proto::ObjectCopy& object : order.objects()) {
      if (order.target().empty()) site.history.verified_objects.emplace(order.source(), object.source_object_id());
    }
    if (!order.target().empty()) copied_bytes_ += outcome.size_bytes();
    site.failures.erase(order.source());
    site.failures.erase(order.target());
    site.failure_count = 0;
    site.retry_delay = {};
    errors_.lock()->erase({order.dataset(), order.site()});
  } else {
    const std::string& holder = outcome.failed_holder();
    const std::string error =
        fmt::format("{}: {}", holder.empty() ? "the relay" : "holder=" + holder, outcome.error_message());
    spdlog::warn("cannot yet copy site={} of dataset={}: {}", order.site(), order.dataset(), error);
    (*errors_.lock())[{order.dataset(), order.site()}] = error;
    if (!holder.empty()) {
      HolderFailures& failures = site.failures[holder];
      failures = {failures.count + 1, failures.count == 0 ? now : failures.first_time, now};
    }
    // The node may be down.
    if (site.failure_count++ == 0) needs_probe_ = true;
    site.retry_delay = compute_notification_delay(site.retry_delay);
    site.retry_time = now + site.retry_delay;
  }
  update_history(dataset.settings, site);
}

void CopyManager::update_history(const proto::CopySettings& settings, SiteTask& site) const {
  const Milliseconds timeout = std::chrono::seconds(settings.dead_node_seconds());
  const Milliseconds expiry_time = dependencies_.runtime.get_monotonic_time() - std::max(timeout, kMinFailureLifetime);
  if (std::erase_if(site.failures, [&](const auto& entry) { return entry.second.last_time < expiry_time; }) > 0) {
    site.planned_index = 0;
  }
  site.history.failure_counts.clear();
  site.history.failed_holders.clear();
  for (const auto& [holder, failures] : site.failures) {
    site.history.failure_counts[holder] = failures.count;
    if (failures.last_time - failures.first_time >= timeout) site.history.failed_holders.insert(holder);
  }
}

void CopyManager::update_nodes(const DatasetCatalog& catalog, DatasetTasks& dataset) const {
  std::map<std::string_view, std::size_t> site_counts;
  for (const SiteState& site : catalog.sites | std::views::values) {
    for (const auto& [name, holder] : site.holders) site_counts[name] += holder.is_assigned ? 1 : 0;
  }
  for (const RegionConfig& region : config_.regions) {
    CopyNodes nodes = monitor_.describe_nodes(region, dataset.settings);
    for (auto& [name, node] : nodes) node.assigned_site_count = site_counts[name];
    const auto get_state = [](const auto& entry) {
      return std::pair(entry.second.state, entry.second.store_error.empty());
    };
    const bool has_changed = !std::ranges::equal(nodes, dataset.nodes[&region], {}, get_state, get_state);
    dataset.nodes[&region] = std::move(nodes);
    if (!has_changed) continue;
    // A node may still hold sites of its earlier region.
    for (SiteTask& site : dataset.sites | std::views::values) site.planned_index = 0;
  }
}

proto::CatalogEntry CopyManager::plan_dataset(const DatasetCatalog& catalog, DatasetTasks& dataset) {
  dataset.settings = catalog.copy_settings;
  update_nodes(catalog, dataset);
  const SiteRegions regions = locate_sites(config_, catalog);
  proto::CatalogEntry assignments;
  for (const auto& [name, state] : catalog.sites) {
    SiteTask& site = dataset.sites[name];
    update_history(dataset.settings, site);
    if (site.running || site.planned_index == state.change_index) continue;
    site.planned_index = state.change_index;
    site.plan = {};
    site.region = regions.contains(name) ? regions.at(name) : nullptr;
    // The region is recorded before any copy is made.
    if (site.region != nullptr && site.region->name != state.region) {
      assignments.MergeFrom(plan_site_region(state, site.region->name));
      site.planned_index = 0;
    } else if (site.region != nullptr) {
      CopyNodes& nodes = dataset.nodes.at(site.region);
      site.plan = plan_site_copies(state, dataset.settings.copy_count(), nodes, site.history,
                                   list_moved_holders(state, *site.region, dataset.nodes));
      for (const std::string& holder : site.plan.new_holders) ++nodes.at(holder).assigned_site_count;
    }
    assignments.MergeFrom(plan_holder_assignment(state, site.plan.new_holders));
    if (!site.plan.new_holders.empty()) site.planned_index = 0;
    if (!site.plan.orders.empty() || !site.plan.surplus_holders.empty()) continue;
    site.history.verified_objects.clear();
    errors_.lock()->erase({state.dataset, name});
  }
  return assignments;
}

void CopyManager::evict_holders() {
  const auto has_surplus = [](const auto& entry) { return !entry.second.plan.surplus_holders.empty(); };
  std::optional<std::vector<std::string>> job_ids;
  const auto plan_evictions = [&](const CatalogState& state) {
    proto::CatalogEntry entry;
    for (const auto& [dataset_name, dataset] : datasets_) {
      for (const auto& [name, site] : dataset.sites | std::views::filter(has_surplus)) {
        const SiteState& current = *state.find_site(dataset_name, name);
        if (current.change_index != site.planned_index || has_job_before_copies(state, current, *job_ids)) continue;
        entry.MergeFrom(plan_holder_eviction(current, site.plan.surplus_holders));
      }
    }
    return entry;
  };
  if (std::ranges::none_of(datasets_,
                           [&](const auto& entry) { return std::ranges::any_of(entry.second.sites, has_surplus); })) {
    return;
  }
  job_ids = dependencies_.list_active_jobs();
  // An eviction that waits for a job costs no round.
  if (plan_evictions(*dependencies_.catalog.read_state()).site_changes().empty()) return;
  dependencies_.catalog.commit_entry(plan_evictions);
}

void CopyManager::start_orders(bool are_urgent, const std::stop_token& stop_token) {
  std::map<const RegionConfig*, std::size_t> region_counts;
  std::map<std::string, std::size_t> node_counts;
  const auto count_order = [&](const SiteTask& site) {
    ++region_counts[site.region];
    ++node_counts[site.running->order.source()];
    if (!site.running->order.target().empty()) ++node_counts[site.running->order.target()];
  };
  for (const DatasetTasks& dataset : datasets_ | std::views::values) {
    for (const SiteTask& site : dataset.sites | std::views::values) {
      if (site.running) count_order(site);
    }
  }
  const Milliseconds now = dependencies_.runtime.get_monotonic_time();
  for (DatasetTasks& dataset : datasets_ | std::views::values) {
    for (SiteTask& site : dataset.sites | std::views::values) {
      if (site.running || site.plan.orders.empty() || site.plan.is_urgent != are_urgent || now < site.retry_time)
        continue;
      // One failing holder must not block the site's others.
      const proto::CopyOrder& order = site.plan.orders[site.failure_count % site.plan.orders.size()];
      if (region_counts[site.region] >= kMaxRegionOrderCount ||
          std::max(node_counts[order.source()], node_counts[order.target()]) >= kMaxNodeOrderCount) {
        continue;
      }
      auto running = std::make_unique<RunningOrder>(order);
      running->order.set_mib_per_second(dataset.settings.mib_per_second());
      running->task = dependencies_.runtime.start_task([this, &running = *running, &region = *site.region, stop_token] {
        running.outcome = send_order(running.order, region, stop_token);
        running.has_ended = true;
        wakeup_.lock()->request_stop();
      });
      site.running = std::move(running);
      site.plan = {};
      count_order(site);
    }
  }
}

void CopyManager::run_round(const std::stop_token& stop_token) {
  const std::uint64_t probe_count = probe_count_;
  if (probe_count == 0) return;
  for (DatasetTasks& dataset : datasets_ | std::views::values) {
    for (SiteTask& site : dataset.sites | std::views::values) {
      if (site.running && site.running->has_ended) finish_order(dataset, site);
    }
  }
  proto::CatalogEntry assignments;
  if (const auto state = dependencies_.catalog.read_state();
      state->get_index() != planned_index_ || probe_count != planned_probe_count_) {
    for (const auto& [name, catalog] : state->get_datasets()) {
      if (catalog.copy_settings.copy_count() == 0 && !datasets_.contains(name)) continue;
      assignments.MergeFrom(plan_dataset(catalog, datasets_[name]));
    }
    planned_index_ = assignments.site_changes().empty() ? state->get_index() : 0;
    planned_probe_count_ = probe_count;
  }
  for (const bool are_urgent : {true, false}) start_orders(are_urgent, stop_token);
  // An assignment is safe in any later state: at worst, its holder is evicted again.
  if (!assignments.site_changes().empty())
    dependencies_.catalog.commit_entry([&](const CatalogState&) { return assignments; });
  evict_holders();
}

void CopyManager::maintain_copies(const std::stop_token& stop_token) {
  Runtime& runtime = dependencies_.runtime;
  const std::shared_future<void> prober = runtime.start_task([&] { run_probes(stop_token); });
  // The tasks refer to this object.
  const boost::scope::scope_exit wait_for_tasks([&] {
    prober.wait();
    for (const DatasetTasks& dataset : datasets_ | std::views::values) {
      for (const SiteTask& site : dataset.sites | std::views::values) {
        if (site.running) site.running->task.wait();
      }
    }
  });
  const std::stop_callback wake_on_stop(stop_token, [&] { wakeup_.lock()->request_stop(); });
  while (true) {
    const std::stop_token wakeup = (*wakeup_.lock() = {}).get_token();
    if (stop_token.stop_requested()) return;
    try {
      run_round(stop_token);
      runtime.sleep_for(kPollInterval, wakeup);
    } catch (const std::exception& error) {
      spdlog::warn("cannot yet maintain the copies: {}", error.what());
      runtime.sleep_for(kMinProbeInterval, stop_token);
    }
  }
}

}  // namespace coreset
