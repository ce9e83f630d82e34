#include "job_store/catalog_schema.h"

namespace coreset {

void migrate_catalog_to_version_2(Transaction& /*transaction*/) {}

}  // namespace coreset
