// JobLifecycle's operations on stored jobs, its cache of the job store, and its queue. job_stages.cc holds the stages.
#include "coordinator/lifecycle/job_lifecycle.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope/scope_fail.hpp>
#include <limits>

#include "base/hash.h"
#include "catalog/commands/catalog_plans.h"
#include "catalog/state/catalog_queries.h"
#include "coordinator/api/api_json.h"
#include "coordinator/lifecycle/active_job.h"
#include "coordinator/lifecycle/job_admission.h"
#include "coordinator/lifecycle/job_dependents.h"
#include "coordinator/lifecycle/plan_lineage.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

// Bounds the threads that wait for unreachable nodes on behalf of jobs that have ended.
constexpr std::size_t kMaxConcurrentReleases = 8;

void lower_time(Guarded<Milliseconds>& guarded_time, Milliseconds limit) {
  const auto time = guarded_time.lock();
  *time = std::min(*time, limit);
}

// The jobs that count against the limits.
struct ResourceUsage {
  std::size_t job_count = 0;
  MemoryEstimate memory;

  void add_job(const MemoryEstimate& job_memory) {
    ++job_count;
    memory.relay_bytes += job_memory.relay_bytes;
    memory.coordinator_bytes += job_memory.coordinator_bytes;
  }

  // A single job always passes, and is refused when it starts if the limits have been lowered since its submission.
  [[nodiscard]] bool is_within_limits(const ClusterLimits& limits) const {
    return job_count == 1 ||
           (job_count <= limits.max_concurrent_jobs && memory.relay_bytes <= limits.relay_memory_bytes &&
            memory.coordinator_bytes <= limits.coordinator_memory_bytes);
  }
};

// Throws kNotFound unless the catalog keeps the partitions of an unfinished job that has selected them.
void check_pin_live(const CatalogState& state, const proto::JobRecord& record) {
  if (record.specification().parameters().kind() == proto::JOB_KIND_RECLUSTER) return;
  const JobPin* pin = state.find_job(record.specification().job_id());
  if (pin == nullptr && record.state() == proto::JOB_STATE_PINNING) return;
  if (pin == nullptr || pin->is_released) {
    throw Error(ErrorCode::kNotFound,
                "the catalog does not keep the job's partitions, since the job had ended before a restore, or its pin "
                "was lost; submit a new job");
  }
  for (const JobPin::Selection& selection : pin->selections) {
    check_partitions_live(*selection.site, selection.site->list_partitions(*selection.runs));
  }
}

}  // namespace

JobLifecycle::JobLifecycle(const ClusterConfig& config, JobStore& store, CatalogLeader& catalog, Transport& transport,
                           Runtime& runtime, std::function<void()> on_change, EntryLinkSource list_entry_links)
    : config_(config),
      store_(store),
      catalog_(catalog),
      transport_(transport),
      runtime_(runtime),
      on_change_(std::move(on_change)),
      list_entry_links_(std::move(list_entry_links)),
      cache_notifier_(config, catalog, transport, runtime, [this] { return compute_cache_retention(); }) {}

JobLifecycle::~JobLifecycle() = default;

void JobLifecycle::load_jobs() {
  if (!needs_reload_) return;
  const std::scoped_lock lock(write_mutex_);
  load_jobs_locked();
}

void JobLifecycle::load_jobs_locked() {
  if (!needs_reload_) return;
  for (const proto::JobRecord& record : store_.list_unreleased_jobs()) cache_record(record);
  for (const std::string& job_id : uncertain_job_ids_) {
    const proto::JobRecord record = store_.get_job(job_id);
    job_index_.lock()->update_job(record);
  }
  uncertain_job_ids_.clear();
  needs_reload_ = false;
}

proto::JobRecord JobLifecycle::write_record(const std::function<proto::JobRecord()>& write) {
  try {
    proto::JobRecord record = write();
    cache_record(record);
    return record;
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kFenced) stop();
    needs_reload_ = true;
    throw;
  }
}

