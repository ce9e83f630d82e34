#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "catalog/state/partition_runs.h"
#include "migration/earlier_tables.h"
#include "proto/catalog_entry.pb.h"
#include "proto/job_record.pb.h"

namespace coreset {

// Converts one site's rows of the earlier catalog tables. Performs no I/O.
//
// Job store version 1 listed no partitions. A version of it, and a selection that damaged rows no longer describe,
// becomes a placeholder: one partition with the digest and totals of the whole version, and without a holder, so that
// jobs wait for it. plan_holder_import replaces it.
class SiteConversion {
 public:
  explicit SiteConversion(EarlierSite site = {});

  // Returns the partitions of a job's `version`, which may add a placeholder.
  [[nodiscard]] PartitionRuns resolve_selection(const proto::SiteVersion& version);
  void add_site_changes(const std::string& dataset, const std::string& site, proto::CatalogEntry& entry) const;

 private:
  struct Lifetime : EarlierLifetime {
    bool is_purged = false;
    bool is_revoked = false;
    // An object is bound to one partition. If equal contents returned under their name, jobs pin the last such one.
    PartitionNumber pinned_number = 0;
  };
  using Identity = std::pair<std::string, std::string>;

  void add_history(std::vector<EarlierLifetime> history);
  void add_removed_contents();
  PartitionNumber add_placeholder(const proto::SiteVersion& version, bool is_current);
  void apply_revocations(Lifetime& lifetime) const;
  void add_partitions(proto::SiteChange& change) const;
  void add_retry_records(proto::SiteChange& change) const;

  proto::earlier::Site entry_;
  // Element i has number i + 1.
  std::vector<Lifetime> lifetimes_;
  // By digest.
  std::map<std::string, PartitionNumber> placeholders_;
};

// Builds the entry that imports the earlier catalog tables and the stored jobs. Performs no I/O.
class CatalogConversion {
 public:
  explicit CatalogConversion(EarlierSites sites);

  void add_job(const proto::JobRecord& record);
  [[nodiscard]] proto::CatalogEntry build_entry() &&;

 private:
  std::map<EarlierSites::key_type, SiteConversion> sites_;
  proto::CatalogEntry entry_;
};

}  // namespace coreset
