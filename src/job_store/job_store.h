#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "job_store/blob_tables.h"
#include "job_store/fenced_database.h"
#include "job_store/job_table.h"

namespace coreset {

// Blobs with this key prefix outlast a job that ends without a result, so that its successor need not fetch them again.
inline constexpr std::string_view kCachedBlobPrefix = "coreset/";
// The number of such jobs per dataset that keep them.
inline constexpr std::size_t kMaxCachedJobCount = 3;

// False for a job that was refused or has failed, which passes its idempotency_key to the next job that names it.
[[nodiscard]] bool is_key_retained(const proto::JobRecord& record);

// The coordinator's durable state, as seen by the leader of one epoch. Thread-safe.
//
// Every write is durable when it returns, and throws kFenced without effect once a later epoch exists. Database errors
// propagate; a write that threw one may have taken effect. A damaged record reads as parse_job describes.
class JobStore {
 public:
  // `epoch` comes from acquire_lease. `database` must outlive the store.
  JobStore(Database& database, std::uint64_t epoch) : database_(database, epoch) {}

  [[nodiscard]] std::uint64_t get_epoch() const { return database_.get_epoch(); }
  [[nodiscard]] std::optional<std::uint64_t> get_free_bytes() const { return database_.get_free_bytes(); }

  // Stores a new job and returns it with its sequence number. Its job_id must be unused. `blobs` are stored
  // atomically with it. If an earlier job retains its idempotency_key, stores nothing and returns that job.
  proto::JobRecord insert_job(proto::JobRecord record, const std::map<std::string, std::string>& blobs = {});

  // Applies `modify` to the stored record atomically and returns the result. Throws kNotFound for an unknown job,
  // kConflict if `modify` changes a final state, and kDataLoss if it makes the job done while a result blob is missing.
  proto::JobRecord update_job(const std::string& job_id, const std::function<void(proto::JobRecord&)>& modify);

  // Throws kNotFound for an unknown job.
  [[nodiscard]] proto::JobRecord get_job(const std::string& job_id);
  // Throws kDataLoss if the record is damaged.
  [[nodiscard]] std::optional<proto::JobRecord> find_job_by_key(const std::string& idempotency_key);
  // Returns at most `limit` jobs whose sequence is below `before_sequence`, newest first. Unless `search_text` is
  // empty, it must be the name of their state, or part of their ID, key or dataset, ignoring case.
  [[nodiscard]] std::vector<proto::JobRecord> list_jobs(std::int64_t before_sequence, std::int64_t limit,
                                                        const std::string& search_text = "");
  // Passes those jobs to `visit_job` until it returns false. Reads them in pages, each in its own transaction.
  void visit_jobs(std::int64_t before_sequence, const std::function<bool(proto::JobRecord)>& visit_job,
                  const std::string& search_text = "");
  // Passes make_job_outline of every job to `visit_outline`, newest first. Reads a record only if its stored outline is
  // unusable.
  void visit_job_outlines(const std::function<void(const proto::JobRecord&)>& visit_outline);
  // Includes the deleted jobs. Reads no record.
  [[nodiscard]] std::set<std::string> list_job_ids();
  // Maps each dataset to the Unix time in milliseconds at which a cluster job on it was last done.
  [[nodiscard]] std::map<std::string, std::int64_t> get_last_success_times();
  // Returns the jobs that are not released, oldest first.
  [[nodiscard]] std::vector<proto::JobRecord> list_unreleased_jobs();

  // Atomically stores or replaces blobs, and changes no other job's. Throws kCancelled if the job's state is final, so
  // a committed result never changes.
  void store_blobs(const std::string& job_id, const std::map<std::string, std::string_view>& blobs);
  void store_blob(const std::string& job_id, const std::string& key, std::string_view value) {
    store_blobs(job_id, {{key, value}});
  }
  // Atomically gives the job each blob among `keys` that it lacks and that the done job `source_job_id` has, without a
  // copy. Returns those of `keys` that the job then has. Throws as store_blobs does.
  std::set<std::string> link_blobs(const std::string& job_id, const std::string& source_job_id,
                                   const std::vector<std::string>& keys);
  // Throws kDataLoss if the blob is damaged.
  [[nodiscard]] std::optional<std::string> load_blob(const std::string& job_id, const std::string& key);
  // In ascending order.
  [[nodiscard]] std::vector<std::string> list_blob_keys(const std::string& job_id);
  // Returns at most `limit` jobs of `dataset` that have ended and hold a blob with `key_prefix`, newest first.
  [[nodiscard]] std::vector<std::string> list_jobs_with_blobs(const std::string& dataset, std::string_view key_prefix,
                                                              std::int64_t limit);

  // Deletes the blobs of a job in a final state, except its result's and its cached ones, and the cached blobs that the
  // job supersedes. Removes every byte of a purged job's blobs from the database's files, unless another job has the
  // same blob. Idempotent, but not atomic.
  void delete_checkpoints(const std::string& job_id);
  // Likewise removes the blobs of each job of `dataset` that has ended without a result and that `is_selected`. Returns
  // the jobs whose blobs may remain since their deletion is unavailable, as it is while a backup locks them.
  std::vector<std::string> delete_cached_blobs(const std::string& dataset,
                                               const std::function<bool(const std::string& job_id)>& is_selected);
  // Drops the tables whose blobs a restore has removed.
  void drop_orphaned_tables();

 private:
  // Returns the jobs that have blobs and ended without a result, newest first.
  std::vector<proto::JobRecord> list_cached_jobs(const std::string& dataset);
  // Runs `write` in a transaction, which commits only if the job is active.
  void write_blobs(const std::string& job_id, Access access, const std::function<void(BlobTables&)>& write);
  void delete_blobs(const std::string& job_id, const std::function<bool(const std::string&)>& is_kept);
  void delete_all_blobs(const std::string& job_id);

  FencedDatabase database_;
  // Held during each transaction that links, moves or deletes values that jobs may share. No other process writes in
  // this epoch.
  std::mutex sharing_mutex_;
};

}  // namespace coreset
