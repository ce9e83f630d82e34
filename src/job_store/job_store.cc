#include "job_store/job_store.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <limits>
#include <ranges>

#include "base/error.h"
#include "job_store/blob_tables.h"
#include "job_store/stored_value.h"

namespace coreset {
namespace {

std::vector<proto::JobRecord> parse_jobs(const std::vector<SqlRow>& rows) {
  return rows | std::views::transform(parse_job) | std::ranges::to<std::vector>();
}

proto::JobRecord parse_required_job(const std::vector<SqlRow>& rows, const std::string& job_id) {
  if (rows.empty()) throw Error(ErrorCode::kNotFound, "job_id={} does not exist", job_id);
  return parse_job(rows[0]);
}

void check_result_blobs(const std::vector<std::string>& sorted_keys, const proto::JobRecord& record) {
  for (const std::string& key : record.result().blob_keys()) {
    if (!std::ranges::binary_search(sorted_keys, key)) {
      throw Error(ErrorCode::kDataLoss, "cannot commit job_id={}: blob key={} is not in the job store",
                  record.specification().job_id(), key);
    }
  }
}

}  // namespace

bool is_key_retained(const proto::JobRecord& record) {
  return record.state() != proto::JOB_STATE_REFUSED && record.state() != proto::JOB_STATE_FAILED;
}

proto::JobRecord JobStore::insert_job(proto::JobRecord record, const std::map<std::string, std::string>& blobs) {
  database_.run_write_transaction([&](Transaction& transaction) {
    // The lock of this single row serializes the lookup of the key and the choice of a sequence number.
    transaction.execute_deferred(
        fmt::format("SELECT version FROM schema_version {}", database_.get_dialect().exclusive_row_lock));
    const auto earlier = parse_optional_message<proto::JobRecord>(
        transaction.execute(fmt::format("{} WHERE idempotency_key = $1", kSelectJobs), {record.idempotency_key()}));
    if (earlier && is_key_retained(*earlier)) {
      record = *earlier;
      return;
    }
    const std::int64_t sequence =
        transaction.execute("SELECT COALESCE(MAX(sequence), 0) + 1 FROM jobs").at(0).get_integer(0);
    record.set_sequence(sequence);
    transaction.execute_deferred("UPDATE jobs SET idempotency_key = NULL WHERE idempotency_key = $1",
                                 {record.idempotency_key()});
    const proto::JobSpecification& specification = record.specification();
    const std::string value = record.SerializeAsString();
    transaction.execute_deferred(
        "INSERT INTO jobs VALUES ($1, $2, NULLIF($3, ''), $9, $10, $4, $5, $6, $7, $8, $11)",
        {specification.job_id(), sequence, record.idempotency_key(), compute_sql_checksum(value), SqlBytes{value},
         specification.parameters().dataset(), std::int64_t{record.state()},
         std::int64_t{specification.parameters().kind()}, std::int64_t{is_final_state(record.state())},
         std::int64_t{record.is_released()}, record.finish_unix_ms()});
    write_job_outline(transaction, record, compute_sql_checksum(value));
    if (is_final_state(record.state())) return;
    BlobTables tables(database_.get_dialect(), transaction, specification.job_id());
    tables.create_chunk_table();
    for (const auto& [key, blob] : blobs) tables.write_blob(key, blob, compute_sql_checksum(blob));
  });
  return record;
}

proto::JobRecord JobStore::update_job(const std::string& job_id, const std::function<void(proto::JobRecord&)>& modify) {
  const SqlDialect dialect = database_.get_dialect();
  proto::JobRecord record;
  const auto update_row = [&](Transaction& transaction) {
    record = parse_required_job(
        transaction.execute(fmt::format("{} WHERE job_id = $1 {}", kSelectJobs, dialect.exclusive_row_lock), {job_id}),
        job_id);
    const proto::JobState previous_state = record.state();
    modify(record);
    if (record.state() != previous_state) {
      if (is_final_state(previous_state)) {
        throw Error(ErrorCode::kConflict, "cannot update job_id={}: state={} is final", job_id,
                    proto::JobState_Name(previous_state));
      }
      if (record.state() == proto::JOB_STATE_DONE)
        check_result_blobs(BlobTables(dialect, transaction, job_id).list_keys(), record);
    }
    // The damaged bytes stay, in case they can be repaired, until a client deletes the job.
    if (is_damaged_job(record) && !record.is_deleted()) return;
    const std::string value = record.SerializeAsString();
    transaction.execute_deferred(
        "UPDATE jobs SET is_final = $2, is_released = $3, checksum = $4, value = $5, state = $6,"
        " finish_unix_ms = $7 WHERE job_id = $1",
        {job_id, std::int64_t{is_final_state(record.state())}, std::int64_t{record.is_released()},
         compute_sql_checksum(value), SqlBytes{value}, std::int64_t{record.state()}, record.finish_unix_ms()});
    write_job_outline(transaction, record, compute_sql_checksum(value));
  };
  database_.run_write_transaction(update_row, Access::kReservedWrite);
  return record;
}

proto::JobRecord JobStore::get_job(const std::string& job_id) {
  return parse_required_job(database_.run_durable_query(fmt::format("{} WHERE job_id = $1", kSelectJobs), {job_id}),
                            job_id);
}

std::optional<proto::JobRecord> JobStore::find_job_by_key(const std::string& idempotency_key) {
  return parse_optional_message<proto::JobRecord>(
      database_.run_durable_query(fmt::format("{} WHERE idempotency_key = $1", kSelectJobs), {idempotency_key}));
}

std::vector<proto::JobRecord> JobStore::list_jobs(std::int64_t before_sequence, std::int64_t limit,
                                                  const std::string& search_text) {
  std::string pattern = "%";
  for (const char character : search_text)
    pattern += fmt::format("{}{}", std::string_view("%_!").contains(character) ? "!" : "", character);
  pattern += '%';
  proto::JobState state{};
  const bool is_state_name = proto::JobState_Parse("JOB_STATE_" + boost::algorithm::to_upper_copy(search_text), &state);
  const std::string statement = fmt::format(
      "{0} WHERE sequence < $1 AND (lower(job_id) {1} OR lower(idempotency_key) {1} OR lower(dataset) {1} OR state = "
      "$4)"
      " ORDER BY sequence DESC LIMIT $2",
      kSelectJobs, "LIKE lower($3) ESCAPE '!'");
  return parse_jobs(database_.run_durable_query(
      statement, {before_sequence, limit, pattern, is_state_name ? std::int64_t{state} : -1}));
}

std::set<std::string> JobStore::list_job_ids() {
  std::set<std::string> job_ids;
  for (const SqlRow& row : database_.run_query("SELECT job_id FROM jobs")) job_ids.insert(row.get_string(0));
  return job_ids;
}

std::map<std::string, std::int64_t> JobStore::get_last_success_times() {
  std::map<std::string, std::int64_t> times;
  for (const SqlRow& row : database_.run_query(
           "SELECT dataset, MAX(finish_unix_ms) FROM jobs WHERE state = $1 AND kind = $2 GROUP BY dataset",
           {std::int64_t{proto::JOB_STATE_DONE}, std::int64_t{proto::JOB_KIND_CLUSTER}})) {
    times[row.get_string(0)] = row.get_integer(1);
  }
  return times;
}

void JobStore::visit_jobs(std::int64_t before_sequence, const std::function<bool(proto::JobRecord)>& visit_job,
                          const std::string& search_text) {
  for (bool has_more = true; has_more;) {
    std::vector<proto::JobRecord> records = list_jobs(before_sequence, kPageJobCount, search_text);
    has_more = std::ssize(records) == kPageJobCount;
    for (proto::JobRecord& record : records) {
      before_sequence = static_cast<std::int64_t>(record.sequence());
      if (!visit_job(std::move(record))) return;
    }
  }
}

void JobStore::visit_job_outlines(const std::function<void(const proto::JobRecord&)>& visit_outline) {
  constexpr std::int64_t kPageOutlineCount = 1024;
  const std::string statement =
      "SELECT jobs.job_id, COALESCE(job_outlines.checksum, 0), COALESCE(job_outlines.value, $3), sequence FROM jobs"
      " LEFT JOIN job_outlines ON job_outlines.job_id = jobs.job_id AND record_checksum = jobs.checksum"
      " WHERE sequence < $1 ORDER BY sequence DESC LIMIT $2";
  std::int64_t before_sequence = std::numeric_limits<std::int64_t>::max();
  for (bool has_more = true; has_more;) {
    const auto rows = database_.run_durable_query(statement, {before_sequence, kPageOutlineCount, SqlBytes{"none"}});
    has_more = std::ssize(rows) == kPageOutlineCount;
    for (const SqlRow& row : rows) {
      before_sequence = row.get_integer(3);
      proto::JobRecord outline;
      try {
        outline = parse_stored_message<proto::JobRecord>(row);
      } catch (const Error&) {
        // The outline is missing, stale or damaged.
        outline = make_job_outline(list_jobs(before_sequence + 1, 1).at(0));
      }
      visit_outline(outline);
    }
  }
}

std::vector<proto::JobRecord> JobStore::list_unreleased_jobs() {
  return parse_jobs(
      database_.run_durable_query(fmt::format("{} WHERE is_released = 0 ORDER BY sequence", kSelectJobs)));
}

}  // namespace coreset
