// Merges one holder's changes into its site by their orders (proto/catalog.proto), so that the result does not depend
// on the sequence in which the holders' records arrive. Performs no I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>

#include "proto/stored_catalog.pb.h"

namespace coreset {

using PartitionMap = std::map<std::string, proto::Partition>;

template <typename Element, typename Predicate>
void erase_elements(google::protobuf::RepeatedPtrField<Element>& elements, const Predicate& should_erase) {
  elements.erase(std::remove_if(elements.begin(), elements.end(), should_erase), elements.end());
}

// Returns a partition with only the name and digest of `partition`.
[[nodiscard]] proto::Partition extract_identity(const proto::Partition& partition);

// Returns the order up to which the catalog has the holder's commands.
[[nodiscard]] std::uint64_t get_recorded_order(const proto::CatalogHolder& holder);

[[nodiscard]] bool is_removed_by(const proto::Partition& partition, const proto::Removal& removal);

void add_purged_partition(proto::CatalogSite& site, const proto::Partition& partition);

// With `is_name_collision`, `partition` is an interrupted append whose name another has taken, so it may be retried.
void add_superseded(proto::CatalogSite& site, const proto::Partition& partition, bool is_name_collision = false);

// Remembers `removal` for the records that arrive later. Changes no partition.
void store_removal(proto::CatalogSite& site, const proto::Removal& removal);

// Returns the site's partitions after the commands that `record` has and the holder's last record lacked. Updates the
// order, removals, superseded and purged contents of `site`, but not its partitions, version or holders. Throws
// kConflict if an append that was acknowledged has the name of another.
[[nodiscard]] PartitionMap merge_record(proto::CatalogSite& site, const proto::SiteRecord& record);

// Throws kConflict if the key of the record's newest version was used only for other inputs, and `result`, from
// apply_record, has other partitions than `site`. A copy may thus have any key.
void check_key_not_reused(const proto::CatalogSite& site, const proto::SiteRecord& record,
                          const proto::CatalogSite& result);

}  // namespace coreset