void JobLifecycle::cache_record(const proto::JobRecord& record) {
  const std::string& job_id = record.specification().job_id();
  const MemoryEstimate memory = compute_job_size(record).memory;
  job_index_.lock()->update_job(record);
  std::shared_ptr<ActiveJob> job;
  {
    const std::scoped_lock lock(mutex_);
    auto [entry, is_new] = jobs_.try_emplace(job_id);
    if (is_new) entry->second = std::make_shared<ActiveJob>(store_, runtime_, record.specification());
    job = entry->second;
    if (!is_new && job->record.state() != record.state()) {
      spdlog::info("job_id={} state={} {}", job_id, get_state_name(record.state()), record.error_message());
      if (is_final_state(record.state())) {
        ++statistics_.finished_job_counts[record.state()];
        statistics_.finished_total_bytes += record.progress().bytes().total();
        statistics_.finished_cross_region_bytes += record.progress().bytes().cross_region();
        statistics_.finished_job_seconds += compute_job_seconds(record);
      }
      if (record.state() > proto::JOB_STATE_DONE && !record.specification().parameters().source_job_id().empty()) {
        needs_purge_ = true;
      }
      if (record.state() == proto::JOB_STATE_DONE) {
        job->next_release_time = runtime_.get_monotonic_time() + kDoneReleaseDelay;
      }
    }
    job->record = record;
    if (job->region_shares.empty()) job->memory = memory;
    if (record.is_released()) jobs_.erase(entry);
  }
  lower_time(next_expiry_time_, compute_expiry_time(record));
  if (is_final_state(record.state())) job->stop_source.request_stop();
  on_change_();
}

proto::JobRecord JobLifecycle::update_job(const std::string& job_id, const RecordUpdate& modify) {
  const std::scoped_lock lock(write_mutex_);
  try {
    return write_record([&] { return store_.update_job(job_id, modify); });
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) uncertain_job_ids_.insert(job_id);
    throw;
  }
}

void JobLifecycle::set_final_state(proto::JobRecord& record, proto::JobState state,
                                   const proto::JobProgress& progress) {
  record.set_state(state);
  record.set_finish_unix_ms(runtime_.get_unix_time().count());
  *record.mutable_progress() = progress;
  // A reason may quote a path, and a stored message does not parse unless its strings are UTF-8.
  for (proto::BlockingNode& node : *record.mutable_progress()->mutable_blocking_nodes()) {
    node.set_reason(escape_name(node.reason()));
  }
}

proto::JobRecord JobLifecycle::cancel_job(const std::string& job_id) {
  proto::JobRecord record = get_job(job_id);
  if (!is_final_state(record.state())) {
    record = update_job(job_id, [&](proto::JobRecord& stored) {
      if (is_final_state(stored.state())) return;
      set_final_state(stored, proto::JOB_STATE_CANCELLED, record.progress());
      stored.set_error_code(std::to_underlying(ErrorCode::kCancelled));
      stored.set_error_message("cancelled by a client");
    });
  }
  if (record.state() != proto::JOB_STATE_CANCELLED) {
    throw Error(ErrorCode::kConflict, "cannot cancel job_id={}: state={} is final", job_id,
                get_state_name(record.state()));
  }
  return record;
}

std::vector<std::string> JobLifecycle::delete_job(const std::string& job_id) {
  if (const proto::JobState state = get_record(job_id).state(); !is_final_state(state)) {
    throw Error(ErrorCode::kConflict, "cannot delete job_id={}: state={}, expected a final state; cancel it first",
                job_id, get_state_name(state));
  }
  catalog_.commit_entry([&](const CatalogState& state) { return plan_job_deletion(state, job_id); });
  const std::scoped_lock lock(deletion_mutex_);
  const boost::scope::scope_fail repeat_purge([&] { needs_purge_ = true; });
  update_job(job_id, [](proto::JobRecord& stored) { stored.set_is_deleted(true); });
  return purge_deleted_jobs_locked()[job_id];
}

void JobLifecycle::delete_expired_jobs() {
  const Milliseconds now = runtime_.get_unix_time();
  if (now < *next_expiry_time_.lock()) return;
  *next_expiry_time_.lock() = Milliseconds::max();
  try {
    std::vector<std::string> job_ids;
    for (const auto index = lock_job_index(); const JobSummary* job : index->list_jobs()) {
      if (now < job->expiry_unix_time) {
        lower_time(next_expiry_time_, job->expiry_unix_time);
      } else {
        job_ids.push_back(job->job_id);
      }
    }
    for (const std::string& job_id : job_ids) delete_job(job_id);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) lower_time(next_expiry_time_, now);
    spdlog::warn("cannot delete expired jobs: {}", error.what());
  }
}

void JobLifecycle::mark_job_deleted(const std::string& job_id) {
  const std::scoped_lock lock(deletion_mutex_);
  if (get_record(job_id).is_deleted()) return;
  needs_purge_ = true;
  update_job(job_id, [&](proto::JobRecord& stored) {
    if (!is_final_state(stored.state())) set_final_state(stored, proto::JOB_STATE_CANCELLED, {});
    stored.set_is_deleted(true);
  });
}

