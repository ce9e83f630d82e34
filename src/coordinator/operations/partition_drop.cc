#include "coordinator/operations/partition_drop.h"

#include <algorithm>
#include <ranges>

#include "base/partition_digest.h"
#include "base/partition_order.h"
#include "catalog/commands/command_planner.h"
#include "rpc/site_status.h"

namespace coreset {
namespace {

// `before` selects the named partitions that a job with that first_partition leaves out, apart from the null one.
std::vector<std::string_view> select_names(const SiteState& site, const proto::OperationParameters& parameters) {
  std::vector<std::string_view> names;
  if (!parameters.has_before()) {
    for (const std::string& name : parameters.names()) {
      if (site.names.contains(name)) names.emplace_back(name);
    }
    return names;
  }
  for (const PartitionState* partition : site.list_current_partitions()) {
    const std::string& name = partition->get_name();
    if (!name.starts_with(kUnnamedPrefix) && !has_parent_partition(name) && name != kNullPartitionName)
      names.emplace_back(name);
  }
  check_range_is_unambiguous(names, parameters.before(), {});
  std::erase_if(names, [&](std::string_view name) {
    return is_partition_in_range(name, parameters.before(), {}) ||
           !is_partition_in_range(name, {}, parameters.before());
  });
  return names;
}

}  // namespace

proto::SiteStatus drop_site_partitions(const proto::SiteOperation& operation, const std::string& site,
                                       const SiteRegions& nodes, CatalogLeader& catalog, Runtime& runtime) {
  const RequestContext context{.dataset = operation.parameters().dataset(),
                               .site = site,
                               .unix_ms = runtime.get_unix_time().count(),
                               .is_configured = [&](std::string_view node) { return nodes.contains(node); }};
  proto::CatalogRequest request;
  proto::Command& command = *request.mutable_command();
  command.set_command_id(compute_digest(operation.operation_id()));
  command.set_base_index(operation.base_index());
  command.set_key(operation.parameters().key());
  proto::SiteStatus status;
  status.set_state(proto::SiteStatus::STATE_DONE);
  try {
    catalog.commit_entry([&](const CatalogState& state) {
      const SiteState* entry = state.find_site(context.dataset, site);
      if (entry == nullptr || entry->commands.contains(command.command_id())) return proto::CatalogEntry();
      for (const std::string_view name : select_names(*entry, operation.parameters())) command.add_drops(name);
      return command.drops().empty() ? proto::CatalogEntry() : plan_command(state, context, request);
    });
    const auto state = catalog.read_state();
    const SiteState* entry = state->find_site(context.dataset, site);
    if (entry == nullptr || !entry->commands.contains(command.command_id())) return status;
    const proto::CommandOutcome outcome = describe_outcome(*state, context, command);
    for (const proto::PartitionSummary& partition : outcome.removed_partitions()) {
      status.set_removed_row_count(status.removed_row_count() + partition.row_count());
    }
    return status;
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kFenced) throw;
    return make_error_status(error.get_code(), error.what());
  }
}

}  // namespace coreset
