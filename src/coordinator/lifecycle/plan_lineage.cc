#include "coordinator/lifecycle/plan_lineage.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "job_store/job_table.h"

namespace coreset {
namespace {

// Bounds the files that single jobs leave at the relays, and the size of a release request.
constexpr std::size_t kMaxRetainedFinishedJobCount = 32;
// Per series_checksum, so that a cold job beside a chain of nights does not remove the chain's files.
constexpr std::size_t kMaxChainCount = 3;
// Bridges a weekend without new partitions.
constexpr std::size_t kRecentPlanSourceCount = 4;

// The catalog has a deletion before the job store does.
bool is_deleted(const CatalogState& state, const JobSummary& job) {
  const JobPin* pin = state.find_job(job.job_id);
  return job.is_deleted || (pin != nullptr && pin->is_deleted);
}

// Returns the jobs that precede a done job of their named series, whatever their parameters.
std::set<std::string_view> list_superseded_jobs(const CatalogState& state, const JobIndex& job_index) {
  const auto is_done = [&](const std::string& job_id) {
    const JobSummary* job = job_index.find_job(job_id);
    return job != nullptr && job->state == proto::JOB_STATE_DONE;
  };
  std::set<std::string_view> job_ids;
  for (const DatasetCatalog& catalog : state.get_datasets() | std::views::values) {
    for (const std::vector<std::string>& series : catalog.series | std::views::values) {
      const auto last_done = std::ranges::find_last_if(series, is_done);
      if (!last_done.empty()) job_ids.insert(series.begin(), last_done.begin());
    }
  }
  return job_ids;
}

// Whether the sites erase a partition that the job has selected.
bool has_dead_partition(const CatalogState& state, const JobSummary& job) {
  const JobPin* pin = state.find_job(job.job_id);
  return pin == nullptr || std::ranges::any_of(pin->selections, [&](const JobPin::Selection& selection) {
           return std::ranges::any_of(selection.site->list_partitions(*selection.runs), [&](const auto* partition) {
             return pin->is_released ? selection.site->is_dead(*partition) : partition->is_revoked;
           });
         });
}

// Whether a purge since the job's pin may cover a row that equals one of its start centers, which the relays store.
bool has_purged_start(const CatalogState& state, const JobIndex& job_index, const JobSummary& job) {
  const JobPin* pin = state.find_job(job.job_id);
  const JobSummary* start = job_index.find_job(job.start_job_id);
  if (start == nullptr || pin == nullptr || pin->selections.empty()) return false;
  const auto has_later_purge = [&](const SiteState& site) {
    return get_purge_index(site) > pin->selections.front().index;
  };
  return std::ranges::any_of(state.get_dataset(start->dataset).sites | std::views::values, has_later_purge) &&
         has_purged_lineage(state, job_index, start->job_id);
}

}  // namespace

std::uint64_t get_purge_index(const SiteState& site) {
  std::uint64_t index = 0;
  for (const HolderRecord& holder : site.holders | std::views::values) index = std::max(index, holder.purge_index);
  return index;
}

std::string describe_plan_parameters(const proto::JobSpecification& specification) {
  const proto::JobParameters& parameters = specification.parameters();
  return fmt::format("{} {} {} {} {} {} {} {} {}", specification.algorithm_version(),
                     std::to_underlying(parameters.kind()), parameters.k(), parameters.epsilon(), parameters.seed(),
                     parameters.should_standardize(), parameters.is_cosine(), parameters.should_skip_zero_vectors(),
                     parameters.dataset());
}

bool has_purged_lineage(const CatalogState& state, const JobIndex& job_index, const std::string& job_id,
                        std::string JobSummary::* predecessor) {
  const JobSummary* job = job_index.find_job(job_id);
  if (job == nullptr) return true;
  std::vector<const SiteState*> purged_sites;
  for (const SiteState& site : state.get_dataset(job->dataset).sites | std::views::values) {
    if (std::ranges::any_of(site.partitions, &PartitionState::is_purged)) purged_sites.push_back(&site);
  }
  if (purged_sites.empty()) return false;
  for (; job != nullptr && !job->is_damaged; job = job_index.find_job(job->*predecessor)) {
    // A job without a pin has not read a row yet.
    const JobPin* pin = state.find_job(job->job_id);
    if (pin == nullptr) return job->state != proto::JOB_STATE_PINNING;
    for (const SiteState* site : purged_sites) {
      const JobPin::Selection* selection = pin->find_selection(site->name);
      if (selection == nullptr) continue;
      const auto is_purged = [&](PartitionNumber number) { return site->get_partition(number).is_purged(); };
      if (std::ranges::any_of(decode_partition_runs(*selection->runs, site->partitions.size()), is_purged)) return true;
    }
    if ((job->*predecessor).empty()) return false;
  }
  return true;
}

std::vector<std::string> list_retained_jobs(const CatalogState& state, const JobIndex& job_index) {
  std::vector<std::string> job_ids;
  std::set<std::pair<std::uint64_t, std::string>> replaced_jobs;
  std::map<std::uint64_t, std::size_t> done_job_counts;
  const std::set<std::string_view> superseded_job_ids = list_superseded_jobs(state, job_index);
  std::set<std::string_view> datasets_with_done_jobs;
  for (std::size_t finished_job_count = 0; const JobSummary* job : job_index.list_jobs()) {
    if (is_final_state(job->state)) {
      if (job->series_checksum == 0) continue;
      const bool is_done = job->state == proto::JOB_STATE_DONE;
      const bool is_replaced = replaced_jobs.erase({job->series_checksum, job->job_id}) > 0;
      const bool has_later_done_job = datasets_with_done_jobs.contains(job->dataset);
      if (is_done) {
        replaced_jobs.emplace(job->series_checksum, job->plan_source_job_id);
        datasets_with_done_jobs.insert(job->dataset);
      }
      if (finished_job_count == kMaxRetainedFinishedJobCount || superseded_job_ids.contains(job->job_id)) continue;
      std::size_t& done_job_count = done_job_counts[job->series_checksum];
      if (is_replaced || done_job_count >= (is_done ? kMaxChainCount : 1) || is_deleted(state, *job)) continue;
      // The last job stays, since the next night uses most of its slices.
      if (has_later_done_job && has_dead_partition(state, *job)) continue;
      ++finished_job_count;
      done_job_count += is_done ? 1 : 0;
    }
    if (!has_purged_lineage(state, job_index, job->job_id) && !has_purged_start(state, job_index, *job))
      job_ids.push_back(job->job_id);
  }
  return job_ids;
}

std::vector<std::string> list_recent_plan_sources(const JobIndex& job_index, const std::string& job_id) {
  std::vector<std::string> job_ids;
  const JobSummary* job = job_index.find_job(job_id);
  for (std::size_t count = 0; job != nullptr && count < kRecentPlanSourceCount; ++count) {
    job = job_index.find_job(job->plan_source_job_id);
    if (job != nullptr && !job->is_deleted) job_ids.push_back(job->job_id);
  }
  return job_ids;
}

}  // namespace coreset
