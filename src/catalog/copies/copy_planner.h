// Compares the expected and the actual copies of one site (docs/copies.md). Performs no I/O and reads no clock.
//
// A job reads a site at one holder, so the unit of placement is the site, and that of a transfer the partition.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/state/site_state.h"
#include "proto/copy.pb.h"

namespace coreset {

enum class NodeState : std::uint8_t {
  kUp,
  kDown,  // It keeps its sites, but takes part in no transfer.
  kDead,  // Down for dead_node_seconds.
};

struct CopyNode {
  // Empty if the node shares its domain with no other.
  std::string failure_domain;
  NodeState state = NodeState::kUp;
  // Of the dataset. New holders are the nodes with the fewest.
  std::size_t assigned_site_count = 0;
};

// The configured nodes of one region, by name.
using CopyNodes = std::map<std::string, CopyNode, std::less<>>;

// What the leader has learned from the site's earlier orders.
struct CopyHistory {
  // By holder. The source with the fewest is preferred.
  std::map<std::string, std::size_t> failure_counts;
  // Their orders have failed for dead_node_seconds, so they are replaced like dead nodes.
  std::set<std::string> failed_holders;
  // With their holders. These were read in full since the site has had a surplus holder.
  std::set<std::pair<std::string, ObjectId>> verified_objects;
};

// Only the first member that is not empty is to be executed, and the site is then planned again.
struct CopyPlan {
  std::vector<std::string> new_holders;
  // The next transfer to each holder that lacks partitions, or else the next verification of each one that stays.
  // The holder that lacks the fewest current partitions comes first. Without a rate.
  std::vector<proto::CopyOrder> orders;
  // Assigned holders whose every partition has a verified copy at copy_count others.
  std::vector<std::string> surplus_holders;
  // Whether jobs wait for the first order, since no node that is up has all current partitions.
  bool is_urgent = false;
};

[[nodiscard]] CopyPlan plan_site_copies(const SiteState& site, std::uint32_t copy_count, const CopyNodes& nodes,
                                        const CopyHistory& history);

// Returns copy_count minus the partition's undamaged copies on nodes that are up, or 0.
[[nodiscard]] std::size_t count_missing_copies(const SiteState& site, const PartitionState& partition,
                                               std::uint32_t copy_count, const CopyNodes& nodes);

}  // namespace coreset
