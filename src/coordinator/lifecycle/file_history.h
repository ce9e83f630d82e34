#pragma once

#include "catalog/catalog_leader.h"
#include "coordinator/lifecycle/job_lifecycle.h"
#include "rpc/cluster_config.h"

namespace coreset {

// Applies the configured limits to the catalog's files of dead partitions; see file_list_expiry.h. Not thread-safe.
class FileHistory {
 public:
  // The references must outlive the object.
  FileHistory(const ClusterLimits& limits, CatalogLeader& catalog, JobLifecycle& lifecycle, Runtime& runtime)
      : limits_(limits), catalog_(catalog), lifecycle_(lifecycle), runtime_(runtime) {}

  // Commits what has expired. Does nothing for a time after each search that grows with the catalog, so that the
  // searches take a fixed share of its lock. Throws like CatalogLeader::commit_entry, and the job store's errors.
  void expire_file_lists();

 private:
  const ClusterLimits& limits_;
  CatalogLeader& catalog_;
  JobLifecycle& lifecycle_;
  Runtime& runtime_;
  Milliseconds next_search_time_ = Milliseconds::min();
};

}  // namespace coreset
