#pragma once

#include "job_store/database.h"

namespace coreset {

// Creates the job store's tables if they are missing. Throws kConflict if they have another schema version.
void create_schema(Database& database, Transaction& transaction);

}  // namespace coreset
