#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "proto/job_record.pb.h"

namespace coreset {

// A few fields of every job that may hold samples of rows. Purges and estimates search them, and reading every record
// for each of 800 sites would take minutes. Performs no I/O. Not thread-safe.
class JobIndex {
 public:
  // Adds, replaces or removes the job's entry.
  void update_job(const proto::JobRecord& record);

  // Returns the jobs of `dataset` that may hold samples of rows that one of `reader_job_ids` has pinned, in ascending
  // order of ID.
  [[nodiscard]] std::vector<std::string> list_jobs_with_samples(const std::string& dataset,
                                                                const std::set<std::string>& reader_job_ids) const;

  // Returns the ID of the newest done job that sampled about as many rows of the same regions with the same k, epsilon
  // and transform, or the empty string.
  [[nodiscard]] std::string find_similar_job(const proto::JobRecord& record) const;

 private:
  struct Entry {
    Milliseconds finish_unix_time{};
    // The kind of a damaged record is unknown, and its result may be intact.
    bool is_damaged = false;
    // Of a recluster job, which pins no rows itself.
    std::string coreset_job_id;
    std::uint64_t row_count = 0;
    // Equal for similar jobs. 0 unless the job is done and has region shares.
    std::uint64_t similarity_checksum = 0;
  };

  // By dataset and job ID.
  std::map<std::string, std::map<std::string, Entry>> jobs_;
};

}  // namespace coreset
