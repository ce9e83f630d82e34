#pragma once

#include <string>

#include "base/runtime.h"
#include "catalog/catalog_leader.h"
#include "coordinator/admission/site_location.h"
#include "proto/operation.pb.h"

namespace coreset {

// Commits the operation's drop at one site, at most once over all calls. It needs no node: the holders free the space
// when they next synchronize. Returns a failure as its status.
[[nodiscard]] proto::SiteStatus drop_site_partitions(const proto::SiteOperation& operation, const std::string& site,
                                                     const SiteRegions& nodes, CatalogLeader& catalog,
                                                     Runtime& runtime);

}  // namespace coreset
