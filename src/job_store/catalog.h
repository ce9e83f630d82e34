#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "job_store/catalog_site.h"
#include "job_store/fenced_database.h"

namespace coreset {

// A dataset's sites at one instant, by name.
using CatalogSnapshot = std::map<std::string, std::shared_ptr<const proto::CatalogSite>, std::less<>>;

// By site and holder, an upper bound of the orders on its disk. Includes holders without any record.
using ReservedOrders = std::map<std::string, std::map<std::string, std::uint64_t>>;

// The job store's record of each dataset's sites, partitions and holders. Thread-safe. Errors are those of JobStore.
//
// Only the leader writes, so it reads all sites once and keeps them in memory. Writes are idempotent, and
// those of different sites run concurrently. A damaged entry reads as rebuild_site describes.
class Catalog {
 public:
  explicit Catalog(const FencedDatabase& database);
  ~Catalog();

  // In ascending order.
  [[nodiscard]] std::vector<std::string> list_datasets();
  // Includes every write that has returned.
  [[nodiscard]] CatalogSnapshot get_snapshot(const std::string& dataset);
  [[nodiscard]] ReservedOrders get_reserved_orders(const std::string& dataset);
  [[nodiscard]] ReservedOrders::mapped_type get_reserved_orders(const std::string& dataset, const std::string& site);
  // Returns null if the site has no version.
  [[nodiscard]] std::shared_ptr<const proto::CatalogSite> find_site(const std::string& dataset,
                                                                    const std::string& site);
  // Returns the version that `holder` last recorded.
  [[nodiscard]] std::optional<proto::SiteVersion> find_holder_version(const std::string& dataset,
                                                                      const std::string& site,
                                                                      const std::string& holder);
  // Maps each site to the partitions that its version selects, with their files, in the order of the rows. Leaves out
  // the versions that were recorded without partitions.
  [[nodiscard]] std::map<std::string, std::vector<proto::Partition>> load_partitions(
      const std::string& dataset, const proto::VersionList& versions) const;
  // Returns the digest of every partition with rows that the site has or had.
  [[nodiscard]] std::set<std::string> load_row_digests(const std::string& dataset, const std::string& site) const;
  // Returns a number that increases with each write that changes a site.
  [[nodiscard]] std::int64_t count_commits() const;
  // Throws kFenced if a later leader may have changed the catalog.
  void check_current() const;

  // Throws as record_version would. Until the holder's next call, this leader refuses what conflicts with `record`.
  // The holder and the order of `record` are stored durably.
  void reserve_version(const std::string& dataset, const proto::SiteRecord& record);
  // Stores only the holder and the order of `record`, without any check.
  void store_reservation(const std::string& dataset, const proto::SiteRecord& record);
  // Both throw kConflict if the schema differs from another site's, or if another site has one of the files with IDs.
  // A version that a restore has lost is compared only with what this leader has recorded. See also apply_record and
  // apply_acceptance. The second also repairs damaged entries.
  void record_version(const std::string& dataset, const proto::SiteRecord& record);
  void accept_version(const std::string& dataset, const proto::SiteRecord& record,
                      std::chrono::milliseconds unix_time = {});
  void retire_site(const std::string& dataset, const std::string& site, bool should_purge,
                   std::chrono::milliseconds unix_time = {});
  // See apply_followed_removals.
  void record_followed_removals(const std::string& dataset, const proto::SiteRecord& record);
  // Returns a lower bound of the order of a command that starts at `unix_time`.
  [[nodiscard]] std::uint64_t compute_min_order(const std::string& dataset, const std::string& site,
                                                std::chrono::milliseconds unix_time);

  [[nodiscard]] const FencedDatabase& get_database() const { return database_; }

 private:
  class DatasetState;
  using SiteUpdate = std::function<proto::CatalogSite(const proto::CatalogSite&, const HistoryLoader&)>;

  // Requires mutex_.
  void load_datasets_locked();
  DatasetState& load_dataset(const std::string& dataset);
  // Requires the site's write mutex.
  void store_reservation_locked(const std::string& dataset, const proto::SiteRecord& record);
  // Reads the site's entry and locks it. If no row has its key, returns the one in `state`, or an empty one.
  proto::CatalogSite lock_site(Transaction& transaction, const DatasetState& state, const std::string& dataset,
                               const std::string& site) const;
  void reserve_record(const std::string& dataset, const proto::SiteRecord& record, const SiteUpdate& update,
                      const std::vector<PartitionLifetime>& history = {});
  void commit_record(const std::string& dataset, const proto::SiteRecord& record, const SiteUpdate& update,
                     const std::vector<PartitionLifetime>& history = {});
  // `record` has the files of the partitions that `update` adds.
  void write_site(const std::string& dataset, const std::string& site, const SiteUpdate& update,
                  const proto::SiteRecord& record);

  FencedDatabase database_;
  // Guards is_loaded_ and datasets_, whose entries are never removed.
  std::mutex mutex_;
  bool is_loaded_ = false;
  std::map<std::string, std::unique_ptr<DatasetState>> datasets_;
};

}  // namespace coreset
