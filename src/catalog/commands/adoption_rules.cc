#include "catalog/commands/adoption_rules.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <vector>

#include "base/error.h"
#include "base/hash.h"
#include "base/partition_order.h"

namespace coreset {
namespace {

// Returns the names of the removed partitions to which another holder's command has bound an object since this holder's
// last binding. The log does not record whether that command preceded the lost commits or was itself an adoption.
// A transfer is no command, and does not count.
std::vector<std::string_view> list_confirmed_names(const CommandInput& input, const CommandDifference& difference) {
  if (difference.removed_partitions.empty()) return {};
  std::map<PartitionNumber, std::uint64_t> repetition_indexes;
  for (const auto& [command_id, record] : input.site.commands) {
    for (const PartitionNumber number : record.repeated_partitions())
      repetition_indexes[number] = std::max(repetition_indexes[number], record.base_index());
  }
  std::vector<std::string_view> names;
  for (const PartitionState* removed : difference.removed_partitions) {
    const auto repetition = repetition_indexes.find(removed->get_number());
    if (repetition == repetition_indexes.end() || removed->description.row_count() == 0) continue;
    std::uint64_t own_index = 0;
    std::uint64_t other_index = 0;
    for (const PartitionCopy& copy : removed->copies) {
      std::uint64_t& index = copy.holder == input.context.holder ? own_index : other_index;
      index = std::max(index, copy.bound_index);
    }
    if (other_index > own_index && repetition->second >= own_index) names.push_back(removed->get_name());
  }
  return names;
}

}  // namespace

bool is_known_to_holder(const CommandInput& input, const PartitionState& partition) {
  return input.is_held(partition) ||
         std::ranges::contains(partition.copies, input.context.holder, &PartitionCopy::holder);
}

bool is_replaced_by_adoption(const CommandInput& input, const PartitionState& partition) {
  const proto::Adoption& adoption = input.command.adoption();
  const auto has_object_in = [&](const auto& object_ids) {
    return std::ranges::any_of(
        partition.copies, [&](const PartitionCopy& copy) { return std::ranges::contains(object_ids, copy.object_id); });
  };
  if (!is_known_to_holder(input, partition) || has_object_in(adoption.kept_object_ids())) return false;
  const auto& name_checksums = adoption.replacement_name_checksums();
  return has_object_in(adoption.removed_object_ids()) ||
         (!name_checksums.empty() && !std::ranges::contains(name_checksums, compute_checksum(partition.get_name())));
}

proto::Command resolve_adoption(const CommandInput& input) {
  proto::Command command = input.command;
  const auto first_name = input.site.names.find(make_append_name({}, 1));
  if (!command.adoption().may_be_replacement() || first_name == input.site.names.end() || command.puts_size() != 1 ||
      command.puts(0).partition().name() != first_name->first) {
    return command;
  }
  if (std::ranges::any_of(first_name->second.partitions, [&](PartitionNumber number) {
        return is_known_to_holder(input, input.site.get_partition(number));
      })) {
    command.set_is_append(false);
    command.set_is_replacement(true);
  }
  return command;
}

void check_adoption(const CommandInput& input, const CommandDifference& difference) {
  if (!input.command.is_adoption() || input.command.has_if_version()) return;
  for (const PartitionState* removed : difference.removed_partitions) {
    if (is_known_to_holder(input, *removed) || removed->copies.empty() || removed->description.row_count() == 0)
      continue;
    throw Error(
        ErrorCode::kConflict,
        "cannot adopt object={:016x} into dataset={:?}: it would replace the row_count={} of partition={}, which "
        "holder={} never had, and which may be later. Compare both with `coreset partitions`; then pass "
        "--if-version {} to keep the object's rows, or --discard it to keep the partition's",
        input.command.puts(0).object_id(), input.context.dataset, removed->description.row_count(), removed->get_name(),
        input.context.holder, input.site.version);
  }
  const std::vector<std::string_view> names = list_confirmed_names(input, difference);
  if (names.empty()) return;
  throw Error(ErrorCode::kConflict,
              "cannot adopt object={:016x} into dataset={:?}: it would remove partitions={:.300}, which another holder "
              "ingested or adopted after holder={} did, perhaps also after the lost command. Pass --if-version {} to "
              "remove them, or --discard the object's rows to keep them",
              input.command.puts(0).object_id(), input.context.dataset, fmt::format("{::?}", names),
              input.context.holder, input.site.version);
}

}  // namespace coreset
