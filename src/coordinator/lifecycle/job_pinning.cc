#include "coordinator/lifecycle/job_pinning.h"

#include <fmt/ranges.h>

#include <boost/scope/scope_exit.hpp>
#include <ranges>

#include "base/task_context.h"
#include "catalog/commands/catalog_plans.h"
#include "coordinator/admission/job_admission.h"
#include "coordinator/admission/pinned_versions.h"
#include "coordinator/admission/version_selection.h"
#include "coordinator/lifecycle/active_job.h"
#include "coordinator/lifecycle/idle_holders.h"
#include "coordinator/lifecycle/job_series.h"
#include "coordinator/lifecycle/plan_lineage.h"

namespace coreset {
namespace {

constexpr Milliseconds kCatalogPollInterval{200};
// Each probe of a diverged holder crosses the metered links.
constexpr Milliseconds kMaxProbeInterval{5000};
// A selection holds the catalog's lock, so a job that stays late pauses for this many times its duration.
constexpr int kSelectionPauseFactor = 200;
constexpr std::size_t kMaxNamedNodeCount = 20;

// Returns the cluster job behind the centers of `record`, if that is an assign job that selects its own versions.
std::optional<proto::JobRecord> load_cluster_job(JobStore& store, const proto::JobRecord& record) {
  const proto::JobParameters& parameters = record.specification().parameters();
  if (parameters.kind() != proto::JOB_KIND_ASSIGN || record.has_fixed_versions()) return std::nullopt;
  proto::JobRecord source = store.get_job(parameters.source_job_id());
  if (source.result().coreset_job_id().empty()) return source;
  return store.get_job(source.result().coreset_job_id());
}

ClusteredRows describe_clustered_rows(const CatalogState& state, const proto::JobRecord& record,
                                      const proto::JobRecord& source) {
  ClusteredRows clustered;
  for (const proto::Region& region : source.specification().regions()) clustered.sites.insert_range(region.sites());
  for (const std::string& site : record.explicitly_excluded_sites()) clustered.sites.erase(site);

  // Only a job with first_partition waits for a dropped partition.
  const proto::JobParameters& parameters = record.specification().parameters();
  const proto::JobParameters& source_parameters = source.specification().parameters();
  const JobPin* pin = state.find_job(source.specification().job_id());
  if (pin == nullptr || parameters.first_partition().empty() || source_parameters.dataset() != parameters.dataset() ||
      (source_parameters.first_partition().empty() && source_parameters.last_partition().empty())) {
    return clustered;
  }
  // With bounds, every site had the same named partitions, so one tells.
  const auto selection = std::ranges::find_if(
      pin->selections, [&](const JobPin::Selection& other) { return clustered.sites.contains(other.site->name); });
  if (selection == pin->selections.end()) return clustered;
  for (const PartitionState* partition : selection->site->list_partitions(*selection->runs)) {
    clustered.partition_names.push_back(partition->get_name());
  }
  return clustered;
}

// The outcome of selecting a job's partitions from the catalog at `index`.
struct JobSelection {
  std::uint64_t index = 0;
  // With its versions, schema and range.
  proto::JobRecord record;
  std::vector<proto::BlockingNode> late_sites;
};

JobSelection select_job_rows(const ClusterConfig& config, const CatalogState& state, proto::JobRecord record,
                             const std::optional<proto::JobRecord>& cluster_job) {
  const proto::JobSpecification& specification = record.specification();
  const DatasetCatalog& catalog = state.get_dataset(specification.parameters().dataset());
  VersionSelection selection;
  if (record.has_fixed_versions()) {
    selection = select_holders(config, catalog, apply_pin(state, record.source_pin_job_id(), record.versions()));
  } else if (const JobPin* pin = state.find_job(specification.job_id()); pin != nullptr && !pin->selections.empty()) {
    // An earlier leader has pinned the job. If the job store was restored, the nodes have already served those rows.
    selection = select_holders(config, catalog, describe_pin(catalog, *pin, specification));
  } else {
    selection = select_versions(config, catalog, specification,
                                cluster_job ? describe_clustered_rows(state, record, *cluster_job) : ClusteredRows());
  }
  // Waiting would only block the job's series.
  if (selection.is_range_expired) {
    const proto::BlockingNode& node = selection.late_sites.front();
    throw Error(ErrorCode::kNotFound, "first_partition={} precedes the partitions that the sites still have: {} {}",
                specification.parameters().first_partition(), node.node(), node.reason());
  }
  // A misspelled dataset is refused at once, unless the job names a partition to wait for.
  const bool is_dataset_expected = has_version(catalog) || !specification.parameters().last_partition().empty();
  if (!selection.late_sites.empty() && is_dataset_expected) {
    return {.index = state.get_index(), .late_sites = std::move(selection.late_sites)};
  }
  check_row_count(specification, compute_job_size(specification, selection.versions).shape);
  if (!record.has_fixed_versions()) *record.mutable_schema() = select_schema(catalog, selection.versions);
  *record.mutable_versions() = std::move(selection.versions);
  set_partition_range(catalog, record);
  return {.index = state.get_index(), .record = std::move(record)};
}

// Whether a site has changed after `selection`. With `needs_late_sites`, each of its late sites must have changed.
bool has_changed_sites(const DatasetCatalog& catalog, const JobSelection& selection, bool needs_late_sites) {
  const auto has_changed = [&](const SiteState& site) { return site.change_index > selection.index; };
  if (!needs_late_sites) return std::ranges::any_of(catalog.sites | std::views::values, has_changed);
  return std::ranges::all_of(selection.late_sites, [&](const proto::BlockingNode& node) {
    return catalog.sites.contains(node.node()) && has_changed(catalog.sites.at(node.node()));
  });
}

Error make_timeout_error(const proto::JobParameters& parameters, const std::vector<proto::BlockingNode>& nodes) {
  const auto describe_node = [](const auto& node) { return fmt::format("{} {}", node.node(), node.reason()); };
  return {ErrorCode::kDeadlineExceeded, "node_count={} blocked the job for site_timeout_seconds={}: {}", nodes.size(),
          parameters.site_timeout_seconds(),
          fmt::join(nodes | std::views::take(kMaxNamedNodeCount) | std::views::transform(describe_node), ". ")};
}

// Sleeps for `duration`. Throws kDeadlineExceeded once the job's site_timeout_seconds have passed since
// `start_time`, by default its submission.
void wait_for_nodes(const LeaderContext& leader, ActiveJob& job, const proto::JobRecord& record,
                    std::vector<proto::BlockingNode> nodes, Milliseconds duration,
                    std::optional<Milliseconds> start_time = {}) {
  const proto::JobParameters& parameters = record.specification().parameters();
  const Milliseconds blocked_time =
      leader.runtime.get_unix_time() - start_time.value_or(Milliseconds(record.submit_unix_ms()));
  const Milliseconds remaining_time = std::chrono::seconds(parameters.site_timeout_seconds()) - blocked_time;
  for (proto::BlockingNode& node : nodes) node.set_blocked_seconds(std::chrono::duration<double>(blocked_time).count());
  job.set_late_nodes(nodes);
  if (remaining_time <= Milliseconds(0)) throw make_timeout_error(parameters, nodes);
  leader.runtime.sleep_for(std::min(duration, remaining_time), job.stop_source.get_token());
  if (job.stop_source.stop_requested()) {
    throw Error(ErrorCode::kCancelled, "job_id={} stopped while it waited for late sites", job.job_id);
  }
}

// Returns the job whose plan `record` may inherit, or the empty string.
std::string choose_plan_source(const LeaderContext& leader, ActiveJob& job, const proto::JobRecord& record) {
  const std::string& start_job_id = get_start_job_id(record);
  if (start_job_id.empty()) return {};
  bool can_inherit = false;
  job.context.retry_operation([&] {
    if (describe_plan_parameters(leader.store.get_job(start_job_id).specification()) !=
        describe_plan_parameters(record.specification())) {
      return;
    }
    const Locked<JobIndex> job_index = leader.lifecycle.lock_partial_job_index();
    can_inherit = !has_purged_lineage(*leader.catalog.read_state(), *job_index, start_job_id);
  });
  return can_inherit ? start_job_id : std::string();
}

// Waits for late sites, commits the job's pin and stores its versions. Calls `on_selection` under the catalog's lock
// before each attempt to commit. The last call has the versions that are pinned.
void commit_pin(const LeaderContext& leader, ActiveJob& job, const proto::JobRecord& record,
                const std::function<void(const CatalogState&, const proto::VersionList&)>& on_selection) {
  std::optional<proto::JobRecord> cluster_job;
  job.context.retry_operation([&] { cluster_job = load_cluster_job(leader.store, record); });
  std::optional<JobSelection> selection;
  const proto::JobParameters& parameters = record.specification().parameters();
  const Milliseconds deadline =
      Milliseconds(record.submit_unix_ms()) + std::chrono::seconds(parameters.site_timeout_seconds());
  Milliseconds pause_end{};
  const auto select_rows = [&](const CatalogState& state) {
    const Milliseconds start_time = leader.runtime.get_unix_time();
    if (selection && selection->index == state.get_index()) return selection->late_sites.empty();
    if (selection && !selection->late_sites.empty() &&
        !has_changed_sites(state.get_dataset(parameters.dataset()), *selection, start_time < pause_end)) {
      return false;
    }
    selection = select_job_rows(leader.config, state, record, cluster_job);
    pause_end = std::min(start_time + kSelectionPauseFactor * (leader.runtime.get_unix_time() - start_time),
                         deadline - kCatalogPollInterval);
    return selection->late_sites.empty();
  };
  const auto plan_pin = [&](const CatalogState& state) {
    check_series_order(state, record);
    if (!select_rows(state)) return proto::CatalogEntry();
    proto::CatalogEntry entry = plan_job_pin(state, job.job_id, parameters.dataset(), selection->record.versions(),
                                             leader.runtime.get_unix_time().count());
    for (proto::JobChange& change : *entry.mutable_job_changes()) change.set_series(record.series());
    on_selection(state, selection->record.versions());
    return entry;
  };
  while (true) {
    // A job that waits for a late site costs no round.
    if (const bool is_ready = select_rows(*leader.catalog.read_state()); is_ready) {
      wait_for_catalog(leader, job, record, [&] { leader.catalog.commit_entry(plan_pin); });
    }
    if (selection->late_sites.empty()) break;
    wait_for_nodes(leader, job, record, selection->late_sites, kCatalogPollInterval);
  }
  const proto::JobRecord& pinned = selection->record;
  const bool can_reuse_rows = parameters.kind() == proto::JOB_KIND_CLUSTER && !record.has_original();
  const std::string plan_source_job_id =
      can_reuse_rows ? choose_plan_source(leader, job, record) : record.plan_source_job_id();
  const std::uint64_t pin_index = can_reuse_rows ? leader.catalog.read_state()->get_index() : 0;
  leader.lifecycle.update_active_job(job, [&](proto::JobRecord& stored) {
    stored.set_pin_index(pin_index);
    stored.set_plan_source_job_id(plan_source_job_id);
    *stored.mutable_versions() = pinned.versions();
    *stored.mutable_schema() = pinned.schema();
    stored.set_first_partition(pinned.first_partition());
    stored.set_last_partition(pinned.last_partition());
  });
}

// The holders to ask about one selection.
struct HolderCalls {
  proto::VersionList versions;
  std::vector<proto::HolderProbe> probes;
  RegionProbes idle_holders;
};

HolderCalls plan_holder_calls(const ClusterConfig& config, const CatalogState& state, const proto::JobRecord& record,
                              const proto::VersionList& versions) {
  HolderCalls calls{versions};
  if (record.has_fixed_versions()) return calls;
  const DatasetCatalog& catalog = state.get_dataset(record.specification().parameters().dataset());
  calls.probes = list_holder_probes(config, catalog, versions);
  calls.idle_holders = list_idle_holders(config, catalog, record, versions, calls.probes);
  return calls;
}

// Commits the job's pin, and returns the holders' replies and the holders that remain to be asked. The calls change
// nothing at the holders, so they share the commit's round trip. They are repeated if a later attempt to commit selects
// other versions.
std::pair<proto::VersionList, RegionProbes> pin_partitions(const LeaderContext& leader, ActiveJob& job,
                                                           const proto::JobRecord& record) {
  const auto call_holders = [&](const HolderCalls& calls) {
    check_memory(compute_job_size(record.specification(), calls.versions), leader.config.limits);
    return std::pair(job.get_runner()->pin_versions(calls.versions, calls.probes), calls.idle_holders);
  };
  HolderCalls first_calls;
  std::optional<HolderCalls> later_calls;
  std::pair<proto::VersionList, RegionProbes> outcome;
  std::stop_source first_stop_source;
  std::shared_future<void> first_task;
  const auto cancel_first_task = [&] {
    first_stop_source.request_stop();
    if (first_task.valid()) first_task.wait();
  };
  const boost::scope::scope_exit join_task(cancel_first_task);
  commit_pin(leader, job, record, [&](const CatalogState& state, const proto::VersionList& versions) {
    if (!first_task.valid()) {
      first_calls = plan_holder_calls(leader.config, state, record, versions);
      first_task = leader.runtime.start_task([&] {
        const TaskScope scope({.stop_token = first_stop_source.get_token()});
        outcome = call_holders(first_calls);
      });
    } else if (later_calls || versions.SerializeAsString() != first_calls.versions.SerializeAsString()) {
      later_calls = plan_holder_calls(leader.config, state, record, versions);
    }
  });
  if (later_calls) {
    cancel_first_task();
    return call_holders(*later_calls);
  }
  first_task.get();
  return outcome;
}

void clear_pin(const LeaderContext& leader, const proto::JobRecord& record) {
  proto::VersionList versions;
  for (const proto::Region& region : record.specification().regions()) {
    for (const std::string& site : region.sites()) versions.add_versions()->set_site(site);
  }
  leader.catalog.commit_entry([&](const CatalogState& state) {
    return plan_job_pin(state, record.specification().job_id(), record.specification().parameters().dataset(), versions,
                        leader.runtime.get_unix_time().count());
  });
}

// Returns true if the log has every watermark in `replies`. Otherwise waits until those holders no longer answer with
// such a watermark, and returns false.
bool check_watermarks(const LeaderContext& leader, ActiveJob& job, const proto::JobRecord& record,
                      proto::VersionList replies, const RegionProbes& idle_holders) {
  bool has_diverged = false;
  for (Milliseconds interval = kCatalogPollInterval;; interval = std::min(2 * interval, kMaxProbeInterval)) {
    replies.MergeFrom(probe_idle_holders(leader, record.specification().parameters().dataset(), idle_holders,
                                         job.stop_source.get_token()));
    std::vector<proto::BlockingNode> nodes;
    std::vector<proto::HolderProbe> probes;
    std::set<std::pair<std::string, std::string>> checked_holders;
    for (const proto::SiteVersion& reply : replies.versions()) {
      const std::string& holder = reply.holders().empty() ? reply.site() : reply.holders(0);
      if (!checked_holders.emplace(reply.site(), holder).second) continue;
      try {
        wait_for_catalog(leader, job, record, [&] { leader.catalog.check_watermark(reply.watermark(), holder); });
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kDataLoss) throw;
        nodes.push_back(make_blocking_node(holder, error.what()));
        probes.emplace_back().set_site(reply.site());
        probes.back().set_holder(holder);
      }
    }
    if (nodes.empty()) return !has_diverged;
    // The pin may lack rows that the operator is about to adopt, so no leader may resume from it.
    if (!has_diverged && !record.has_fixed_versions())
      wait_for_catalog(leader, job, record, [&] { clear_pin(leader, record); });
    has_diverged = true;
    wait_for_nodes(leader, job, record, nodes, interval);
    replies = job.get_runner()->probe_holders(probes);
  }
}

bool is_recluster_job(const proto::JobRecord& record) {
  return record.specification().parameters().kind() == proto::JOB_KIND_RECLUSTER;
}

// Returns the recluster jobs that rely on the pin of `job_id`, or on the pin that it has taken over.
std::vector<proto::JobRecord> list_recluster_jobs(JobLifecycle& lifecycle, const std::string& job_id) {
  std::vector<std::string> job_ids;
  if (const auto index = lifecycle.lock_partial_job_index(); const JobSummary* source = index->find_job(job_id)) {
    for (const JobSummary* job : index->list_jobs()) {
      const std::string& pin_job_id = job->sample_pin_job_id;
      if (job != source && !job->is_deleted && !pin_job_id.empty() && pin_job_id != job->job_id &&
          pin_job_id == source->sample_pin_job_id) {
        job_ids.push_back(job->job_id);
      }
    }
  }
  return {std::from_range, job_ids | std::views::transform(std::bind_front(&JobLifecycle::get_record, &lifecycle))};
}

// Returns the first pin of a job with fixed versions, or an empty entry if it has one or its partitions are dead. A
// recluster job pins each site without a dead partition, since an assign job may label only some sites.
proto::CatalogEntry plan_source_pin(const CatalogState& state, const proto::JobRecord& record, std::int64_t unix_ms) {
  const proto::JobSpecification& specification = record.specification();
  if (state.find_job(specification.job_id()) != nullptr) return {};
  const std::string& dataset = specification.parameters().dataset();
  try {
    proto::VersionList versions = apply_pin(
        state, is_recluster_job(record) ? get_pin_job_id(record) : record.source_pin_job_id(), record.versions());
    for (proto::SiteVersion& version : *versions.mutable_versions()) {
      if (!is_recluster_job(record) || version.partition_runs().empty()) continue;
      const SiteState& site = *state.find_site(dataset, version.site());
      const auto is_dead = [&](const PartitionState* partition) { return site.is_dead(*partition); };
      if (std::ranges::any_of(site.list_partitions(version.partition_runs()), is_dead)) version.clear_partition_runs();
    }
    const proto::CatalogEntry entry = plan_job_pin(state, specification.job_id(), dataset, versions, unix_ms);
    return is_recluster_job(record) && entry.job_changes(0).pins().empty() ? proto::CatalogEntry() : entry;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    return {};
  }
}

}  // namespace

