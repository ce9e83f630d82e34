#include "coordinator/lifecycle/cached_jobs.h"

#include <algorithm>

namespace coreset {
namespace {

constexpr std::size_t kMaxUnfinishedJobCount = 2;
// A job without a similar one would otherwise read every record of its dataset.
constexpr std::int64_t kMaxCandidateJobCount = 64;

// Only jobs with the same keys and units can have the same quantized rows.
bool has_same_rows(const proto::JobParameters& left, const proto::JobParameters& right) {
  return left.kind() == right.kind() && left.dataset() == right.dataset() && left.seed() == right.seed() &&
         left.should_standardize() == right.should_standardize() && left.is_cosine() == right.is_cosine();
}

}  // namespace

std::vector<proto::JobRecord> list_cached_jobs(JobStore& store, const proto::JobParameters& parameters) {
  const auto has_other_size = [&](const proto::JobRecord& job) {
    const proto::JobParameters& other = job.specification().parameters();
    return other.k() != parameters.k() || other.epsilon() != parameters.epsilon();
  };
  std::vector<proto::JobRecord> candidates;
  for (const std::string& job_id :
       store.list_jobs_with_blobs(parameters.dataset(), kCachedBlobPrefix, kMaxCandidateJobCount)) {
    proto::JobRecord job = store.get_job(job_id);
    if (is_final_state(job.state()) && !job.is_deleted() &&
        has_same_rows(job.specification().parameters(), parameters)) {
      candidates.push_back(std::move(job));
      if (candidates.back().state() == proto::JOB_STATE_DONE && !has_other_size(candidates.back())) break;
    }
  }
  std::ranges::stable_sort(candidates, {}, has_other_size);

  std::vector<proto::JobRecord> jobs;
  for (proto::JobRecord& job : candidates) {
    const bool is_done = job.state() == proto::JOB_STATE_DONE;
    if (is_done || jobs.size() < kMaxUnfinishedJobCount) jobs.push_back(std::move(job));
    if (is_done) break;
  }
  return jobs;
}

}  // namespace coreset
