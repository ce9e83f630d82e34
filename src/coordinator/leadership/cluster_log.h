#pragma once

#include <cstdint>
#include <memory>

#include "base/runtime.h"
#include "catalog/catalog_log.h"
#include "job_store/database.h"
#include "rpc/cluster_config.h"
#include "rpc/transport.h"

namespace coreset {

// Recovers or creates the catalog log on the job store and the relays of `config`, for the holder of the lease of
// `epoch`. The references must outlive the result. Throws, with the reason, if this coordinator cannot lead yet.
[[nodiscard]] std::shared_ptr<CatalogLog> open_catalog_log(const ClusterConfig& config, Database& database,
                                                           std::uint64_t epoch, Transport& transport, Runtime& runtime);

}  // namespace coreset
