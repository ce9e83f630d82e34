#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/lifecycle/job_index.h"

namespace coreset {

// A direct dependent is an unfinished or done job that is not deleted and needs a job's centers or coreset, to run, to
// be rerun or to be downloaded. An indirect one depends on it through deleted jobs, and may have inherited its centers.
struct JobDependents {
  // Of both kinds, newest first.
  std::vector<std::string> job_ids;
  // Whether the deleted job has a result but no direct dependent, or versions but no dependent.
  bool needs_purge = false;
};

// Maps each deleted job to its dependents.
//
// The caller must keep jobs from being deleted until it has used the result. Inserts may continue:
// a new job needs a deleted one only if its parent, which is done and not deleted, does too.
[[nodiscard]] std::map<std::string, JobDependents> find_dependents_of_deleted_jobs(const JobIndex& job_index);

}  // namespace coreset
