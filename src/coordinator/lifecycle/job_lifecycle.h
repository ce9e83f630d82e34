#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/guarded.h"
#include "base/matrix.h"
#include "base/runtime.h"
#include "catalog/catalog_leader.h"
#include "coordinator/lifecycle/cache_notifier.h"
#include "coordinator/lifecycle/derived_jobs.h"
#include "coordinator/lifecycle/job_index.h"
#include "job_store/job_store.h"
#include "proto/job_record.pb.h"
#include "proto/pin.pb.h"
#include "rpc/cluster_config.h"
#include "rpc/transport.h"

namespace coreset {

// A done job keeps its memory on the nodes for this long, unless another job needs it. Clients thus see the job done,
// and can read their own byte counters, before any traffic that its report does not include.
inline constexpr Milliseconds kDoneReleaseDelay{2000};

// Returns the bytes that have carried the log's entry at `index` to the relays, without a step.
using EntryLinkSource = std::function<std::vector<proto::LinkBytes>(std::uint64_t index)>;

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

// Moves jobs from pinning through the queue to a final state, and then frees what they held, for the leader of one
// epoch. Thread-safe, but starts no thread: a driver calls advance_job for each job of list_ready_jobs.
//
// Invariant: a state is visible only after the job store has committed it, so a new object on the same store continues
// correctly after a crash at any instruction.
class JobLifecycle {
 public:
  // The references must outlive the object. `on_change` is called, with no lock that readers need, when a job's state
  // or readiness may have changed other than by the passage of time.
  JobLifecycle(
      const ClusterConfig& config, JobStore& store, CatalogLeader& catalog, Transport& transport, Runtime& runtime,
      std::function<void()> on_change = [] {},
      EntryLinkSource list_entry_links = [](std::uint64_t) { return std::vector<proto::LinkBytes>(); });
  ~JobLifecycle();

  // Loads the unreleased jobs. Call it first, and then periodically: it reads the store again only if a failed write
  // may have taken effect.
  void load_jobs();

  // Stores a new job. With the `idempotency_key` of an earlier job, returns that job, or throws kConflict if it was a
  // different request or is deleted; a job that was refused or has failed passes its key to the new one instead.
  // `initial_centers` may be null. Throws kInvalidArgument for bad parameters, and kResourceExhausted if the queue is
  // full or the job cannot fit in memory.
  //
  // Unless it has a start of its own, a job of a `series` starts warm from the series' last done job; kNotFound if that
  // is lost. While the series has an unfinished job, an equal request returns it, and another throws kConflict.
  proto::JobRecord submit_job(proto::JobParameters parameters, const std::string& idempotency_key,
                              const Float64Matrix* initial_centers = nullptr,
                              const std::vector<std::string>& initial_feature_names = {},
                              const std::string& series = "");
  // Submits a job that recomputes a done job on its version list. Throws kConflict if the original is not done.
  proto::JobRecord rerun_job(const std::string& original_job_id, const std::string& idempotency_key);
  // Both submit a job that builds on a done job, and throw as the functions of derived_jobs.h do.
  proto::JobRecord submit_assign_job(const std::string& source_job_id, const AssignOptions& options,
                                     const std::string& idempotency_key);
  proto::JobRecord submit_recluster_job(const std::string& source_job_id, const ReclusterOptions& options,
                                        const std::string& idempotency_key,
                                        const Float64Matrix* initial_centers = nullptr,
                                        const std::vector<std::string>& initial_feature_names = {});
  // Idempotent. Throws kConflict if the job has ended in another state.
  proto::JobRecord cancel_job(const std::string& job_id);
  // Commits the deletion to the catalog, makes the job unknown to every other method, and purges each deleted job on
  // which no remaining job depends: its next release removes its blobs and labels. Returns the jobs that still depend
  // on this one, newest first. Idempotent. Throws kConflict unless the job's state is final.
  std::vector<std::string> delete_job(const std::string& job_id);
  // Purges as delete_job does. Call it periodically: it searches the jobs only at first, after a failed deletion, and
  // after a job that depended on another has ended without a result. Logs the store's errors.
  void purge_deleted_jobs();
  // Deletes the jobs whose delete_after_seconds have passed. Call it periodically: it searches the jobs only at first
  // and when a job is due. Logs the store's errors.
  void delete_expired_jobs();

  // Repeats a deletion that the catalog has, and cancels the job if a restore has returned it unfinished.
  void mark_job_deleted(const std::string& job_id);
  // Refuses each unfinished job of `dataset` whose pin no longer keeps its partitions.
  void refuse_jobs_with_dead_partitions(const std::string& dataset);
  // See JobIndex.
  [[nodiscard]] std::vector<std::string> list_jobs_with_samples(const std::string& dataset,
                                                                const std::set<std::string>& reader_job_ids);

  // Returns the jobs for which nodes may keep data now.
  [[nodiscard]] proto::CacheRetention compute_cache_retention();
  [[nodiscard]] CacheNotifier& get_cache_notifier() { return cache_notifier_; }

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

  // Returns the jobs on which advance_job would act now.
  [[nodiscard]] std::vector<std::string> list_ready_jobs() const;
  // Performs the job's next stage (pin, compute and commit, or release) and blocks until it ends. Returns false at once
  // if the job is not ready. Does not throw.
  bool advance_job(const std::string& job_id);

  // Interrupts every stage without changing any job's state, and makes no job ready again.
  void stop();
  // True after stop(), which also happens when the store or a node reports a later epoch.
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }

 private:
  struct ActiveJob;
  using RecordUpdate = std::function<void(proto::JobRecord&)>;

