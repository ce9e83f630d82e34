#include "catalog/commands/adoption_rules.h"

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "base/partition_order.h"

namespace coreset {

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
}

}  // namespace coreset
