#pragma once

#include <map>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "base/guarded.h"
#include "catalog/catalog_leader.h"
#include "catalog/commands/dataset_command_rules.h"
#include "coordinator/lifecycle/file_history.h"
#include "coordinator/lifecycle/job_services.h"

namespace coreset {

struct DatasetDeletion {
  std::vector<std::string> deleted_job_ids;
  // The dataset's stored jobs, and the jobs of any dataset that depend on its deleted ones. Newest first.
  std::vector<std::string> remaining_job_ids;
};

// The catalog's operations, with their consequences for the stored jobs. Thread-safe, but starts no thread.
class CatalogOperations {
 public:
  // The references must outlive the object.
  CatalogOperations(const ClusterConfig& config, CatalogLeader& catalog, JobStore& store, JobServices& jobs,
                    Runtime& runtime);

  // Loads the jobs, and repeats in the job store what the log has and a restore may have undone: it ends and deletes
  // jobs, refuses those whose partitions are dead, erases purged rows from the cache, and stores a failed job for each
  // pin without a record. Call it before the leader serves.
  void recover_jobs();

  // See CatalogLeader::handle_request. After a purge, the outcome has affected_job_ids, and relays among
  // pending_holders.
  proto::CatalogReply handle_request(const std::string& dataset, const std::string& site, const std::string& holder,
                                     const proto::CatalogRequest& request);
  // The next three commit one entry each, and throw like plan_dataset_command.
  // Returns the stored jobs that may hold samples of the site's purged rows.
  std::vector<std::string> retire_site(const std::vector<std::string>& datasets, const std::string& site,
                                       bool should_purge, const CommandIdentity& identity = {});
  void return_site(const std::vector<std::string>& datasets, const std::string& site, const CommandIdentity& identity);
  // Purges all of the dataset's rows, and deletes its jobs if `should_delete_jobs`. Throws kConflict while one of them
  // is unfinished, and kNotFound for an unknown dataset.
  DatasetDeletion delete_dataset(const std::string& dataset, bool should_delete_jobs, const CommandIdentity& identity);

  // Stores the ends and deletions of jobs that the log has.
  void apply_job_changes();
  // Commits a release of each ended job whose retention_days have passed. Not thread-safe.
  void release_expired_jobs();
  // Calls that periodically, follows the entries that commit after their request has failed, tells the caches of
  // purges, and drops the blobs of lost jobs. Returns once `stop_token` is signaled.
  void maintain_jobs(const std::stop_token& stop_token);

 private:
  struct Enforcement {
    std::size_t revoked_partition_count = 0;
    // Their cached rows could not be deleted yet.
    std::vector<std::string> locked_job_ids;
  };

  // Refuses the dataset's unfinished jobs whose partitions are dead, and deletes the cached rows of those that read
  // purged ones. Returns the jobs whose rows remain. Does nothing if that has been done for every revocation.
  std::vector<std::string> enforce_revocations(const std::string& dataset);
  void enforce_all_revocations();
  std::vector<std::string> list_affected_jobs(const std::string& dataset, const std::string& site);
  // Waits briefly for the relays to erase the site's purged rows, and returns those that have not.
  std::vector<std::string> list_pending_relays(const std::string& dataset, const std::string& site);

  const ClusterConfig& config_;
  const std::set<std::string, std::less<>> node_names_;
  CatalogLeader& catalog_;
  JobStore& store_;
  JobServices& jobs_;
  Runtime& runtime_;
  FileHistory file_history_;
  // By dataset. Locked during an enforcement.
  Guarded<std::map<std::string, Enforcement>> enforcements_;
  // Of the ended jobs whose pins are older than the retention period.
  std::map<std::string, Milliseconds> finish_unix_times_;
};

}  // namespace coreset
