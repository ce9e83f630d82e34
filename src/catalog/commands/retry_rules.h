// The rules that keep a late or concurrent command from undoing another (docs/data-versions.md).
#pragma once

#include <string>

#include "catalog/commands/command_difference.h"

namespace coreset {

// Covers the command's flags, names and contents.
[[nodiscard]] std::string compute_fingerprint(const CommandInput& input, const CommandDifference& difference);

// Returns the refusal of a command that has succeeded before and would now change the catalog, or the empty string.
[[nodiscard]] std::string describe_supersession(const CommandInput& input, const CommandDifference& difference);

// Throws kConflict if the command would return removed or purged rows, or change a name that was touched after its
// base.
void check_not_late(const CommandInput& input, const CommandDifference& difference);

}  // namespace coreset
