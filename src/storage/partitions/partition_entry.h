// Functions of a stored partition's description. None performs I/O.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

#include "base/partition_digest.h"
#include "proto/catalog_entry.pb.h"
#include "proto/manifest.pb.h"

namespace coreset {

// Ends the message for a missing, damaged or changed file. Any other options would remove intact rows.
inline constexpr std::string_view kDamageRemedy =
    "restore the file, or repeat the ingest of these rows with the --partition, --append and --key that it had, if any";

inline constexpr std::size_t kMaxStoredDimension = std::size_t{1} << 20;
// The size of every RowRun but a partition's last.
inline constexpr std::uint32_t kRunRowCount = 1 << 20;

// In ascending order of name.
using PartitionList = std::vector<const proto::PartitionEntry*>;

std::string format_digest(std::string_view digest);
// `number` counts from 1.
std::string make_unnamed_partition_name(std::uint64_t number);

// Whether release 0.1.0 copied the extent's rows. It recorded neither skipped rows nor rounding errors, and left no
// file with either in place.
inline bool is_format_1_copy(const proto::PartitionLayout& layout, const proto::Extent& extent) {
  return !layout.has_reader_options() && extent.has_copy_offset_bytes();
}

inline bool has_format_1_copy(const proto::PartitionLayout& layout) {
  return std::ranges::any_of(layout.extents(), std::bind_front(is_format_1_copy, std::cref(layout)));
}

std::string compute_partition_digest(const proto::PartitionLayout& layout);
std::string compute_list_digest(const PartitionList& partitions);

// Depends on the names' order. Returns 0 if there are none.
std::uint64_t compute_feature_name_checksum(const proto::DatasetSchema& schema);

// Sets the partition count, row count, total weight and magnitude of `version`.
void summarize_partitions(const PartitionList& partitions, proto::SiteVersion& version);

// Returns what the catalog stores of `entry`.
proto::CatalogPartition describe_partition(const proto::PartitionEntry& entry);

}  // namespace coreset
