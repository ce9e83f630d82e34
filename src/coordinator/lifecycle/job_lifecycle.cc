#include "coordinator/lifecycle/job_lifecycle.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <boost/scope/scope_fail.hpp>

#include "api/job_json.h"
#include "catalog/commands/catalog_plans.h"
#include "coordinator/admission/job_admission.h"
#include "coordinator/lifecycle/active_job.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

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

bool is_same_request(const proto::JobRecord& left, const proto::JobRecord& right) {
  return left.original().job_id() == right.original().job_id() && left.series() == right.series() &&
         (left.has_original() || left.has_fixed_versions() == right.has_fixed_versions()) &&
         left.specification().parameters().SerializeAsString() ==
             right.specification().parameters().SerializeAsString();
}

void check_same_request(const proto::JobRecord& stored, const proto::JobRecord& request) {
  if (!stored.is_deleted() && is_same_request(stored, request)) return;
  throw Error(ErrorCode::kConflict, "idempotency_key={} belongs to job_id={}, which {}; use another key",
              request.idempotency_key(), stored.specification().job_id(),
              stored.is_deleted() ? "was deleted" : "has other parameters");
}

// Counts the elements of `job_ids` whose pins may keep the rows of a job with fixed versions.
std::size_t count_sources(const std::multiset<std::string>& job_ids, const proto::JobRecord& record) {
  if (!record.has_fixed_versions()) return 0;
  // A recluster job may have inherited the pin of its deleted source.
  return job_ids.count(record.source_pin_job_id()) +
         (record.has_original() ? 0 : job_ids.count(record.specification().parameters().source_job_id()));
}

}  // namespace

JobLifecycle::JobLifecycle(JobStore& store, CatalogLeader& catalog, Runtime& runtime, RecordObserver on_record,
                           std::function<void()> on_change)
    : store_(store),
      catalog_(catalog),
      runtime_(runtime),
      on_record_(std::move(on_record)),
      on_change_(std::move(on_change)) {}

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
  const JobSize size = compute_job_size(record);
  job_index_.lock()->update_job(record);
  std::shared_ptr<ActiveJob> job;
  bool has_new_state = false;
  {
    const std::scoped_lock lock(mutex_);
    auto [entry, is_new] = jobs_.try_emplace(job_id);
    if (is_new) entry->second = std::make_shared<ActiveJob>(store_, runtime_, record.specification());
    job = entry->second;
    has_new_state = !is_new && job->record.state() != record.state();
    if (has_new_state) {
      spdlog::info("job_id={} state={} {}", job_id, get_state_name(record.state()), record.error_message());
      if (is_final_state(record.state())) {
        ++statistics_.finished_job_counts[record.state()];
        statistics_.finished_total_bytes += record.progress().bytes().total();
        statistics_.finished_cross_region_bytes += record.progress().bytes().cross_region();
        statistics_.finished_job_seconds += compute_job_seconds(record);
      }
      if (record.state() == proto::JOB_STATE_DONE) {
        job->next_release_time = runtime_.get_monotonic_time() + kDoneReleaseDelay;
      }
    }
    job->record = record;
    job->set_size(size);
    if (record.is_released()) jobs_.erase(entry);
  }
  on_record_(record, has_new_state);
  if (is_final_state(record.state())) job->stop_source.request_stop();
  on_change_();
}

std::optional<proto::JobRecord> JobLifecycle::find_repeated_job(const std::string& idempotency_key,
                                                                std::uint64_t request_checksum) {
  if (idempotency_key.empty()) return std::nullopt;
  validate_name("idempotency_key", idempotency_key);
  const std::scoped_lock lock(write_mutex_);
  load_jobs_locked();
  const auto job = store_.find_job_by_key(idempotency_key);
  if (!job || !is_key_retained(*job) || job->is_deleted() || job->request_checksum() != request_checksum) {
    return std::nullopt;
  }
  return write_record([&] { return *job; });
}

