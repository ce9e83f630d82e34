#pragma once

#include "catalog/commands/request_context.h"
#include "catalog/state/catalog_state.h"
#include "proto/catalog_request.pb.h"

namespace coreset {

// Returns the entry with the command's CommandRecord, or an empty one if `state` already has that. A pure function of
// its arguments. Throws as CatalogLeader::handle_request describes.
[[nodiscard]] proto::CatalogEntry plan_command(const CatalogState& state, const RequestContext& context,
                                               const proto::CatalogRequest& request);

// Returns the outcome of a command that `state` has. Throws kConflict if it was refused.
[[nodiscard]] proto::CommandOutcome describe_outcome(const CatalogState& state, const RequestContext& context,
                                                     const proto::Command& command);

}  // namespace coreset
