// Validates a new operation and selects its sites. Performs no I/O.
#pragma once

#include <string>
#include <vector>

#include "catalog/state/catalog_state.h"
#include "proto/job_record.pb.h"
#include "proto/operation.pb.h"
#include "rpc/cluster_config.h"

namespace coreset {

// Adds the sites to a record that has a kind and parameters. `assign_job` is the done job of an export.
// Throws kInvalidArgument.
void plan_operation(const ClusterConfig& config, const CatalogState& state, const proto::JobRecord& assign_job,
                    proto::OperationRecord& record);

}  // namespace coreset
