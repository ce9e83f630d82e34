#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/matrix.h"
#include "coordinator/admission/derived_jobs.h"
#include "coordinator/lifecycle/leader_context.h"

namespace coreset {

// The regions that a request names. The job's excluded_sites get the sites that they leave out at its submission.
struct RegionSelection {
  std::vector<std::string> included;
  std::vector<std::string> excluded;
};

// Checks a client's request, and creates its job. Thread-safe.
class JobSubmitter {
 public:
  // `leader` must outlive the object.
  explicit JobSubmitter(const LeaderContext& leader) : leader_(leader) {}

  // Stores a new job. With the `idempotency_key` of an earlier job, returns that job, or throws kConflict if it was a
  // different request or is deleted; a job that was refused or has failed passes its key to the new one instead.
  // `initial_centers` may be null. Throws kInvalidArgument for bad parameters, and kResourceExhausted if the queue is
  // full or the job cannot fit in memory.
  //
  // Unless it has a start of its own, a job of a `series` starts warm from the series' last done job; kNotFound if that
  // is lost. While the series has an unfinished job, throws kConflict. An equal request returns that job instead if its
  // key is empty or `is_key_generated`, and the job reads the newest partitions.
  proto::JobRecord submit_job(proto::JobParameters parameters, const std::string& idempotency_key,
                              const Float64Matrix* initial_centers = nullptr,
                              const std::vector<std::string>& initial_feature_names = {},
                              const std::string& series = "", bool is_key_generated = false,
                              const RegionSelection& regions = {});
  // Submits a job that recomputes a done job on its version list. Throws kConflict if the original is not done.
  proto::JobRecord rerun_job(const std::string& original_job_id, const std::string& idempotency_key);
  // Both submit a job that builds on a done job, and throw as the functions of derived_jobs.h do.
  proto::JobRecord submit_assign_job(const std::string& source_job_id, const AssignOptions& options,
                                     const std::string& idempotency_key);
  proto::JobRecord submit_recluster_job(const std::string& source_job_id, const ReclusterOptions& options,
                                        const std::string& idempotency_key,
                                        const Float64Matrix* initial_centers = nullptr,
                                        const std::vector<std::string>& initial_feature_names = {});

 private:
  [[nodiscard]] proto::JobRecord get_parent_job(const std::string& job_id);
  // `initial_centers` is the blob of that name, or empty.
  proto::JobRecord insert_derived_job(const std::string& parent_job_id, proto::JobRecord record,
                                      const std::string& idempotency_key, const std::string& initial_centers);
  // Like JobLifecycle::insert_job, but also checks the queue's length.
  proto::JobRecord insert_job(proto::JobRecord record, const std::string& idempotency_key,
                              const std::map<std::string, std::string>& blobs,
                              const JobLifecycle::RecordUpdate& check_new_job);

  const LeaderContext& leader_;
  // Held during the submission of a series' job. Taken before the locks of JobLifecycle.
  std::mutex series_mutex_;
};

}  // namespace coreset
