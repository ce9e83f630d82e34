#pragma once

#include <string>
#include <vector>

#include "base/hash.h"
#include "base/partition_digest.h"
#include "proto/catalog.pb.h"

namespace coreset {

// Each of `partitions` is "NAME:CONTENTS", and has 10 rows of 4 columns in one file. `holder` is the site by default.
inline proto::SiteRecord make_site_record(const std::string& site, std::uint64_t version,
                                          const std::vector<std::string>& partitions, const std::string& holder = {}) {
  proto::SiteRecord record;
  record.set_holder(holder.empty() ? site : holder);
  record.mutable_schema()->set_dimension(4);
  record.mutable_schema()->set_id_type(0);
  for (const std::string& text : partitions) {
    proto::Partition& partition = *record.add_partitions();
    partition.set_name(text.substr(0, text.find(':')));
    partition.set_digest(compute_digest(text));
    partition.set_row_count(10);
    partition.set_total_weight(10);
    partition.add_files()->set_name(text);
    partition.mutable_files(0)->set_row_count(10);
  }
  record.mutable_version()->set_site(site);
  record.mutable_version()->set_store_id(version == 0 ? 0 : compute_checksum(site + record.holder()));
  record.mutable_version()->set_version(version);
  record.mutable_version()->set_digest(compute_partition_list_digest(record.partitions()));
  record.mutable_version()->set_row_count(10 * partitions.size());
  record.mutable_version()->set_partition_count(static_cast<std::uint32_t>(partitions.size()));
  return record;
}

inline proto::SiteRecord add_purge(proto::SiteRecord record, const std::string& partition) {
  *record.add_purged() = make_site_record("", 1, {partition}).partitions(0);
  return record;
}

}  // namespace coreset
