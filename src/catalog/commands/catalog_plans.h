// The entries of the catalog's operations other than a holder's request. Each is a pure function of the state, and is
// empty if the operation has already taken effect.
#pragma once

#include <cstdint>
#include <string>

#include "catalog/state/catalog_state.h"
#include "proto/job.pb.h"

namespace coreset {

// Pins the partition_runs of each of `versions`. Throws kNotFound if the job is deleted, and as check_partitions_live.
[[nodiscard]] proto::CatalogEntry plan_job_pin(const CatalogState& state, const std::string& job_id,
                                               const std::string& dataset, const proto::VersionList& versions,
                                               std::int64_t unix_ms);
// Sets has_result, if the job has a pin and has not ended.
[[nodiscard]] proto::CatalogEntry plan_job_result(const CatalogState& state, const std::string& job_id);
[[nodiscard]] proto::CatalogEntry plan_job_release(const CatalogState& state, const std::string& job_id);
// Both release the job's pin, and refuse any later one. The job need not have a pin.
[[nodiscard]] proto::CatalogEntry plan_job_end(const CatalogState& state, const std::string& job_id,
                                               const proto::JobEnd& end);
[[nodiscard]] proto::CatalogEntry plan_job_deletion(const CatalogState& state, const std::string& job_id);

// Removes and revokes all of the site's partitions, and refuses its ingests until plan_site_return.
[[nodiscard]] proto::CatalogEntry plan_site_retirement(const CatalogState& state, const std::string& dataset,
                                                       const std::string& site, bool should_purge,
                                                       std::int64_t unix_ms);
// Purges every partition of every site, and resets the dataset's columns, series and settings. Throws kConflict
// while an operation of the dataset runs.
[[nodiscard]] proto::CatalogEntry plan_dataset_deletion(const CatalogState& state, const std::string& dataset,
                                                        std::int64_t unix_ms);
// The site then has no partition.
[[nodiscard]] proto::CatalogEntry plan_site_return(const CatalogState& state, const std::string& dataset,
                                                   const std::string& site, std::int64_t unix_ms);

}  // namespace coreset
