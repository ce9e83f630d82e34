#include "job_store/job_table.h"

#include <utf8_validity.h>

#include <functional>

#include "job_store/stored_value.h"

namespace coreset {
namespace {

// Returns an empty string for a damaged column; a message does not parse unless its strings are UTF-8.
std::string read_valid_text(const SqlRow& row, std::size_t index) {
  const auto* text = std::get_if<std::string>(&row.columns.at(index));
  return text != nullptr && utf8_range::IsStructurallyValid(*text) ? *text : "";
}

proto::JobRecord make_damaged_record(const SqlRow& row, const Error& error) {
  proto::JobRecord record;
  record.mutable_specification()->set_job_id(read_valid_text(row, 0));
  record.mutable_specification()->mutable_parameters()->set_dataset(read_valid_text(row, 4));
  record.set_sequence(row.get_integer(3));
  record.set_state(proto::JOB_STATE_FAILED);
  record.set_error_code(std::to_underlying(ErrorCode::kDataLoss));
  record.set_error_message(fmt::format("{}, or delete the job", error.what()));
  record.set_is_released(true);
  return record;
}

void visit_job_rows(Transaction& transaction, const std::function<void(const SqlRow&)>& visit_row) {
  const std::string select_page = fmt::format("{} WHERE sequence > $1 ORDER BY sequence LIMIT $2", kSelectJobs);
  for (std::vector<SqlRow> rows = transaction.execute(select_page, {0, kPageJobCount}); !rows.empty();
       rows = transaction.execute(select_page, {rows.back().get_integer(3), kPageJobCount})) {
    for (const SqlRow& row : rows) visit_row(row);
  }
}

}  // namespace

proto::JobRecord parse_job(const SqlRow& row) {
  try {
    return parse_stored_message<proto::JobRecord>(row);
  } catch (const Error& error) {
    return make_damaged_record(row, error);
  }
}

// Every submitted job has an algorithm version.
bool is_damaged_job(const proto::JobRecord& record) {
  return record.error_code() == std::to_underlying(ErrorCode::kDataLoss) &&
         record.specification().algorithm_version() == 0;
}

bool is_lost_job(const proto::JobRecord& record) {
  return record.error_code() == std::to_underlying(ErrorCode::kDataLoss) &&
         record.specification().parameters().k() == 0;
}

proto::JobRecord make_job_outline(proto::JobRecord record) {
  for (proto::Region& region : *record.mutable_specification()->mutable_regions()) region.clear_sites();
  if (record.has_versions()) {
    std::uint64_t row_count = 0;
    for (const proto::SiteVersion& version : record.versions().versions()) row_count += version.row_count();
    record.clear_versions();
    record.mutable_versions()->add_versions()->set_row_count(row_count);
  }
  if (record.has_result()) {
    const std::string coreset_job_id = record.result().coreset_job_id();
    record.clear_result();
    record.mutable_result()->set_coreset_job_id(coreset_job_id);
  }
  record.clear_progress();
  record.clear_schema();
  return record;
}

void write_job_outline(Transaction& transaction, const proto::JobRecord& record, std::int64_t record_checksum) {
  const std::string value = make_job_outline(record).SerializeAsString();
  transaction.execute_deferred(
      "INSERT INTO job_outlines VALUES ($1, $2, $3, $4) ON CONFLICT (job_id) DO UPDATE SET"
      " record_checksum = excluded.record_checksum, checksum = excluded.checksum, value = excluded.value",
      {record.specification().job_id(), record_checksum, compute_sql_checksum(value), SqlBytes{value}});
}

void migrate_jobs_to_version_8(Transaction& transaction) {
  // Restoring a dump of an earlier version over this one leaves the table.
  transaction.execute("DROP TABLE IF EXISTS job_outlines");
  transaction.execute(
      "CREATE TABLE job_outlines (job_id TEXT PRIMARY KEY, record_checksum BIGINT NOT NULL, checksum BIGINT NOT NULL,"
      " value BYTEA NOT NULL)");
  try {
    visit_job_rows(transaction, [&](const SqlRow& row) {
      const proto::JobRecord record = parse_job(row);
      if (!is_damaged_job(record)) write_job_outline(transaction, record, row.get_integer(1));
    });
  } catch (const Error& error) {
    // A missing outline is made from its record on each read, so damage need not prevent the upgrade.
    if (error.get_code() != ErrorCode::kDataLoss) throw;
  }
}

void migrate_jobs_to_version_2(Transaction& transaction) {
  transaction.execute_deferred("ALTER TABLE jobs ADD COLUMN dataset TEXT NOT NULL DEFAULT ''");
  for (const char* column : {"state", "kind", "finish_unix_ms"}) {
    transaction.execute_deferred(fmt::format("ALTER TABLE jobs ADD COLUMN {} BIGINT NOT NULL DEFAULT 0", column));
  }
  visit_job_rows(transaction, [&](const SqlRow& row) {
    const proto::JobRecord record = parse_job(row);
    transaction.execute_deferred(
        "UPDATE jobs SET dataset = $2, state = $3, kind = $4, finish_unix_ms = $5 WHERE sequence = $1",
        {row.get_integer(3), record.specification().parameters().dataset(), std::int64_t{record.state()},
         std::int64_t{record.specification().parameters().kind()}, record.finish_unix_ms()});
  });
  transaction.execute_deferred("CREATE INDEX dataset_jobs ON jobs (dataset, sequence, state, kind, finish_unix_ms)");
}

}  // namespace coreset
