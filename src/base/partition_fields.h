// Whether the fields of partition names have their significance from left to right, for partition_bounds.cc. No date
// format is recognized: a comparison that depends on that significance needs evidence for it.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "base/partition_order.h"

namespace coreset {

// Returns one of `names` that may be on the other side of a bound in time than in the documented order.
[[nodiscard]] std::optional<std::string_view> find_undecided_name(std::span<const std::string_view> names,
                                                                  std::string_view first, std::string_view last,
                                                                  const IngestIndexGetter& get_ingest_index);

}  // namespace coreset
