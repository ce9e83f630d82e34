#include "coordinator/admission/late_sites.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/partition_digest.h"
#include "base/partition_order.h"
#include "coordinator/admission/site_location.h"

namespace coreset {
namespace {

using Sites = std::vector<const SiteState*>;

bool has_bounds(const proto::JobParameters& parameters) {
  return !parameters.first_partition().empty() || !parameters.last_partition().empty();
}

// Appends are numbered at each site, and only some sites have null values, so neither name is compared.
bool is_named(std::string_view name) { return !is_append_name(name) && name != kNullPartitionName; }

auto view_current_names(const SiteState& site) {
  return site.names | std::views::filter([](const auto& entry) { return entry.second.current != 0; }) |
         std::views::keys;
}

// Since the dataset's last deletion.
bool was_used(const SiteState& site, const NameState& name) {
  return !name.partitions.empty() &&
         (site.deletion_version == 0 ||
          site.get_partition(name.partitions.back()).description.added_version() > site.deletion_version);
}

// Includes the dropped ones.
auto view_all_names(const SiteState& site) {
  return site.names | std::views::filter([&site](const auto& entry) { return was_used(site, entry.second); }) |
         std::views::keys;
}

bool contains_value(auto&& names, std::string_view name) {
  return std::ranges::any_of(names,
                             [&](std::string_view other) { return std::is_eq(compare_partition_values(name, other)); });
}

bool has_partition(const SiteState& site, std::string_view name) {
  return site.find_current_partition(name) != nullptr || contains_value(view_current_names(site), name);
}

bool has_had_partition(const SiteState& site, std::string_view name) {
  const auto entry = site.names.find(name);
  return (entry != site.names.end() && was_used(site, entry->second)) || contains_value(view_all_names(site), name);
}

// Returns the sites whose partitions show which ones a job must wait for: its own, and those of `source`.
Sites list_reference_sites(const DatasetCatalog& catalog, const proto::JobSpecification& specification,
                           const ClusteredRows& source) {
  std::set<std::string_view> names(source.sites.begin(), source.sites.end());
  for (const proto::Region& region : specification.regions()) names.insert_range(region.sites());
  Sites sites;
  for (const std::string_view name : names) {
    const SiteState* site = find_site(catalog, name);
    if (site != nullptr && !site->is_retired) sites.push_back(site);
  }
  return sites;
}

// Returns the partitions that every site must have: with bounds, those that any site has. Without them, the sites may
// use names of their own, so it takes more than half of the sites that have named partitions.
std::vector<std::string_view> list_required_partitions(const Sites& reference_sites,
                                                       const proto::JobParameters& parameters,
                                                       const ClusteredRows& source) {
  std::vector<std::string_view> names;
  if (!has_bounds(parameters) && parameters.allow_empty_sites()) return names;
  std::map<std::string_view, std::size_t> site_counts;
  for (const std::string& name : source.partition_names) site_counts.try_emplace(name);
  std::size_t named_site_count = 0;
  for (const SiteState* site : reference_sites) {
    if (std::ranges::any_of(view_current_names(*site), is_named)) ++named_site_count;
    for (const std::string& name : view_current_names(*site)) ++site_counts[name];
  }
  const std::string& last = parameters.last_partition();
  for (const auto& [name, site_count] : site_counts) {
    if (is_named(name) && is_partition_in_range(name, parameters.first_partition(), last) &&
        (has_bounds(parameters) || 2 * site_count > named_site_count)) {
      names.push_back(name);
    }
  }
  if (!last.empty() && last != kNullPartitionName && !contains_value(names, last)) names.emplace_back(last);
  std::ranges::sort(names, is_partition_before);
  return names;
}

// Returns why the job must wait for the site, or the empty string.
std::string describe_lateness(const SiteState* site, const proto::JobParameters& parameters,
                              const std::vector<std::string_view>& required_partitions) {
  if (site == nullptr) {
    if (parameters.allow_empty_sites()) return {};
    return fmt::format("has no version of dataset={}; ingest there, or use --allow-empty-sites", parameters.dataset());
  }
  if (site->is_retired) return {};
  // The one partition of an unlisted version stands for several, so no bound can be applied to it.
  if (const PartitionState* first = site->partitions.empty() ? nullptr : &site->partitions.front();
      first != nullptr && first->is_current() && first->description.digest() == site->unlisted_version.digest()) {
    return "has not listed its partitions since the upgrade; start it on its disk, or ingest its rows with --replace";
  }
  if (view_current_names(*site).empty() && parameters.allow_empty_sites()) return {};
  if (!has_bounds(parameters) && std::ranges::none_of(view_current_names(*site), is_named)) return {};
  std::vector<std::string_view> missing = required_partitions;
  std::erase_if(missing, [&](std::string_view name) {
    return has_bounds(parameters) ? has_partition(*site, name) : has_had_partition(*site, name);
  });
  if (missing.empty()) return {};
  return fmt::format(
      "lacks partition={}{}{}", missing.front(),
      missing.size() > 1 ? fmt::format(" and {} more", missing.size() - 1) : "",
      has_bounds(parameters) ? "" : ", which most sites have; ingest it there, or use --allow-empty-sites");
}

// Whether the site never had `name`, but has or had a named partition before it.
bool has_skipped(const SiteState& site, std::string_view name) {
  return !has_had_partition(site, name) && std::ranges::any_of(view_all_names(site), [&](std::string_view other) {
    return is_named(other) && is_partition_before(other, name);
  });
}

bool has_later_partition(const SiteState& site, std::string_view name) {
  return std::ranges::any_of(view_current_names(site), [&](std::string_view other) {
    return is_named(other) && is_partition_before(name, other);
  });
}

// Returns the `sites` that have dropped a named partition of the job's range, if it has a first_partition. A name that
// a reference site skipped while it had earlier ones was ingested by mistake, and counts only if it is that bound.
std::vector<proto::BlockingNode> list_sites_with_dropped_partitions(const Sites& sites, const Sites& reference_sites,
                                                                    const proto::JobParameters& parameters) {
  const std::string& first = parameters.first_partition();
  if (first.empty()) return {};
  std::map<std::string_view, bool> required_names;
  const auto is_required = [&](std::string_view name) {
    const auto [entry, is_new] = required_names.try_emplace(name, true);
    if (!is_new) return entry->second;
    entry->second = is_named(name) && is_partition_in_range(name, first, parameters.last_partition());
    if (entry->second && std::is_neq(compare_partition_values(name, first))) {
      // The job does not wait for a site that is not its own, so that one may only be late.
      entry->second = std::ranges::none_of(reference_sites, [&](const SiteState* site) {
        return has_skipped(*site, name) && (has_later_partition(*site, name) || std::ranges::contains(sites, site));
      });
    }
    return entry->second;
  };
  std::vector<proto::BlockingNode> nodes;
  for (const SiteState* site : sites) {
    if (view_current_names(*site).empty() && parameters.allow_empty_sites()) continue;
    std::vector<std::string_view> dropped;
    for (const auto& [name, state] : site->names) {
      if (state.current == 0 && was_used(*site, state) && is_required(name) && !has_partition(*site, name)) {
        dropped.emplace_back(name);
      }
    }
    if (dropped.empty()) continue;
    nodes.push_back(make_blocking_node(
        site->name,
        fmt::format("lacks partition={}, which was dropped; ingest it again, even if empty, or choose another range",
                    std::ranges::min(dropped, is_partition_before))));
  }
  return nodes;
}

}  // namespace

proto::BlockingNode make_blocking_node(const std::string& name, const std::string& reason) {
  proto::BlockingNode node;
  node.set_node(name);
  node.set_reason(reason);
  return node;
}

std::vector<proto::BlockingNode> list_late_sites(const DatasetCatalog& catalog,
                                                 const proto::JobSpecification& specification,
                                                 const ClusteredRows& source) {
  const proto::JobParameters& parameters = specification.parameters();
  const Sites reference_sites = list_reference_sites(catalog, specification, source);
  const std::vector<std::string_view> required = list_required_partitions(reference_sites, parameters, source);
  std::vector<proto::BlockingNode> nodes;
  for (const proto::Region& region : specification.regions()) {
    for (const std::string& name : region.sites()) {
      const std::string reason = describe_lateness(find_site(catalog, name), parameters, required);
      if (!reason.empty()) nodes.push_back(make_blocking_node(name, reason));
    }
  }
  if (!nodes.empty()) return nodes;
  return list_sites_with_dropped_partitions(list_reference_sites(catalog, specification, {}), reference_sites,
                                            parameters);
}

}  // namespace coreset
