#include "algorithm/coreset/part_batches.h"

#include <algorithm>

namespace coreset {
namespace {

// The relay fetches and encodes later requests while the first crosses the link.
constexpr double kMinBatchCount = 4;
constexpr double kMinBatchValueCount = 1 << 20;

}  // namespace

std::vector<std::size_t> divide_into_batches(const JobPlan& plan, std::span<const ExpectedPart> parts) {
  double total_row_count = 0;
  for (const ExpectedPart& part : parts) total_row_count += part.row_count;
  const double max_row_count =
      std::min(static_cast<double>(plan.part_row_count),
               std::max(total_row_count / kMinBatchCount, kMinBatchValueCount / static_cast<double>(plan.dimension)));
  std::vector<std::size_t> sizes;
  double row_count = 0;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    const bool starts_range = index > 0 && parts[index].part_index != parts[index - 1].part_index;
    const bool is_full = row_count + parts[index].row_count / 2 > max_row_count;
    if (sizes.empty() || (row_count > 0 && is_full) || (starts_range && row_count > 0.75 * max_row_count)) {
      sizes.push_back(0);
      row_count = 0;
    }
    ++sizes.back();
    row_count += parts[index].row_count;
  }
  return sizes;
}

}  // namespace coreset
