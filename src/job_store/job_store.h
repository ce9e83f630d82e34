#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "job_store/catalog.h"
#include "job_store/fenced_database.h"
#include "proto/job_record.pb.h"

namespace coreset {

inline bool is_final_state(proto::JobState state) { return state >= proto::JOB_STATE_DONE; }

// The coordinator's durable state, as seen by the leader of one epoch. Thread-safe.
//
// Every write is durable when it returns, and throws kFenced without effect once a later epoch exists. Database errors
// propagate; a write that threw one may have taken effect. Reads throw kDataLoss if a checksum does not match.
class JobStore {
 public:
  // `epoch` comes from acquire_lease. `database` must outlive the store.
  JobStore(Database& database, std::uint64_t epoch) : database_(database, epoch), catalog_(database_) {}

  [[nodiscard]] std::uint64_t get_epoch() const { return database_.get_epoch(); }
  [[nodiscard]] Catalog& get_catalog() { return catalog_; }

  // Stores a new job and returns it with its sequence number. Its job_id and idempotency_key must be unused.
  proto::JobRecord insert_job(proto::JobRecord record);

  // Applies `modify` to the stored record atomically and returns the result. Throws kNotFound for an unknown job,
  // kConflict if `modify` changes a final state, and kDataLoss if it makes the job done while a result blob is missing.
  proto::JobRecord update_job(const std::string& job_id, const std::function<void(proto::JobRecord&)>& modify);

  // Throws kNotFound for an unknown job.
  [[nodiscard]] proto::JobRecord get_job(const std::string& job_id);
  [[nodiscard]] std::optional<proto::JobRecord> find_job_by_key(const std::string& idempotency_key);
  // Returns at most `limit` jobs whose sequence is below `before_sequence`, newest first.
  [[nodiscard]] std::vector<proto::JobRecord> list_jobs(std::int64_t before_sequence, std::int64_t limit);
  // Passes those jobs to `visit_job` until it returns false. Reads them in pages, each in its own transaction.
  void visit_jobs(std::int64_t before_sequence, const std::function<bool(proto::JobRecord)>& visit_job);
  // Returns the jobs that are not released, oldest first.
  [[nodiscard]] std::vector<proto::JobRecord> list_unreleased_jobs();

  // Stores or replaces a blob. Throws kCancelled if the job's state is final, so a committed result never changes.
  // Throws kInvalidArgument if the database could not return a value of this size.
  void store_blob(const std::string& job_id, const std::string& key, std::string_view value);
  [[nodiscard]] std::optional<std::string> load_blob(const std::string& job_id, const std::string& key);
  // Deletes the blobs of a job in a final state, except those of its result.
  void delete_checkpoints(const std::string& job_id);

 private:
  proto::JobRecord lock_job(Transaction& transaction, const std::string& job_id);

  FencedDatabase database_;
  Catalog catalog_;
  // Serializes the transactions that depend on the absence of a row, which no row lock can protect.
  std::mutex insert_mutex_;
};

}  // namespace coreset
