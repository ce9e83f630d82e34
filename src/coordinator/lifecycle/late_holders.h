#pragma once

#include <string>

#include "job_store/catalog.h"

namespace coreset {

// Returns `versions` with the holders appended that list every selected partition that the site still has.
// Reads the job store only for a site that has changed within the selected range and has another holder.
[[nodiscard]] proto::VersionList add_late_holders(Catalog& catalog, const std::string& dataset,
                                                  proto::VersionList versions);

}  // namespace coreset
