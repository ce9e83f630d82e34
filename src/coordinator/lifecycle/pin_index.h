#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "job_store/catalog_site.h"
#include "proto/job_record.pb.h"

namespace coreset {

// The versions of every job that is unfinished, or done and still stored. Each ingest needs them, and reading every
// job's record for each of 800 sites would take minutes. Performs no I/O. Not thread-safe.
class PinIndex {
 public:
  // Adds, replaces or removes the job's entry.
  void update_job(const proto::JobRecord& record);

  // Returns what the holders of `site` must keep. The versions of jobs that ended before `expiry_unix_time` are free.
  [[nodiscard]] proto::SiteRetention get_retention(const std::string& dataset, const std::string& site,
                                                   Milliseconds expiry_unix_time) const;

  // Returns the jobs that may have read rows of `site` which have since been purged, in ascending order of ID.
  [[nodiscard]] std::vector<std::string> list_jobs_with_purged_rows(const std::string& dataset,
                                                                    const proto::CatalogSite& site) const;

  // Returns the ID of the newest done job that sampled about as many rows of the same regions with the same k, epsilon
  // and transform, or the empty string.
  [[nodiscard]] std::string find_similar_job(const proto::JobRecord& record) const;

 private:
  struct Entry {
    // 0 while the job is unfinished.
    Milliseconds finish_unix_time{};
    // The versions of a damaged record are unknown, and its result may be intact.
    bool is_damaged = false;
    // The job retains nothing, but the centers of an indirect dependent may equal its rows.
    bool is_purged = false;
    std::map<std::string, proto::SiteVersion> versions;
    std::uint64_t row_count = 0;
    // Equal for similar jobs. Empty unless the job is done and has region shares.
    std::string similarity_key;
  };

  // By dataset and job ID.
  std::map<std::string, std::map<std::string, Entry>> jobs_;
};

}  // namespace coreset
