#pragma once

#include <string>

#include "job_store/catalog.h"

namespace coreset {

// Throws kConflict if accepting `record` returns its retired site with rows without IDs that only other holders have,
// and that another site has too. Such rows may have been moved there, and no operator has accepted their disk.
void check_returned_rows_distinct(Catalog& catalog, const std::string& dataset, const proto::SiteRecord& record);

}  // namespace coreset
