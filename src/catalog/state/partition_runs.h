// A set of partition numbers as runs: each pair of values is a first number and a count, in ascending order.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace coreset {

using PartitionNumber = std::uint32_t;
using PartitionRuns = std::vector<std::uint32_t>;

// `numbers` may have any order, and duplicates.
[[nodiscard]] PartitionRuns encode_partition_runs(std::vector<PartitionNumber> numbers);

// Returns the numbers in ascending order. Throws kInvalidArgument if `runs` is malformed or has over `max_count`
// numbers.
[[nodiscard]] std::vector<PartitionNumber> decode_partition_runs(std::span<const std::uint32_t> runs,
                                                                 std::size_t max_count);

[[nodiscard]] bool contains_partition_number(std::span<const std::uint32_t> runs, PartitionNumber number);

}  // namespace coreset
