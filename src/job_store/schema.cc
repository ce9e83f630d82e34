#include "job_store/schema.h"

#include <array>

#include "base/error.h"

namespace coreset {
namespace {

constexpr std::int64_t kSchemaVersion = 1;

// `value` is a JobRecord in `jobs` and a SiteVersion in `site_versions`; `checksum` is its XXH3.
constexpr std::array kStatements = {
    "CREATE TABLE lease (id BIGINT PRIMARY KEY, epoch BIGINT NOT NULL, holder TEXT NOT NULL,"
    " expiry_unix_ms BIGINT NOT NULL)",
    "INSERT INTO lease VALUES (1, 0, '', 0)",
    "CREATE TABLE jobs (job_id TEXT PRIMARY KEY, sequence BIGINT NOT NULL UNIQUE, idempotency_key TEXT UNIQUE,"
    " is_final BIGINT NOT NULL, is_released BIGINT NOT NULL, checksum BIGINT NOT NULL, value BYTEA NOT NULL)",
    "CREATE INDEX unreleased_jobs ON jobs (sequence) WHERE is_released = 0",
    "CREATE TABLE blobs (job_id TEXT NOT NULL, key TEXT NOT NULL, checksum BIGINT NOT NULL, value BYTEA NOT NULL,"
    " PRIMARY KEY (job_id, key))",
    "CREATE TABLE site_versions (dataset TEXT NOT NULL, site TEXT NOT NULL, checksum BIGINT NOT NULL,"
    " value BYTEA NOT NULL, PRIMARY KEY (dataset, site))",
    "CREATE TABLE site_dimensions (dataset TEXT NOT NULL, site TEXT NOT NULL, dimension BIGINT NOT NULL,"
    " projection_seed BIGINT NOT NULL, feature_name_checksum BIGINT NOT NULL, PRIMARY KEY (dataset, site))",
};

}  // namespace

void create_schema(Database& database, Transaction& transaction) {
  transaction.execute(std::string(database.get_dialect().lock_schema));
  transaction.execute("CREATE TABLE IF NOT EXISTS schema_version (version BIGINT NOT NULL)");
  const std::vector<SqlRow> rows = transaction.execute("SELECT version FROM schema_version");
  if (rows.empty()) {
    for (const char* statement : kStatements) transaction.execute(statement);
    transaction.execute("INSERT INTO schema_version VALUES ($1)", {kSchemaVersion});
  } else if (rows[0].get_integer(0) != kSchemaVersion) {
    throw Error(ErrorCode::kConflict,
                "cannot open job store: schema_version={}, expected {}; run the release that created it",
                rows[0].get_integer(0), kSchemaVersion);
  }
}

}  // namespace coreset
