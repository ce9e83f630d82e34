#include "coordinator/lifecycle/job_series.h"

#include <algorithm>
#include <ranges>

#include "catalog/commands/catalog_plans.h"
#include "coordinator/admission/version_selection.h"
#include "coordinator/lifecycle/active_job.h"
#include "coordinator/lifecycle/plan_lineage.h"
#include "coordinator/lifecycle/series_centers.h"

namespace coreset {
namespace {

[[noreturn]] void refuse_lost_head(const std::string& series, const std::string& job_id, std::string_view cause) {
  throw Error(ErrorCode::kNotFound,
              "series={} continues from job_id={}, which {}; to keep the segment IDs, submit once with "
              "--initial-centers and that job's saved centers, or with --warm-start and another job. A new series "
              "name starts cold",
              series, job_id, cause);
}

}  // namespace

std::optional<proto::JobRecord> find_unfinished_job(const LeaderContext& leader, const std::string& dataset,
                                                    const std::string& series) {
  leader.lifecycle.load_jobs();
  for (const auto jobs = leader.lifecycle.lock_active_jobs(); const auto& job : *jobs | std::views::values) {
    const proto::JobRecord& record = job->record;
    if (!is_final_state(record.state()) && record.series() == series &&
        record.specification().parameters().dataset() == dataset) {
      return record;
    }
  }
  return std::nullopt;
}

bool has_newest_partitions(const LeaderContext& leader, const proto::JobRecord& record) {
  const proto::JobSpecification& specification = record.specification();
  const std::string& dataset = specification.parameters().dataset();
  const auto state = leader.catalog.read_state();
  const JobPin* pin = state->find_job(specification.job_id());
  if (pin == nullptr) return true;
  if (pin->is_released) return false;
  const VersionSelection selection = select_versions(leader.config, state->get_dataset(dataset), specification);
  return plan_job_pin(*state, pin->job_id, dataset, selection.versions, 0).job_changes().empty();
}

std::uint64_t count_series_results(const CatalogState& state, const proto::JobRecord& record) {
  return std::ranges::count_if(
      get_series_job_ids(state, record.specification().parameters().dataset(), record.series()),
      [&](const std::string& job_id) { return state.find_job(job_id)->has_result; });
}

void check_series_order(const CatalogState& state, const proto::JobRecord& record) {
  if (state.find_job(record.specification().job_id()) != nullptr ||
      count_series_results(state, record) <= record.series_result_count()) {
    return;
  }
  throw Error(
      ErrorCode::kNotFound,
      "series={} has continued since the job was submitted, as after a restore of the job store; submit a new job",
      record.series());
}

std::optional<proto::JobRecord> find_series_head(const LeaderContext& leader, const std::string& dataset,
                                                 const std::string& series) {
  for (std::size_t skipped_count = 0;; ++skipped_count) {
    std::string job_id;
    bool has_result = false;
    {
      const auto state = leader.catalog.read_state();
      const std::span<const std::string> job_ids = get_series_job_ids(*state, dataset, series);
      if (skipped_count >= job_ids.size()) return {};
      job_id = job_ids[job_ids.size() - 1 - skipped_count];
      const JobPin& job = *state->find_job(job_id);
      has_result = job.has_result;
      if (job.end && !has_result) continue;
    }
    // The entries of commit bbe29959 note neither results nor ends, so only the record tells.
    proto::JobRecord record;
    try {
      record = leader.lifecycle.get_record(job_id);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
      refuse_lost_head(series, job_id, "was deleted");
    }
    if (is_lost_job(record)) refuse_lost_head(series, job_id, "the job store has lost");
    if (record.state() != proto::JOB_STATE_DONE) {
      if (!has_result) continue;
      refuse_lost_head(series, job_id, "had a result, but is no longer done, as after a restore of the job store");
    }
    if (record.is_deleted() && record.series_centers().empty()) refuse_lost_head(series, job_id, "was deleted");
    return record;
  }
}

std::string select_series_centers(const LeaderContext& leader, const proto::JobRecord& record) {
  if (record.is_deleted() || record.series().empty() || !record.has_result()) return {};
  {
    const std::string& job_id = record.specification().job_id();
    const Locked<JobIndex> job_index = leader.lifecycle.lock_partial_job_index();
    const auto state = leader.catalog.read_state();
    // Without a purge, the client may be deleting the job because its centers are bad.
    if (!is_series_head(*state, *job_index, record.specification().parameters().dataset(), record.series(), job_id) ||
        !has_purged_lineage(*state, *job_index, job_id, &JobSummary::start_job_id)) {
      return {};
    }
  }
  return encode_series_centers(leader.store, record);
}

void clear_series_centers(const LeaderContext& leader) {
  std::vector<std::string> job_ids;
  for (const auto job_index = leader.lifecycle.lock_job_index(); const JobSummary* job : job_index->list_jobs()) {
    if (!job->continued_series.empty() &&
        !is_series_head(*leader.catalog.read_state(), *job_index, job->dataset, job->continued_series, job->job_id)) {
      job_ids.push_back(job->job_id);
    }
  }
  for (const std::string& job_id : job_ids) {
    leader.lifecycle.update_job(job_id, [](proto::JobRecord& stored) { stored.clear_series_centers(); });
  }
}

}  // namespace coreset