void JobLifecycle::refuse_jobs_with_dead_partitions(const std::string& dataset) {
  const std::scoped_lock lock(write_mutex_);
  load_jobs_locked();
  std::unique_lock jobs_lock(mutex_);
  const auto jobs = jobs_;
  jobs_lock.unlock();
  for (const auto& [job_id, job] : jobs) {
    // Only a holder of write_mutex_ changes a record.
    const proto::JobRecord& record = job->record;
    if (is_final_state(record.state()) || record.specification().parameters().dataset() != dataset) continue;
    try {
      check_pin_live(*catalog_.read_state(), record);
    } catch (const Error& error) {
      const proto::JobProgress progress = job->get_progress();
      write_record([&] {
        return store_.update_job(job_id, [&](proto::JobRecord& stored) {
          if (!is_final_state(stored.state())) set_error(stored, error, progress);
        });
      });
    }
  }
}

Locked<JobIndex> JobLifecycle::lock_job_index() {
  load_jobs();
  if (const auto is_loaded = is_job_index_loaded_.lock(); !*is_loaded) {
    store_.visit_jobs(std::numeric_limits<std::int64_t>::max(), [&](const proto::JobRecord& record) {
      job_index_.lock()->add_job(record);
      return true;
    });
    *is_loaded = true;
  }
  return job_index_.lock();
}

Locked<JobIndex> JobLifecycle::lock_partial_job_index() {
  try {
    return lock_job_index();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
    return job_index_.lock();
  }
}

std::vector<std::string> JobLifecycle::list_jobs_with_samples(const std::string& dataset,
                                                              const std::set<std::string>& reader_job_ids) {
  return lock_job_index()->list_jobs_with_samples(dataset, reader_job_ids);
}

proto::CacheRetention JobLifecycle::compute_cache_retention() {
  const Locked<JobIndex> job_index = lock_partial_job_index();
  const auto state = catalog_.read_state();
  proto::CacheRetention retention;
  retention.set_epoch(store_.get_epoch());
  retention.set_catalog_index(state->get_index());
  for (const std::string& job_id : list_retained_jobs(*state, *job_index)) {
    retention.add_job_checksums(compute_checksum(job_id));
    for (const std::string& source_job_id : list_recent_plan_sources(*job_index, job_id)) {
      retention.add_plan_source_checksums(compute_checksum(source_job_id));
    }
  }
  return retention;
}

std::optional<proto::JobRecord> JobLifecycle::find_similar_job(const proto::JobRecord& record) {
  const std::string job_id = lock_job_index()->find_similar_job(record);
  return job_id.empty() ? std::nullopt : std::optional(get_record(job_id));
}

void JobLifecycle::purge_deleted_jobs() {
  if (!needs_purge_.exchange(false)) return;
  const std::scoped_lock lock(deletion_mutex_);
  try {
    purge_deleted_jobs_locked();
  } catch (const Error& error) {
    // Damage among old records must not keep the leader from serving.
    if (error.get_code() != ErrorCode::kDataLoss) needs_purge_ = true;
    spdlog::warn("cannot purge deleted jobs: {}", error.what());
  }
}

std::map<std::string, std::vector<std::string>> JobLifecycle::purge_deleted_jobs_locked() {
  std::map<std::string, std::vector<std::string>> dependent_job_ids;
  const auto deleted_jobs = find_dependents_of_deleted_jobs(*lock_job_index());
  for (const auto& [deleted_job_id, dependents] : deleted_jobs) {
    dependent_job_ids[deleted_job_id] = dependents.job_ids;
    if (!dependents.needs_purge) continue;
    update_job(deleted_job_id, [&](proto::JobRecord& stored) {
      // A purge of rows lists the job while it has these versions.
      if (dependents.job_ids.empty()) stored.clear_versions();
      if (stored.has_purge_unix_ms()) return;
      stored.set_purge_unix_ms(runtime_.get_unix_time().count());
      stored.set_is_released(false);
      stored.clear_result();
      stored.clear_progress();
    });
  }
  return dependent_job_ids;
}

proto::JobRecord JobLifecycle::get_job(const std::string& job_id) {
  proto::JobRecord record = get_record(job_id);
  if (record.is_deleted()) throw Error(ErrorCode::kNotFound, "job_id={} was deleted", job_id);
  return record;
}

