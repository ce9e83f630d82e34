#pragma once

#include "job_store/database.h"

namespace coreset {

inline constexpr std::int64_t kSchemaVersion = 2;

// Creates the job store's tables, or converts those of an earlier version. A new store passes through every version,
// so it equals a migrated one. The change is atomic with `transaction`. Throws kConflict if the store has a later
// version than `target_version`, which only tests lower.
void migrate_schema(Database& database, Transaction& transaction, std::int64_t target_version = kSchemaVersion);

}  // namespace coreset
