#pragma once

#include <cstdint>
#include <filesystem>

#include "catalog/catalog_leader.h"
#include "job_store/fenced_database.h"

namespace coreset {

// Moves the catalog tables of job store versions 1 to 6, if `database` has any, into the first entry of `catalog`. Call
// it before the leader commits anything else. `sqlite_path` is empty for PostgreSQL.
//
// The tables are dropped only once the log has an import, so a call that was interrupted can be repeated, and a backup
// from before the upgrade loses nothing. Throws kConflict if the log has other entries but no import, or an import of
// older tables, or if the earlier release has led since `first_log_epoch`, and kDataLoss as the functions of
// earlier_tables.h do. Both keep the tables.
void import_job_store(const FencedDatabase& database, CatalogLeader& catalog, std::uint64_t first_log_epoch,
                      const std::filesystem::path& sqlite_path);

}  // namespace coreset
