#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/buffer.h"
#include "base/hash.h"
#include "base/random.h"

// A row's identity is a hash of its site, its partition, its values and its occurrence number among equal rows. It does
// not depend on the row's index, so it survives a rewrite of the partition that changes other rows.
namespace coreset {

// Occurrences are counted within each group of this many rows, from the partition's start.
inline constexpr std::uint64_t kOccurrenceGroupRowCount = std::uint64_t{1} << 24;

inline std::uint64_t compute_partition_key(std::string_view site, std::string_view partition) {
  return compute_checksum(partition, compute_checksum(site));
}

// Returns the checksum that `row` would have without -0. `checksum` is compute_checksum(row).
std::uint64_t compute_value_hash(std::span<const float> row, std::uint64_t checksum);

// `row_index` counts from the partition's start.
constexpr std::uint64_t compute_row_identity(std::uint64_t partition_key, std::uint64_t row_index,
                                             std::uint64_t value_hash, std::uint32_t occurrence) {
  const std::uint64_t group_start = row_index - row_index % kOccurrenceGroupRowCount;
  return mix_bits(value_hash + mix_bits(partition_key + group_start + occurrence));
}

// Numbers the equal rows of one partition. Takes up to 384 MiB. Not thread-safe.
class OccurrenceCounter {
 public:
  // Takes the value hashes of the partition's next rows. Returns, for each, the number of earlier rows in its group
  // whose hash has the same upper 40 bits.
  [[nodiscard]] Buffer<std::uint32_t> count_occurrences(std::span<const std::uint64_t> value_hashes);

 private:
  void reserve_slots(std::size_t entry_count);
  [[nodiscard]] std::uint64_t& find_slot(std::uint64_t hash);

  Buffer<std::uint64_t> slots_;  // 40 bits of a hash and a 24-bit count, or 0. The size is a power of two.
  int index_shift_ = 0;
  std::size_t entry_count_ = 0;
  std::uint64_t row_count_ = 0;
};

}  // namespace coreset
