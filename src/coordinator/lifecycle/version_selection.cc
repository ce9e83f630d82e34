#include "coordinator/lifecycle/version_selection.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "base/partition_digest.h"

namespace coreset {
namespace {

// The names cross the thin link, within each site's share of the byte budget.
constexpr std::size_t kMaxOmittedNameBytes = 512;

SiteRegions locate_nodes(const ClusterConfig& config) {
  SiteRegions nodes;
  for (const RegionConfig& region : config.regions) {
    for (const NodeConfig& node : region.sites) nodes[node.name] = &region;
  }
  return nodes;
}

bool has_bounds(const proto::JobParameters& parameters) {
  return !parameters.first_partition().empty() || !parameters.last_partition().empty();
}

// Unnamed ingests are numbered at each site, so their names are not compared.
bool is_named(const proto::Partition& partition) { return !partition.name().starts_with(kUnnamedPrefix); }

// Returns the partitions that every site must have: with bounds, those that any site has. Without them, the sites may
// use names of their own, so it takes more than half of the sites that have named partitions.
std::set<std::string_view> list_required_partitions(const CatalogSnapshot& catalog,
                                                    const proto::JobSpecification& specification,
                                                    const ClusteredRows& source) {
  const proto::JobParameters& parameters = specification.parameters();
  const std::string& last = parameters.last_partition();
  std::set<std::string_view> names;
  if (!has_bounds(parameters) && parameters.allow_empty_sites()) return names;
  if (!last.empty()) names.insert(last);
  for (const proto::Partition& partition : source.partitions | std::views::filter(is_named)) {
    if (is_partition_selected(partition.name(), parameters.first_partition(), last)) names.insert(partition.name());
  }
  std::map<std::string_view, std::size_t> site_counts;
  std::size_t named_site_count = 0;
  for (const proto::CatalogSite* site : list_reference_sites(catalog, specification, source)) {
    if (std::ranges::none_of(site->partitions(), is_named)) continue;
    ++named_site_count;
    for (const proto::Partition& partition : site->partitions() | std::views::filter(is_named)) {
      if (is_partition_selected(partition.name(), parameters.first_partition(), last)) ++site_counts[partition.name()];
    }
  }
  for (const auto& [name, site_count] : site_counts) {
    if (has_bounds(parameters) || 2 * site_count > named_site_count) names.insert(name);
  }
  return names;
}

// Whether a command at the site has dropped the partition, or accepted its loss.
bool is_removed(const proto::CatalogSite& site, std::string_view name) {
  return std::ranges::binary_search(site.superseded(), name, {}, &proto::Partition::name) ||
         std::ranges::contains(site.removals(), name, &proto::Removal::partition) ||
         std::ranges::contains(site.revocations(), name, &proto::Revocation::partition);
}

// Returns why the job must wait for the site, or the empty string.
std::string describe_lateness(const proto::CatalogSite* site, const proto::JobParameters& parameters,
                              const std::set<std::string_view>& required_partitions) {
  if (site != nullptr && is_damaged(*site)) return std::string(kDamagedSiteReason);
  const bool is_empty = site == nullptr || (site->partitions().empty() && site->version().row_count() == 0);
  if (is_empty && parameters.allow_empty_sites()) return {};
  if (site == nullptr) {
    return fmt::format("has no version of dataset={}; ingest there, or use --allow-empty-sites", parameters.dataset());
  }
  if (site->is_retired()) return {};
  if (lacks_schema(*site))
    return "has no recorded columns; start a holder of its rows, or run `coreset site-accept` there";
  std::vector<std::string_view> missing;
  std::ranges::set_difference(required_partitions, site->partitions() | std::views::transform(&proto::Partition::name),
                              std::back_inserter(missing));
  if (!has_bounds(parameters)) {
    if (std::ranges::none_of(site->partitions(), is_named)) return {};
    std::erase_if(missing, [&](std::string_view name) { return is_removed(*site, name); });
  }
  if (missing.empty()) return {};
  return fmt::format(
      "lacks partition={}{}{}", missing.front(),
      missing.size() > 1 ? fmt::format(" and {} more", missing.size() - 1) : "",
      has_bounds(parameters) ? "" : ", which most sites have; ingest it there, or use --allow-empty-sites");
}

void check_sites_covered(const CatalogSnapshot& catalog, const proto::JobSpecification& specification) {
  const auto& excluded_sites = specification.parameters().excluded_sites();
  std::set<std::string_view> covered(excluded_sites.begin(), excluded_sites.end());
  for (const proto::Region& region : specification.regions()) covered.insert_range(region.sites());
  for (const auto& [name, site] : catalog) {
    if (covered.contains(name)) continue;
    const std::uint64_t row_count = select_partitions(*site, "", "").row_count();
    check_argument(
        row_count == 0,
        "site={} has row_count={} of dataset={}, but was retired or not in the coordinator's configuration at submit; "
        "submit again with a configuration that has it, use --exclude-site, or run `coreset site-retire`",
        name, row_count, specification.parameters().dataset());
  }
}

// Ingest refuses other columns, but a version that a restore has lost may have them. ID types affect no result.
void check_schemas_match(const CatalogSnapshot& catalog, const proto::VersionList& versions) {
  // An unnamed column matches any, so each distinct schema is compared.
  std::vector<std::pair<std::string_view, proto::DatasetSchema>> distinct_schemas;
  std::set<std::string> encoded_schemas;
  for (const proto::SiteVersion& version : versions.versions()) {
    const proto::CatalogSite* site = find_site(catalog, version.site());
    if (site == nullptr || version.row_count() == 0) continue;
    proto::DatasetSchema schema = site->schema();
    schema.clear_id_type();
    if (!encoded_schemas.insert(schema.SerializeAsString()).second) continue;
    for (const auto& [name, expected] : distinct_schemas) {
      const std::string difference = describe_schema_difference(schema, expected);
      check_argument(difference.empty(),
                     "site={}: {} as at site={}; run `coreset site-accept` at both, or replace the rows of one",
                     version.site(), difference, name);
    }
    distinct_schemas.emplace_back(version.site(), std::move(schema));
  }
}

// Ingest refuses a file with IDs that another site has, but job store version 1 accepted it, and so does a restore.
void check_files_distinct(const CatalogSnapshot& catalog, const proto::VersionList& versions) {
  std::map<std::uint64_t, std::string_view> owners;
  for (const proto::SiteVersion& version : versions.versions()) {
    const proto::CatalogSite* site = find_site(catalog, version.site());
    if (site == nullptr) continue;
    for (const proto::Partition& partition : site->partitions()) {
      if (!is_partition_selected(partition.name(), version.first_partition(), version.last_partition())) continue;
      for (const proto::PartitionFile& file : partition.files()) {
        const std::string_view owner = owners.try_emplace(file.id_file_checksum(), version.site()).first->second;
        check_argument(owner == version.site(),
                       "partition={} of site={} has a file whose rows and IDs are also at site={}, so they would count "
                       "twice; replace or drop them at one site",
                       partition.name(), version.site(), owner);
      }
    }
  }
}

// A relay calls only the nodes of its region.
void keep_reachable_holders(const ClusterConfig& config, const CatalogSnapshot& catalog, VersionSelection& selection) {
  const SiteRegions nodes = locate_nodes(config);
  const SiteRegions sites = locate_sites(config, catalog);
  for (proto::SiteVersion& version : *selection.versions.mutable_versions()) {
    const auto is_unreachable = [&](const std::string& holder) {
      return !nodes.contains(holder) || !sites.contains(version.site()) || nodes.at(holder) != sites.at(version.site());
    };
    auto& holders = *version.mutable_holders();
    holders.erase(std::remove_if(holders.begin(), holders.end(), is_unreachable), holders.end());
    if (holders.empty() && version.row_count() > 0) {
      selection.late_sites.push_back(
          make_blocking_node(version.site(), "has no holder in its region with all of the selected partitions"));
    }
  }
}

}  // namespace

proto::BlockingNode make_blocking_node(const std::string& name, const std::string& reason) {
  proto::BlockingNode node;
  node.set_node(name);
  node.set_reason(reason);
  return node;
}

const proto::CatalogSite* find_site(const CatalogSnapshot& catalog, std::string_view name) {
  const auto entry = catalog.find(name);
  return entry == catalog.end() ? nullptr : entry->second.get();
}

SiteRegions locate_all_sites(const ClusterConfig& config, const CatalogSnapshot& catalog) {
  const SiteRegions nodes = locate_nodes(config);
  SiteRegions sites = nodes;
  for (const auto& [name, site] : catalog) {
    for (const proto::CatalogHolder& holder : site->holders()) {
      if (const auto node = nodes.find(holder.name()); node != nodes.end()) sites.try_emplace(name, node->second);
    }
  }
  return sites;
}

SiteRegions locate_sites(const ClusterConfig& config, const CatalogSnapshot& catalog) {
  SiteRegions sites = locate_all_sites(config, catalog);
  for (const auto& [name, site] : catalog) {
    if (site->is_retired()) sites.erase(name);
  }
  return sites;
}

std::vector<proto::Region> group_sites(const SiteRegions& sites) {
  std::map<std::string_view, proto::Region> regions;
  for (const auto& [site, source] : sites) {
    const auto [entry, is_new] = regions.try_emplace(source->name);
    proto::Region& region = entry->second;
    region.add_sites(site);
    if (!is_new) continue;
    region.set_name(source->name);
    region.set_is_local(source->is_local);
    for (const NodeConfig& relay : source->relays) region.add_relays(relay.name);
  }
  return regions | std::views::values | std::ranges::to<std::vector>();
}

std::vector<proto::Region> locate_job_nodes(const ClusterConfig& config, const CatalogSnapshot& catalog,
                                            const proto::JobSpecification& specification) {
  std::set<std::string_view> names;
  for (const proto::Region& region : specification.regions()) {
    for (const std::string& name : region.sites()) {
      names.insert(name);
      if (const proto::CatalogSite* site = find_site(catalog, name)) {
        for (const proto::CatalogHolder& holder : site->holders()) names.insert(holder.name());
      }
    }
  }
  SiteRegions nodes = locate_nodes(config);
  // A damaged record has lost its regions.
  if (names.empty()) return group_sites(nodes);
  std::erase_if(nodes, [&](const auto& entry) { return !names.contains(entry.first); });
  return group_sites(nodes);
}

void omit_unselected_partitions(const proto::CatalogHolder& holder, std::span<const std::string_view> selected_names,
                                proto::SiteVersion& version) {
  if (selected_names.empty()) return;
  std::set<std::string> names(version.omitted_partitions().begin(), version.omitted_partitions().end());
  for (const proto::Partition& partition : holder.partitions()) {
    if (is_partition_selected(partition.name(), selected_names.front(), selected_names.back()) &&
        !std::ranges::binary_search(selected_names, partition.name())) {
      names.emplace(partition.name());
    }
  }
  if (std::cmp_less_equal(std::ranges::distance(names | std::views::join), kMaxOmittedNameBytes)) {
    version.mutable_omitted_partitions()->Assign(names.begin(), names.end());
  }
}

proto::SiteVersion select_partitions(const proto::CatalogSite& site, const std::string& first_partition,
                                     const std::string& last_partition) {
  proto::SiteVersion version = site.version();
  version.clear_holders();
  version.set_first_partition(first_partition);
  version.set_last_partition(last_partition);
  auto selected = site.partitions() | std::views::filter([&](const proto::Partition& partition) {
                    return is_partition_selected(partition.name(), first_partition, last_partition);
                  });
  const std::vector<std::string_view> names(std::from_range, selected | std::views::transform(&proto::Partition::name));
  for (const proto::CatalogHolder& holder : site.holders()) {
    if (std::ranges::all_of(selected, std::bind_front(contains_partition, std::cref(holder.partitions())))) {
      version.add_holders(holder.name());
      omit_unselected_partitions(holder, names, version);
    }
  }
  std::ranges::stable_partition(*version.mutable_holders(), [&](const auto& name) { return name == version.site(); });
  // The rows of a version without a list are in unnamed partitions, which precede all named ones.
  if (site.partitions().empty() && version.row_count() > 0 && first_partition.empty()) return version;

  version.set_digest(compute_partition_list_digest(selected));
  version.set_dimension(site.schema().dimension());
  proto::Partition total;
  for (const proto::Partition& partition : selected) {
    total.set_row_count(total.row_count() + partition.row_count());
    total.set_total_weight(total.total_weight() + partition.total_weight());
    total.set_max_magnitude(std::max(total.max_magnitude(), partition.max_magnitude()));
  }
  version.set_partition_count(static_cast<std::uint32_t>(std::ranges::distance(selected)));
  version.set_row_count(total.row_count());
  version.set_total_weight(total.total_weight());
  version.set_max_magnitude(total.max_magnitude());
  return version;
}

std::vector<const proto::CatalogSite*> list_reference_sites(const CatalogSnapshot& catalog,
                                                            const proto::JobSpecification& specification,
                                                            const ClusteredRows& source) {
  std::set<std::string_view> names(source.sites.begin(), source.sites.end());
  for (const proto::Region& region : specification.regions()) names.insert_range(region.sites());
  std::vector<const proto::CatalogSite*> sites;
  for (const std::string_view name : names) {
    const proto::CatalogSite* site = find_site(catalog, name);
    if (site != nullptr && !site->is_retired()) sites.push_back(site);
  }
  return sites;
}

VersionSelection select_versions(const ClusterConfig& config, const CatalogSnapshot& catalog,
                                 const proto::JobSpecification& specification, const ClusteredRows& source) {
  check_sites_covered(catalog, specification);
  const proto::JobParameters& parameters = specification.parameters();
  const std::set<std::string_view> required_partitions = list_required_partitions(catalog, specification, source);
  VersionSelection selection;
  for (const proto::Region& region : specification.regions()) {
    for (const std::string& name : region.sites()) {
      const proto::CatalogSite* site = find_site(catalog, name);
      proto::SiteVersion& version = *selection.versions.add_versions();
      if (site != nullptr)
        version = select_partitions(*site, parameters.first_partition(), parameters.last_partition());
      version.set_site(name);
      // The site is late, and no job can be sized from rows without a dimension.
      if (site != nullptr && lacks_schema(*site)) version.clear_row_count();
      const std::string reason = describe_lateness(site, parameters, required_partitions);
      if (!reason.empty()) selection.late_sites.push_back(make_blocking_node(name, reason));
    }
  }
  check_schemas_match(catalog, selection.versions);
  check_files_distinct(catalog, selection.versions);
  keep_reachable_holders(config, catalog, selection);
  return selection;
}

VersionSelection select_holders(const ClusterConfig& config, const CatalogSnapshot& catalog,
                                proto::VersionList versions) {
  VersionSelection selection{.versions = std::move(versions)};
  for (proto::SiteVersion& version : *selection.versions.mutable_versions()) {
    // A record of job store version 1 has neither field.
    if (version.holders().empty()) version.add_holders(version.site());
    if (version.partition_count() == 0) version.set_total_weight(static_cast<double>(version.row_count()));
    const proto::CatalogSite* site = find_site(catalog, version.site());
    if (site == nullptr) continue;
    check_not_revoked(*site, version);
    // The entry has lost its revocations.
    if (is_damaged(*site))
      selection.late_sites.push_back(make_blocking_node(version.site(), std::string(kDamagedSiteReason)));
    const proto::SiteVersion newest = select_partitions(*site, version.first_partition(), version.last_partition());
    if (newest.digest() != version.digest()) continue;
    *version.mutable_holders() = newest.holders();
    *version.mutable_omitted_partitions() = newest.omitted_partitions();
    version.clear_unconfirmed_holders();
  }
  keep_reachable_holders(config, catalog, selection);
  return selection;
}

proto::DatasetSchema select_schema(const CatalogSnapshot& catalog, const proto::VersionList& versions) {
  proto::DatasetSchema schema;
  for (const proto::SiteVersion& version : versions.versions()) {
    const proto::CatalogSite* site = find_site(catalog, version.site());
    if (site != nullptr && version.row_count() > 0 && schema.feature_names().empty()) schema = site->schema();
  }
  return schema;
}

void check_not_revoked(const proto::CatalogSite& site, const proto::SiteVersion& version) {
  const proto::Revocation* revocation = find_revocation(site, version);
  if (revocation == nullptr) return;
  const proto::Revocation::Cause cause = revocation->cause();
  throw Error(ErrorCode::kNotFound, "{}version={} of site={} was {}; submit a new job",
              revocation->partition().empty() ? "" : fmt::format("partition={} in ", revocation->partition()),
              version.version(), version.site(),
              cause == proto::Revocation::CAUSE_PURGE        ? "purged"
              : cause == proto::Revocation::CAUSE_ACCEPTANCE ? "discarded by `coreset site-accept`"
                                                             : "retired by `coreset site-retire`");
}

}  // namespace coreset
