// The routes that show and change the replicas of the catalog log.
#pragma once

#include "coordinator/routes/api_call.h"

namespace coreset {

// Calls the members, and returns the schema CatalogLog of openapi.json.
[[nodiscard]] Json probe_catalog_log(const ClusterConfig& config, ReplicatedLog& log);

HttpResponse set_log_replicas(const Call& call);
HttpResponse recover_log(const Call& call);

}  // namespace coreset
