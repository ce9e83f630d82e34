#include "coordinator/lifecycle/late_holders.h"

#include <algorithm>

#include "base/partition_digest.h"
#include "coordinator/lifecycle/version_selection.h"

namespace coreset {

proto::VersionList add_late_holders(Catalog& catalog, const std::string& dataset, proto::VersionList versions) {
  const CatalogSnapshot snapshot = catalog.get_snapshot(dataset);
  std::optional<std::map<std::string, std::vector<proto::Partition>>> earlier_partitions;
  for (proto::SiteVersion& version : *versions.mutable_versions()) {
    const proto::CatalogSite* site = find_site(snapshot, version.site());
    if (site == nullptr || version.partition_count() == 0) continue;
    const proto::SiteVersion newest = select_partitions(*site, version.first_partition(), version.last_partition());
    const auto load_selection = [&]() -> const std::vector<proto::Partition>& {
      if (!earlier_partitions) earlier_partitions = catalog.load_partitions(dataset, versions);
      return (*earlier_partitions)[version.site()];
    };
    const auto has_selection = [&](const proto::CatalogHolder& holder) {
      if (newest.digest() == version.digest()) return std::ranges::contains(newest.holders(), holder.name());
      // The catalog does not list a holder's dropped or replaced partitions. The holder checks the selection's digest.
      return std::ranges::all_of(load_selection(), [&](const proto::Partition& partition) {
        return contains_partition(holder.partitions(), partition) || !contains_partition(site->partitions(), partition);
      });
    };
    for (const proto::CatalogHolder& holder : site->holders()) {
      if (std::ranges::contains(version.holders(), holder.name()) || !has_selection(holder)) continue;
      version.add_holders(holder.name());
      // select_holders takes the omitted names from `newest`.
      if (newest.digest() == version.digest()) continue;
      const auto is_listed = [&](const proto::Partition& partition) {
        return contains_partition(holder.partitions(), partition);
      };
      if (!std::ranges::all_of(load_selection(), is_listed)) version.add_unconfirmed_holders(holder.name());
      const std::vector<std::string_view> names(std::from_range,
                                                load_selection() | std::views::transform(&proto::Partition::name));
      // A damaged history may lack a selected name, whose omission would make every holder fail.
      if (compute_partition_list_digest(load_selection()) == version.digest()) {
        omit_unselected_partitions(holder, names, version);
      }
    }
  }
  return versions;
}

}  // namespace coreset
