#pragma once

#include <map>
#include <string>
#include <vector>

#include "job_store/job_store.h"

namespace coreset {

// Maps each job that is deleted but not purged to its dependents, newest first. A dependent is an unfinished or done
// job that is not deleted and needs that job's centers or coreset, to run, to be rerun or to be downloaded.
//
// Reads every record. The caller must keep jobs from being deleted until it has used the result. Inserts may continue:
// a new job needs a deleted one only if its parent, which is done and not deleted, does too.
[[nodiscard]] std::map<std::string, std::vector<std::string>> find_dependents_of_deleted_jobs(JobStore& store);

}  // namespace coreset
