#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/guarded.h"
#include "coordinator/lifecycle/leader_context.h"

namespace coreset {

// Deletes jobs, and purges their data once no other job needs it. Thread-safe.
class JobDeleter {
 public:
  // `leader` must outlive the object.
  explicit JobDeleter(const LeaderContext& leader) : leader_(leader) {}

  // See JobLifecycle::RecordObserver.
  void observe_record(const proto::JobRecord& record, bool has_new_state);

  // Commits the deletion to the catalog, makes the job unknown to get_job and list_jobs, and purges each deleted job on
  // which no remaining job depends: its next release removes its blobs and labels. Returns the jobs that still depend
  // on this one, newest first. Idempotent. Throws kConflict unless the job's state is final.
  std::vector<std::string> delete_job(const std::string& job_id);
  // Stores each deletion that the catalog has and the job store lacks, and cancels a job that a restore has returned
  // unfinished. Nothing else deletes a record, so call it periodically: an entry may commit after its request has
  // failed.
  void apply_deletions();
  // Deletes the jobs whose delete_after_seconds have passed. Call it periodically: it searches the jobs only at first
  // and when a job is due. Logs the store's errors.
  void delete_expired_jobs();
  // Purges as delete_job does. Call it periodically: it searches the jobs only at first, after a failed deletion, and
  // after a job that depended on another has ended without a result. Logs the store's errors.
  void purge_deleted_jobs();
  // Makes the next call of purge_deleted_jobs search.
  void request_purge() { needs_purge_ = true; }

 private:
  // Both require mutex_.
  void apply_deletions_locked();
  void store_deletion(const proto::JobRecord& record);
  // Requires mutex_. Returns the result of find_dependents_of_deleted_jobs.
  std::map<std::string, std::vector<std::string>> purge_deleted_jobs_locked();

  const LeaderContext& leader_;
  std::atomic<bool> needs_purge_ = true;
  // No job expires before this Unix time.
  Guarded<Milliseconds> next_expiry_time_;
  // Held during a deletion. Taken before the locks of JobLifecycle.
  std::mutex mutex_;
  // The job store has this many of the catalog's deletions. Guarded by mutex_.
  std::size_t applied_deletion_count_ = 0;
};

}  // namespace coreset