void wait_for_catalog(const LeaderContext& leader, ActiveJob& job, const proto::JobRecord& record,
                      const std::function<void()>& operation, std::optional<Milliseconds> start_time) {
  while (true) {
    std::string reason;
    try {
      operation();
      job.set_late_nodes({});
      return;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kUnavailable && error.get_code() != ErrorCode::kResourceExhausted) throw;
      reason = error.what();
    }
    wait_for_nodes(leader, job, record, {make_blocking_node("catalog", reason)}, kCatalogPollInterval, start_time);
  }
}

void release_pins(const LeaderContext& leader, const std::vector<std::string>& job_ids, bool is_deletion) {
  leader.lifecycle.run_pin_release(job_ids, [&](const std::vector<proto::JobRecord>& readers) {
    std::map<std::string, std::vector<proto::JobRecord>> recluster_jobs;
    for (const std::string& job_id : job_ids) {
      if (is_deletion) recluster_jobs[job_id] = list_recluster_jobs(leader.lifecycle, job_id);
    }
    leader.catalog.commit_entry([&](const CatalogState& state) {
      proto::CatalogEntry entry;
      for (const proto::JobRecord& reader : readers) {
        if (is_recluster_job(reader)) continue;
        entry.MergeFrom(plan_source_pin(state, reader, leader.runtime.get_unix_time().count()));
      }
      for (const auto& [job_id, records] : recluster_jobs) {
        const JobPin* pin = state.find_job(job_id);
        if (pin == nullptr || pin->is_released) continue;
        for (const proto::JobRecord& record : records)
          entry.MergeFrom(plan_source_pin(state, record, pin->pin_unix_ms));
      }
      for (const std::string& job_id : job_ids)
        entry.MergeFrom(is_deletion ? plan_job_deletion(state, job_id) : plan_job_release(state, job_id));
      return entry;
    });
  });
}

