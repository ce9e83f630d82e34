#include "catalog/commands/command_difference.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/source_format.h"
#include "base/tensor_layout.h"
#include "catalog/commands/adoption_rules.h"
#include "catalog/commands/former_appends.h"
#include "catalog/state/partition_contents.h"

namespace coreset {
namespace {

using PartitionList = std::vector<const PartitionState*>;
using PutsByName = std::map<std::string_view, const MatchedPut*>;

// Returns every partition that has had one of the command's names. A partition's appends go with it, unless the command
// only repeats its rows.
PartitionList list_covered_partitions(const CommandInput& input, const PutsByName& puts) {
  PartitionList covered;
  if (input.command.is_replacement() && !input.command.is_adoption()) {
    for (const PartitionState& partition : input.site.partitions) covered.push_back(&partition);
    return covered;
  }
  std::set<std::string_view> names(input.command.drops().begin(), input.command.drops().end());
  for (const std::string& name : input.command.drops()) names.insert_range(input.site.list_append_names(name));
  if (input.command.is_replacement()) {
    for (const PartitionState* partition : input.site.list_current_partitions()) {
      if (is_replaced_by_adoption(input, *partition)) names.insert(partition->get_name());
    }
  }
  const bool empties_partitions = input.empties_partitions();
  for (const auto& [name, put] : puts) {
    names.insert(name);
    if (put->effect == PutEffect::kAddition || input.command.is_purge() || empties_partitions)
      names.insert_range(input.site.list_append_names(name));
  }
  for (const std::string_view name : names) {
    const auto entry = input.site.names.find(name);
    if (entry == input.site.names.end()) continue;
    for (const PartitionNumber number : entry->second.partitions) covered.push_back(&input.site.get_partition(number));
  }
  return covered;
}

void copy_column_names(const proto::DatasetSchema& source, proto::DatasetSchema& target) {
  *target.mutable_feature_names() = source.feature_names();
  target.set_feature_name_checksum(source.feature_name_checksum());
  target.set_vector_column(source.vector_column());
  target.set_tensor_layout(source.tensor_layout());
}

void merge_command_schema(const CommandInput& input, CommandDifference& difference) {
  const proto::DatasetSchema& added = input.command.schema();
  proto::DatasetSchema& schema = difference.schema = input.site.schema;
  if (added.dimension() == 0) return;
  check_argument(schema.dimension() == 0 || added.dimension() == schema.dimension(),
                 "cannot ingest into dataset={:?}: dimension={}, expected {}; another dimension needs another dataset",
                 input.context.dataset, added.dimension(), schema.dimension());
  std::uint64_t kept_row_count = input.site.row_count;
  for (const PartitionState* removed : difference.removed_partitions)
    kept_row_count -= removed->description.row_count();
  if (kept_row_count == 0) {
    schema = added;
    return;
  }
  std::uint64_t read_row_count = 0;
  for (const MatchedPut& put : difference.puts) {
    if (!put.adds_partition()) read_row_count += put.put->partition().row_count();
  }
  if (input.command.has_names_for_all_rows() && !input.command.is_append() && read_row_count == kept_row_count) {
    difference.renames_columns = !describe_schema_mismatch(added, schema).empty();
    if (difference.renames_columns) copy_column_names(added, schema);
  }
  const std::string mismatch = describe_schema_mismatch(added, schema);
  check_argument(mismatch.empty(), "cannot ingest into dataset={:?}: {} as in the other rows of site={}",
                 input.context.dataset, mismatch, input.context.site);
  if (schema.vector_column().empty()) schema.set_vector_column(added.vector_column());
  schema.set_tensor_layout(merge_tensor_layouts(schema.tensor_layout(), added.tensor_layout()));
  if (schema.feature_name_checksum() == 0) {
    *schema.mutable_feature_names() = added.feature_names();
    schema.set_feature_name_checksum(added.feature_name_checksum());
  }
  if (!schema.has_id_type() && added.has_id_type()) schema.set_id_type(added.id_type());
  // A replica's files may have another format than those that added its rows.
  if (std::ranges::any_of(difference.puts, &MatchedPut::adds_partition)) merge_source_formats(added, schema);
}

}  // namespace

bool CommandDifference::changes_rows() const {
  const auto count_puts = [&](PutEffect effect) { return std::ranges::count(puts, effect, &MatchedPut::effect); };
  return !purged_partitions.empty() || count_puts(PutEffect::kAddition) > 0 ||
         std::ssize(removed_partitions) > count_puts(PutEffect::kRestatement);
}

bool CommandDifference::is_empty() const { return !changes_rows() && removed_partitions.empty() && !renames_columns; }

std::vector<proto::PartitionFile> list_partition_files(const PartitionState& partition) {
  std::vector<proto::PartitionFile> files;
  files.reserve(partition.files.get_file_count());
  visit_file_lists(partition, [&](const FileList& list) {
    for (proto::PartitionFile file : list.view_checksums()) {
      if (file.row_count() > 0) files.push_back(std::move(file));
    }
  });
  return files;
}

std::string describe_schema_mismatch(const proto::DatasetSchema& schema, const proto::DatasetSchema& expected) {
  if (schema.dimension() == 0 || expected.dimension() == 0) return {};
  if (schema.dimension() != expected.dimension()) {
    return fmt::format("dimension={}, expected {}", schema.dimension(), expected.dimension());
  }
  if (!schema.vector_column().empty() && !expected.vector_column().empty() &&
      schema.vector_column() != expected.vector_column()) {
    return fmt::format("vector_column={}, expected {}", schema.vector_column(), expected.vector_column());
  }
  if (schema.feature_name_checksum() != 0 && expected.feature_name_checksum() != 0 &&
      schema.feature_name_checksum() != expected.feature_name_checksum()) {
    return fmt::format(
        "the feature columns differ in name or order; instead of {:.300}, use --feature-columns to list the same ones",
        fmt::format("{::?}", schema.feature_names()));
  }
  if (schema.has_id_type() && expected.has_id_type() && schema.id_type() != expected.id_type()) {
    constexpr std::array<std::string_view, 3> kIdTypeNames{"none", "integer", "string"};
    return fmt::format("--id-column gives id_type={}, expected {}", kIdTypeNames.at(schema.id_type()),
                       kIdTypeNames.at(expected.id_type()));
  }
  if (schema.has_weights() != expected.has_weights()) {
    return fmt::format("--weight-column gives has_weights={}, expected {}", schema.has_weights(),
                       expected.has_weights());
  }
  return describe_tensor_mismatch(schema.tensor_layout(), expected.tensor_layout());
}

CommandDifference compute_difference(const CommandInput& input) {
  CommandDifference difference{.puts = match_puts(input)};
  PutsByName puts;
  for (const MatchedPut& put : difference.puts) {
    // The name of a repeated append is only a guess of its holder.
    if (!input.command.is_append() || put.adds_partition()) puts.emplace(put.name, &put);
  }
  for (const PartitionState* partition : list_covered_partitions(input, puts)) {
    const auto entry = puts.find(partition->get_name());
    const MatchedPut* put = entry == puts.end() ? nullptr : entry->second;
    if (partition->is_current()) {
      if (put != nullptr && !put->adds_partition()) continue;
      difference.removed_partitions.push_back(partition);
    }
    if (input.command.is_purge() && !partition->is_purged() && partition->description.row_count() > 0 &&
        (put == nullptr || !has_same_rows(partition->description, put->put->partition()))) {
      difference.purged_partitions.push_back(partition);
    }
  }
  difference.purged_partitions.append_range(match_former_appends(input.site, difference.purged_partitions).same);
  merge_command_schema(input, difference);
  return difference;
}

}  // namespace coreset
