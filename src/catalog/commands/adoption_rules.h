// How an object of a commit that the log has lost is committed again. Its command was no retry, so the rules for
// retries and for repeated files do not apply.
#pragma once

#include <string>
#include <string_view>

#include "catalog/commands/command_difference.h"

namespace coreset {

// Whether the holder's disk has or had the partition. A diverged holder commits nothing, so such a partition precedes
// the lost commits, and any other may follow them.
[[nodiscard]] bool is_known_to_holder(const CommandInput& input, const PartitionState& partition);

// Whether the holder has a record that a lost command removed the current `partition`. The absence of its object is no
// such record: the files may be lost or evicted, and another holder may have the only copy.
[[nodiscard]] bool is_replaced_by_adoption(const CommandInput& input, const PartitionState& partition);

// Returns input.command, as a replacement if its header does not tell and only a replacement could have taken its name.
[[nodiscard]] proto::Command resolve_adoption(const CommandInput& input);

// Throws kConflict if the adoption would remove rows that may be later than its own, unless it has --if-version.
void check_adoption(const CommandInput& input, const CommandDifference& difference);

}  // namespace coreset
