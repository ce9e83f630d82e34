// Compares a holder's disk with the catalog. Only a committed entry permits a deletion: absence from the catalog never
// does, so an undecided object is aborted first.
#pragma once

#include "catalog/commands/disk_comparison.h"
#include "catalog/commands/request_context.h"
#include "catalog/state/catalog_state.h"
#include "proto/catalog_request.pb.h"

namespace coreset {

// Returns the entry that records the holder, aborts its undecided objects and corrects what it is known to have. That
// is empty if there is nothing to record. A listing that is not locked records only damage. `disk` compares
// `listing` with `state`.
[[nodiscard]] proto::CatalogEntry plan_synchronization(const CatalogState& state, const RequestContext& context,
                                                       const proto::DiskListing& listing, const DiskComparison& disk);

// Fills the members of `reply` that answer a listing. `state` includes the entry of plan_synchronization.
void describe_synchronization(const CatalogState& state, const RequestContext& context,
                              const proto::DiskListing& listing, const DiskComparison& disk,
                              proto::CatalogReply& reply);

// Returns the site of `context`, or an empty one.
[[nodiscard]] const SiteState& get_request_site(const CatalogState& state, const RequestContext& context);

}  // namespace coreset
