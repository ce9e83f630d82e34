#include "job_store/schema.h"

#include <array>

#include "base/error.h"
#include "job_store/blob_tables.h"
#include "job_store/job_table.h"
#include "job_store/log_tables.h"
#include "job_store/operation_table.h"

namespace coreset {
namespace {

// `value` is a JobRecord in `jobs`; `checksum` is its XXH3.
constexpr std::array kVersion1Statements = {
    "CREATE TABLE lease (id BIGINT PRIMARY KEY, epoch BIGINT NOT NULL, holder TEXT NOT NULL,"
    " expiry_unix_ms BIGINT NOT NULL)",
    "INSERT INTO lease VALUES (1, 0, '', 0)",
    "CREATE TABLE jobs (job_id TEXT PRIMARY KEY, sequence BIGINT NOT NULL UNIQUE, idempotency_key TEXT UNIQUE,"
    " is_final BIGINT NOT NULL, is_released BIGINT NOT NULL, checksum BIGINT NOT NULL, value BYTEA NOT NULL)",
    "CREATE INDEX unreleased_jobs ON jobs (sequence) WHERE is_released = 0",
    "CREATE TABLE blobs (job_id TEXT NOT NULL, key TEXT NOT NULL, checksum BIGINT NOT NULL, value BYTEA NOT NULL,"
    " PRIMARY KEY (job_id, key))",
};

void create_version_1(const SqlDialect& /*dialect*/, Transaction& transaction) {
  for (const char* statement : kVersion1Statements) transaction.execute(statement);
}

void migrate_to_version_2(const SqlDialect& dialect, Transaction& transaction) {
  BlobTables::migrate_to_version_2(dialect, transaction);
  transaction.execute("ALTER TABLE lease ADD COLUMN handover BIGINT NOT NULL DEFAULT 0");
  migrate_jobs_to_version_2(transaction);
}

// Versions 3 to 6 changed only the catalog's tables, and version 7 replaces those by the log. src/migration reads them.
// Versions 9 and 10 keep earlier releases from the log's new kinds of entries, and from their attachments.
void keep_tables(const SqlDialect& /*dialect*/, Transaction& /*transaction*/) {}

void migrate_to_version_7(const SqlDialect& /*dialect*/, Transaction& transaction) {
  // The import of the earlier catalog compares the last epoch of the earlier release, and drops this table.
  if (transaction.execute("SELECT epoch FROM lease").at(0).get_integer(0) > 0) {
    transaction.execute("CREATE TABLE earlier_lease AS SELECT epoch FROM lease");
  }
  LogTables::create_tables(transaction);
  OperationTable::create_table(transaction);
  BlobTables::migrate_to_version_7(transaction);
}

void migrate_to_version_8(const SqlDialect& /*dialect*/, Transaction& transaction) {
  migrate_jobs_to_version_8(transaction);
}

// Element i converts version i to version i + 1. A table whose rows are updated or deleted needs a primary key, since a
// PostgreSQL publication may include it.
constexpr std::array kMigrations = {create_version_1, migrate_to_version_2, keep_tables,          keep_tables,
                                    keep_tables,      keep_tables,          migrate_to_version_7, migrate_to_version_8,
                                    keep_tables,      keep_tables};
static_assert(kMigrations.size() == kSchemaVersion);

}  // namespace

std::int64_t lock_schema(Database& database, Transaction& transaction) {
  transaction.execute_deferred(std::string(database.get_dialect().lock_schema));
  transaction.execute_deferred("CREATE TABLE IF NOT EXISTS schema_version (version BIGINT NOT NULL)");
  const std::vector<SqlRow> rows = transaction.execute("SELECT version FROM schema_version");
  if (rows.empty()) transaction.execute("INSERT INTO schema_version VALUES (0)");
  const std::int64_t stored_version = rows.empty() ? 0 : rows[0].get_integer(0);
  if (stored_version < 0 || stored_version > kSchemaVersion) {
    throw Error(ErrorCode::kConflict,
                "cannot open job store: schema_version={}, expected at most {}; run the release that created it",
                stored_version, kSchemaVersion);
  }
  return stored_version;
}

void migrate_schema(Database& database, Transaction& transaction, std::int64_t target_version) {
  for (std::int64_t version = lock_schema(database, transaction); version < target_version; ++version) {
    kMigrations.at(version)(database.get_dialect(), transaction);
    transaction.execute_deferred(std::string(database.get_dialect().permit_version_update));
    transaction.execute("UPDATE schema_version SET version = $1", {version + 1});
  }
}

}  // namespace coreset
