// A series is a named chain of cluster jobs, each of which starts warm from the last done one (docs/nightly.md). The
// catalog lists its jobs in the order of their pins, which precede their results, so a restored job store cannot hide
// one.
#include <ranges>

#include "coordinator/lifecycle/active_job.h"
#include "coordinator/lifecycle/job_lifecycle.h"

namespace coreset {
namespace {

// The record of a lost or damaged job does not tell whether it was done.
bool is_lost_job(const proto::JobRecord& record) {
  return record.error_code() == std::to_underlying(ErrorCode::kDataLoss) &&
         record.specification().parameters().k() == 0;
}

[[noreturn]] void refuse_lost_head(const std::string& series, const std::string& job_id, std::string_view cause) {
  throw Error(ErrorCode::kNotFound,
              "series={} continues from job_id={}, which {}; to keep the segment IDs, submit once with "
              "--initial-centers and that job's saved centers, or with --warm-start and another job. A new series "
              "name starts cold",
              series, job_id, cause);
}

}  // namespace

std::optional<proto::JobRecord> JobLifecycle::find_unfinished_job(const std::string& dataset,
                                                                  const std::string& series) {
  load_jobs();
  const std::scoped_lock lock(mutex_);
  for (const auto& job : jobs_ | std::views::values) {
    const proto::JobRecord& record = job->record;
    if (!is_final_state(record.state()) && record.series() == series &&
        record.specification().parameters().dataset() == dataset) {
      return record;
    }
  }
  return std::nullopt;
}

std::string JobLifecycle::find_series_head(const std::string& dataset, const std::string& series) {
  for (std::size_t skipped_count = 0;; ++skipped_count) {
    std::string job_id;
    {
      const auto state = catalog_.read_state();
      const auto& all_series = state->get_dataset(dataset).series;
      const auto entry = all_series.find(series);
      if (entry == all_series.end() || skipped_count >= entry->second.size()) return {};
      job_id = entry->second[entry->second.size() - 1 - skipped_count];
    }
    proto::JobRecord record;
    try {
      record = get_record(job_id);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
      refuse_lost_head(series, job_id, "was deleted");
    }
    if (is_lost_job(record)) refuse_lost_head(series, job_id, "the job store has lost");
    if (record.state() != proto::JOB_STATE_DONE) continue;
    if (record.is_deleted()) refuse_lost_head(series, job_id, "was deleted");
    return job_id;
  }
}

}  // namespace coreset
