#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <string>

#include "job_store/fenced_database.h"
#include "proto/job.pb.h"

namespace coreset {

// The job store's record of each dataset's sites and versions. Thread-safe. Errors are those of JobStore.
class Catalog {
 public:
  explicit Catalog(const FencedDatabase& database) : database_(database) {}

  // Returns the recorded versions in ascending order of site.
  [[nodiscard]] proto::VersionList list_site_versions(const std::string& dataset);
  [[nodiscard]] std::optional<proto::SiteVersion> find_site_version(const std::string& dataset,
                                                                    const std::string& site);
  // Reserves these values for the site's next version. Throws kConflict if another site of `dataset` has different
  // ones. A `feature_name_checksum` of 0 stands for unnamed columns and matches any other.
  void reserve_dimension(const std::string& dataset, const std::string& site, std::uint32_t dimension,
                         std::uint64_t projection_seed, std::uint64_t feature_name_checksum = 0);
  // Records an ingest. Idempotent. Throws kConflict unless `version` is the recorded one or follows it in its store.
  void record_site_version(const std::string& dataset, const proto::SiteVersion& version);
  // Records `version` unconditionally.
  void accept_site_version(const std::string& dataset, const proto::SiteVersion& version);
  // Records each `pinned` version that is later than the recorded one. Skips a site whose record is no longer the one
  // in `required`, since an ingest or an accept that raced with the pin takes precedence.
  void record_pinned_versions(const std::string& dataset, const proto::VersionList& required,
                              const proto::VersionList& pinned);

 private:
  std::optional<proto::SiteVersion> lock_site_version(Transaction& transaction, const std::string& dataset,
                                                      const std::string& site);

  FencedDatabase database_;
  // Serializes the transactions that depend on the absence of a row, which no row lock can protect.
  std::mutex insert_mutex_;
};

}  // namespace coreset
