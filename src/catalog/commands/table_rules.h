// The rules for a command that makes a site equal to its part of a table's snapshot (docs/object-stores.md).
#pragma once

#include "catalog/commands/command_difference.h"
#include "catalog/state/catalog_state.h"

namespace coreset {

// Checks that the command undoes no later command, removes only the table's rows, and adds none that another
// site keeps. Returns false for a superseded command without effect, which must not be recorded. Throws kConflict, or
// kInvalidArgument if rows would count twice. The command has a table.
[[nodiscard]] bool check_table_ingest(const DatasetCatalog& dataset, const CommandInput& input,
                                      const CommandDifference& difference);

// Whether the command and `site` have their features from the same columns of one table, under whatever names.
[[nodiscard]] bool has_same_table_columns(const proto::Command& command, const SiteState& site);

}  // namespace coreset
