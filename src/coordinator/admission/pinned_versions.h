// The partitions that a job has read. Its JobPin decides them, since an earlier release's record does not list them.
// Performs no I/O.
#pragma once

#include <string>
#include <vector>

#include "algorithm/plan/slices.h"
#include "catalog/state/catalog_queries.h"
#include "proto/job_record.pb.h"

namespace coreset {

// Returns the job whose pin has the rows of `record`. A recluster job pins none, and has those of its coreset's job.
[[nodiscard]] const std::string& get_pin_job_id(const proto::JobRecord& record);

// Returns `versions` with the partitions that `pin_job_id` has pinned at their sites, or with none if it has no pin.
[[nodiscard]] proto::VersionList apply_pin(const CatalogState& state, const std::string& pin_job_id,
                                           proto::VersionList versions);

// Returns a version for each site of `specification` as of `pin`, which has a selection.
[[nodiscard]] proto::VersionList describe_pin(const DatasetCatalog& catalog, const JobPin& pin,
                                              const proto::JobSpecification& specification);

// Returns the partitions of version.partition_runs, in the order of the rows.
[[nodiscard]] std::vector<const PartitionState*> list_selected_partitions(const DatasetCatalog& catalog,
                                                                          const proto::SiteVersion& version);
// Likewise, for a version with rows. Throws kNotFound, with the cause, unless a holder may still serve them.
std::vector<const PartitionState*> list_live_partitions(const DatasetCatalog& catalog,
                                                        const proto::SiteVersion& version);

// Returns SitePartitions::partitions for a version with rows. Throws as list_live_partitions does.
[[nodiscard]] std::vector<PinnedPartition> describe_partitions(const DatasetCatalog& catalog,
                                                               const proto::SiteVersion& version);

// Sets the record's first and last partition, by value, from its versions.
void set_partition_range(const DatasetCatalog& catalog, proto::JobRecord& record);

}  // namespace coreset
