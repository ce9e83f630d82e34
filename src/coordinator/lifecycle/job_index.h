#pragma once

#include <cstdint>
#include <map>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "proto/job_record.pb.h"

namespace coreset {

// The fields of a job that searches over all jobs need. Its size does not depend on the number of sites.
struct JobSummary {
  std::string job_id;
  std::string dataset;
  std::uint64_t sequence = 0;
  Milliseconds finish_unix_time{};
  Milliseconds expiry_unix_time{};
  proto::JobState state = proto::JOB_STATE_PINNING;
  bool is_assign = false;
  bool is_deleted = false;
  bool is_purged = false;
  bool has_versions = false;
  // The kind of a damaged record is unknown, and its result may be intact.
  bool is_damaged = false;
  bool is_lost = false;
  // The job whose pin has the rows of which this one may hold samples. Empty if it holds none.
  std::string sample_pin_job_id;
  // The jobs whose centers it needs, the source whose coreset it needs, and the job that stores its result's coreset.
  std::set<std::string> center_job_ids;
  std::string coreset_source_job_id;
  std::string coreset_job_id;
  std::string plan_source_job_id;
  std::string start_job_id;
  // The series for which a deleted job keeps centers, or empty.
  std::string continued_series;
  // Covers the plan's parameters and the series' name, or else the excluded sites. 0 unless relays may have slices of
  // the job.
  std::uint64_t series_checksum = 0;
  std::uint64_t row_count = 0;
  // Equal for similar jobs. 0 unless the job is done and has region shares.
  std::uint64_t similarity_checksum = 0;

  bool operator==(const JobSummary&) const = default;
};

// Returns the Unix time at which the leader deletes the job, or Milliseconds::max().
[[nodiscard]] Milliseconds compute_expiry_time(const proto::JobRecord& record);

// A summary of every stored job, which needs only the fields of make_job_outline. Performs no I/O. Not thread-safe.
class JobIndex {
 public:
  JobIndex() = default;
  JobIndex(const JobIndex&) = delete;
  JobIndex& operator=(const JobIndex&) = delete;

  void update_job(const proto::JobRecord& record);
  // Does nothing if the index has the job, since `record` may be older.
  void add_job(const proto::JobRecord& record);

  // Returns null for an unknown job.
  [[nodiscard]] const JobSummary* find_job(const std::string& job_id) const;
  // Newest first.
  [[nodiscard]] auto list_jobs() const { return jobs_by_sequence_ | std::views::reverse | std::views::values; }

  // Returns the jobs of `dataset` that may hold samples of rows that one of `reader_job_ids` has pinned, in ascending
  // order of ID.
  [[nodiscard]] std::vector<std::string> list_jobs_with_samples(const std::string& dataset,
                                                                const std::set<std::string>& reader_job_ids) const;

  // Returns the ID of the newest done job that sampled about as many rows of the same regions with the same k, epsilon
  // and transform, or the empty string.
  [[nodiscard]] std::string find_similar_job(const proto::JobRecord& record) const;

 private:
  std::map<std::string, JobSummary> jobs_;
  // Points into jobs_.
  std::set<std::pair<std::uint64_t, const JobSummary*>> jobs_by_sequence_;
};

}  // namespace coreset
