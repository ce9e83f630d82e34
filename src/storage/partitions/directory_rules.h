// The refusals of an ingest that depend on its inputs' directories, which only the holder knows.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "storage/partitions/ingest_request.h"
#include "storage/partitions/store_context.h"

namespace coreset {

// Returns why `staged`, which was read from input.directory, may not replace the rows of its name, or an empty string.
// `stored` is this holder's current partition of that name, or null.
std::string describe_directory_conflict(const StoreContext& context, const PartitionInput& input,
                                        const proto::PartitionEntry& staged, const proto::PartitionEntry* stored);

// A directory's files supersede the earlier ones, so those must not stay in a partition of another name. Throws
// kConflict if one of `kept` has rows from the directory of one of `changed`.
void check_directories_are_disjoint(const StoreContext& context, std::span<const PartitionInput* const> changed,
                                    const PartitionList& kept);

}  // namespace coreset
