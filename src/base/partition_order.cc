#include "base/partition_order.h"

#include "base/partition_tokens.h"

namespace coreset {

std::string_view get_parent_partition(std::string_view name) {
  // The leading zero tells a number from a date, as in "eu+20300131".
  constexpr std::string_view kSuffix = "+00000000";
  if (name.size() <= kSuffix.size()) return name;
  const std::string_view suffix = name.substr(name.size() - kSuffix.size());
  const bool is_append = suffix.starts_with("+0") && suffix.find_first_not_of(kDigits, 1) == suffix.npos;
  return is_append ? name.substr(0, name.size() - kSuffix.size()) : name;
}

std::weak_ordering compare_partition_values(std::string_view left, std::string_view right) {
  left = get_parent_partition(left);
  right = get_parent_partition(right);
  if (left == kNullPartitionName || right == kNullPartitionName) {
    return (left == kNullPartitionName) <=> (right == kNullPartitionName);
  }
  return compare_tokens({left, may_have_fractions(left)}, {right, may_have_fractions(right)}, /*has_dates=*/false);
}

bool is_partition_before(std::string_view left, std::string_view right) {
  const std::weak_ordering order = compare_partition_values(left, right);
  return std::is_eq(order) ? left < right : std::is_lt(order);
}

bool is_partition_in_range(std::string_view name, std::string_view first, std::string_view last) {
  return is_in_range(name, first, last,
                     [](std::string_view left, std::string_view bound) { return compare_with_bound(left, bound); });
}

}  // namespace coreset
