// What another holder may commit for a site whose own node is down (docs/cli.md, Commands for all sites).
#pragma once

#include "catalog/commands/command_difference.h"
#include "catalog/state/catalog_state.h"

namespace coreset {

// A substitute reads local paths on another host, which may have an outdated mirror. Throws kConflict if its ingest
// would remove rows, or commit an input without rows. Does nothing for any other command.
void check_substitute_ingest(const CatalogState& state, const CommandInput& input, const CommandDifference& difference);

}  // namespace coreset
