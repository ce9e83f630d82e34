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

#include "catalog/copies/copy_count.h"
#include "proto/copy.pb.h"

namespace coreset {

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

// `moved_holders` are the site's holders that are up in another region. Their copies are surplus.
[[nodiscard]] CopyPlan plan_site_copies(const SiteState& site, std::uint32_t copy_count, const CopyNodes& nodes,
                                        const CopyHistory& history, const std::set<std::string>& moved_holders = {});

}  // namespace coreset
