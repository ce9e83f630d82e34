#include "coordinator/lifecycle/file_history.h"

#include <ranges>

#include "catalog/commands/file_list_expiry.h"

namespace coreset {
namespace {

// A year of days at 800 sites is searched once in five minutes.
constexpr Milliseconds kSearchDelayPerPartition{1};

std::int64_t count_partitions(const CatalogState& state) {
  std::int64_t partition_count = 0;
  for (const DatasetCatalog& dataset : state.get_datasets() | std::views::values) {
    for (const SiteState& site : dataset.sites | std::views::values) partition_count += std::ssize(site.partitions);
  }
  return partition_count;
}

}  // namespace

void FileHistory::expire_file_lists() {
  if (runtime_.get_monotonic_time() < next_search_time_) return;
  const std::int64_t partition_count = count_partitions(*catalog_.read_state());
  next_search_time_ = runtime_.get_monotonic_time() + partition_count * kSearchDelayPerPartition;
  FileHistoryLimits limits{.removal_unix_ms = (runtime_.get_unix_time() - limits_.get_retention()).count(),
                           .max_file_count = limits_.file_history_count};
  const auto plan_expiry = [&](const CatalogState& state) { return plan_file_list_expiry(state, limits); };
  const auto has_expired_files = [&] { return !plan_expiry(*catalog_.read_state()).file_list_expiries().empty(); };
  if (!has_expired_files()) return;
  for (const auto index = lifecycle_.lock_job_index(); const JobSummary* job : index->list_jobs()) {
    if (!job->is_deleted) limits.reported_job_ids.insert(job->sample_pin_job_id);
  }
  if (has_expired_files()) catalog_.commit_entry(plan_expiry);
}

}  // namespace coreset