proto::JobRecord JobLifecycle::insert_job(proto::JobRecord record, const std::string& idempotency_key,
                                          const std::map<std::string, std::string>& blobs,
                                          const RecordUpdate& check_new_job) {
  if (!idempotency_key.empty()) validate_name("idempotency_key", idempotency_key);
  record.set_idempotency_key(idempotency_key);
  // The entry of a failed release may still commit, and check_new_job reads only committed entries.
  const std::size_t failure_count = count_sources(*failed_release_job_ids_.lock(), record);
  if (failure_count > 0) catalog_.commit_entry([](const CatalogState&) { return proto::CatalogEntry(); });
  const std::scoped_lock lock(write_mutex_);
  load_jobs_locked();
  const auto earlier = idempotency_key.empty() ? std::nullopt : store_.find_job_by_key(idempotency_key);
  if (earlier && is_key_retained(*earlier)) {
    check_same_request(*earlier, record);
    return write_record([&] { return *earlier; });
  }
  check_new_job(record);
  const bool is_releasing = count_sources(*releasing_job_ids_.lock(), record) > 0;
  if (is_releasing || count_sources(*failed_release_job_ids_.lock(), record) > failure_count) {
    throw Error(ErrorCode::kUnavailable, "the pin of job_id={} is being released; repeat the request",
                record.source_pin_job_id());
  }
  // Random, so that a restored job store cannot repeat an ID that the catalog has.
  record.mutable_specification()->set_job_id(fmt::format("{:016x}", runtime_.generate_identifier()));
  record.set_state(proto::JOB_STATE_PINNING);
  record.set_submit_unix_ms(runtime_.get_unix_time().count());
  // An insert that reported a failure may have committed since the lookup.
  proto::JobRecord stored = write_record([&] { return store_.insert_job(record, blobs); });
  check_same_request(stored, record);
  return stored;
}

void JobLifecycle::insert_lost_job(const proto::JobRecord& record) {
  const std::scoped_lock lock(write_mutex_);
  write_record([&] { return store_.insert_job(record); });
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

proto::JobRecord JobLifecycle::update_active_job(ActiveJob& job, const RecordUpdate& modify) {
  proto::JobRecord record;
  job.context.retry_operation([&] {
    record = update_job(job.job_id, [&](proto::JobRecord& stored) {
      store_ending(job, stored);
      if (!is_final_state(stored.state())) modify(stored);
    });
  });
  return record;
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

proto::JobEnd JobLifecycle::make_job_end(proto::JobState state, const Error& error) const {
  proto::JobEnd end;
  end.set_state(state);
  end.set_finish_unix_ms(runtime_.get_unix_time().count());
  end.set_error_code(std::to_underlying(error.get_code()));
  end.set_error_message(error.what());
  return end;
}

void JobLifecycle::store_ending(const ActiveJob& job, proto::JobRecord& record) {
  if (!job.ending || is_final_state(record.state())) return;
  const proto::JobEnd& end = job.ending->end;
  set_final_state(record, end.state(), job.ending->progress);
  record.set_finish_unix_ms(end.finish_unix_ms());
  record.set_error_code(end.error_code());
  record.set_error_message(end.error_message());
}

void JobLifecycle::end_job(const std::string& job_id, const proto::JobEnd& end) {
  std::shared_ptr<ActiveJob> job;
  {
    const std::scoped_lock lock(write_mutex_);
    load_jobs_locked();
    // Only a holder of write_mutex_ changes jobs_ or a record.
    const auto entry = jobs_.find(job_id);
    if (entry == jobs_.end() || is_final_state(entry->second->record.state())) return;
    job = entry->second;
    if (!job->ending) job->ending = {end, job->get_progress()};
  }
  try {
    commit_job_end(job_id, job->ending->end);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kUnavailable && error.get_code() != ErrorCode::kResourceExhausted) throw;
    spdlog::warn("cannot yet commit the end of job_id={}: {}", job_id, error.what());
  }
  update_job(job_id, [&](proto::JobRecord& stored) { store_ending(*job, stored); });
}

void JobLifecycle::commit_job_end(const std::string& job_id, proto::JobEnd end) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const ActiveJob> job = jobs_.contains(job_id) ? jobs_.at(job_id) : nullptr;
  lock.unlock();
  const auto plan_end = [&](const CatalogState& state) {
    end.set_revokes_result(job != nullptr && job->has_first_result);
    return plan_job_end(state, job_id, end);
  };
  if (const bool is_committed = plan_end(*catalog_.read_state()).job_changes().empty(); is_committed) return;
  catalog_.commit_entry(plan_end);
}

void JobLifecycle::commit_job_end(const proto::JobRecord& record) {
  if (record.state() <= proto::JOB_STATE_DONE) return;
  proto::JobEnd end;
  end.set_state(record.state());
  end.set_finish_unix_ms(record.finish_unix_ms());
  end.set_error_code(record.error_code());
  end.set_error_message(record.error_message());
  commit_job_end(record.specification().job_id(), std::move(end));
}

