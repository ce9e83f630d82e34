#include "coordinator/lifecycle/job_dependents.h"

#include <limits>

namespace coreset {

std::map<std::string, std::vector<std::string>> find_dependents_of_deleted_jobs(JobStore& store) {
  std::map<std::string, std::vector<std::string>> dependents;
  std::map<std::string, std::string> coreset_job_ids;
  std::vector<std::pair<std::string, proto::JobParameters>> derived_jobs;
  store.visit_jobs(std::numeric_limits<std::int64_t>::max(), [&](const proto::JobRecord& record) {
    const std::string& job_id = record.specification().job_id();
    const proto::JobParameters& parameters = record.specification().parameters();
    coreset_job_ids[job_id] = record.result().coreset_job_id();
    if (record.is_deleted()) {
      if (!record.has_purge_unix_ms()) dependents.try_emplace(job_id);
    } else if (!parameters.source_job_id().empty() && record.state() <= proto::JOB_STATE_DONE) {
      derived_jobs.emplace_back(job_id, parameters);
    }
    return true;
  });
  for (const auto& [job_id, parameters] : derived_jobs) {
    const auto add_dependency = [&](const std::string& needed_job_id) {
      if (const auto entry = dependents.find(needed_job_id); entry != dependents.end()) entry->second.push_back(job_id);
    };
    add_dependency(parameters.source_job_id());
    // A warm start reads only its source's centers.
    if (parameters.kind() != proto::JOB_KIND_CLUSTER) add_dependency(coreset_job_ids[parameters.source_job_id()]);
  }
  return dependents;
}

}  // namespace coreset
