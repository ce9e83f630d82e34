#include "coordinator/lifecycle/job_dependents.h"

#include <limits>
#include <set>
#include <tuple>

#include "coordinator/lifecycle/derived_jobs.h"

namespace coreset {

std::map<std::string, std::vector<std::string>> find_dependents_of_deleted_jobs(JobStore& store) {
  std::map<std::string, std::vector<std::string>> dependents;
  std::map<std::string, std::string> coreset_job_ids;
  std::vector<std::tuple<std::string, proto::JobParameters, std::string>> derived_jobs;
  store.visit_jobs(std::numeric_limits<std::int64_t>::max(), [&](const proto::JobRecord& record) {
    const std::string& job_id = record.specification().job_id();
    const proto::JobParameters& parameters = record.specification().parameters();
    coreset_job_ids[job_id] = record.result().coreset_job_id();
    if (record.is_deleted()) {
      if (!record.has_purge_unix_ms()) dependents.try_emplace(job_id);
    } else if (!parameters.source_job_id().empty() && record.state() <= proto::JOB_STATE_DONE) {
      derived_jobs.emplace_back(job_id, parameters, get_start_job_id(record));
    }
    return true;
  });
  for (const auto& [job_id, parameters, start_job_id] : derived_jobs) {
    // Of these two, only the centers are read.
    std::set<std::string> needed_job_ids = {start_job_id, parameters.comparison_job_id()};
    if (parameters.kind() != proto::JOB_KIND_CLUSTER) {
      needed_job_ids.insert({parameters.source_job_id(), coreset_job_ids[parameters.source_job_id()]});
    }
    for (const std::string& needed_job_id : needed_job_ids) {
      if (const auto entry = dependents.find(needed_job_id); entry != dependents.end()) entry->second.push_back(job_id);
    }
  }
  return dependents;
}

}  // namespace coreset
