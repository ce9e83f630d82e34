// Finds a day that is missing from a sequence of partition names (docs/catalog.md).
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace coreset {

// Returns a name within the bounds that the regular steps of `names` skip. Those are dates that start with the year, or
// small numbers. `names` is in ascending order of value, and `last` may be empty.
[[nodiscard]] std::optional<std::string> find_skipped_name(std::span<const std::string_view> names,
                                                           std::string_view first, std::string_view last);

}  // namespace coreset
