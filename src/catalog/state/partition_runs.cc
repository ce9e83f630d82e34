#include "catalog/state/partition_runs.h"

#include <algorithm>

#include "base/error.h"

namespace coreset {

PartitionRuns encode_partition_runs(std::vector<PartitionNumber> numbers) {
  std::ranges::sort(numbers);
  numbers.erase(std::ranges::unique(numbers).begin(), numbers.end());
  PartitionRuns runs;
  for (const PartitionNumber number : numbers) {
    if (!runs.empty() && number - runs[runs.size() - 2] == runs.back()) {
      ++runs.back();
    } else {
      runs.insert(runs.end(), {number, 1});
    }
  }
  return runs;
}

std::vector<PartitionNumber> decode_partition_runs(std::span<const std::uint32_t> runs, std::size_t max_count) {
  check_argument(runs.size() % 2 == 0, "partition_runs has value_count={}, expected an even number", runs.size());
  std::vector<PartitionNumber> numbers;
  for (std::size_t index = 0; index < runs.size(); index += 2) {
    const std::uint32_t first = runs[index];
    const std::uint32_t count = runs[index + 1];
    check_argument(first > (numbers.empty() ? 0 : numbers.back()) && count <= UINT32_MAX - first &&
                       count <= max_count - numbers.size(),
                   "partition_runs has first={} and count={}, expected at most {} ascending numbers", first, count,
                   max_count);
    for (std::uint32_t offset = 0; offset < count; ++offset) numbers.push_back(first + offset);
  }
  return numbers;
}

bool contains_partition_number(std::span<const std::uint32_t> runs, PartitionNumber number) {
  for (std::size_t index = 0; index + 1 < runs.size() && runs[index] <= number; index += 2) {
    if (number - runs[index] < runs[index + 1]) return true;
  }
  return false;
}

}  // namespace coreset
