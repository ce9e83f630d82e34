#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/guarded.h"
#include "base/runtime.h"
#include "catalog/catalog_leader.h"
#include "coordinator/lifecycle/job_index.h"
#include "job_store/job_store.h"
#include "proto/job_record.pb.h"

namespace coreset {

// A done job keeps its memory on the nodes for this long, unless another job needs it. Clients thus see the job done,
// and can read their own byte counters, before any traffic that its report does not include.
inline constexpr Milliseconds kDoneReleaseDelay{2000};

struct ActiveJob;
// The unreleased jobs, by ID.
using ActiveJobs = std::map<std::string, std::shared_ptr<ActiveJob>>;

struct LifecycleStatistics {
  // Jobs in memory, by state.
  std::map<proto::JobState, std::uint64_t> active_job_counts;
  std::uint64_t blocked_job_count = 0;
  // Since this leader took over.
  std::map<proto::JobState, std::uint64_t> finished_job_counts;
  std::uint64_t finished_total_bytes = 0;
  std::uint64_t finished_cross_region_bytes = 0;
  double finished_job_seconds = 0;
};

// The jobs' states, for the leader of one epoch: commits each change to the job store, and keeps the unreleased jobs
// and an index of all jobs in memory. Thread-safe.
//
// Invariant: a state is visible only after the job store has committed it, so a new object on the same store continues
// correctly after a crash at any instruction. A job ends without a result only after the catalog has that end too, so
// no restore undoes it. If the catalog has no quorum, or its entries already imply the end, it gets it at the release.
class JobLifecycle {
 public:
  using RecordUpdate = std::function<void(proto::JobRecord&)>;
  // Receives each record that is loaded or written, and whether the job had another state in memory. May not write.
  using RecordObserver = std::function<void(const proto::JobRecord& record, bool has_new_state)>;

  // The references must outlive the object. `on_change` is called, with no lock that readers need, after each change of
  // a record and after stop().
  JobLifecycle(JobStore& store, CatalogLeader& catalog, Runtime& runtime, RecordObserver on_record,
               std::function<void()> on_change);

  // Loads the unreleased jobs. Call it first, and then periodically: it reads the store again only if a failed write
  // may have taken effect.
  void load_jobs();

  // Returns the job that the same request has created under the key. Building its record again may fail or differ once
  // the sites have changed.
  std::optional<proto::JobRecord> find_repeated_job(const std::string& idempotency_key, std::uint64_t request_checksum);
  // Stores a new job in state pinning, with `blobs`, unless `idempotency_key` belongs to a job: then returns that job,
  // or throws kConflict if it is deleted or has other parameters. No other write comes between `check_new_job` and the
  // insert. Throws kUnavailable while a run_pin_release of the job's source has no outcome.
  proto::JobRecord insert_job(proto::JobRecord record, const std::string& idempotency_key,
                              const std::map<std::string, std::string>& blobs, const RecordUpdate& check_new_job);
  // Stores the released record of a job that only the catalog has.
  void insert_lost_job(const proto::JobRecord& record);
  proto::JobRecord update_job(const std::string& job_id, const RecordUpdate& modify);
  // Retries until the store commits, and does nothing to a job whose state is already final.
  proto::JobRecord update_active_job(ActiveJob& job, const RecordUpdate& modify);
  // Idempotent. Throws kConflict if the job has ended in another state.
  proto::JobRecord cancel_job(const std::string& job_id);
  // Selects the state refused or failed by the error's code. Otherwise like update_active_job.
  void fail_job(ActiveJob& job, const Error& error);
  // Stores the ends that the catalog has for unfinished jobs.
  void apply_job_ends();
  // Commits the end of a job whose record has one, unless the catalog has it.
  void commit_job_end(const proto::JobRecord& record);
  // Ends each unfinished job for which `check_job` throws an Error, with that error. No other write comes between.
  void check_unfinished_jobs(const std::function<void(const proto::JobRecord&)>& check_job);
  // Calls `release` with the unfinished jobs that have fixed versions, and meanwhile inserts no such job whose source
  // is among `job_ids`.
  void run_pin_release(const std::vector<std::string>& job_ids,
                       const std::function<void(const std::vector<proto::JobRecord>&)>& release);
  // For use in a RecordUpdate.
  void set_final_state(proto::JobRecord& record, proto::JobState state, const proto::JobProgress& progress);

