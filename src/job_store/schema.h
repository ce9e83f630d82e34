#pragma once

#include "job_store/database.h"

namespace coreset {

inline constexpr std::int64_t kSchemaVersion = 10;

// Excludes other callers until `transaction` ends, and returns the schema's version, which is 0 for a new store. Throws
// kConflict for a later version than kSchemaVersion.
std::int64_t lock_schema(Database& database, Transaction& transaction);

// Creates the job store's tables, or converts those of an earlier version. A new store passes through every version,
// so it equals a migrated one. The change is atomic with `transaction`. Only tests lower `target_version`.
void migrate_schema(Database& database, Transaction& transaction, std::int64_t target_version = kSchemaVersion);

}  // namespace coreset
