#include "coordinator/routes/holder_routes.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "api/api_client.h"
#include "base/message.h"
#include "catalog/state/catalog_queries.h"
#include "coordinator/admission/job_admission.h"
#include "coordinator/admission/site_location.h"
#include "coordinator/routes/copy_routes.h"
#include "migration/holder_import_planner.h"
#include "rpc/node_name.h"
#include "rpc/wire_format.h"

namespace coreset {
namespace {

const std::string& get_site(const Call& call) { return call.parameters.at("site"); }
const std::string& get_holder(const Call& call) { return call.parameters.at("holder"); }

void check_write_permission(const Call& call) {
  call.context.caller.check_permission(Audience::kHolder, call.parameters);
}

bool is_recorded_holder(const Call& call) {
  const auto state = call.read_catalog();
  const SiteState* site = state->find_site(call.get_dataset(), get_site(call));
  return site != nullptr && site->holders.contains(get_holder(call));
}

// An assigned holder may stand in for a site only while an operation asks for that site's ingest.
bool is_substitute_ingest(const Call& call, const proto::CatalogRequest& request) {
  return request.command().drops().empty() && !request.command().is_purge() && !request.listing().is_accepted() &&
         can_hold_site(call, call.get_dataset(), get_site(call)) &&
         call.get_term().get_operations().is_ingest_running(call.get_dataset(), get_site(call));
}

// A site whose own node has left the configuration continues at its other holders.
void check_holder_region(const Call& call) {
  const ClusterConfig& config = call.context.config;
  const NodeConfig& holder = config.get_node(NodeRole::kSite, get_holder(call));
  if (holder.name == get_site(call)) return;
  const auto state = call.read_catalog();
  const DatasetCatalog& catalog = state->get_dataset(call.get_dataset());
  if (const SiteState* site = find_site(catalog, get_site(call)); site != nullptr && site->is_retired) return;
  const SiteRegions sites = locate_sites(config, catalog);
  check_argument(sites.contains(get_site(call)), "site={} is not in the coordinator's configuration", get_site(call));
  const std::string& region = sites.at(get_site(call))->name;
  check_argument(holder.region == region, "holder={} is in region={}, expected {}, the region of site={}", holder.name,
                 holder.region, region, get_site(call));
}

// Decides for every route that changes the catalog. Throws kPermissionDenied if the caller may change nothing.
HolderPermission authorize_holder(const Call& call) {
  const Caller& caller = call.context.caller;
  // A recorded holder must be able to erase purged rows, even if it has since lost its permission.
  if (!caller.is_operator && !caller.can_hold_site(get_site(call)) && is_recorded_holder(call))
    return HolderPermission::kOwnCopies;
  check_write_permission(call);
  return HolderPermission::kWholeSite;
}

// A program of another release may misread the holder's files, and would report them as lost.
void require_protocol_version(const Call& call) {
  check_argument(call.parameters.contains(kProtocolVersionParameter),
                 "coordinator={} has protocol_version={}, but the program at holder={} has an earlier one; run the "
                 "same release of coreset, coresetd and the Python package on both",
                 call.context.node_name, kProtocolVersion, get_holder(call));
}

void validate_command(const proto::Command& command) {
  for (const std::string& name : command.drops()) validate_name("partition", name);
  for (const proto::PartitionPut& put : command.puts()) {
    const proto::CatalogPartition& partition = put.partition();
    validate_name("partition", partition.name());
    check_argument(std::isfinite(partition.max_magnitude()) && std::isfinite(partition.total_weight()),
                   "partition={} has max_magnitude={} and total_weight={}, expected finite values", partition.name(),
                   partition.max_magnitude(), partition.total_weight());
  }
}

Json encode_version(const SiteState& site, std::uint64_t number, std::size_t pin_count) {
  const std::vector<const PartitionState*> members = site.list_version_partitions(number);
  const bool is_replacement =
      std::ranges::contains(site.partitions, number, &PartitionState::removed_version) &&
      std::ranges::all_of(members, [&](const auto* member) { return member->description.added_version() >= number; });
  const bool is_collected = std::ranges::any_of(members, [&](const auto* member) { return site.is_dead(*member); });
  Json entry = encode_site_version(describe_version(site, number));
  entry.update({{"partition_count", members.size()},
                {"mode", is_replacement ? "replace" : "append"},
                {"state", is_collected ? "collected" : "stored"},
                {"pin_count", pin_count}});
  return entry;
}

}  // namespace

HttpResponse handle_catalog_request(const Call& call) {
  const HolderPermission permission = authorize_holder(call);
  const auto request = parse_message<proto::CatalogRequest>(call.request.body);
  // Without a command, an acceptance decides only on the holder's own copies.
  const bool is_write = request.has_command() || request.is_waiting() ||
                        (request.listing().is_accepted() && !can_hold_site(call, call.get_dataset(), get_site(call)));
  if (is_write && permission == HolderPermission::kOwnCopies && !is_substitute_ingest(call, request))
    check_write_permission(call);
  require_protocol_version(call);
  // A drop needs no disk, and a recorded holder may have lost its site's region.
  if (!is_recorded_holder(call) && request.has_listing()) check_holder_region(call);
  validate_command(request.command());
  return make_response("application/x-protobuf",
                       call.get_term()
                           .get_catalog_operations()
                           .handle_request(call.get_dataset(), get_site(call), get_holder(call), request)
                           .SerializeAsString());
}

HttpResponse handle_holder_import(const Call& call) {
  const HolderPermission permission = authorize_holder(call);
  require_protocol_version(call);
  if (!is_recorded_holder(call)) check_holder_region(call);
  const auto request = parse_message<proto::HolderImport>(call.request.body);
  for (const auto& held : request.partitions()) validate_name("partition", held.description().name());
  const RequestContext context{call.get_dataset(), get_site(call), get_holder(call)};
  return make_response(
      "application/x-protobuf",
      commit_holder_import(call.get_term().get_catalog(), context, request, permission).SerializeAsString());
}

HttpResponse list_holder_datasets(const Call& call) {
  Json datasets = Json::array();
  for (const auto state = call.read_catalog(); const auto& [dataset, catalog] : state->get_datasets()) {
    for (const auto& [name, site] : catalog.sites) {
      if (site.holders.contains(get_holder(call))) datasets.push_back({{"dataset", dataset}, {"site", name}});
    }
  }
  return make_json_response({{"datasets", datasets}});
}

HttpResponse list_site_versions(const Call& call) {
  authorize_holder(call);
  auto state = call.read_catalog();
  const SiteState* found = state->find_site(call.get_dataset(), get_site(call));
  // The listing takes quadratic time, so it must not hold the lock.
  const SiteState site = found != nullptr ? *found : SiteState();
  auto pin_counts = count_version_pins(*state, site);
  state.unlock();
  Json versions = Json::array();
  for (std::uint64_t number = 1; number <= site.version; ++number) {
    versions.push_back(encode_version(site, number, pin_counts[number]));
  }
  return make_json_response({{"versions", versions}});
}

}  // namespace coreset
