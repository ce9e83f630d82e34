// The rules that keep a late or concurrent command from undoing another (docs/data-versions.md).
#pragma once

#include <optional>
#include <string>

#include "catalog/commands/command_difference.h"
#include "catalog/state/catalog_state.h"

namespace coreset {

// Covers the command's flags, names and contents.
[[nodiscard]] std::string compute_fingerprint(const CommandInput& input, const CommandDifference& difference);

// Returns the refusal of a command that has succeeded before and would now change the catalog, or the empty string.
[[nodiscard]] std::string describe_supersession(const CommandInput& input, const CommandDifference& difference);

// Throws kConflict if the command would return removed or purged rows, or change a name that was touched after its
// base.
void check_not_late(const CommandInput& input, const CommandDifference& difference);

// A command for several sites counts from its first attempt on, also at a site that has no record of it. Throws
// kConflict if it would add or remove a partition whose name another command has covered after `first_index`, unless
// that is 0.
void check_keeps_later_commands(const DatasetCatalog& dataset, const CommandInput& input,
                                const CommandDifference& difference, std::uint64_t first_index);

// Returns the base of the earlier operation that the command repeats at a site without a record of its key, or 0.
[[nodiscard]] std::uint64_t find_earlier_operation_index(const CatalogState& state, const CommandInput& input);

// Returns CommandRecord's first_attempt_index, or nothing if the command is no known retry.
[[nodiscard]] std::optional<std::uint64_t> find_retry_order_index(const CatalogState& state, const CommandInput& input,
                                                                  const CommandDifference& difference);

}  // namespace coreset
