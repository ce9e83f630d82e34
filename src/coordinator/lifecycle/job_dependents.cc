#include "coordinator/lifecycle/job_dependents.h"

#include <set>

namespace coreset {

std::map<std::string, JobDependents> find_dependents_of_deleted_jobs(const JobIndex& job_index) {
  const std::vector<const JobSummary*> jobs(std::from_range, job_index.list_jobs());
  std::map<std::string, JobDependents> dependents;
  std::map<std::string, std::set<std::size_t>> dependent_indexes;
  std::set<std::string> directly_needed_job_ids;
  // `jobs` is newest first, so each job follows all of its dependents.
  for (std::size_t index = 0; index < jobs.size(); ++index) {
    const JobSummary& job = *jobs[index];
    const std::set<std::size_t> indexes = job.is_deleted ? std::move(dependent_indexes[job.job_id]) : std::set{index};
    if (job.is_deleted) {
      JobDependents& entry = dependents[job.job_id];
      for (const std::size_t dependent_index : indexes) entry.job_ids.push_back(jobs[dependent_index]->job_id);
      entry.needs_purge =
          job.is_purged ? job.has_versions && indexes.empty() : !directly_needed_job_ids.contains(job.job_id);
    }
    std::set<std::string> needed_job_ids = job.center_job_ids;
    needed_job_ids.insert(job.coreset_source_job_id);
    if (const JobSummary* source = job_index.find_job(job.coreset_source_job_id)) {
      needed_job_ids.insert(source->coreset_job_id);
    }
    // A warm start from an assign job reads the result of the job that has solved for its centers.
    for (const JobSummary* start = job_index.find_job(job.start_job_id);
         start != nullptr && start->is_assign && needed_job_ids.contains(start->job_id);
         start = job_index.find_job(start->coreset_source_job_id)) {
      needed_job_ids.insert(start->coreset_source_job_id);
    }
    needed_job_ids.erase("");
    for (const std::string& needed_job_id : needed_job_ids) {
      dependent_indexes[needed_job_id].insert_range(indexes);
      if (!job.is_deleted) directly_needed_job_ids.insert(needed_job_id);
    }
  }
  return dependents;
}

}  // namespace coreset
