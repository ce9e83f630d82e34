#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include "base/matrix.h"
#include "sample_index/row_identity.h"

namespace coreset {

// A partition is divided into segments of this many rows, from its start. The last one may be shorter.
constexpr std::size_t get_segment_row_count(std::size_t dimension) {
  return std::max<std::size_t>(1, (std::size_t{1} << 24) / dimension);
}

// One segment. Each span has one entry per row.
struct SegmentRows {
  std::uint64_t partition_key = 0;           // From compute_partition_key.
  std::uint64_t first_row = 0;               // Within the partition.
  MatrixView rows;                           // At least one, all finite.
  std::span<const std::uint64_t> checksums;  // compute_checksum(row).
  std::span<const double> weights;           // From 0 to the largest float32; empty if all are 1.
  bool allows_narrow_records = true;         // Whether records get the narrowest type that holds their values.
};

// index_format.h specifies both parts.
struct SegmentIndex {
  std::string summary;  // About 16 bytes per column plus 1 KiB. Every job reads all summaries.
  std::string body;     // Jobs read ranges of it.
};

// The share of a segment's bytes that its index takes if both are float32, apart from outliers and occurrence numbers
// beyond it. Narrower types have the same records.
inline constexpr double kIndexSizeShare = 1.0 / 30;

// `counter` has counted the partition's earlier segments, and counts this one. The result is deterministic, and takes
// two passes on the compute threads. No job's result depends on `size_share`.
[[nodiscard]] SegmentIndex build_segment_index(const SegmentRows& segment, OccurrenceCounter& counter,
                                               double size_share = kIndexSizeShare);

}  // namespace coreset
