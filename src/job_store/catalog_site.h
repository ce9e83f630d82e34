// The rules by which one site's entry in the catalog changes. Performs no I/O.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "proto/stored_catalog.pb.h"

namespace coreset {

// A partition and the site's versions that have it: from added_version until before removed_version, or 0 for no end.
struct PartitionLifetime {
  proto::Partition partition;
  std::uint64_t added_version = 0;
  std::uint64_t removed_version = 0;
};

// Returns every partition that the site has or had before the change.
using HistoryLoader = std::function<std::vector<PartitionLifetime>()>;

// Returns null if the site has no such holder.
[[nodiscard]] const proto::CatalogHolder* find_holder(const proto::CatalogSite& site, std::string_view name);

// Whether a holder other than that of `record` has `partition`, and is still in the site's region.
[[nodiscard]] bool has_other_holder(const proto::CatalogSite& site, const proto::SiteRecord& record,
                                    const proto::Partition& partition);

// Whether `version` can be `recorded` or one of its ancestors.
[[nodiscard]] bool is_ancestor(const proto::SiteVersion& version, const proto::SiteVersion& recorded);

// Whether the holder has rows that job store version 1 recorded, and has not yet listed their partitions.
[[nodiscard]] bool is_unlisted(const proto::CatalogHolder& holder);

// Returns what `history` tells about a site whose entry is damaged: its partitions, but none of their holders.
[[nodiscard]] proto::CatalogSite rebuild_site(const std::string& name, const std::vector<PartitionLifetime>& history);

// Whether the site was rebuilt, and still lacks a holder or the description of a partition. No job may read it.
[[nodiscard]] bool is_damaged(const proto::CatalogSite& site);

inline constexpr std::string_view kDamagedSiteReason =
    "has a damaged entry in the job store; run `coreset site-accept` at each of its holders";

// Whether the site has rows but no schema, which a retirement under job store version 2 discarded.
[[nodiscard]] bool lacks_schema(const proto::CatalogSite& site);

// Returns the order of the site's last purge, or 0 if it has none.
[[nodiscard]] std::uint64_t find_last_purge_order(const proto::CatalogSite& site);

// Whether `partitions`, in ascending order of name, has one with the name and digest of `partition`.
[[nodiscard]] bool contains_partition(const google::protobuf::RepeatedPtrField<proto::Partition>& partitions,
                                      const proto::Partition& partition);

// Returns how `schema` differs from `expected`, or the empty string if their rows may share a dataset.
[[nodiscard]] std::string describe_schema_difference(const proto::DatasetSchema& schema,
                                                     const proto::DatasetSchema& expected);

// Returns `site` with what the holder has added, replaced, dropped and purged since its last record. Throws kConflict
// if the site is retired, or if `record` is neither the holder's last one nor follows it.
[[nodiscard]] proto::CatalogSite apply_record(const proto::CatalogSite& site, const proto::SiteRecord& record,
                                              const HistoryLoader& load_history);

// Throws kConflict if `record` has its holder's first column names, and `result`, from apply_record, has kept others.
void check_column_names_applied(const proto::CatalogSite& site, const proto::SiteRecord& record,
                                const proto::CatalogSite& result);

// Returns `site` after an operator has confirmed that `record` is all that the holder has. Changes that the catalog
// lacks are applied, and partitions that no holder has any more are dropped and revoked. A retired site returns with
// the partitions that any holder still has. A holder's first acceptance at a rebuilt site accepts no loss.
// `min_order` exceeds the order of every command that this job store has recorded. `reserved_order` is that of the
// holder's last reservation, or 0. The partitions with `conflicting_names` contradict another site, so
// they do not return if a command has removed them.
[[nodiscard]] proto::CatalogSite apply_acceptance(const proto::CatalogSite& site, const proto::SiteRecord& record,
                                                  std::uint64_t min_order, std::uint64_t reserved_order,
                                                  const HistoryLoader& load_history,
                                                  const std::set<std::string>& conflicting_names = {});

// Returns `site` without partitions, and with all of its versions revoked. `min_order` is a lower bound of the purge's
// order.
[[nodiscard]] proto::CatalogSite apply_retirement(const proto::CatalogSite& site, bool should_purge,
                                                  std::uint64_t min_order, const HistoryLoader& load_history);

// Returns the fields of a SiteRetention that depend on no job. `min_order` is a lower bound of its order.
[[nodiscard]] proto::SiteRetention describe_partitions(const proto::CatalogSite& site, std::uint64_t min_order);

// Returns a revocation of a partition that `version` selects, preferably a purge, or null if there is none.
[[nodiscard]] const proto::Revocation* find_revocation(const proto::CatalogSite& site,
                                                       const proto::SiteVersion& version);

}  // namespace coreset
