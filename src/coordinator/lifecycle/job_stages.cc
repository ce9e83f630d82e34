// The stages through which JobLifecycle::advance_job moves a job.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog/commands/catalog_plans.h"
#include "coordinator/lifecycle/active_job.h"
#include "coordinator/lifecycle/job_admission.h"
#include "coordinator/lifecycle/job_lifecycle.h"
#include "coordinator/lifecycle/job_sources.h"
#include "coordinator/lifecycle/pinned_versions.h"
#include "coordinator/lifecycle/site_location.h"

namespace coreset {
namespace {

constexpr Milliseconds kMemoryPollInterval{100};
constexpr Milliseconds kMaxReleaseDelay = std::chrono::minutes(1);
// After this time a node has freed a job's memory by itself. A release that removes labels continues until the
// node answers or leaves the configuration, but less often, since it crosses the metered links.
constexpr Milliseconds kReleaseTimeout = std::chrono::days(1);
constexpr Milliseconds kOverdueReleaseDelay = std::chrono::hours(1);

proto::JobState select_final_state(ErrorCode code) {
  switch (code) {
    case ErrorCode::kDeadlineExceeded:
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kNotFound:
    case ErrorCode::kResourceExhausted:
    case ErrorCode::kUnavailable:
      return proto::JOB_STATE_REFUSED;
    default:
      return proto::JOB_STATE_FAILED;
  }
}

void check_rerun_digest(const proto::JobRecord& record, const proto::JobResult& result) {
  const proto::OriginalJob& original = record.original();
  if (record.has_original() && original.algorithm_version() == kAlgorithmVersion &&
      original.digest() != result.digest()) {
    throw Error(ErrorCode::kInternal, "the rerun of job_id={} gave digest={}, expected {} (algorithm_version={})",
                original.job_id(), result.digest(), original.digest(), kAlgorithmVersion);
  }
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

}  // namespace

bool JobLifecycle::advance_job(const std::string& job_id) {
  std::unique_lock lock(mutex_);
  if (!std::ranges::contains(list_ready_jobs_locked(), job_id)) return false;
  const std::shared_ptr<ActiveJob> job = jobs_.at(job_id);
  const proto::JobRecord record = job->record;
  job->is_advancing = true;
  job->is_admitted |= record.state() == proto::JOB_STATE_QUEUED || record.state() == proto::JOB_STATE_RUNNING;
  lock.unlock();

  try {
    run_stage(*job, record);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kFenced) stop();
    spdlog::warn("job_id={} was interrupted: {}", job_id, error.what());
  } catch (const std::exception& error) {
    spdlog::error("job_id={} was interrupted: {}", job_id, error.what());
  }

  const bool was_release = is_final_state(record.state());
  if (was_release) job->set_runner(nullptr);
  lock.lock();
  job->is_advancing = false;
  if (was_release) {
    job->is_admitted = false;
    job->next_release_time = runtime_.get_monotonic_time() + job->release_delay;
    job->release_delay = std::min(2 * job->release_delay, kMaxReleaseDelay);
  }
  lock.unlock();
  on_change_();
  return true;
}

void JobLifecycle::run_stage(ActiveJob& job, const proto::JobRecord& record) {
  const auto create_runner = [&] {
    if (job.get_runner()) return;
    job.set_runner(std::make_shared<JobRunner>(
        update_routes(record.specification(), config_),
        JobDependencies{.transport = transport_,
                        .runtime = runtime_,
                        .context = job.context,
                        .epoch = store_.get_epoch(),
                        .stop_token = job.stop_source.get_token(),
                        .reserve_reservoirs = std::bind_front(&JobLifecycle::reserve_reservoirs, this, std::ref(job)),
                        .max_message_row_count = config_.limits.max_message_row_count,
                        .submit_unix_time = Milliseconds(record.submit_unix_ms()),
                        .find_late_holders = std::bind_front(&JobLifecycle::find_late_holders, this, std::ref(job)),
                        .list_partitions = [this, dataset = record.specification().parameters().dataset()](
                                               const proto::SiteVersion& version) {
                          return describe_partitions(catalog_.read_state()->get_dataset(dataset), version);
                        }}));
  };
  if (is_final_state(record.state())) {
    create_runner();
    release_job(job, record);
    return;
  }
  try {
    // Checkpoints and cached state on the nodes are meaningful only to the algorithm that wrote them.
    check_argument(record.specification().algorithm_version() == kAlgorithmVersion,
                   "the job was submitted under algorithm_version={}, but the coordinator now runs {}; submit it again",
                   record.specification().algorithm_version(), kAlgorithmVersion);
    create_runner();
    const std::string& dataset = record.specification().parameters().dataset();
    check_sites_unmoved(record, locate_sites(config_, catalog_.read_state()->get_dataset(dataset)));
    if (record.state() == proto::JOB_STATE_PINNING) {
      pin_job(job, record);
    } else {
      compute_job(job, record);
    }
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kFenced) throw;
    fail_job(job, error);
  } catch (const std::bad_alloc&) {
    fail_job(job, Error(ErrorCode::kResourceExhausted, "the coordinator ran out of memory"));
  } catch (const std::exception& error) {
    fail_job(job, Error(ErrorCode::kInternal, "{}", error.what()));
  }
}

proto::JobRecord JobLifecycle::update_active_job(ActiveJob& job, const RecordUpdate& modify) {
  proto::JobRecord record;
  job.context.retry_operation([&] {
    record = update_job(job.job_id, [&](proto::JobRecord& stored) {
      if (!is_final_state(stored.state())) modify(stored);
    });
  });
  return record;
}

