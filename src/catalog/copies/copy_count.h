// Decides which partitions need copies, and what counts as one (docs/copies.md). The repair, the eviction, the listings
// and the metric all use these functions. Performs no I/O and reads no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/state/site_state.h"

namespace coreset {

enum class NodeState : std::uint8_t {
  kUp,    // It has answered the last probe, and confirmed that the catalog knows what its disk has.
  kDown,  // It keeps its sites, but its copies do not count, and it gets no transfer.
  kDead,  // Down for dead_node_seconds.
};

struct CopyNode {
  // Empty if the node shares its domain with no other.
  std::string failure_domain;
  NodeState state = NodeState::kUp;
  // Of the dataset. New holders are the nodes with the fewest.
  std::size_t assigned_site_count = 0;
  // Set if it answers, but is not up. It can then be a source, since a transfer verifies what it reads.
  std::string store_error;
};

// The configured nodes of one region, by name.
using CopyNodes = std::map<std::string, CopyNode, std::less<>>;

[[nodiscard]] bool is_up(const CopyNodes& nodes, std::string_view name);

// Returns the partitions that need copies: the current ones, and then those that only a job pins, each newest first.
[[nodiscard]] std::vector<const PartitionState*> list_retained_partitions(const SiteState& site);

// Returns the copy that the catalog records at the holder, or null if there is none or it is damaged.
[[nodiscard]] const PartitionCopy* find_undamaged_copy(const PartitionState& partition, std::string_view holder);

// Returns that copy if it counts: its holder is up in `nodes`, which are those of the site's region, and it is not a
// second registration of one file.
[[nodiscard]] const PartitionCopy* find_counted_copy(const SiteState& site, const PartitionState& partition,
                                                     std::string_view holder, const CopyNodes& nodes);

// Returns copy_count minus the partition's counted copies, or 0. No holder has checked its files before
// `copy_start_index`, so an earlier copy is missing until its holder has synchronized.
[[nodiscard]] std::size_t count_missing_copies(const SiteState& site, const PartitionState& partition,
                                               std::uint32_t copy_count, const CopyNodes& nodes,
                                               std::uint64_t copy_start_index = 0);

}  // namespace coreset
