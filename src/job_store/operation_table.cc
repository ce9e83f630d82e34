#include "job_store/operation_table.h"

#include <spdlog/spdlog.h>

#include "base/runtime.h"
#include "job_store/stored_value.h"

namespace coreset {
namespace {

constexpr Milliseconds kRetention = std::chrono::days(30);
constexpr std::string_view kSelectOperations = "SELECT operation_id, checksum, value FROM operations";

std::vector<proto::OperationRecord> parse_operations(const std::vector<SqlRow>& rows) {
  std::vector<proto::OperationRecord> records;
  for (const SqlRow& row : rows) {
    try {
      records.push_back(parse_stored_message<proto::OperationRecord>(row));
    } catch (const Error& error) {
      spdlog::error("skipping an operation: {}", error.what());
    }
  }
  return records;
}

}  // namespace

void OperationTable::create_table(Transaction& transaction) {
  transaction.execute(
      "CREATE TABLE operations (operation_id TEXT PRIMARY KEY, sequence BIGINT NOT NULL UNIQUE, idempotency_key TEXT "
      "UNIQUE, finish_unix_ms BIGINT NOT NULL, checksum BIGINT NOT NULL, value BYTEA NOT NULL)");
  transaction.execute("CREATE INDEX operation_finish_times ON operations (finish_unix_ms)");
}

void OperationTable::insert_operation(const proto::OperationRecord& record) {
  const std::string value = record.SerializeAsString();
  database_.run_write_transaction([&](Transaction& transaction) {
    transaction.execute_deferred("DELETE FROM operations WHERE finish_unix_ms > 0 AND finish_unix_ms < $1",
                                 {record.submit_unix_ms() - kRetention.count()});
    transaction.execute_deferred("UPDATE operations SET idempotency_key = NULL WHERE idempotency_key = $1",
                                 {record.idempotency_key()});
    transaction.execute_deferred(
        "INSERT INTO operations VALUES ($1, (SELECT COALESCE(MAX(sequence), 0) + 1 FROM operations), NULLIF($2, ''), "
        "0, "
        "$3, $4)",
        {record.operation_id(), record.idempotency_key(), compute_sql_checksum(value), SqlBytes{value}});
  });
}

void OperationTable::update_operation(const proto::OperationRecord& record) {
  const std::string value = record.SerializeAsString();
  const auto update_row = [&](Transaction& transaction) {
    transaction.execute_deferred(
        "UPDATE operations SET finish_unix_ms = $2, checksum = $3, value = $4 WHERE operation_id = $1",
        {record.operation_id(), record.finish_unix_ms(), compute_sql_checksum(value), SqlBytes{value}});
  };
  database_.run_write_transaction(update_row, Access::kReservedWrite);
}

proto::OperationRecord OperationTable::get_operation(const std::string& operation_id) {
  const auto rows =
      database_.run_durable_query(fmt::format("{} WHERE operation_id = $1", kSelectOperations), {operation_id});
  if (rows.empty()) throw Error(ErrorCode::kNotFound, "operation_id={} does not exist", operation_id);
  return parse_stored_message<proto::OperationRecord>(rows[0]);
}

std::optional<proto::OperationRecord> OperationTable::find_operation_by_key(const std::string& idempotency_key) {
  return parse_optional_message<proto::OperationRecord>(
      database_.run_durable_query(fmt::format("{} WHERE idempotency_key = $1", kSelectOperations), {idempotency_key}));
}

std::vector<proto::OperationRecord> OperationTable::list_running_operations() {
  return parse_operations(database_.run_durable_query(fmt::format("{} WHERE finish_unix_ms = 0", kSelectOperations)));
}

std::vector<proto::OperationRecord> OperationTable::list_operations(std::int64_t limit) {
  return parse_operations(
      database_.run_durable_query(fmt::format("{} ORDER BY sequence DESC LIMIT $1", kSelectOperations), {limit}));
}

}  // namespace coreset