void JobLifecycle::compute_job(ActiveJob& job, const proto::JobRecord& record) {
  check_memory(compute_job_size(record.specification(), record.versions()), config_.limits);
  if (record.state() == proto::JOB_STATE_QUEUED) {
    const proto::JobRecord started = update_active_job(job, [&](proto::JobRecord& stored) {
      stored.set_state(proto::JOB_STATE_RUNNING);
      stored.set_start_unix_ms(runtime_.get_unix_time().count());
    });
    if (is_final_state(started.state())) return;
  }
  const LoadedSources sources(store_, runtime_, job.context, record, job.stop_source.get_token());
  proto::JobResult result = job.get_runner()->compute_result(record.versions(), sources.get_sources());
  if (!record.specification().parameters().initial_centers_digest().empty()) result.add_blob_keys(kInitialCentersKey);
  check_rerun_digest(record, result);
  proto::JobProgress progress = job.get_progress();
  add_pin_bytes(job.job_id, progress);
  progress.clear_blocking_nodes();
  progress.set_completed_fraction(1);
  update_active_job(job, [&](proto::JobRecord& stored) {
    set_final_state(stored, proto::JOB_STATE_DONE, progress);
    *stored.mutable_result() = result;
    stored.mutable_region_shares()->Assign(job.region_shares.begin(), job.region_shares.end());
  });
}

void JobLifecycle::reserve_reservoirs(ActiveJob& job, std::span<const double> row_counts) {
  std::unique_lock lock(mutex_);
  const proto::JobRecord& record = job.record;
  JobSize size = compute_job_size(record);
  const auto planned_row_count =
      static_cast<double>(std::min(size.shape.row_count, JobPlan(size.shape).reservoir_row_count));
  for (auto row_count = row_counts.begin(); double& share : size.region_shares) {
    if (share > 0) share = *row_count++ / planned_row_count;
  }
  size = compute_job_size(record.specification(), record.versions(), size.region_shares);
  check_memory(size, config_.limits);
  // Only jobs that have their memory count, so no two jobs wait for each other.
  const auto count_reserved_bytes = [&] {
    std::uint64_t size_bytes = 0;
    for (const auto& [job_id, other] : jobs_) {
      if (other.get() != &job && other->is_admitted && !other->region_shares.empty())
        size_bytes += other->memory.relay_bytes;
    }
    return size_bytes;
  };
  while (count_reserved_bytes() + size.memory.relay_bytes > config_.limits.relay_memory_bytes) {
    lock.unlock();
    runtime_.sleep_for(kMemoryPollInterval, job.stop_source.get_token());
    if (job.stop_source.stop_requested()) {
      throw Error(ErrorCode::kCancelled, "job_id={} stopped while it waited for relay memory", job.job_id);
    }
    lock.lock();
  }
  job.memory = size.memory;
  job.region_shares = size.region_shares;
}

void JobLifecycle::set_error(proto::JobRecord& record, const Error& error, const proto::JobProgress& progress) {
  set_final_state(record, select_final_state(error.get_code()), progress);
  record.set_error_code(std::to_underlying(error.get_code()));
  record.set_error_message(error.what());
}

void JobLifecycle::fail_job(ActiveJob& job, const Error& error) {
  // A cancelled job already has its final state, and a stopped life cycle leaves the job to the next leader.
  if (job.stop_source.stop_requested()) return;
  const proto::JobProgress progress = job.get_progress();
  try {
    update_active_job(job, [&](proto::JobRecord& stored) { set_error(stored, error, progress); });
  } catch (const std::exception&) {
    // The record itself is damaged or missing, so this leader's view of the store cannot be trusted.
    if (!job.stop_source.stop_requested()) stop();
    throw;
  }
}

void JobLifecycle::release_job(ActiveJob& job, const proto::JobRecord& record) {
  bool has_checkpoints = false;
  try {
    store_.delete_checkpoints(job.job_id);
  } catch (const Error& error) {
    // A backup locks the job's table for as long as it runs, while the next job needs the nodes' memory.
    if (error.get_code() != ErrorCode::kUnavailable || record.has_purge_unix_ms()) throw;
    spdlog::warn("cannot yet delete the checkpoints of job_id={}: {}", job.job_id, error.what());
    has_checkpoints = true;
  }
  const bool is_purged = record.has_purge_unix_ms();
  const std::vector<proto::Region> nodes =
      locate_job_nodes(config_, catalog_.read_state()->get_dataset(record.specification().parameters().dataset()),
                       record.specification());
  const bool should_remove_files = record.state() != proto::JOB_STATE_DONE || is_purged;
  const bool is_confirmed = record.specification().parameters().kind() == proto::JOB_KIND_RECLUSTER ||
                            job.get_runner()->release_nodes(nodes, should_remove_files, compute_cache_retention());
  // A done job keeps its pin for the retention period, so that it can be rerun.
  const auto plan_release = [&](const CatalogState& state) { return plan_job_release(state, job.job_id); };
  if (should_remove_files && !plan_release(*catalog_.read_state()).job_changes().empty()) {
    catalog_.commit_entry(plan_release);
  }
  if (has_checkpoints) return;
  const Milliseconds start_unix_time(is_purged ? record.purge_unix_ms() : record.finish_unix_ms());
  if (!is_confirmed && runtime_.get_unix_time() - start_unix_time <= kReleaseTimeout) return;
  if (!is_confirmed && should_remove_files) {
    const std::scoped_lock lock(mutex_);
    job.release_delay = kOverdueReleaseDelay;
    return;
  }
  update_job(job.job_id, [&](proto::JobRecord& stored) {
    // A purge during this release needs a release of its own.
    stored.set_is_released(stored.has_purge_unix_ms() == is_purged);
    if (is_purged) stored.mutable_specification()->clear_regions();
  });
}

}  // namespace coreset
