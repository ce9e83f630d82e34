#include "coordinator/routes/copy_routes.h"

#include <fmt/ranges.h>

#include <ranges>

#include "catalog/copies/copy_entries.h"

namespace coreset {
namespace {

constexpr std::uint32_t kMaxCopyCount = 8;
constexpr double kDefaultMibPerSecond = 100;
constexpr double kMinMibPerSecond = 0.1;
constexpr double kMaxMibPerSecond = 1e6;
// Outlasts a reboot.
constexpr std::uint32_t kDefaultDeadNodeSeconds = 600;

proto::CopySettings add_defaults(proto::CopySettings settings) {
  if (settings.mib_per_second() == 0) settings.set_mib_per_second(kDefaultMibPerSecond);
  if (settings.dead_node_seconds() == 0) settings.set_dead_node_seconds(kDefaultDeadNodeSeconds);
  return settings;
}

Json describe_copies(const Call& call) {
  const CopyManager& manager = call.get_term().get_copy_manager();
  const auto state = call.read_catalog();
  const DatasetCatalog& catalog = state->get_dataset(call.get_dataset());
  if (!has_version(catalog) && catalog.copy_settings.ByteSizeLong() == 0) {
    throw Error(ErrorCode::kNotFound, "dataset={:?} has neither rows nor settings", call.get_dataset());
  }
  const proto::CopySettings settings = add_defaults(catalog.copy_settings);
  const MissingCopyCounter counter(call.context.config, catalog, manager.get_node_monitor());
  Json sites = Json::array();
  std::size_t total_count = 0;
  for (const auto& [name, site] : catalog.sites) {
    const std::size_t count = counter.count_copies(site);
    if (count == 0) continue;
    total_count += count;
    std::vector<std::string> errors{counter.describe_lost_partition(site), counter.describe_store_error(site)};
    if (errors.front().empty()) errors.push_back(manager.get_site_error(call.get_dataset(), name));
    std::erase(errors, "");
    const std::string error = fmt::to_string(fmt::join(errors, "; "));
    sites.push_back({{"site", name}, {"missing_copy_count", count}, {"last_error", encode_name(error)}});
  }
  return {{"dataset", call.get_dataset()},
          {"copy_count", settings.copy_count()},
          {"copy_mib_per_second", settings.mib_per_second()},
          {"dead_node_seconds", settings.dead_node_seconds()},
          {"missing_copy_count", total_count},
          {"incomplete_sites", std::move(sites)}};
}

}  // namespace

HttpResponse get_copies(const Call& call) {
  const Json copies = describe_copies(call);
  if (copies.at("copy_count") == 0 || copies.at("missing_copy_count") != 0) return make_json_response(copies);
  // This answer permits an operator to replace the next disk, so it must not rest on an earlier probe.
  call.get_term().get_copy_manager().probe_nodes();
  return make_json_response(describe_copies(call));
}

HttpResponse set_copies(const Call& call) {
  const JsonRequest body = call.parse_body();
  call.get_term().get_catalog().commit_entry([&](const CatalogState& state) {
    proto::CopySettings settings = add_defaults(state.get_dataset(call.get_dataset()).copy_settings);
    settings.set_copy_count(body.get_uint64("copy_count", settings.copy_count(), kMaxCopyCount));
    settings.set_mib_per_second(body.get_number("copy_mib_per_second", settings.mib_per_second()));
    settings.set_dead_node_seconds(body.get_uint32("dead_node_seconds", settings.dead_node_seconds()));
    check_argument(settings.mib_per_second() >= kMinMibPerSecond && settings.mib_per_second() <= kMaxMibPerSecond,
                   "copy_mib_per_second={}, expected {} to {}", settings.mib_per_second(), kMinMibPerSecond,
                   kMaxMibPerSecond);
    check_argument(settings.dead_node_seconds() > 0, "dead_node_seconds=0, expected at least 1");
    return plan_dataset_command(state, make_dataset_command(proto::DatasetCommand::KIND_SET_COPIES, call.get_dataset()),
                                parse_command_identity(body),
                                [&] { return plan_copy_settings(state, call.get_dataset(), settings); });
  });
  return get_copies(call);
}

bool can_hold_site(const Call& call, const std::string& dataset, const std::string& site) {
  const Caller& caller = call.context.caller;
  if (caller.can_hold_site(site)) return true;
  if (caller.site == nullptr) return false;
  const auto state = call.read_catalog();
  const SiteState* entry = state->find_site(dataset, site);
  return entry != nullptr && entry->is_assigned(caller.site->name);
}

}  // namespace coreset
