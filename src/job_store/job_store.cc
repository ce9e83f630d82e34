#include "job_store/job_store.h"

#include <set>

#include "base/error.h"
#include "job_store/stored_value.h"

namespace coreset {
namespace {

// The record of a job with 800 sites and 5,000 centers has about 250 KB.
constexpr std::int64_t kPageJobCount = 32;

std::vector<proto::JobRecord> parse_jobs(const std::vector<SqlRow>& rows) {
  std::vector<proto::JobRecord> records;
  records.reserve(rows.size());
  for (const SqlRow& row : rows) records.push_back(parse_stored_message<proto::JobRecord>(row));
  return records;
}

proto::JobRecord parse_job(const std::vector<SqlRow>& rows, const std::string& job_id) {
  if (rows.empty()) throw Error(ErrorCode::kNotFound, "job_id={} does not exist", job_id);
  return parse_stored_message<proto::JobRecord>(rows[0]);
}

constexpr std::string_view kSelectJobs = "SELECT job_id, checksum, value FROM jobs";

std::set<std::string> list_blob_keys(Transaction& transaction, const std::string& job_id) {
  std::set<std::string> keys;
  for (const SqlRow& row : transaction.execute("SELECT key FROM blobs WHERE job_id = $1", {job_id})) {
    keys.insert(row.get_string(0));
  }
  return keys;
}

void check_result_blobs(Transaction& transaction, const proto::JobRecord& record) {
  const std::string& job_id = record.specification().job_id();
  const std::set<std::string> keys = list_blob_keys(transaction, job_id);
  for (const std::string& key : record.result().blob_keys()) {
    if (!keys.contains(key)) {
      throw Error(ErrorCode::kDataLoss, "cannot commit job_id={}: blob key={} is not in the job store", job_id, key);
    }
  }
}

}  // namespace

proto::JobRecord JobStore::lock_job(Transaction& transaction, const std::string& job_id) {
  return parse_job(
      transaction.execute(
          fmt::format("{} WHERE job_id = $1 {}", kSelectJobs, database_.get_dialect().exclusive_row_lock), {job_id}),
      job_id);
}

proto::JobRecord JobStore::insert_job(proto::JobRecord record) {
  const std::scoped_lock lock(insert_mutex_);
  database_.run_write_transaction([&](Transaction& transaction) {
    const std::int64_t sequence =
        transaction.execute("SELECT COALESCE(MAX(sequence), 0) + 1 FROM jobs").at(0).get_integer(0);
    record.set_sequence(sequence);
    const std::string value = record.SerializeAsString();
    transaction.execute("INSERT INTO jobs VALUES ($1, $2, NULLIF($3, ''), 0, 0, $4, $5)",
                        {record.specification().job_id(), sequence, record.idempotency_key(),
                         compute_sql_checksum(value), SqlBytes{value}});
  });
  return record;
}

proto::JobRecord JobStore::update_job(const std::string& job_id, const std::function<void(proto::JobRecord&)>& modify) {
  proto::JobRecord record;
  database_.run_write_transaction([&](Transaction& transaction) {
    record = lock_job(transaction, job_id);
    const proto::JobState previous_state = record.state();
    modify(record);
    if (record.state() != previous_state) {
      if (is_final_state(previous_state)) {
        throw Error(ErrorCode::kConflict, "cannot update job_id={}: state={} is final", job_id,
                    proto::JobState_Name(previous_state));
      }
      if (record.state() == proto::JOB_STATE_DONE) check_result_blobs(transaction, record);
    }
    const std::string value = record.SerializeAsString();
    transaction.execute("UPDATE jobs SET is_final = $2, is_released = $3, checksum = $4, value = $5 WHERE job_id = $1",
                        {job_id, std::int64_t{is_final_state(record.state())}, std::int64_t{record.is_released()},
                         compute_sql_checksum(value), SqlBytes{value}});
  });
  return record;
}

proto::JobRecord JobStore::get_job(const std::string& job_id) {
  return parse_job(database_.run_query(fmt::format("{} WHERE job_id = $1", kSelectJobs), {job_id}), job_id);
}

std::optional<proto::JobRecord> JobStore::find_job_by_key(const std::string& idempotency_key) {
  return parse_optional_message<proto::JobRecord>(
      database_.run_query(fmt::format("{} WHERE idempotency_key = $1", kSelectJobs), {idempotency_key}));
}

std::vector<proto::JobRecord> JobStore::list_jobs(std::int64_t before_sequence, std::int64_t limit) {
  return parse_jobs(database_.run_query(
      fmt::format("{} WHERE sequence < $1 ORDER BY sequence DESC LIMIT $2", kSelectJobs), {before_sequence, limit}));
}

void JobStore::visit_jobs(std::int64_t before_sequence, const std::function<bool(proto::JobRecord)>& visit_job) {
  for (bool has_more = true; has_more;) {
    std::vector<proto::JobRecord> records = list_jobs(before_sequence, kPageJobCount);
    has_more = std::ssize(records) == kPageJobCount;
    for (proto::JobRecord& record : records) {
      before_sequence = static_cast<std::int64_t>(record.sequence());
      if (!visit_job(std::move(record))) return;
    }
  }
}

std::vector<proto::JobRecord> JobStore::list_unreleased_jobs() {
  return parse_jobs(database_.run_query(fmt::format("{} WHERE is_released = 0 ORDER BY sequence", kSelectJobs)));
}

void JobStore::store_blob(const std::string& job_id, const std::string& key, std::string_view value) {
  const std::size_t max_size_bytes = database_.get_dialect().max_value_size_bytes;
  check_argument(
      value.size() <= max_size_bytes,
      "cannot store blob key={}: size_bytes={}, but this job store holds at most {}; lower k or raise epsilon", key,
      value.size(), max_size_bytes);
  const std::int64_t checksum = compute_sql_checksum(value);
  database_.run_write_transaction([&](Transaction& transaction) {
    transaction.execute(
        "INSERT INTO blobs VALUES ($1, $2, $3, $4)"
        " ON CONFLICT (job_id, key) DO UPDATE SET checksum = excluded.checksum, value = excluded.value",
        {job_id, key, checksum, SqlBytes{value}});
    const std::string statement =
        fmt::format("SELECT is_final FROM jobs WHERE job_id = $1 {}", database_.get_dialect().shared_row_lock);
    const std::vector<SqlRow> rows = transaction.execute(statement, {job_id});
    if (rows.empty() || rows[0].get_integer(0) != 0) {
      throw Error(ErrorCode::kCancelled, "cannot store blob key={}: job_id={} is not active", key, job_id);
    }
  });
}

std::optional<std::string> JobStore::load_blob(const std::string& job_id, const std::string& key) {
  const std::vector<SqlRow> rows =
      database_.run_query("SELECT key, checksum, value FROM blobs WHERE job_id = $1 AND key = $2", {job_id, key});
  if (rows.empty()) return std::nullopt;
  return verify_value(rows[0], fmt::format("blob of job_id={}", job_id));
}

void JobStore::delete_checkpoints(const std::string& job_id) {
  database_.run_write_transaction([&](Transaction& transaction) {
    const proto::JobRecord record = lock_job(transaction, job_id);
    if (!is_final_state(record.state())) {
      throw Error(ErrorCode::kConflict, "cannot delete the checkpoints of job_id={}: it is active", job_id);
    }
    std::set<std::string> keys = list_blob_keys(transaction, job_id);
    for (const std::string& key : record.result().blob_keys()) keys.erase(key);
    for (const std::string& key : keys) {
      transaction.execute("DELETE FROM blobs WHERE job_id = $1 AND key = $2", {job_id, key});
    }
  });
}

}  // namespace coreset
