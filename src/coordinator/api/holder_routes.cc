#include "coordinator/api/holder_routes.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/message.h"
#include "catalog/state/catalog_queries.h"
#include "coordinator/lifecycle/job_admission.h"
#include "coordinator/lifecycle/site_location.h"
#include "migration/holder_import_planner.h"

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

// `partitions` are all of the site's, in the order of a job's rows.
Json encode_version(const SiteState& site, PartitionPointers partitions, std::uint64_t number) {
  std::vector<const PartitionState*> members;
  bool keeps_partitions = false;
  bool removes_partitions = false;
  for (const PartitionState* partition : partitions) {
    removes_partitions |= partition->removed_version == number;
    if (partition->description.added_version() > number) continue;
    if (!partition->is_current() && partition->removed_version <= number) continue;
    keeps_partitions |= partition->description.added_version() < number;
    members.push_back(partition);
  }
  proto::SiteVersion version = describe_selection(site, members);
  version.set_version(number);
  const auto commit = std::ranges::find(site.version_commits, number, &VersionCommit::version);
  version.set_commit_unix_ms(commit == site.version_commits.end() ? 0 : commit->unix_ms);
  const auto pin = site.pins.find(PartitionRuns(std::from_range, version.partition_runs()));
  const bool is_collected =
      std::ranges::any_of(members, [&](const PartitionState* partition) { return site.is_dead(*partition); });
  Json entry = encode_site_version(version);
  entry.update({{"partition_count", members.size()},
                {"mode", removes_partitions && !keeps_partitions ? "replace" : "append"},
                {"state", is_collected ? "collected" : "stored"},
                {"pin_count", pin == site.pins.end() ? 0 : pin->second.size()}});
  return entry;
}

}  // namespace

HttpResponse handle_catalog_request(const Call& call) {
  // A recorded holder must be able to erase purged rows, even if it has since lost its permission or its site's region.
  const bool is_recorded = is_recorded_holder(call);
  if (!is_recorded) check_write_permission(call);
  const auto request = parse_message<proto::CatalogRequest>(call.request.body);
  if (request.has_command() || request.is_waiting() || request.listing().is_accepted()) check_write_permission(call);
  // A drop needs no disk.
  if (!is_recorded && request.has_listing()) check_holder_region(call);
  validate_command(request.command());
  return make_response("application/x-protobuf",
                       call.get_term()
                           .get_catalog_operations()
                           .handle_request(call.get_dataset(), get_site(call), get_holder(call), request)
                           .SerializeAsString());
}

HttpResponse handle_holder_import(const Call& call) {
  if (!is_recorded_holder(call)) {
    check_write_permission(call);
    check_holder_region(call);
  }
  const auto request = parse_message<proto::HolderImport>(call.request.body);
  for (const auto& held : request.partitions()) validate_name("partition", held.description().name());
  const RequestContext context{call.get_dataset(), get_site(call), get_holder(call)};
  return make_response("application/x-protobuf",
                       commit_holder_import(call.get_term().get_catalog(), context, request).SerializeAsString());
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
  if (!is_recorded_holder(call)) check_write_permission(call);
  auto state = call.read_catalog();
  const SiteState* found = state->find_site(call.get_dataset(), get_site(call));
  // The listing takes quadratic time, so it must not hold the lock.
  const SiteState site = found != nullptr ? *found : SiteState();
  state.unlock();
  std::vector<const PartitionState*> partitions;
  partitions.reserve(site.partitions.size());
  for (const PartitionState& partition : site.partitions) partitions.push_back(&partition);
  std::ranges::sort(partitions, {}, &PartitionState::get_name);
  Json versions = Json::array();
  for (std::uint64_t number = 1; number <= site.version; ++number) {
    versions.push_back(encode_version(site, partitions, number));
  }
  return make_json_response({{"versions", versions}});
}

}  // namespace coreset
