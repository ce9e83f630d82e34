// A release before the catalog log stored only checksums that depend on the rows' order. The site's own node supplies
// the others from its objects, so that the rules for retries and purges recognize imported rows in any order.
#pragma once

#include "catalog/commands/synchronization.h"

namespace coreset {

// Adds the reply's checksum_requests. They include dead objects, whose purge needs the checksums.
void request_imported_checksums(const CatalogState& state, const RequestContext& context, const DiskComparison& disk,
                                proto::CatalogReply& reply);

// Returns an empty entry unless `checksums` answers such a request, and the partition still lacks them.
[[nodiscard]] proto::CatalogEntry plan_imported_checksums(const CatalogState& state, const RequestContext& context,
                                                          const proto::ObjectChecksums& checksums);

}  // namespace coreset
