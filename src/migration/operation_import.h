#pragma once

#include "catalog/catalog_leader.h"
#include "job_store/fenced_database.h"

namespace coreset {

// Commits the operations of job store versions 7 and 8, which only that store had, as one entry. Running ones continue
// from their base. Does nothing once the log has any operation, so a backup from before the upgrade revives none.
void import_operations(const FencedDatabase& database, CatalogLeader& catalog);

}  // namespace coreset
