#pragma once

#include <string>

#include "catalog/commands/request_context.h"
#include "catalog/state/catalog_state.h"
#include "proto/catalog_request.pb.h"

namespace coreset {

// At most one member is set. Neither is if the log already has the command.
struct CommandPlan {
  // Has the command's CommandRecord.
  proto::CatalogEntry entry;
  // See CommandOutcome.
  std::string required_name;
};

// A pure function of its arguments. Throws as CatalogLeader::handle_request describes.
[[nodiscard]] CommandPlan plan_command(const CatalogState& state, const RequestContext& context,
                                       const proto::CatalogRequest& request);

// Returns the outcome of a command that `state` has. Throws kConflict if it was refused.
[[nodiscard]] proto::CommandOutcome describe_outcome(const CatalogState& state, const RequestContext& context,
                                                     const proto::Command& command);

}  // namespace coreset
