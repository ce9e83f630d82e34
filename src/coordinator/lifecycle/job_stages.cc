#include "coordinator/lifecycle/job_stages.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "algorithm/plan/algorithm_version.h"
#include "catalog/commands/catalog_plans.h"
#include "coordinator/admission/job_admission.h"
#include "coordinator/admission/pinned_versions.h"
#include "coordinator/admission/site_location.h"
#include "coordinator/lifecycle/active_job.h"
#include "coordinator/lifecycle/cache_notifier.h"
#include "coordinator/lifecycle/job_pinning.h"
#include "coordinator/lifecycle/job_sources.h"

namespace coreset {
namespace {

constexpr Milliseconds kMemoryPollInterval{100};
// After this time a node has freed a job's memory by itself. A release that removes labels continues until the
// node answers or leaves the configuration, but less often, since it crosses the metered links.
constexpr Milliseconds kReleaseTimeout = std::chrono::days(1);
constexpr Milliseconds kOverdueReleaseDelay = std::chrono::hours(1);

// A job computes anew what it cannot read from the source of its plan, which changes its digest.
void check_rerun_digest(const proto::JobRecord& record, const JobSources& sources, const proto::JobResult& result) {
  const proto::OriginalJob& original = record.original();
  if (!record.has_original() || original.algorithm_version() != kAlgorithmVersion ||
      original.digest() == result.digest())
    return;
  try {
    if (const SourceJob* source = sources.plan_source) {
      for (const std::string& key : source->result.blob_keys()) load_required_blob(source->coreset_blobs, key);
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
    throw Error(ErrorCode::kDataLoss, "cannot rerun job_id={}: it inherited from job_id={}, which is damaged: {}",
                original.job_id(), record.plan_source_job_id(), error.what());
  }
  throw Error(ErrorCode::kInternal, "the rerun of job_id={} gave digest={}, expected {} (algorithm_version={})",
              original.job_id(), result.digest(), original.digest(), kAlgorithmVersion);
}

// The leader that stored `specification` may have been in another region than this one, and have known other relays.
proto::JobSpecification update_routes(proto::JobSpecification specification, const ClusterConfig& config) {
  for (proto::Region& region : *specification.mutable_regions()) {
    const auto configured = std::ranges::find(config.regions, region.name(), &RegionConfig::name);
    region.set_is_local(configured != config.regions.end() && configured->is_local);
    if (configured == config.regions.end() || configured->relays.empty()) continue;
    region.clear_relays();
    for (const NodeConfig& relay : configured->relays) region.add_relays(relay.name);
  }
  return specification;
}

// A result depends on the regions, so a job cannot follow a site whose rows it may need.
void check_sites_unmoved(const proto::JobRecord& record, const SiteRegions& sites) {
  if (record.specification().parameters().kind() == proto::JOB_KIND_RECLUSTER) return;
  const auto versions = index_versions(record.versions());
  for (const proto::Region& region : record.specification().regions()) {
    for (const std::string& site : region.sites()) {
      if (!sites.contains(site) || (versions.contains(site) && versions.at(site)->row_count() == 0)) continue;
      check_argument(sites.at(site)->name == region.name(),
                     "site={} has moved from region={} to region={} since the job was submitted; submit it again", site,
                     region.name(), sites.at(site)->name);
    }
  }
}

// Admits the job again, with the true row count of each region that has rows. Waits while other jobs' reservoirs fill
// the relays. Throws kResourceExhausted if the job alone exceeds the limit.
void reserve_reservoirs(const LeaderContext& leader, ActiveJob& job, std::span<const double> row_counts) {
  auto jobs = leader.lifecycle.lock_active_jobs();
  const proto::JobRecord& record = job.record;
  JobSize size = compute_job_size(record);
  const auto planned_row_count =
      static_cast<double>(std::min(size.shape.row_count, JobPlan(size.shape).reservoir_row_count));
  for (auto row_count = row_counts.begin(); double& share : size.region_shares) {
    if (share > 0) share = *row_count++ / planned_row_count;
  }
  size = compute_job_size(record.specification(), record.versions(), size.region_shares);
  check_memory(size, leader.config.limits);
  size.memory.relay_bytes = std::min(size.memory.relay_bytes, leader.config.limits.relay_memory_bytes);
  // Only jobs that have their memory count, so no two jobs wait for each other. The relays have freed the reservoirs of
  // a plan that this job has abandoned.
  job.region_shares.clear();
  const auto count_reserved_bytes = [&] {
    std::uint64_t size_bytes = 0;
    for (const auto& [job_id, other] : *jobs) {
      if (other.get() != &job && other->is_admitted && !other->region_shares.empty())
        size_bytes += other->memory.relay_bytes;
    }
    return size_bytes;
  };
  while (count_reserved_bytes() + size.memory.relay_bytes > leader.config.limits.relay_memory_bytes) {
    jobs.unlock();
    leader.runtime.sleep_for(kMemoryPollInterval, job.stop_source.get_token());
    if (job.stop_source.stop_requested()) {
      throw Error(ErrorCode::kCancelled, "job_id={} stopped while it waited for relay memory", job.job_id);
    }
    jobs.lock();
  }
  job.memory = size.memory;
  job.region_shares = size.region_shares;
}

// Waits for the catalog's quorum for at most the job's site_timeout_seconds.
void commit_series_result(const LeaderContext& leader, ActiveJob& job, const proto::JobRecord& record) {
  const auto plan_result = [&](const CatalogState& state) {
    proto::CatalogEntry entry = plan_job_result(state, job.job_id);
    if (!entry.job_changes().empty()) job.has_first_result = true;
    return entry;
  };
  wait_for_catalog(
      leader, job, record, [&] { leader.catalog.commit_entry(plan_result); }, leader.runtime.get_unix_time());
}

void compute_job(const LeaderContext& leader, ActiveJob& job, const proto::JobRecord& record) {
  check_memory(compute_job_size(record.specification(), record.versions()), leader.config.limits);
  if (record.state() == proto::JOB_STATE_QUEUED) {
    const proto::JobRecord started = leader.lifecycle.update_active_job(job, [&](proto::JobRecord& stored) {
      stored.set_state(proto::JOB_STATE_RUNNING);
      stored.set_start_unix_ms(leader.runtime.get_unix_time().count());
    });
    if (is_final_state(started.state())) return;
  }
  const LoadedSources sources(leader.store, leader.runtime, job.context, record, job.stop_source.get_token());
  proto::JobResult result = job.get_runner()->compute_result(record.versions(), sources.get_sources());
  if (!record.specification().parameters().initial_centers_digest().empty()) result.add_blob_keys(kInitialCentersKey);
  check_rerun_digest(record, sources.get_sources(), result);
  if (!record.series().empty()) commit_series_result(leader, job, record);
  proto::JobProgress progress = job.get_progress();
  // A recluster job's pin is part of the entry that deleted its source.
  if (record.specification().parameters().kind() != proto::JOB_KIND_RECLUSTER)
    add_pin_bytes(leader, job.job_id, progress);
  progress.clear_blocking_nodes();
  progress.set_completed_fraction(1);
  leader.lifecycle.update_active_job(job, [&](proto::JobRecord& stored) {
    leader.lifecycle.set_final_state(stored, proto::JOB_STATE_DONE, progress);
    *stored.mutable_result() = result;
    stored.mutable_region_shares()->Assign(job.region_shares.begin(), job.region_shares.end());
  });
}

void fail_job(const LeaderContext& leader, ActiveJob& job, const Error& error) {
  // A cancelled job already has its final state, and a stopped life cycle leaves the job to the next leader.
  if (job.stop_source.stop_requested()) return;
  try {
    leader.lifecycle.fail_job(job, error);
  } catch (const std::exception&) {
    // The record itself is damaged or missing, so this leader's view of the store cannot be trusted.
    if (!job.stop_source.stop_requested()) leader.lifecycle.stop();
    throw;
  }
}

// A purge spares a running job that has only inherited from its rows, so the anchors go once that ends without a
// result.
void delete_purged_anchors(const LeaderContext& leader, const proto::JobRecord& record) {
  if (record.state() == proto::JOB_STATE_DONE || record.plan_source_job_id().empty()) return;
  const std::string& job_id = record.specification().job_id();
  auto job_index = leader.lifecycle.lock_partial_job_index();
  if (!has_purged_lineage(*leader.catalog.read_state(), *job_index, job_id)) return;
  job_index.unlock();
  const auto is_this_job = [&](const std::string& other_job_id) { return other_job_id == job_id; };
  if (!leader.store.delete_cached_blobs(record.specification().parameters().dataset(), is_this_job).empty())
    throw Error(ErrorCode::kUnavailable, "a backup locks the job's cached rows");
}

void release_job(const LeaderContext& leader, ActiveJob& job, const proto::JobRecord& record) {
  bool has_checkpoints = false;
  try {
    leader.store.delete_checkpoints(job.job_id);
    delete_purged_anchors(leader, record);
  } catch (const Error& error) {
    // A backup locks the job's table for as long as it runs, while the next job needs the nodes' memory.
    if (error.get_code() != ErrorCode::kUnavailable || record.has_purge_unix_ms()) throw;
    spdlog::warn("cannot yet delete the checkpoints of job_id={}: {}", job.job_id, error.what());
    has_checkpoints = true;
  }
  const bool is_purged = record.has_purge_unix_ms();
  const std::vector<proto::Region> nodes = locate_job_nodes(
      leader.config, leader.catalog.read_state()->get_dataset(record.specification().parameters().dataset()),
      record.specification());
  const bool should_remove_files = record.state() != proto::JOB_STATE_DONE || is_purged;
  const bool is_confirmed =
      record.specification().parameters().kind() == proto::JOB_KIND_RECLUSTER ||
      job.get_runner()->release_nodes(nodes, should_remove_files, compute_cache_retention(leader));
  // This also releases a pin that has yet to commit. A done job keeps its pin for the retention period, for reruns.
  leader.lifecycle.commit_job_end(record);
  if (has_checkpoints) return;
  const Milliseconds start_unix_time(is_purged ? record.purge_unix_ms() : record.finish_unix_ms());
  if (!is_confirmed && leader.runtime.get_unix_time() - start_unix_time <= kReleaseTimeout) return;
  if (!is_confirmed && should_remove_files) {
    const auto lock = leader.lifecycle.lock_active_jobs();
    job.release_delay = kOverdueReleaseDelay;
    return;
  }
  leader.lifecycle.update_job(job.job_id, [&](proto::JobRecord& stored) {
    // A purge during this release needs a release of its own.
    stored.set_is_released(stored.has_purge_unix_ms() == is_purged);
    if (is_purged) stored.mutable_specification()->clear_regions();
  });
}

}  // namespace

void run_stage(const LeaderContext& leader, ActiveJob& job, const proto::JobRecord& record) {
  const auto create_runner = [&] {
    if (job.get_runner()) return;
    job.set_runner(std::make_shared<JobRunner>(
        update_routes(record.specification(), leader.config),
        JobDependencies{.transport = leader.transport,
                        .runtime = leader.runtime,
                        .context = job.context,
                        .epoch = leader.store.get_epoch(),
                        .stop_token = job.stop_source.get_token(),
                        .reserve_reservoirs = std::bind_front(reserve_reservoirs, std::cref(leader), std::ref(job)),
                        .max_message_row_count = leader.config.limits.max_message_row_count,
                        .submit_unix_time = Milliseconds(record.submit_unix_ms()),
                        .find_late_holders = std::bind_front(find_late_holders, std::cref(leader), std::ref(job)),
                        .list_partitions = [&leader, dataset = record.specification().parameters().dataset()](
                                               const proto::SiteVersion& version) {
                          return describe_partitions(leader.catalog.read_state()->get_dataset(dataset), version);
                        }}));
  };
  if (is_final_state(record.state())) {
    create_runner();
    release_job(leader, job, record);
    return;
  }
  try {
    // Checkpoints and cached state on the nodes are meaningful only to the algorithm that wrote them.
    check_argument(record.specification().algorithm_version() == kAlgorithmVersion,
                   "the job was submitted under algorithm_version={}, but the coordinator now runs {}; submit it again",
                   record.specification().algorithm_version(), kAlgorithmVersion);
    create_runner();
    const std::string& dataset = record.specification().parameters().dataset();
    check_sites_unmoved(record, locate_sites(leader.config, leader.catalog.read_state()->get_dataset(dataset)));
    if (record.state() == proto::JOB_STATE_PINNING) {
      pin_job(leader, job, record);
    } else {
      compute_job(leader, job, record);
    }
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kFenced) throw;
    fail_job(leader, job, error);
  } catch (const std::bad_alloc&) {
    fail_job(leader, job, Error(ErrorCode::kResourceExhausted, "the coordinator ran out of memory"));
  } catch (const std::exception& error) {
    fail_job(leader, job, Error(ErrorCode::kInternal, "{}", error.what()));
  }
}

}  // namespace coreset
