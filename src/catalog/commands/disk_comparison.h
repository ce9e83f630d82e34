// Matches a holder's listing with the catalog's objects. Every ingest does so twice for all of the site's partitions,
// so it takes one pass over them in memory order, and allocates nothing per object.
#pragma once

#include <string>
#include <vector>

#include "catalog/state/site_state.h"
#include "proto/catalog_request.pb.h"

namespace coreset {

// One object of a listing.
struct ListedObject {
  ObjectId object_id = 0;
  bool is_complete = true;
  // Whether it is bound or aborted.
  bool is_decided = false;
  // Whether it is aborted, evicted from this holder, or of a dead partition.
  bool is_dead = false;
  // The remaining members describe a bound object.
  bool is_current = false;
  bool has_float32_digest = false;
  // What the catalog records of it at this holder.
  bool is_present = false;
  bool is_damaged = false;
  PartitionNumber partition_number = 0;
  // The index at which the disk's next complete object of the partition was bound, or 0 if it has no later one.
  std::uint64_t superseding_index = 0;
};

// Valid until the site changes.
struct DiskComparison {
  // In the order of the listing.
  std::vector<ListedObject> objects;
  // The copies of live partitions that the catalog has at the holder, and that its disk lacks.
  std::vector<const PartitionCopy*> absent_copies;
};

[[nodiscard]] DiskComparison compare_disk(const SiteState& site, const std::string& holder,
                                          const proto::DiskListing& listing);

// Element i is whether the disk has a complete object of the partition with number i + 1.
[[nodiscard]] std::vector<bool> find_held_partitions(const SiteState& site, const proto::DiskListing& listing);

}  // namespace coreset
