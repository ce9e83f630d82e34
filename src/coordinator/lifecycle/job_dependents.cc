#include "coordinator/lifecycle/job_dependents.h"

#include <limits>
#include <set>

#include "coordinator/lifecycle/derived_jobs.h"

namespace coreset {
namespace {

struct JobSummary {
  std::string job_id;
  bool is_deleted = false;
  bool is_purged = false;
  bool has_versions = false;
  // Empty unless the job reads its source's coreset.
  std::string coreset_source_job_id;
  std::set<std::string> needed_job_ids;
};

JobSummary summarize_job(const proto::JobRecord& record) {
  JobSummary job{.job_id = record.specification().job_id(),
                 .is_deleted = record.is_deleted(),
                 .is_purged = record.has_purge_unix_ms(),
                 .has_versions = record.has_versions()};
  const proto::JobParameters& parameters = record.specification().parameters();
  if (parameters.source_job_id().empty() || record.state() > proto::JOB_STATE_DONE) return job;
  // Of these two, only the centers are read.
  job.needed_job_ids = {get_start_job_id(record), parameters.comparison_job_id()};
  if (parameters.kind() != proto::JOB_KIND_CLUSTER) job.coreset_source_job_id = parameters.source_job_id();
  return job;
}

}  // namespace

std::map<std::string, JobDependents> find_dependents_of_deleted_jobs(JobStore& store) {
  std::vector<JobSummary> jobs;
  std::map<std::string, std::string> coreset_job_ids;
  store.visit_jobs(std::numeric_limits<std::int64_t>::max(), [&](const proto::JobRecord& record) {
    jobs.push_back(summarize_job(record));
    coreset_job_ids[jobs.back().job_id] = record.result().coreset_job_id();
    return true;
  });
  std::map<std::string, JobDependents> dependents;
  std::map<std::string, std::set<std::size_t>> dependent_indexes;
  std::set<std::string> directly_needed_job_ids;
  // `jobs` is newest first, so each job follows all of its dependents.
  for (std::size_t index = 0; index < jobs.size(); ++index) {
    JobSummary& job = jobs[index];
    const std::set<std::size_t> indexes = job.is_deleted ? std::move(dependent_indexes[job.job_id]) : std::set{index};
    if (job.is_deleted) {
      JobDependents& entry = dependents[job.job_id];
      for (const std::size_t dependent_index : indexes) entry.job_ids.push_back(jobs[dependent_index].job_id);
      entry.needs_purge =
          job.is_purged ? job.has_versions && indexes.empty() : !directly_needed_job_ids.contains(job.job_id);
    }
    job.needed_job_ids.insert({job.coreset_source_job_id, coreset_job_ids[job.coreset_source_job_id]});
    job.needed_job_ids.erase("");
    for (const std::string& needed_job_id : job.needed_job_ids) {
      dependent_indexes[needed_job_id].insert_range(indexes);
      if (!job.is_deleted) directly_needed_job_ids.insert(needed_job_id);
    }
  }
  return dependents;
}

}  // namespace coreset