std::vector<proto::SiteHolders> find_late_holders(const LeaderContext& leader, ActiveJob& job,
                                                  const std::vector<std::string>& sites) {
  auto lock = leader.lifecycle.lock_active_jobs();
  const std::string dataset = job.record.specification().parameters().dataset();
  proto::VersionList stored;
  for (const proto::SiteVersion& version : job.record.versions().versions()) {
    if (std::ranges::contains(sites, version.site())) *stored.add_versions() = version;
  }
  lock.unlock();
  const proto::VersionList current =
      select_holders(leader.config, leader.catalog.read_state()->get_dataset(dataset), stored).versions;
  std::vector<proto::SiteHolders> late_holders;
  for (const auto& [before, after] : std::views::zip(stored.versions(), current.versions())) {
    proto::SiteHolders added;
    added.set_site(after.site());
    for (const std::string& holder : after.holders()) {
      if (!std::ranges::contains(before.holders(), holder)) added.add_holders(holder);
    }
    if (!added.holders().empty()) late_holders.push_back(std::move(added));
  }
  return late_holders;
}

void add_pin_bytes(const LeaderContext& leader, const std::string& job_id, proto::JobProgress& progress) {
  auto state = leader.catalog.read_state();
  const JobPin* pin = state->find_job(job_id);
  if (pin == nullptr || pin->selections.empty()) return;
  const std::uint64_t index = pin->selections.front().index;
  state.unlock();
  for (proto::LinkBytes& added : leader.list_entry_links(index)) {
    added.set_step("pin");
    const std::uint64_t size_bytes = added.downstream_bytes() + added.upstream_bytes();
    proto::ByteTotals& totals = *progress.mutable_bytes();
    totals.set_total(totals.total() + size_bytes);
    if (added.is_cross_region()) totals.set_cross_region(totals.cross_region() + size_bytes);
    const auto link = std::ranges::find_if(*progress.mutable_links(), [&](const proto::LinkBytes& other) {
      return other.step() == added.step() && other.region() == added.region() && !other.is_site_link() &&
             other.is_cross_region() == added.is_cross_region();
    });
    if (link == progress.mutable_links()->end()) {
      *progress.add_links() = std::move(added);
    } else {
      link->set_downstream_bytes(link->downstream_bytes() + added.downstream_bytes());
      link->set_upstream_bytes(link->upstream_bytes() + added.upstream_bytes());
    }
  }
}

void pin_job(const LeaderContext& leader, ActiveJob& job, const proto::JobRecord& record) {
  while (!is_recluster_job(record)) {
    const auto [replies, idle_holders] = pin_partitions(leader, job, record);
    if (check_watermarks(leader, job, record, replies, idle_holders)) break;
  }
  leader.lifecycle.update_active_job(job, [&](proto::JobRecord& stored) {
    if (stored.state() == proto::JOB_STATE_PINNING) stored.set_state(proto::JOB_STATE_QUEUED);
  });
}

}  // namespace coreset
