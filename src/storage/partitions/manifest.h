// Queries on a manifest. None performs I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/partition_digest.h"
#include "proto/manifest.pb.h"

namespace coreset {

// Entries of a manifest, in ascending order of name.
using PartitionList = std::vector<const proto::PartitionEntry*>;

// A name and a digest, which identify a partition at every holder.
using PartitionKey = std::pair<std::string, std::string>;

template <typename Partition>
PartitionKey make_partition_key(const Partition& partition) {
  return {std::string(partition.name()), std::string(partition.digest())};
}

template <typename Partitions>
std::set<PartitionKey> collect_partition_keys(const Partitions& partitions) {
  std::set<PartitionKey> keys;
  for (const auto& partition : partitions) keys.insert(make_partition_key(partition));
  return keys;
}

std::string format_digest(std::string_view digest);
// `number` counts from 1.
std::string make_unnamed_partition_name(std::uint64_t number);

inline std::uint64_t get_newest_version(const proto::Manifest& manifest) { return manifest.versions().size(); }

// Returns the order (proto/catalog.proto) of `version`, or 0 for version 0.
std::uint64_t get_order(const proto::Manifest& manifest, std::uint64_t version);
// Returns the order of the last ingest of `entry` that `manifest` has stored.
[[nodiscard]] std::uint64_t get_partition_order(const proto::Manifest& manifest, const proto::PartitionEntry& entry);
// Returns 0 for the empty key.
std::uint64_t compute_key_checksum(std::string_view key);
// Whether `version` is one that the store of `manifest` has committed, or version 0.
bool includes_version(const proto::Manifest& manifest, const proto::SiteVersion& version);

// Returns the partitions of `version` within the range of names.
PartitionList list_partitions(const proto::Manifest& manifest, std::uint64_t version, std::string_view first_name = {},
                              std::string_view last_name = {});
// Returns the partitions of `version` within the range of `selection`, without those that it omits. If consecutive
// ones among them have its digest, returns only those.
PartitionList list_selected_partitions(const proto::Manifest& manifest, std::uint64_t version,
                                       const proto::SiteVersion& selection);
PartitionList list_current_partitions(const proto::Manifest& manifest);
// Omits contents that were ingested again after their purge.
std::set<PartitionKey> list_purged_partitions(const proto::Manifest& manifest);

// Whether release 0.1.0 copied the extent's rows. It recorded neither skipped rows nor rounding errors, and left no
// file with either in place.
inline bool is_format_1_copy(const proto::PartitionLayout& layout, const proto::Extent& extent) {
  return !layout.has_reader_options() && extent.has_copy_offset_bytes();
}

inline bool has_format_1_copy(const proto::PartitionLayout& layout) {
  return std::ranges::any_of(layout.extents(), std::bind_front(is_format_1_copy, std::cref(layout)));
}

// Marks `entry` as garbage collected. Keeps the checksums of its files, which a later purge needs.
void discard_layout(proto::PartitionEntry& entry);

// Returns the first partition that is garbage collected, or null. A purged one is collected once the purge is recorded.
const proto::PartitionEntry* find_unavailable_partition(const PartitionList& partitions);

// Replaces each partition by the newest available entry with its name and contents, which may repair a damaged one.
// Considers only entries that satisfy `is_readable`, and older ones only for a removed partition that does not.
PartitionList find_newest_copies(const proto::Manifest& manifest, PartitionList partitions,
                                 const std::function<bool(const proto::PartitionEntry&)>& is_readable);

// Returns a version whose selected partitions have the digest of `selection`: the newest one in which they are all
// available, if there is one.
std::optional<std::uint64_t> find_selected_version(const proto::Manifest& manifest,
                                                   const proto::SiteVersion& selection);

std::string compute_partition_digest(const proto::PartitionLayout& layout);
std::string compute_list_digest(const PartitionList& partitions);
// Identifies what one ingest read. Ignores the names of unnamed partitions.
std::string compute_input_digest(const PartitionList& partitions);

// Depends on the names' order. Returns 0 if there are none.
std::uint64_t compute_feature_name_checksum(const proto::DatasetSchema& schema);

// Sets the partition count, row count, total weight and magnitude of `version`.
void summarize_partitions(const PartitionList& partitions, proto::SiteVersion& version);
// Version 0 has only its site.
proto::SiteVersion make_site_version(const proto::Manifest& manifest, const std::string& site, std::uint64_t version);
// Describes the newest version, and the purges and drops since `recorded_version`.
proto::SiteRecord make_site_record(const proto::Manifest& manifest, const std::string& site,
                                   std::uint64_t recorded_version);
// Sets record.append_contents if `record` has a purge.
void add_append_contents(const proto::Manifest& manifest, proto::SiteRecord& record);

}  // namespace coreset