void JobLifecycle::apply_job_ends() {
  load_jobs();
  for (const auto& job : list_unfinished_jobs()) {
    auto state = catalog_.read_state();
    const JobPin* pin = state->find_job(job->job_id);
    if (pin == nullptr || !pin->end) continue;
    const proto::JobEnd end = *pin->end;
    state.unlock();
    end_job(job->job_id, end);
  }
}

proto::JobRecord JobLifecycle::cancel_job(const std::string& job_id) {
  if (!is_final_state(get_job(job_id).state())) {
    end_job(job_id, make_job_end(proto::JOB_STATE_CANCELLED, Error(ErrorCode::kCancelled, "cancelled by a client")));
  }
  proto::JobRecord record = get_record(job_id);
  if (record.state() != proto::JOB_STATE_CANCELLED) {
    throw Error(ErrorCode::kConflict, "cannot cancel job_id={}: state={} is final", job_id,
                get_state_name(record.state()));
  }
  return record;
}

void JobLifecycle::fail_job(ActiveJob& job, const Error& error) {
  const proto::JobEnd end = make_job_end(select_final_state(error.get_code()), error);
  job.context.retry_operation([&] { end_job(job.job_id, end); });
}

std::vector<std::shared_ptr<ActiveJob>> JobLifecycle::list_unfinished_jobs() const {
  const auto is_unfinished = [](const auto& job) { return !is_final_state(job->record.state()); };
  const std::scoped_lock lock(mutex_);
  return {std::from_range, jobs_ | std::views::values | std::views::filter(is_unfinished)};
}

void JobLifecycle::check_unfinished_jobs(const std::function<void(const proto::JobRecord&)>& check_job) {
  const std::scoped_lock lock(write_mutex_);
  load_jobs_locked();
  for (const auto& job : list_unfinished_jobs()) {
    try {
      // Only a holder of write_mutex_ changes a record.
      check_job(job->record);
    } catch (const Error& error) {
      if (!job->ending) job->ending = {make_job_end(select_final_state(error.get_code()), error), job->get_progress()};
      write_record([&] {
        return store_.update_job(job->job_id, [&](proto::JobRecord& stored) { store_ending(*job, stored); });
      });
    }
  }
}

void JobLifecycle::run_pin_release(const std::vector<std::string>& job_ids,
                                   const std::function<void(const std::vector<proto::JobRecord>&)>& release) {
  releasing_job_ids_.lock()->insert_range(job_ids);
  const boost::scope::scope_exit finish_release([&] {
    const auto releasing_job_ids = releasing_job_ids_.lock();
    for (const std::string& job_id : job_ids) releasing_job_ids->erase(releasing_job_ids->find(job_id));
  });
  const boost::scope::scope_fail record_failure([&] { failed_release_job_ids_.lock()->insert_range(job_ids); });
  std::vector<proto::JobRecord> records;
  {
    // Waits for an insert that has passed its check.
    const std::scoped_lock lock(write_mutex_);
    load_jobs_locked();
    for (const auto& job : list_unfinished_jobs()) {
      if (job->record.has_fixed_versions()) records.push_back(job->record);
    }
  }
  release(records);
}

Locked<JobIndex> JobLifecycle::lock_job_index() {
  load_jobs();
  if (const auto is_loaded = is_job_index_loaded_.lock(); !*is_loaded) {
    store_.visit_job_outlines([&](const proto::JobRecord& outline) { job_index_.lock()->add_job(outline); });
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

std::optional<proto::JobRecord> JobLifecycle::find_similar_job(const proto::JobRecord& record) {
  const std::string job_id = lock_job_index()->find_similar_job(record);
  if (job_id.empty()) return std::nullopt;
  // A damaged record has no result.
  proto::JobRecord similar = get_record(job_id);
  return similar.has_result() ? std::optional(std::move(similar)) : std::nullopt;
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
  for (const auto& [job_id, job] : jobs_) ++statistics.active_job_counts[job->record.state()];
  lock.unlock();
  statistics.blocked_job_count = std::ranges::count_if(
      list_unfinished_jobs(), [](const auto& job) { return !job->get_progress().blocking_nodes().empty(); });
  return statistics;
}

bool JobLifecycle::has_unreleased_jobs() const {
  const std::scoped_lock lock(mutex_);
  return !jobs_.empty();
}

std::vector<std::string> JobLifecycle::list_unreleased_job_ids() const {
  const std::scoped_lock lock(mutex_);
  return {std::from_range, jobs_ | std::views::keys};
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
