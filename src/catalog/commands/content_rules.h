#pragma once

#include "catalog/commands/command_difference.h"
#include "catalog/state/catalog_state.h"

namespace coreset {

// Checks that the dataset after the command has one schema and counts no file twice, that a holder has all of an
// append's site, and that no rows are replaced by accident. Throws kConflict, or kInvalidArgument for an empty input.
void check_contents(const DatasetCatalog& dataset, const CommandInput& input, const CommandDifference& difference);

}  // namespace coreset
