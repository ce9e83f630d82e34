#include "migration/operation_import.h"

#include <algorithm>

#include "base/partition_digest.h"
#include "catalog/commands/operation_plans.h"
#include "job_store/operation_table.h"

namespace coreset {
namespace {

// The command's ID was the digest of the operation's, and the digest of that for each renaming of an append.
const proto::CommandRecord* find_committed_command(const SiteState& site, const std::string& operation_id) {
  auto command = site.commands.find(compute_digest(operation_id));
  while (command != site.commands.end() && !command->second.required_name().empty()) {
    command = site.commands.find(compute_digest(command->first));
  }
  return command == site.commands.end() || !command->second.refusal().empty() ? nullptr : &command->second;
}

proto::OperationRecord convert_record(const CatalogState& state, const proto::OperationRecord& stored) {
  proto::OperationRecord record = make_logged_record(stored);
  // 0 would stand for the index of the import.
  record.set_base_index(std::max<std::uint64_t>(std::min(stored.base_index(), state.get_index()), 1));
  for (proto::OperationSite& result : *record.mutable_sites()) {
    const SiteState* site = state.find_site(record.parameters().dataset(), result.name());
    const proto::CommandRecord* command =
        site == nullptr ? nullptr : find_committed_command(*site, record.operation_id());
    if (command != nullptr) set_committed_command(*site, *command, result);
  }
  return record;
}

}  // namespace

void import_operations(const FencedDatabase& database, CatalogLeader& catalog) {
  if (!catalog.read_state()->get_operations().get_records().empty()) return;
  std::vector<proto::OperationRecord> records = OperationTable(database).list_all_records();
  std::erase_if(records, [](const proto::OperationRecord& record) { return !record.parameters_digest().empty(); });
  if (records.empty()) return;
  catalog.commit_entry([&](const CatalogState& state) {
    proto::CatalogEntry entry;
    for (const proto::OperationRecord& record : records) {
      *entry.add_operation_changes()->mutable_start() = convert_record(state, record);
    }
    return entry;
  });
}

}  // namespace coreset
