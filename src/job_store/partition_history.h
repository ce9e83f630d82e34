// The table that lists every partition that a site has or had, with its files.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "job_store/catalog_site.h"
#include "job_store/database.h"

namespace coreset {

inline constexpr std::string_view kSelectPartitions =
    "SELECT site, checksum, value, added_version, removed_version, name FROM catalog_partitions WHERE dataset = $1";

// Reads a row of kSelectPartitions. A damaged one gives a partition that has only its name, and so can still be purged.
[[nodiscard]] PartitionLifetime parse_lifetime(const SqlRow& row);

// Covers each lifetime's name and versions, in any order.
[[nodiscard]] std::uint64_t compute_history_checksum(const std::vector<PartitionLifetime>& lifetimes);

// Returns the files that `partition`, from the history, has in the site's `version`.
[[nodiscard]] const google::protobuf::RepeatedPtrField<proto::PartitionFile>& find_version_files(
    const proto::Partition& partition, std::uint64_t version);

// One site's rows of that table. The arguments must outlive it.
class PartitionHistory {
 public:
  PartitionHistory(Transaction& transaction, const std::string& dataset, const std::string& site)
      : transaction_(transaction), dataset_(dataset), site_(site) {}

  [[nodiscard]] std::vector<PartitionLifetime> load_lifetimes() const;
  // If the rows contradict site.history_checksum, any of them may be wrong or missing. This then returns the longest
  // possible lifetime of all unpurged contents that the rows, `site` or the purges of `record` name.
  [[nodiscard]] std::vector<PartitionLifetime> load_verified_lifetimes(const proto::CatalogSite& site,
                                                                       const proto::SiteRecord& record) const;

  // Rewrites the damaged rows of current partitions from `record`. `site` tells which contents are current; if it does
  // not know, those of `record` are.
  void repair_lifetimes(const proto::CatalogSite& site, const proto::SiteRecord& record) const;

  // Ends the lifetime of each partition that `site` no longer has, and starts that of each new one of `record`.
  // Returns the new history checksum.
  [[nodiscard]] std::uint64_t write_changes(const proto::CatalogSite& previous, const proto::CatalogSite& site,
                                            const proto::SiteRecord& record) const;

 private:
  void update_current_row(const proto::Partition& partition) const;
  // Stores the file lists that `record` has changed for current partitions, as those of the site's `version`.
  void write_later_file_lists(const proto::SiteRecord& record, std::uint64_t version) const;

  Transaction& transaction_;
  const std::string& dataset_;
  const std::string& site_;
};

}  // namespace coreset
