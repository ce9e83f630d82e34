#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "algorithm/coreset/coreset_plan.h"

namespace coreset {

struct ExpectedPart {
  std::size_t part_index = 0;  // In the layout.
  double row_count = 0;
};

// Divides the parts that one region must send, which ascend by part_index, among requests, and returns the size of
// each. A request has few enough rows to be held in memory, and enough to outweigh its calls to the sites. The first
// ranges of the layout do not wait for many rows of later ones.
std::vector<std::size_t> divide_into_batches(const JobPlan& plan, std::span<const ExpectedPart> parts);

}  // namespace coreset
