// The entries that start an operation, give its sites their results and end it. Each is a pure function of the state.
// The sites' commands are planned by plan_command.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "catalog/state/catalog_state.h"

namespace coreset {

using SiteResults = std::map<std::string, proto::SiteStatus>;

// Returns `record` without the members that only the job store has, and with the digest of its parameters.
[[nodiscard]] proto::OperationRecord make_logged_record(proto::OperationRecord record);

// Returns the earlier operation that has the idempotency_key of `logged_record`, or null; one that has failed passes
// its key on. Throws kConflict if that operation has other parameters.
[[nodiscard]] const proto::OperationRecord* find_repeated_operation(const CatalogState& state,
                                                                    const proto::OperationRecord& logged_record);

// Empty if find_repeated_operation has one. Throws like that, and kResourceExhausted if too many are running.
[[nodiscard]] proto::CatalogEntry plan_operation_start(const CatalogState& state,
                                                       const proto::OperationRecord& logged_record);

// Has no effect on a site that has a result, and ends the operation with the last one. A site whose ingest has no disk
// with its rows fails with kUnavailable instead of being done.
[[nodiscard]] proto::CatalogEntry plan_operation_results(const CatalogState& state, const std::string& operation_id,
                                                         const SiteResults& results, std::int64_t unix_ms);

// Ends the operation. Of the sites without a result, those that have committed are done, and the others fail with
// kCancelled. Empty if it is cancelled. Throws kConflict if it has ended otherwise.
[[nodiscard]] proto::CatalogEntry plan_operation_cancellation(const CatalogState& state,
                                                              const std::string& operation_id, std::int64_t unix_ms);

// Throws kNotFound.
[[nodiscard]] const proto::OperationRecord& get_operation_record(const CatalogState& state,
                                                                 const std::string& operation_id);

// Returns the operation, or throws kConflict unless it is of `dataset` and still awaits the result of `site`.
const proto::OperationRecord& check_site_running(const CatalogState& state, const std::string& operation_id,
                                                 const std::string& dataset, const std::string& site);

}  // namespace coreset
