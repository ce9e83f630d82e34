// Dates in partitions' names whose fields do not sort by time, for partition_bounds.cc.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace coreset {

// The order of the two fields that precede a year.
enum class DateFieldOrder : std::uint8_t { kDayFirst, kMonthFirst };

struct NormalizedDate {
  // The name's words and numbers, with the year before the month and the day, and with months as numbers.
  std::string name;
  // Empty unless it followed the other fields.
  std::string trailing_year;
  // Whether the month and the day are within their ranges.
  bool is_valid = true;
};

// Returns nothing unless `name` has a month's English name or a year after other fields, as 2030-Feb-01, 31.12.2029,
// 12312029 and Q4-2029 do.
[[nodiscard]] std::optional<NormalizedDate> normalize_date(std::string_view name, DateFieldOrder order);

}  // namespace coreset
