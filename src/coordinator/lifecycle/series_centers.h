// A purge of rows is complete only when the jobs that may hold them are deleted, and the last job of a series is
// usually one of those. Its record then keeps the centers that are means of several rows, until the series continues.
#pragma once

#include <span>
#include <string>

#include "catalog/state/catalog_state.h"
#include "coordinator/lifecycle/job_index.h"
#include "job_store/job_store.h"

namespace coreset {

// In the order of their first pins. Empty for an unknown series.
[[nodiscard]] std::span<const std::string> get_series_job_ids(const CatalogState& state, const std::string& dataset,
                                                              const std::string& series);

// Returns whether `job_id` is the last job of `series` that has had a result.
[[nodiscard]] bool is_series_head(const CatalogState& state, const JobIndex& job_index, const std::string& dataset,
                                  const std::string& series, const std::string& job_id);

// Returns JobRecord.series_centers for a done job, or the empty string if its centers are damaged or all may be rows.
[[nodiscard]] std::string encode_series_centers(JobStore& store, const proto::JobRecord& record);

}  // namespace coreset