std::vector<proto::JobRecord> JobLifecycle::list_jobs(std::int64_t before_sequence, std::int64_t limit,
                                                      const std::string& search_text) {
  std::vector<proto::JobRecord> records;
  if (limit == 0) return records;
  const auto add_record = [&](proto::JobRecord record) {
    // Until the reload, jobs_ lacks a commit that reported a failure. The list must agree with get_job.
    if (!record.is_released()) record = get_record(record.specification().job_id());
    if (!record.is_deleted()) records.push_back(std::move(record));
    return std::ssize(records) < limit;
  };
  store_.visit_jobs(before_sequence, add_record, search_text);
  return records;
}

proto::JobRecord JobLifecycle::get_record(const std::string& job_id) {
  std::unique_lock lock(mutex_);
  const auto entry = jobs_.find(job_id);
  if (entry == jobs_.end()) {
    lock.unlock();
    proto::JobRecord record = store_.get_job(job_id);
    // An insert that reported a failure has committed after all.
    if (!record.is_released()) needs_reload_ = true;
    return record;
  }
  const std::shared_ptr<ActiveJob> job = entry->second;
  proto::JobRecord record = job->record;
  lock.unlock();
  if (!is_final_state(record.state())) *record.mutable_progress() = job->get_progress();
  return record;
}

LifecycleStatistics JobLifecycle::get_statistics() const {
  std::unique_lock lock(mutex_);
  LifecycleStatistics statistics = statistics_;
  std::vector<std::shared_ptr<ActiveJob>> unfinished_jobs;
  for (const auto& [job_id, job] : jobs_) {
    ++statistics.active_job_counts[job->record.state()];
    if (!is_final_state(job->record.state())) unfinished_jobs.push_back(job);
  }
  lock.unlock();
  statistics.blocked_job_count = std::ranges::count_if(
      unfinished_jobs, [](const auto& job) { return !job->get_progress().blocking_nodes().empty(); });
  return statistics;
}

bool JobLifecycle::has_unreleased_jobs() const {
  const std::scoped_lock lock(mutex_);
  return !jobs_.empty();
}

std::vector<std::string> JobLifecycle::list_ready_jobs() const {
  const std::scoped_lock lock(mutex_);
  return list_ready_jobs_locked();
}

std::vector<std::string> JobLifecycle::list_ready_jobs_locked() const {
  if (is_stopped_) return {};
  std::vector<const ActiveJob*> idle_jobs;
  ResourceUsage usage;
  std::size_t release_count = 0;
  for (const auto& [job_id, job] : jobs_) {
    if (job->is_admitted) usage.add_job(job->memory);
    if (!job->is_advancing) idle_jobs.push_back(job.get());
    if (job->is_advancing && is_final_state(job->record.state())) ++release_count;
  }
  // Jobs that an earlier leader was running come first, since the nodes may still hold their memory.
  std::ranges::sort(idle_jobs, {}, [](const ActiveJob* job) {
    return std::pair(job->record.state() != proto::JOB_STATE_RUNNING, job->record.sequence());
  });

  std::vector<std::string> ready_jobs;
  bool is_queue_blocked = false;
  for (const ActiveJob* job : idle_jobs) {
    if (is_final_state(job->record.state())) continue;
    if (job->record.state() != proto::JOB_STATE_PINNING && !job->is_admitted) {
      // Usage only grows in this loop, so a small job never starts before an earlier, larger one.
      usage.add_job(job->memory);
      is_queue_blocked = !usage.is_within_limits(config_.limits);
      if (is_queue_blocked) continue;
    }
    ready_jobs.push_back(job->job_id);
  }
  const Milliseconds now = runtime_.get_monotonic_time();
  // By sequence, the repeated releases of earlier jobs could occupy every slot while a node is silent.
  std::ranges::stable_sort(idle_jobs, {}, &ActiveJob::next_release_time);
  for (const ActiveJob* job : idle_jobs) {
    if (!is_final_state(job->record.state())) continue;
    const bool is_due = now >= job->next_release_time;
    if (job->is_admitted ? is_due || is_queue_blocked : is_due && release_count++ < kMaxConcurrentReleases) {
      ready_jobs.push_back(job->job_id);
    }
  }
  return ready_jobs;
}

void JobLifecycle::stop() {
  is_stopped_ = true;
  std::unique_lock lock(mutex_);
  const auto jobs = jobs_;
  lock.unlock();
  for (const auto& [job_id, job] : jobs) job->stop_source.request_stop();
  on_change_();
}

}  // namespace coreset
