// Compares partition names by the values that they stand for (docs/catalog.md). Digests and the order of a job's rows
// use byte order instead.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

namespace coreset {

// The name that Hive, Spark and PyArrow give the partition of a null value.
inline constexpr std::string_view kNullPartitionName = "__HIVE_DEFAULT_PARTITION__";

// Returns "+2030-01-31+00000001" for the first append to the partition "2030-01-31", and "+00000001" if `target` is
// empty. No release has accepted a name with that first character, so no named partition can pass for an append.
[[nodiscard]] std::string make_append_name(std::string_view target, std::uint64_t number);
// Returns what precedes the number in those names.
[[nodiscard]] std::string make_append_prefix(std::string_view target);

// Returns the target of an append that has one, and otherwise `name`. Every comparison by value takes an append for its
// parent.
[[nodiscard]] std::string_view get_parent_partition(std::string_view name);
[[nodiscard]] inline bool has_parent_partition(std::string_view name) { return get_parent_partition(name) != name; }
// Whether it is an append, with or without a parent.
[[nodiscard]] bool is_append_name(std::string_view name);
[[nodiscard]] inline bool is_unnamed_partition(std::string_view name) {
  return is_append_name(name) && !has_parent_partition(name);
}

// Numbers compare by value, and an escape such as %3A as its character. So "9" precedes "10", and "2024-1-5" is
// equivalent to "2024-01-05". A point is decimal, except in a date or a version. Null is last.
[[nodiscard]] std::weak_ordering compare_partition_values(std::string_view left, std::string_view right);

// Returns bytes that compare as compare_partition_values compares named partitions other than null.
[[nodiscard]] std::string make_partition_sort_key(std::string_view name);

// A total order: by value, and equivalent names by their bytes. Appends follow their parent.
[[nodiscard]] bool is_partition_before(std::string_view left, std::string_view right);

// Both bounds are inclusive, and an empty one is open. Null is within no bound other than its own name. A bound such as
// "203002" is the start of that month beside a name such as "20300201".
[[nodiscard]] bool is_partition_in_range(std::string_view name, std::string_view first, std::string_view last);

// Returns the position in time of a name's first ingest. Names that one command added have the same one.
using IngestIndexGetter = std::function<std::uint64_t(std::string_view name)>;

// Throws kInvalidArgument, with the cause, if a bound has another form than `names`, or if those suggest another
// reading of their digits that selects other names, or allow another order of their fields that does. Ignores unnamed
// partitions and null. `get_ingest_index` is empty if the order of the ingests is unknown.
void check_range_is_unambiguous(std::span<const std::string_view> names, std::string_view first, std::string_view last,
                                const IngestIndexGetter& get_ingest_index = {});

}  // namespace coreset