  // Returns the record with the job's current progress. Does not use the store for an unreleased job. Throws kNotFound
  // for an unknown or deleted job.
  [[nodiscard]] proto::JobRecord get_job(const std::string& job_id);
  // Like get_job, but also returns a deleted job.
  [[nodiscard]] proto::JobRecord get_record(const std::string& job_id);
  // Returns at most `limit` such records whose sequence is below `before_sequence`, newest first.
  [[nodiscard]] std::vector<proto::JobRecord> list_jobs(std::int64_t before_sequence, std::int64_t limit,
                                                        const std::string& search_text = "");
  // See JobIndex::find_similar_job.
  [[nodiscard]] std::optional<proto::JobRecord> find_similar_job(const proto::JobRecord& record);
  [[nodiscard]] LifecycleStatistics get_statistics() const;
  [[nodiscard]] bool has_unreleased_jobs() const;
  [[nodiscard]] std::vector<std::string> list_unreleased_job_ids() const;

  // The lock also guards the jobs' fields. Do not write a record or perform I/O while holding it.
  [[nodiscard]] Locked<const ActiveJobs> lock_active_jobs() const { return {mutex_, jobs_}; }
  // Reads every job's outline on its first call, which delays no write. Do not call it during a write.
  Locked<JobIndex> lock_job_index();
  // Likewise, but lacks the records that damage to the job store's table hides.
  Locked<JobIndex> lock_partial_job_index();

  // Interrupts every stage without changing any job's state, and makes no job ready again.
  void stop();
  // True after stop(), which also happens when the store or a node reports a later epoch.
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }

 private:
  [[nodiscard]] proto::JobEnd make_job_end(proto::JobState state, const Error& error) const;
  // Commits `end` to the catalog and stores it, unless the job already has another end.
  void end_job(const std::string& job_id, const proto::JobEnd& end);
  void commit_job_end(const std::string& job_id, proto::JobEnd end);
  [[nodiscard]] std::vector<std::shared_ptr<ActiveJob>> list_unfinished_jobs() const;

  // These require write_mutex_.
  void store_ending(const ActiveJob& job, proto::JobRecord& record);
  void load_jobs_locked();
  proto::JobRecord write_record(const std::function<proto::JobRecord()>& write);
  void cache_record(const proto::JobRecord& record);

  JobStore& store_;
  CatalogLeader& catalog_;
  Runtime& runtime_;
  RecordObserver on_record_;
  std::function<void()> on_change_;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<bool> needs_reload_ = true;

  // Held across a write to the store and the matching change of jobs_. Taken before mutex_.
  std::mutex write_mutex_;
  // The jobs whose update has failed, and may have taken effect. Guarded by write_mutex_.
  std::set<std::string> uncertain_job_ids_;
  // The arguments of the running calls of run_pin_release. Locked after write_mutex_.
  Guarded<std::multiset<std::string>> releasing_job_ids_;
  // Likewise for the calls that have failed.
  Guarded<std::multiset<std::string>> failed_release_job_ids_;
  // Locked during the load.
  Guarded<bool> is_job_index_loaded_{false};
  // Locked after write_mutex_ and before the catalog's state, and never during I/O.
  Guarded<JobIndex> job_index_;
  // Never held during I/O.
  mutable std::mutex mutex_;
  ActiveJobs jobs_;
  LifecycleStatistics statistics_;
};

}  // namespace coreset
