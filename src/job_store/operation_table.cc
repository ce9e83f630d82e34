#include "job_store/operation_table.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "job_store/stored_value.h"

namespace coreset {
namespace {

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

// Since version 9, the column idempotency_key is null, and finish_unix_ms has the time of the submission. It is 0 for
// an operation that was running at the upgrade, until its first update.
void OperationTable::insert_record(const proto::OperationRecord& record, std::int64_t expiry_unix_ms) {
  const std::string value = record.SerializeAsString();
  const auto insert_row = [&](Transaction& transaction) {
    // The lock of this single row serializes the choice of a sequence number.
    transaction.execute_deferred(
        fmt::format("SELECT version FROM schema_version {}", database_.get_dialect().exclusive_row_lock));
    transaction.execute_deferred("DELETE FROM operations WHERE finish_unix_ms > 0 AND finish_unix_ms < $1",
                                 {expiry_unix_ms});
    transaction.execute_deferred(
        "INSERT INTO operations VALUES ($1, (SELECT COALESCE(MAX(sequence), 0) + 1 FROM operations), NULL, $2, $3, $4)",
        {record.operation_id(), record.submit_unix_ms(), compute_sql_checksum(value), SqlBytes{value}});
  };
  // A drop must work on a full disk, since it frees space.
  const bool is_drop = record.kind() == proto::OPERATION_KIND_DROP;
  database_.run_write_transaction(insert_row, is_drop ? Access::kReservedWrite : Access::kWrite);
}

void OperationTable::update_record(const proto::OperationRecord& record) {
  const std::string value = record.SerializeAsString();
  const auto update_row = [&](Transaction& transaction) {
    transaction.execute_deferred(
        "UPDATE operations SET finish_unix_ms = $2, checksum = $3, value = $4 WHERE operation_id = $1",
        {record.operation_id(), record.submit_unix_ms(), compute_sql_checksum(value), SqlBytes{value}});
  };
  database_.run_write_transaction(update_row, Access::kReservedWrite);
}

std::map<std::string, proto::OperationRecord> OperationTable::find_records(
    const std::vector<std::string>& operation_ids) {
  std::map<std::string, proto::OperationRecord> records;
  if (operation_ids.empty()) return records;
  SqlParameters parameters;
  std::vector<std::string> placeholders;
  for (const std::string& operation_id : operation_ids) {
    parameters.emplace_back(operation_id);
    placeholders.push_back(fmt::format("${}", parameters.size()));
  }
  const std::string statement =
      fmt::format("{} WHERE operation_id IN ({})", kSelectOperations, fmt::join(placeholders, ", "));
  for (proto::OperationRecord& record : parse_operations(database_.run_query(statement, parameters))) {
    records[record.operation_id()].Swap(&record);
  }
  return records;
}

std::vector<proto::OperationRecord> OperationTable::list_all_records() {
  return parse_operations(database_.run_durable_query(fmt::format("{} ORDER BY sequence", kSelectOperations)));
}

}  // namespace coreset
