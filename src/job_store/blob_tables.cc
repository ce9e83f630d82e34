#include "job_store/blob_tables.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <span>

#include "base/error.h"
#include "job_store/stored_value.h"

namespace coreset {
namespace {

constexpr std::int64_t kDeletionSizeBytes = 2 * kBlobChunkSizeBytes;
constexpr std::int64_t kMovedValueCount = 16;

std::string format_chunk_table(const std::string& job_id) {
  return fmt::format("coreset_chunks_{:02x}", fmt::join(std::as_bytes(std::span(job_id)), ""));
}

std::string format_table_definition(std::string_view name, std::string_view value_options) {
  return fmt::format(
      "CREATE TABLE {} (job_id TEXT NOT NULL, key TEXT NOT NULL, chunk_index BIGINT NOT NULL,"
      " checksum BIGINT NOT NULL, value BYTEA {} NOT NULL, PRIMARY KEY (job_id, key, chunk_index))",
      name, value_options);
}

// The rows `other` of the jobs that list the value of the row `blobs`.
constexpr std::string_view kIsOtherLink =
    "other.holder_id = blobs.holder_id AND other.key = blobs.key AND other.job_id <> blobs.job_id"
    " AND other.is_deleted = 0";

// Runs `statement`, which ends with IN and has the job's ID as $1, for batches of `keys`, and returns all rows.
std::vector<SqlRow> execute_for_keys(Transaction& transaction, std::string_view statement, const std::string& job_id,
                                     const std::vector<std::string>& keys) {
  constexpr std::size_t kBatchKeyCount = 256;
  std::vector<SqlRow> rows;
  for (const auto batch : keys | std::views::chunk(kBatchKeyCount)) {
    SqlParameters parameters{job_id};
    parameters.append_range(batch);
    rows.append_range(transaction.execute(
        fmt::format("{} (${})", statement, fmt::join(std::views::iota(2UZ, parameters.size() + 1), ", $")),
        parameters));
  }
  return rows;
}

}  // namespace

BlobTables::BlobTables(const SqlDialect& dialect, Transaction& transaction, std::string job_id)
    : transaction_(transaction),
      job_id_(std::move(job_id)),
      has_own_table_(dialect.retains_deleted_rows),
      chunk_table_(has_own_table_ ? format_chunk_table(job_id_) : "chunks") {}

void BlobTables::create_chunk_table() {
  if (!has_own_table_) return;
  // The values are entropy-coded and written once, so compressing or vacuuming new ones would only cost time.
  transaction_.execute_deferred(format_table_definition(chunk_table_, "STORAGE EXTERNAL") +
                                " WITH (toast.autovacuum_vacuum_insert_threshold = -1)");
}

void BlobTables::drop_chunk_table() {
  // A backup holds the table for as long as it runs; the caller retries, rather than occupy a connection.
  // Autovacuum gives way after 1 s.
  transaction_.execute_deferred("SET LOCAL lock_timeout = '3s'");
  transaction_.execute_deferred("DROP TABLE IF EXISTS " + chunk_table_);
  transaction_.execute_deferred("DELETE FROM blobs WHERE job_id = $1", {job_id_});
  // pg_dump lists the tables before it locks them, and fails if one is dropped in between.
  transaction_.execute_deferred("SELECT pg_stat_clear_snapshot()");
  const std::vector<SqlRow> dumps = transaction_.execute(
      "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pg_dump'");
  if (dumps.empty()) return;
  throw Error(ErrorCode::kUnavailable, "cannot drop the table of job_id={} until pg_dump (pid={}) has ended", job_id_,
              dumps[0].get_integer(0));
}

void BlobTables::write_blob(const std::string& key, std::string_view value, std::int64_t checksum) {
  // The update locks the row, which serializes the writers of one key.
  transaction_.insert_rows("blobs", {{job_id_, key, 0, job_id_}},
                           "ON CONFLICT (job_id, key) DO UPDATE SET is_deleted = 0, holder_id = excluded.holder_id");
  transaction_.execute_deferred(fmt::format("DELETE FROM {} WHERE job_id = $1 AND key = $2", chunk_table_),
                                {job_id_, key});
  for (std::int64_t index = 0; index == 0 || index * kBlobChunkSizeBytes < value.size(); ++index) {
    const SqlBytes chunk{value.substr(index * kBlobChunkSizeBytes, kBlobChunkSizeBytes)};
    transaction_.insert_rows(chunk_table_, {{job_id_, key, index, checksum, chunk}});
  }
}

std::set<std::string> BlobTables::link_blobs(const std::string& source_job_id, const std::set<std::string>& keys) {
  std::set<std::string> present_keys(std::from_range, list_keys());
  std::erase_if(present_keys, [&](const std::string& key) { return !keys.contains(key); });
  const std::vector<SqlRow> source_rows = transaction_.execute(
      "SELECT key, holder_id FROM blobs JOIN jobs USING (job_id) WHERE job_id = $1 AND is_deleted = 0 AND is_final = 1",
      {source_job_id});
  std::vector<SqlParameters> rows;
  for (const SqlRow& row : source_rows) {
    const std::string& key = row.get_string(0);
    if (keys.contains(key) && present_keys.insert(key).second) rows.push_back({job_id_, key, 0, row.get_string(1)});
  }
  transaction_.insert_rows("blobs", rows, "ON CONFLICT (job_id, key) DO NOTHING");
  return present_keys;
}

std::optional<std::string> BlobTables::find_holder(const std::string& key) {
  const std::vector<SqlRow> rows = transaction_.execute(
      "SELECT holder_id FROM blobs WHERE is_deleted = 0 AND job_id = $1 AND key = $2", {job_id_, key});
  return rows.empty() ? std::nullopt : std::optional(rows[0].get_string(0));
}

std::string BlobTables::read_blob(const std::string& key) {
  const std::vector<SqlRow> chunks = transaction_.execute(
      fmt::format("SELECT checksum, value FROM {} WHERE job_id = $1 AND key = $2 ORDER BY chunk_index", chunk_table_),
      {job_id_, key});
  std::size_t size_bytes = 0;
  for (const SqlRow& chunk : chunks) size_bytes += chunk.get_string(1).size();
  std::string value;
  value.reserve(size_bytes);
  for (const SqlRow& chunk : chunks) value += chunk.get_string(1);
  verify_checksum(value, chunks.empty() ? 0 : chunks[0].get_integer(0), "blob of job_id=" + job_id_, key);
  return value;
}

std::vector<std::string> BlobTables::list_keys() {
  std::vector<std::string> keys;
  for (const SqlRow& row :
       transaction_.execute("SELECT key FROM blobs WHERE is_deleted = 0 AND job_id = $1", {job_id_})) {
    keys.push_back(row.get_string(0));
  }
  std::ranges::sort(keys);
  return keys;
}

std::vector<std::string> BlobTables::list_shared_keys(const std::vector<std::string>& keys) {
  const std::string statement = fmt::format(
      "SELECT key FROM blobs WHERE job_id = $1"
      " AND (holder_id <> $1 OR EXISTS (SELECT 1 FROM blobs AS other WHERE {})) AND key IN",
      kIsOtherLink);
  std::vector<std::string> shared_keys;
  for (const SqlRow& row : execute_for_keys(transaction_, statement, job_id_, keys)) {
    shared_keys.push_back(row.get_string(0));
  }
  return shared_keys;
}

void BlobTables::mark_blobs_deleted(const std::vector<std::string>& keys) {
  execute_for_keys(transaction_, "UPDATE blobs SET is_deleted = 1 WHERE job_id = $1 AND key IN", job_id_, keys);
}

bool BlobTables::move_linked_values() {
  if (!has_own_table_) return true;
  // The newest job is usually deleted last, so that a value moves only once.
  const std::string select_values = fmt::format(
      "SELECT key, (SELECT job_id FROM blobs AS other JOIN jobs USING (job_id) WHERE {0} ORDER BY sequence DESC"
      " LIMIT 1) FROM blobs WHERE job_id = $1 AND holder_id = $1 AND is_deleted = 1"
      " AND EXISTS (SELECT 1 FROM blobs AS other WHERE {0}) LIMIT $2",
      kIsOtherLink);
  const std::vector<SqlRow> values = transaction_.execute(select_values, {job_id_, kMovedValueCount});
  for (const SqlRow& value : values) {
    const std::string& key = value.get_string(0);
    const std::string& holder_id = value.get_string(1);
    transaction_.execute_deferred(
        fmt::format(
            "INSERT INTO {} SELECT $3, key, chunk_index, checksum, value FROM {} WHERE job_id = $1 AND key = $2",
            format_chunk_table(holder_id), chunk_table_),
        {job_id_, key, holder_id});
    transaction_.execute_deferred("UPDATE blobs SET holder_id = $3 WHERE holder_id = $1 AND key = $2 AND job_id <> $1",
                                  {job_id_, key, holder_id});
  }
  return std::ssize(values) < kMovedValueCount;
}

bool BlobTables::delete_marked_chunks() {
  const std::string select_chunks = fmt::format(
      "SELECT holder_id, blobs.key, chunk_index, length(value) FROM blobs JOIN {} AS chunk"
      " ON chunk.job_id = holder_id AND chunk.key = blobs.key WHERE blobs.job_id = $1 AND is_deleted = 1"
      " AND NOT EXISTS (SELECT 1 FROM blobs AS other WHERE {})",
      chunk_table_, kIsOtherLink);
  for (std::int64_t size_bytes = 0; const SqlRow& chunk : transaction_.execute(select_chunks, {job_id_})) {
    if (size_bytes >= kDeletionSizeBytes) return false;
    size_bytes += chunk.get_integer(3);
    transaction_.execute_deferred(
        fmt::format("DELETE FROM {} WHERE job_id = $1 AND key = $2 AND chunk_index = $3", chunk_table_),
        {chunk.get_string(0), chunk.get_string(1), chunk.get_integer(2)});
  }
  transaction_.execute_deferred("DELETE FROM blobs WHERE job_id = $1 AND is_deleted = 1", {job_id_});
  return true;
}

void BlobTables::migrate_to_version_7(Transaction& transaction) {
  transaction.execute("ALTER TABLE blobs ADD COLUMN holder_id TEXT NOT NULL DEFAULT ''");
  transaction.execute("UPDATE blobs SET holder_id = job_id");
  transaction.execute("CREATE INDEX blob_holders ON blobs (holder_id, key)");
}

void BlobTables::migrate_to_version_2(const SqlDialect& dialect, Transaction& transaction) {
  if (!dialect.retains_deleted_rows) transaction.execute(format_table_definition("chunks", ""));
  transaction.execute("ALTER TABLE blobs RENAME TO blobs_version_1");
  transaction.execute(
      "CREATE TABLE blobs (job_id TEXT NOT NULL, key TEXT NOT NULL, is_deleted BIGINT NOT NULL,"
      " PRIMARY KEY (job_id, key))");
  transaction.execute("INSERT INTO blobs SELECT job_id, key, 0 FROM blobs_version_1");
  for (const SqlRow& job :
       transaction.execute("SELECT job_id FROM blobs UNION SELECT job_id FROM jobs WHERE is_final = 0")) {
    BlobTables tables(dialect, transaction, job.get_string(0));
    tables.create_chunk_table();
    // The values never leave the server. In SQLite, a substring of an empty value is NULL.
    const std::string copy_chunk = fmt::format(
        "INSERT INTO {} SELECT job_id, key, $3, checksum, coalesce(substr(value, $4, $5), value) FROM blobs_version_1"
        " WHERE job_id = $1 AND key = $2",
        tables.chunk_table_);
    constexpr std::int64_t kSizeBytes = kBlobChunkSizeBytes;
    for (const SqlRow& blob :
         transaction.execute("SELECT key, length(value) FROM blobs_version_1 WHERE job_id = $1", {tables.job_id_})) {
      const std::string& key = blob.get_string(0);
      for (std::int64_t index = 0; index == 0 || index * kSizeBytes < blob.get_integer(1); ++index) {
        transaction.execute_deferred(copy_chunk, {tables.job_id_, key, index, (index * kSizeBytes) + 1, kSizeBytes});
      }
      transaction.execute_deferred("DELETE FROM blobs_version_1 WHERE job_id = $1 AND key = $2", {tables.job_id_, key});
    }
  }
  transaction.execute("DROP TABLE blobs_version_1");
}

std::vector<std::string> BlobTables::list_orphaned_job_ids(const SqlDialect& dialect, Transaction& transaction) {
  std::vector<std::string> job_ids;
  if (!dialect.retains_deleted_rows) return job_ids;
  for (const SqlRow& row : transaction.execute(
           "SELECT decode(split_part(tablename, '_', 3), 'hex') FROM pg_tables WHERE schemaname = current_schema()"
           " AND tablename ~ '^coreset_chunks_([0-9a-f]{2})+$'"
           " EXCEPT SELECT convert_to(job_id, 'UTF8') FROM jobs WHERE is_final = 0 OR job_id IN (SELECT job_id FROM "
           "blobs)")) {
    job_ids.push_back(row.get_string(0));
  }
  return job_ids;
}

}  // namespace coreset
