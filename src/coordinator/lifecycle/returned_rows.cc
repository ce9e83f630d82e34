#include "coordinator/lifecycle/returned_rows.h"

#include <algorithm>
#include <set>

#include "base/error.h"

namespace coreset {

void check_returned_rows_distinct(Catalog& catalog, const std::string& dataset, const proto::SiteRecord& record) {
  const std::string& name = record.version().site();
  const auto retired = catalog.find_site(dataset, name);
  // The catalog itself refuses a file with IDs that another site has.
  if (!retired || !retired->is_retired() || retired->retired_schema().id_type() != 0) return;
  auto returned =
      apply_acceptance(*retired, record, 0, 0, [] { return std::vector<PartitionLifetime>(); }).partitions();
  google::protobuf::erase_if(returned, [&](const proto::Partition& partition) {
    return partition.row_count() == 0 || contains_partition(record.partitions(), partition);
  });
  if (returned.empty()) return;

  // Only the history has the checksums of files without IDs.
  proto::VersionList versions;
  for (const auto& [site_name, site] : catalog.get_snapshot(dataset)) {
    proto::SiteVersion& version = *versions.add_versions() = site->version();
    if (site_name == name) version.set_version(version.version() - 1);
  }
  auto partitions = catalog.load_partitions(dataset, versions);
  std::set<std::uint64_t> file_checksums;
  for (const proto::Partition& partition : partitions[name]) {
    if (!contains_partition(returned, partition)) continue;
    for (const proto::PartitionFile& file : partition.files()) {
      if (file.row_count() > 0 && file.row_file_checksum() != 0) file_checksums.insert(file.row_file_checksum());
    }
  }
  partitions.erase(name);
  const auto is_returned = [&](const proto::PartitionFile& file) {
    return file_checksums.contains(file.row_file_checksum());
  };
  for (const auto& [site_name, list] : partitions) {
    for (const proto::Partition& partition : list) {
      if (!std::ranges::contains(returned, partition.digest(), &proto::Partition::digest) &&
          std::ranges::none_of(partition.files(), is_returned)) {
        continue;
      }
      throw Error(ErrorCode::kConflict,
                  "cannot return site={} to dataset={}: another of its holders still has rows that are also in "
                  "partition={} of site={}; first run `coreset site-collect` at that holder to return the site without "
                  "them, or `coreset site-accept` there to count them at both sites; if the job store was restored and "
                  "that holder has collected them since the backup, `coreset site-accept` there records that",
                  name, dataset, partition.name(), site_name);
    }
  }
}

}  // namespace coreset
