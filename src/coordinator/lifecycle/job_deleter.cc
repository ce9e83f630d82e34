#include "coordinator/lifecycle/job_deleter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope/scope_fail.hpp>
#include <ranges>
#include <set>

#include "api/job_json.h"
#include "coordinator/lifecycle/job_dependents.h"
#include "coordinator/lifecycle/job_pinning.h"
#include "coordinator/lifecycle/job_series.h"

namespace coreset {
namespace {

void lower_time(Guarded<Milliseconds>& guarded_time, Milliseconds limit) {
  const auto time = guarded_time.lock();
  *time = std::min(*time, limit);
}

}  // namespace

void JobDeleter::observe_record(const proto::JobRecord& record, bool has_new_state) {
  const bool has_ended_dependency =
      record.state() > proto::JOB_STATE_DONE && !record.specification().parameters().source_job_id().empty();
  const bool has_continued_series = record.state() == proto::JOB_STATE_DONE && !record.series().empty();
  if (has_new_state && (has_ended_dependency || has_continued_series)) needs_purge_ = true;
  lower_time(next_expiry_time_, compute_expiry_time(record));
}

std::vector<std::string> JobDeleter::delete_job(const std::string& job_id) {
  if (const proto::JobState state = leader_.lifecycle.get_record(job_id).state(); !is_final_state(state)) {
    throw Error(ErrorCode::kConflict, "cannot delete job_id={}: state={}, expected a final state; cancel it first",
                job_id, get_state_name(state));
  }
  release_pins(leader_, {job_id}, true);
  const std::scoped_lock lock(mutex_);
  const boost::scope::scope_fail repeat_purge([&] { needs_purge_ = true; });
  apply_deletions_locked();
  return purge_deleted_jobs_locked()[job_id];
}

void JobDeleter::delete_expired_jobs() {
  const Milliseconds now = leader_.runtime.get_unix_time();
  if (now < *next_expiry_time_.lock()) return;
  *next_expiry_time_.lock() = Milliseconds::max();
  try {
    std::vector<std::string> job_ids;
    for (const auto index = leader_.lifecycle.lock_job_index(); const JobSummary* job : index->list_jobs()) {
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

void JobDeleter::apply_deletions() {
  const std::scoped_lock lock(mutex_);
  apply_deletions_locked();
}

void JobDeleter::apply_deletions_locked() {
  std::vector<std::string> job_ids;
  for (const auto state = leader_.catalog.read_state();
       const JobPin* job : state->get_deleted_jobs() | std::views::drop(applied_deletion_count_)) {
    job_ids.push_back(job->job_id);
  }
  if (job_ids.empty()) return;
  const std::size_t deletion_count = applied_deletion_count_ + job_ids.size();
  // A new leader sees every deletion of the catalog, so it must not read a record for each.
  bool has_unindexed_job = false;
  auto index = leader_.lifecycle.lock_partial_job_index();
  std::erase_if(job_ids, [&](const std::string& job_id) {
    const JobSummary* job = index->find_job(job_id);
    has_unindexed_job |= job == nullptr;
    return job != nullptr && job->is_deleted;
  });
  index.unlock();
  if (has_unindexed_job) {
    const std::set<std::string> stored_job_ids = leader_.store.list_job_ids();
    std::erase_if(job_ids, [&](const std::string& job_id) { return !stored_job_ids.contains(job_id); });
  }
  for (const std::string& job_id : job_ids) {
    needs_purge_ = true;
    store_deletion(leader_.lifecycle.get_record(job_id));
  }
  applied_deletion_count_ = deletion_count;
}

void JobDeleter::store_deletion(const proto::JobRecord& record) {
  const std::string series_centers = select_series_centers(leader_, record);
  leader_.lifecycle.update_job(record.specification().job_id(), [&](proto::JobRecord& stored) {
    if (!stored.is_deleted()) stored.set_series_centers(series_centers);
    if (!is_final_state(stored.state())) leader_.lifecycle.set_final_state(stored, proto::JOB_STATE_CANCELLED, {});
    stored.set_is_deleted(true);
  });
}

void JobDeleter::purge_deleted_jobs() {
  if (!needs_purge_.exchange(false)) return;
  const std::scoped_lock lock(mutex_);
  try {
    purge_deleted_jobs_locked();
  } catch (const Error& error) {
    // Damage among old records must not keep the leader from serving.
    if (error.get_code() != ErrorCode::kDataLoss) needs_purge_ = true;
    spdlog::warn("cannot purge deleted jobs: {}", error.what());
  }
}

std::map<std::string, std::vector<std::string>> JobDeleter::purge_deleted_jobs_locked() {
  std::map<std::string, std::vector<std::string>> dependent_job_ids;
  const auto deleted_jobs = find_dependents_of_deleted_jobs(*leader_.lifecycle.lock_job_index());
  for (const auto& [deleted_job_id, dependents] : deleted_jobs) {
    dependent_job_ids[deleted_job_id] = dependents.job_ids;
    if (!dependents.needs_purge) continue;
    leader_.lifecycle.update_job(deleted_job_id, [&](proto::JobRecord& stored) {
      // A purge of rows lists the job while it has these versions.
      if (dependents.job_ids.empty()) stored.clear_versions();
      if (stored.has_purge_unix_ms()) return;
      stored.set_purge_unix_ms(leader_.runtime.get_unix_time().count());
      stored.set_is_released(false);
      stored.clear_result();
      stored.clear_progress();
    });
  }
  clear_series_centers(leader_);
  return dependent_job_ids;
}

}  // namespace coreset
