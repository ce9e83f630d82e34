#include "coordinator/lifecycle/job_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "coordinator/lifecycle/active_job.h"
#include "coordinator/lifecycle/job_queue.h"
#include "coordinator/lifecycle/job_stages.h"

namespace coreset {
namespace {

constexpr Milliseconds kMaxReleaseDelay = std::chrono::minutes(1);

ReadyJobs find_ready_jobs(const LeaderContext& leader, const ActiveJobs& jobs) {
  if (leader.lifecycle.is_stopped()) return {};
  return select_ready_jobs(jobs, leader.config.limits, leader.runtime.get_monotonic_time());
}

}  // namespace

std::vector<std::string> JobScheduler::list_ready_jobs() const {
  return find_ready_jobs(leader_, *leader_.lifecycle.lock_active_jobs()).job_ids;
}

bool JobScheduler::advance_job(const std::string& job_id) {
  auto jobs = leader_.lifecycle.lock_active_jobs();
  const ReadyJobs ready_jobs = find_ready_jobs(leader_, *jobs);
  if (!std::ranges::contains(ready_jobs.job_ids, job_id)) return false;
  const std::shared_ptr<ActiveJob> job = jobs->at(job_id);
  const proto::JobRecord record = job->record;
  job->is_advancing = true;
  job->has_short_slot |= job_id == ready_jobs.short_job_id;
  job->is_admitted |= record.state() == proto::JOB_STATE_QUEUED || record.state() == proto::JOB_STATE_RUNNING;
  jobs.unlock();

  try {
    run_stage(leader_, *job, record);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kFenced) leader_.lifecycle.stop();
    spdlog::warn("job_id={} was interrupted: {}", job_id, error.what());
  } catch (const std::exception& error) {
    spdlog::error("job_id={} was interrupted: {}", job_id, error.what());
  }

  const bool was_release = is_final_state(record.state());
  if (was_release) job->set_runner(nullptr);
  jobs.lock();
  job->is_advancing = false;
  if (was_release) {
    job->is_admitted = false;
    job->next_release_time = leader_.runtime.get_monotonic_time() + job->release_delay;
    job->release_delay = std::min(2 * job->release_delay, kMaxReleaseDelay);
  }
  jobs.unlock();
  on_change_();
  return true;
}

}  // namespace coreset