  // Requires deletion_mutex_. Returns the result of find_dependents_of_deleted_jobs.
  std::map<std::string, std::vector<std::string>> purge_deleted_jobs_locked();

  // Reads every record on its first call, which delays no write. Do not call it under write_mutex_.
  Locked<JobIndex> lock_job_index();
  // Likewise, but lacks the records that damage to the job store's table hides.
  Locked<JobIndex> lock_partial_job_index();

  // These require write_mutex_.
  void load_jobs_locked();
  proto::JobRecord write_record(const std::function<proto::JobRecord()>& write);
  void cache_record(const proto::JobRecord& record);

  // `check_new_job` runs under write_mutex_, so no deletion can come between it and the insert. `blobs` are stored
  // with the record.
  proto::JobRecord insert_job(proto::JobRecord record, const std::string& idempotency_key,
                              const std::map<std::string, std::string>& blobs, const RecordUpdate& check_new_job);
  // `initial_centers` is the blob of that name, or empty.
  proto::JobRecord insert_derived_job(const std::string& parent_job_id, proto::JobRecord record,
                                      const std::string& idempotency_key, const std::string& initial_centers);
  // Returns the job that the same request has created under the key. Building its record again may fail or differ once
  // the sites have changed.
  std::optional<proto::JobRecord> find_repeated_job(const std::string& idempotency_key, std::uint64_t request_checksum);
  std::optional<proto::JobRecord> find_unfinished_job(const std::string& dataset, const std::string& series);
  // Returns the last done job of a series without an unfinished one, or the empty string.
  std::string find_series_head(const std::string& dataset, const std::string& series);
  [[nodiscard]] proto::JobRecord get_parent_job(const std::string& job_id);
  proto::JobRecord update_job(const std::string& job_id, const RecordUpdate& modify);
  // Retries until the store commits, and does nothing to a job whose state is already final.
  proto::JobRecord update_active_job(ActiveJob& job, const RecordUpdate& modify);
  void set_final_state(proto::JobRecord& record, proto::JobState state, const proto::JobProgress& progress);
  void set_error(proto::JobRecord& record, const Error& error, const proto::JobProgress& progress);

  void run_stage(ActiveJob& job, const proto::JobRecord& record);
  void pin_job(ActiveJob& job, const proto::JobRecord& record);
  // Waits for late sites, commits the job's pin, stores its versions and returns them.
  proto::VersionList commit_pin(ActiveJob& job, const proto::JobRecord& record);
  // Returns the job whose plan `record` may inherit, or the empty string.
  std::string choose_plan_source(ActiveJob& job, const proto::JobRecord& record);
  void clear_pin(const proto::JobRecord& record);
  // Returns true if the log has every watermark in `replies`. Otherwise waits until those holders no longer answer with
  // such a watermark, and returns false.
  bool check_watermarks(ActiveJob& job, const proto::JobRecord& record, proto::VersionList replies);
  // See JobDependencies.
  std::vector<proto::SiteHolders> find_late_holders(ActiveJob& job, const std::vector<std::string>& sites);
  // Both throw kDeadlineExceeded once the job's site_timeout_seconds have passed since its submission. The first sleeps
  // for `duration`, and the second repeats `operation` while the catalog has no quorum.
  void wait_for_nodes(ActiveJob& job, const proto::JobRecord& record, std::vector<proto::BlockingNode> nodes,
                      Milliseconds duration);
  void wait_for_catalog(ActiveJob& job, const proto::JobRecord& record, const std::function<void()>& operation);
  // Adds the bytes of the entry that pinned the job to its pin step.
  void add_pin_bytes(const std::string& job_id, proto::JobProgress& progress);
  void compute_job(ActiveJob& job, const proto::JobRecord& record);
  // Admits the job again, with the true row count of each region that has rows. Waits while other jobs' reservoirs fill
  // the relays. Throws kResourceExhausted if the job alone exceeds the limit.
  void reserve_reservoirs(ActiveJob& job, std::span<const double> row_counts);
  void fail_job(ActiveJob& job, const Error& error);
  void release_job(ActiveJob& job, const proto::JobRecord& record);

  // Requires mutex_.
  [[nodiscard]] std::vector<std::string> list_ready_jobs_locked() const;

  const ClusterConfig& config_;
  JobStore& store_;
  CatalogLeader& catalog_;
  Transport& transport_;
  Runtime& runtime_;
  std::function<void()> on_change_;
  EntryLinkSource list_entry_links_;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<bool> needs_reload_ = true;
  std::atomic<bool> needs_purge_ = true;
  // No job expires before this Unix time.
  Guarded<Milliseconds> next_expiry_time_;

  // Held during the submission of a series' job. Taken before write_mutex_.
  std::mutex series_mutex_;
  // Held during a deletion. Taken before write_mutex_.
  std::mutex deletion_mutex_;
  // Held across a write to the store and the matching change of jobs_. Taken before mutex_.
  std::mutex write_mutex_;
  // The jobs whose update has failed, and may have taken effect. Guarded by write_mutex_.
  std::set<std::string> uncertain_job_ids_;
  // Locked during the load.
  Guarded<bool> is_job_index_loaded_{false};
  // Locked after write_mutex_ and before the catalog's state, and never during I/O.
  Guarded<JobIndex> job_index_;
  // Never held during I/O.
  mutable std::mutex mutex_;
  std::map<std::string, std::shared_ptr<ActiveJob>> jobs_;
  LifecycleStatistics statistics_;
  // Last, since its tasks use the other members.
  CacheNotifier cache_notifier_;
};

}  // namespace coreset
