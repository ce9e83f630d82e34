// When two partitions, or two input files, count as the same. `stored` is from the catalog and may be imported.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

#include "base/partition_digest.h"
#include "base/partition_order.h"
#include "catalog/state/file_list.h"

namespace coreset {

// Returns the partition to which an append of this name belongs, or the empty string for an unnamed one.
inline std::string_view get_append_target(std::string_view name) {
  return is_unnamed_partition(name) ? std::string_view() : get_parent_partition(name);
}

// False for appends, which go with their partition, and for the null partition.
inline bool has_ordered_name(std::string_view name) { return !is_append_name(name) && name != kNullPartitionName; }

// Whether a drop with --before `bound` covers the name: those that a job with that first_partition leaves out.
inline bool is_dropped_before(std::string_view name, std::string_view bound) {
  return has_ordered_name(name) && !is_partition_in_range(name, bound, {}) && is_partition_in_range(name, {}, bound);
}

// Whether both have the same source values, IDs and weights, in any order.
inline bool has_same_rows(const proto::CatalogPartition& stored, const proto::CatalogPartition& put) {
  return stored.digest() == put.digest() ||
         (stored.row_count() > 0 && stored.row_count() == put.row_count() && !stored.row_set_hash().empty() &&
          stored.row_set_hash() == put.row_set_hash());
}

// Also true if `stored` is imported, so that only its float32 roundings are known, and those of `put` are equal.
inline bool may_have_same_rows(const proto::CatalogPartition& stored, const proto::CatalogPartition& put) {
  return has_same_rows(stored, put) || (stored.row_set_hash().empty() && stored.digest() == put.float32_digest());
}

// Covers the float32 roundings of the rows, their IDs and weights, in any order, and is additive across partitions.
// It is 0 without rows, and for an imported partition until its site supplies it. A stored partition's FileList has it.
inline std::uint64_t sum_float32_set_checksums(const proto::CatalogPartition& partition) {
  std::uint64_t sum = 0;
  for (const proto::PartitionFile& file : partition.files()) sum += file.float32_set_checksum();
  return sum;
}

// Whether one may be an export or a float32 copy of the other, which nothing tells from rows with other values.
inline bool has_same_roundings(const FileList& stored, const proto::CatalogPartition& put) {
  const std::uint64_t checksum = stored.get_float32_set_checksum();
  return checksum != 0 && checksum == sum_float32_set_checksums(put);
}

// Whether `put` may be the input of `stored` read again with other last digits: earlier releases rounded decimals
// twice. The files' bytes tell that from new values with equal roundings, unless they are imported or have expired.
inline bool may_be_reread(const proto::CatalogPartition& stored, const FileList& stored_files,
                          const proto::CatalogPartition& put, bool has_weights) {
  constexpr double kMaxRelativeWeightError = 1e-9;
  const auto is_same_file = [](const proto::PartitionFile& left, const proto::PartitionFile& right) {
    return left.row_count() + right.row_count() == 0 ||
           (left.byte_checksum() != 0 && left.byte_checksum() == right.byte_checksum() &&
            left.feature_checksum() == right.feature_checksum());
  };
  const bool has_same_files = std::ranges::equal(stored_files.view_checksums(), put.files(), is_same_file);
  if (has_same_roundings(stored_files, put))
    return has_same_files || stored.row_set_hash().empty() || !stored_files.has_checksums();
  // Every checksum of rows covers their weights exactly.
  return has_weights && has_same_files && put.row_count() > 0 &&
         std::abs(stored.total_weight() - put.total_weight()) <= kMaxRelativeWeightError * put.total_weight();
}

inline std::uint64_t get_float32_checksum(const proto::PartitionFile& file) {
  return file.id_file_checksum() != 0 ? file.id_file_checksum() : file.row_file_checksum();
}

// A file has the rows and IDs of a stored one if list_row_checksums of it contains get_stored_checksum of that one.
// Neither has 0, except the second if it is unknown.
inline std::uint64_t get_stored_checksum(const proto::PartitionFile& stored) {
  return stored.row_set_checksum() != 0 ? stored.row_set_checksum() : get_float32_checksum(stored);
}
inline std::vector<std::uint64_t> list_row_checksums(const proto::PartitionFile& file) {
  if (file.row_count() == 0) return {};
  std::vector checksums{file.row_set_checksum(), get_float32_checksum(file)};
  std::erase(checksums, 0);
  return checksums;
}

// The same pair for the float32 roundings of the rows.
inline std::uint64_t get_stored_rounding_checksum(const proto::PartitionFile& stored) {
  return stored.float32_set_checksum() != 0 ? stored.float32_set_checksum() : get_float32_checksum(stored);
}
inline std::vector<std::uint64_t> list_rounding_checksums(const proto::PartitionFile& file) {
  std::vector checksums{file.float32_set_checksum(), get_float32_checksum(file)};
  std::erase(checksums, 0);
  return checksums;
}

// The same pair for a purge, which also covers a file that was read with other options or has other IDs.
inline std::vector<std::uint64_t> list_stored_origin_checksums(const proto::PartitionFile& stored) {
  std::vector checksums{stored.feature_set_checksum(), stored.byte_checksum(), stored.source_checksum()};
  if (stored.row_set_checksum() == 0) {
    checksums.insert(checksums.end(), {get_float32_checksum(stored), stored.feature_checksum()});
  }
  std::erase(checksums, 0);
  return checksums;
}
inline std::vector<std::uint64_t> list_origin_checksums(const proto::PartitionFile& file) {
  std::vector checksums{file.feature_set_checksum(), file.byte_checksum(), file.source_checksum(),
                        get_float32_checksum(file), file.feature_checksum()};
  std::erase(checksums, 0);
  return checksums;
}

}  // namespace coreset
