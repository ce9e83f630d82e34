#pragma once

#include "job_store/database.h"

namespace coreset {

// Converts the catalog's tables and rows from schema version 1 to version 2.
void migrate_catalog_to_version_2(Transaction& transaction);

// Adds the table of reservations, and the fields of each site's entry that version 2 lacks.
void migrate_catalog_to_version_3(Transaction& transaction);

// Adds the table of site_copies.h, with a copy of each entry.
void migrate_catalog_to_version_4(Transaction& transaction);

}  // namespace coreset
