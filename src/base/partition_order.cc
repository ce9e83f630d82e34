#include "base/partition_order.h"

#include <fmt/format.h>

#include <tuple>

#include "base/partition_digest.h"
#include "base/partition_tokens.h"

namespace coreset {

std::string make_append_prefix(std::string_view target) {
  return target.empty() ? std::string{kUnnamedPrefix} : fmt::format("{0}{1}{0}", kUnnamedPrefix, target);
}

std::string make_append_name(std::string_view target, std::uint64_t number) {
  return fmt::format("{}{:08}", make_append_prefix(target), number);
}

bool is_append_name(std::string_view name) { return name.starts_with(kUnnamedPrefix); }

std::string_view get_parent_partition(std::string_view name) {
  const std::size_t end = is_append_name(name) ? name.rfind(kUnnamedPrefix) : 0;
  return end > 1 ? name.substr(1, end - 1) : name;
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
  if (!std::is_eq(order)) return std::is_lt(order);
  return std::tuple(get_parent_partition(left), is_append_name(left), left) <
         std::tuple(get_parent_partition(right), is_append_name(right), right);
}

bool is_partition_in_range(std::string_view name, std::string_view first, std::string_view last) {
  return is_in_range(name, first, last,
                     [](std::string_view left, std::string_view bound) { return compare_with_bound(left, bound); });
}

}  // namespace coreset
