#include "job_store/holder_removals.h"

#include <algorithm>

#include "base/error.h"
#include "job_store/catalog_site.h"
#include "job_store/record_merge.h"

namespace coreset {

bool has_only_followed_removals(const proto::CatalogSite& site, const proto::SiteRecord& record) {
  const proto::CatalogHolder* holder = find_holder(site, record.holder());
  if (holder == nullptr || record.version().store_id() != holder->version().store_id() ||
      record.version().version() < holder->version().version()) {
    return false;
  }
  const std::uint64_t order = get_recorded_order(*holder);
  const auto is_recorded = [&](const proto::Partition& partition) {
    return partition.order() <= order && contains_partition(holder->partitions(), partition);
  };
  return !record.is_acknowledged() && record.removals().empty() && record.purged().empty() &&
         record.column_name_order() <= order && std::ranges::all_of(record.partitions(), is_recorded);
}

proto::CatalogSite apply_followed_removals(proto::CatalogSite site, const proto::SiteRecord& record) {
  if (!has_only_followed_removals(site, record)) {
    throw Error(ErrorCode::kConflict, "version={} of holder={} no longer follows its recorded version",
                record.version().version(), record.holder());
  }
  proto::CatalogHolder& holder =
      *std::ranges::find(*site.mutable_holders(), record.holder(), &proto::CatalogHolder::name);
  if (record.version().version() == holder.version().version()) return site;
  // Otherwise the commit time of `record` would replace an order of 0.
  holder.set_order(get_recorded_order(holder));
  holder.clear_discarded_version();
  *holder.mutable_version() = record.version();
  erase_elements(*holder.mutable_partitions(), [&](const proto::Partition& partition) {
    return !contains_partition(record.partitions(), partition);
  });
  // A holder with rows but no partitions counts as unlisted.
  if (holder.partitions().empty()) holder.mutable_version()->set_row_count(0);
  return site;
}

}  // namespace coreset
