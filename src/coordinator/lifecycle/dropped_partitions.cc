#include "coordinator/lifecycle/dropped_partitions.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/partition_digest.h"

namespace coreset {
namespace {

using Partitions = google::protobuf::RepeatedPtrField<proto::Partition>;

bool contains_name(const Partitions& partitions, const std::string& name) {
  return std::ranges::binary_search(partitions, name, {}, &proto::Partition::name);
}

bool is_named(const proto::Partition& partition) {
  return !partition.name().empty() && !partition.name().starts_with(kUnnamedPrefix);
}

// Whether the site never had `name`, but has or had a named partition before it.
bool has_skipped(const proto::CatalogSite& site, const std::string& name) {
  if (contains_name(site.partitions(), name) || contains_name(site.superseded(), name)) return false;
  const auto is_earlier = [&](const proto::Partition& other) { return is_named(other) && other.name() < name; };
  return std::ranges::any_of(site.partitions(), is_earlier) || std::ranges::any_of(site.superseded(), is_earlier);
}

bool has_later_partition(const proto::CatalogSite& site, const std::string& name) {
  return !site.partitions().empty() && site.partitions().rbegin()->name() > name;
}

}  // namespace

std::vector<proto::BlockingNode> list_sites_with_dropped_partitions(const CatalogSnapshot& catalog,
                                                                    const proto::JobSpecification& specification,
                                                                    const ClusteredRows& source) {
  const proto::JobParameters& parameters = specification.parameters();
  const std::string& first = parameters.first_partition();
  if (first.empty()) return {};
  const std::vector<const proto::CatalogSite*> sites = list_reference_sites(catalog, specification, {});
  const std::vector<const proto::CatalogSite*> reference_sites = list_reference_sites(catalog, specification, source);
  std::map<std::string_view, bool> required_names;
  const auto is_required = [&](const std::string& name) {
    const auto [entry, is_new] = required_names.try_emplace(name, true);
    if (is_new && name != first) {
      // The job does not wait for a site that is not its own, so that one may only be late.
      entry->second = std::ranges::none_of(reference_sites, [&](const auto* site) {
        return has_skipped(*site, name) && (has_later_partition(*site, name) || std::ranges::contains(sites, site));
      });
    }
    return entry->second;
  };
  std::vector<proto::BlockingNode> nodes;
  for (const proto::CatalogSite* site : sites) {
    if (site->partitions().empty() && parameters.allow_empty_sites()) continue;
    const auto dropped = std::ranges::find_if(site->superseded(), [&](const proto::Partition& partition) {
      const std::string& name = partition.name();
      return is_named(partition) && is_partition_selected(name, first, parameters.last_partition()) &&
             !contains_name(site->partitions(), name) && is_required(name);
    });
    if (dropped == site->superseded().end()) continue;
    nodes.push_back(make_blocking_node(
        site->version().site(),
        fmt::format("lacks partition={}, which was dropped; ingest it again, even if empty, or choose another range",
                    dropped->name())));
  }
  return nodes;
}

}  // namespace coreset
