#include "catalog/commands/table_rules.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/commands/retry_rules.h"

namespace coreset {
namespace {

bool has_table_rows(const PartitionState& partition, std::string_view table_id) {
  return partition.is_current() && partition.description.row_count() > 0 &&
         partition.description.table_id() == table_id;
}

// A caller who chooses the key may go back in the table's history.
bool has_earlier_snapshot(const proto::TableIngest& ingest, const proto::TableIngest& other) {
  return !ingest.selection().has_explicit_key() && ingest.table_id() == other.table_id() &&
         std::ranges::lexicographical_compare(ingest.selection().sequence(), other.selection().sequence());
}

// Ingests are ordered by the table's history, and otherwise by their first commits, at any site.
bool is_superseded(const DatasetCatalog& dataset, const CommandInput& input) {
  const proto::TableIngest& table = input.command.table();
  const std::uint64_t first_index = dataset.table_history.find_first_index(input.context.site, table.selection());
  return std::ranges::any_of(dataset.table_history.list_records(input.context.site), [&](const auto* record) {
    return has_earlier_snapshot(table, record->ingest) ||
           (first_index != 0 && record->first_index > first_index && !has_earlier_snapshot(record->ingest, table));
  });
}

// A new object of equal rows is an effect too, since it may register files that the table has since dropped.
bool has_effect(const CommandInput& input, const CommandDifference& difference) {
  return !difference.is_empty() || std::ranges::any_of(input.command.puts(), [&](const proto::PartitionPut& put) {
    return !input.site.objects.contains(put.object_id());
  });
}

void check_has_only_table_rows(const CommandInput& input) {
  const std::string& table_id = input.command.table().table_id();
  for (const PartitionState* partition : input.site.list_current_partitions()) {
    if (partition->description.row_count() == 0 || partition->description.table_id() == table_id) continue;
    throw Error(ErrorCode::kConflict,
                "cannot ingest table_id={} into dataset={:?}: it would remove partition={}, which did not come from "
                "that table; use another dataset, or pass replace=True",
                table_id, input.context.dataset, partition->get_name());
  }
}

// A constant site takes whole partitions of the table. Only filters on the same names can keep those from another's.
void check_rows_are_not_elsewhere(const DatasetCatalog& dataset, const CommandInput& input) {
  const proto::TableIngest& table = input.command.table();
  const proto::TableSelection& selection = table.selection();
  std::set<std::string_view> names;
  for (const proto::PartitionPut& put : input.command.puts()) {
    if (put.partition().row_count() > 0) names.insert(put.partition().name());
  }
  for (const auto& [name, site] : dataset.sites) {
    if (names.empty() || &site == &input.site || site.table.table_id() != table.table_id()) continue;
    const proto::TableSelection& other = site.table.selection();
    if (selection.spans_sites() && (other.spans_sites() || !std::ranges::contains(selection.excluded_sites(), name)))
      continue;
    const bool compares_names = selection.is_filtered() && selection.partition_pattern() == other.partition_pattern();
    for (const PartitionState* partition : site.list_current_partitions()) {
      check_argument(
          !has_table_rows(*partition, table.table_id()) || (compares_names && !names.contains(partition->get_name())),
          "cannot ingest the table at site={}: site={} has its partition={}; drop the table's partitions there first",
          input.context.site, name, partition->get_name());
    }
  }
}

}  // namespace

bool check_table_ingest(const DatasetCatalog& dataset, const CommandInput& input, const CommandDifference& difference) {
  if (is_superseded(dataset, input)) {
    if (!has_effect(input, difference)) return false;
    throw Error(ErrorCode::kConflict,
                "cannot ingest table_id={} into dataset={:?} at site={}: a later snapshot or call has superseded this "
                "one; nothing was changed. If this is no late retry, pass a new key",
                input.command.table().table_id(), input.context.dataset, input.context.site);
  }
  if (!input.command.replaces_other_rows()) check_has_only_table_rows(input);
  // With if_version, the caller says which commands it knows, and check_not_late refuses later ones.
  if (!input.command.has_if_version()) {
    check_keeps_later_commands(
        dataset, input, difference,
        dataset.table_history.find_first_index(input.context.site, input.command.table().selection()));
  }
  check_rows_are_not_elsewhere(dataset, input);
  return true;
}

bool has_same_table_columns(const proto::Command& command, const SiteState& site) {
  const proto::TableIngest& table = command.table();
  return command.has_table() && table.selection().feature_digest() == site.table.selection().feature_digest() &&
         std::ranges::any_of(site.partitions, [&](const PartitionState& partition) {
           return has_table_rows(partition, table.table_id());
         });
}

}  // namespace coreset
