#include "coordinator/admission/version_selection.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>
#include <set>
#include <utility>

#include "base/error.h"
#include "base/parallel.h"
#include "base/partition_order.h"
#include "base/source_format.h"
#include "catalog/commands/command_difference.h"
#include "catalog/state/partition_contents.h"
#include "coordinator/admission/pinned_versions.h"

namespace coreset {
namespace {

constexpr int kBlockSiteCount = 64;

void check_sites_covered(const DatasetCatalog& catalog, const proto::JobSpecification& specification) {
  const auto& excluded_sites = specification.parameters().excluded_sites();
  std::set<std::string_view> covered(excluded_sites.begin(), excluded_sites.end());
  for (const proto::Region& region : specification.regions()) covered.insert_range(region.sites());
  for (const auto& [name, site] : catalog.sites) {
    if (covered.contains(name)) continue;
    check_argument(
        site.row_count == 0,
        "site={} has row_count={} of dataset={}, but was retired or not in the coordinator's configuration at submit; "
        "submit again with a configuration that has it, use --exclude-site, or run `coreset site-retire`",
        name, site.row_count, specification.parameters().dataset());
  }
}

// A command refuses other columns, but imported sites may have them. ID types affect no result.
void check_schemas_match(const DatasetCatalog& catalog, const proto::VersionList& versions) {
  // An unnamed column matches any, so each distinct schema is compared.
  std::vector<std::pair<std::string_view, proto::DatasetSchema>> distinct_schemas;
  std::set<std::string> encoded_schemas;
  for (const proto::SiteVersion& version : versions.versions()) {
    if (version.row_count() == 0) continue;
    proto::DatasetSchema schema = catalog.sites.at(version.site()).schema;
    schema.clear_id_type();
    if (!encoded_schemas.insert(schema.SerializeAsString()).second) continue;
    for (const auto& [name, expected] : distinct_schemas) {
      const std::string difference = describe_schema_mismatch(schema, expected);
      check_argument(difference.empty(), "site={}: {} as at site={}; replace the rows of one", version.site(),
                     difference, name);
    }
    distinct_schemas.emplace_back(version.site(), std::move(schema));
  }
}

// A command refuses a file with IDs that another site has, but imported sites may share one.
void check_files_distinct(const DatasetCatalog& catalog, const proto::VersionList& versions) {
  boost::unordered_flat_map<std::uint64_t, const std::string*> owners;
  for (const proto::SiteVersion& version : versions.versions()) {
    for (const PartitionState* partition : list_selected_partitions(catalog, version)) {
      for (const proto::PartitionFile& file : partition->files.view_checksums()) {
        if (file.id_file_checksum() == 0) continue;
        const std::string& owner = *owners.try_emplace(get_stored_checksum(file), &version.site()).first->second;
        check_argument(owner == version.site(),
                       "partition={} of site={} has a file whose rows and IDs are also at site={}, so they would count "
                       "twice; replace or drop them at one site",
                       partition->get_name(), version.site(), owner);
      }
    }
  }
}

// Calls visit_block(block) for consecutive blocks of `versions`, in parallel. The first block's exception wins.
void for_each_block(proto::VersionList& versions, const auto& visit_block) {
  const auto blocks = *versions.mutable_versions() | std::views::chunk(kBlockSiteCount);
  run_parallel_in_order(blocks.size(), get_thread_count(), [&](std::size_t index, std::size_t /*worker_index*/) {
    visit_block(blocks[static_cast<std::ptrdiff_t>(index)]);
  });
}

proto::VersionList describe_sites(const DatasetCatalog& catalog, const proto::JobSpecification& specification) {
  const proto::JobParameters& parameters = specification.parameters();
  proto::VersionList versions;
  for (const proto::Region& region : specification.regions()) {
    for (const std::string& name : region.sites()) versions.add_versions()->set_site(name);
  }
  for_each_block(versions, [&](const auto& block) {
    // Most sites have the same names.
    boost::unordered_flat_map<std::string_view, bool> omitted_names;
    const auto is_omitted = [&](const PartitionState* partition) {
      const auto [entry, is_new] = omitted_names.try_emplace(partition->get_name());
      if (is_new)
        entry->second = !is_partition_in_range(entry->first, parameters.first_partition(), parameters.last_partition());
      return entry->second;
    };
    for (proto::SiteVersion& version : block) {
      const SiteState* site = find_site(catalog, version.site());
      if (site == nullptr) continue;
      std::vector<const PartitionState*> partitions = site->list_current_partitions();
      std::erase_if(partitions, is_omitted);
      version = describe_selection(*site, partitions);
    }
  });
  return versions;
}

}  // namespace

void check_bounds(const DatasetCatalog& catalog, const std::set<std::string>& sites, std::string_view first,
                  std::string_view last) {
  std::vector<const SiteState*> states;
  for (const std::string& name : sites) {
    if (const SiteState* site = find_site(catalog, name)) states.push_back(site);
  }
  check_bounds(states, first, last);
}

VersionSelection select_versions(const ClusterConfig& config, const DatasetCatalog& catalog,
                                 const proto::JobSpecification& specification, const ClusteredRows& source) {
  check_sites_covered(catalog, specification);
  const proto::JobParameters& parameters = specification.parameters();
  std::set<std::string> sites;
  for (const proto::Region& region : specification.regions()) sites.insert_range(region.sites());
  proto::VersionList versions;
  run_parallel_tasks({[&] { check_bounds(catalog, sites, parameters.first_partition(), parameters.last_partition()); },
                      [&] { versions = describe_sites(catalog, specification); }});
  VersionSelection selection;
  LateSites late;
  run_parallel_tasks({[&] { check_schemas_match(catalog, versions); }, [&] { check_files_distinct(catalog, versions); },
                      [&] { selection = select_holders(config, catalog, versions); },
                      [&] { late = find_late_sites(catalog, specification, source); }});
  selection.late_sites.insert_range(selection.late_sites.begin(), late.nodes);
  selection.is_range_expired = late.is_range_expired;
  return selection;
}

VersionSelection select_holders(const ClusterConfig& config, const DatasetCatalog& catalog,
                                proto::VersionList versions) {
  const HolderLocations locations(config, catalog);
  VersionSelection selection{.versions = std::move(versions)};
  for (proto::SiteVersion& version : *selection.versions.mutable_versions()) {
    version.clear_holders();
    if (version.row_count() == 0) continue;
    const std::vector<const PartitionState*> partitions = list_live_partitions(catalog, version);
    const SiteState& site = catalog.sites.at(version.site());
    for (const std::string& holder : list_holders(site, partitions)) {
      if (locations.is_reachable(site.name, holder)) version.add_holders(holder);
    }
    if (!version.holders().empty()) continue;
    const bool needs_import = std::ranges::any_of(site.holders | std::views::values, &HolderRecord::needs_import);
    selection.late_sites.push_back(make_blocking_node(
        site.name, needs_import ? "has rows of an earlier release; start a holder of them with this one"
                                : "has no holder in its region with all of the selected partitions"));
  }
  return selection;
}

std::vector<proto::HolderProbe> list_holder_probes(const ClusterConfig& config, const DatasetCatalog& catalog,
                                                   const proto::VersionList& versions) {
  const HolderLocations locations(config, catalog);
  std::map<std::string, std::set<std::string>> holders;
  for (const RegionConfig& region : config.regions) {
    for (const NodeConfig& node : region.sites) {
      holders[node.name].insert(node.name);
      for (const std::string& site : node.replicated_sites) holders[site].insert(node.name);
    }
  }
  for (const auto& [name, site] : catalog.sites) holders[name].insert_range(site.holders | std::views::keys);
  std::vector<proto::HolderProbe> probes;
  for (const proto::SiteVersion& version : versions.versions()) {
    if (version.holders_size() == 1) holders[version.site()].erase(version.holders(0));
    for (const std::string& holder : holders[version.site()]) {
      if (!locations.is_reachable(version.site(), holder)) continue;
      probes.emplace_back().set_site(version.site());
      probes.back().set_holder(holder);
    }
  }
  return probes;
}

proto::DatasetSchema select_schema(const DatasetCatalog& catalog, const proto::VersionList& versions) {
  proto::DatasetSchema schema;
  for (const proto::SiteVersion& version : versions.versions()) {
    if (version.row_count() == 0) continue;
    proto::DatasetSchema other = catalog.sites.at(version.site()).get_schema(version.version());
    if (schema.feature_names().empty()) std::swap(schema, other);
    if (other.dimension() > 0) merge_source_formats(other, schema);
  }
  return schema;
}

}  // namespace coreset
