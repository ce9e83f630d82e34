// Validates a new operation and selects its sites. Performs no I/O.
#pragma once

#include <string>
#include <vector>

#include "catalog/state/catalog_state.h"
#include "proto/job_record.pb.h"
#include "proto/operation.pb.h"
#include "rpc/cluster_config.h"

namespace coreset {

// Returns the sites of `catalog` that are outside `regions`, unless that is empty, or inside `excluded_regions`. Throws
// kInvalidArgument for an unknown region.
[[nodiscard]] std::vector<std::string> list_sites_outside_regions(const ClusterConfig& config,
                                                                  const DatasetCatalog& catalog,
                                                                  const std::vector<std::string>& regions,
                                                                  const std::vector<std::string>& excluded_regions);

// Adds the sites to a record that has a kind and parameters. `assign_job` is the done job of an export.
// Throws kInvalidArgument.
void plan_operation(const ClusterConfig& config, const CatalogState& state, const proto::JobRecord& assign_job,
                    proto::OperationRecord& record);

}  // namespace coreset
