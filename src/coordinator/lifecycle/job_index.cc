#include "coordinator/lifecycle/job_index.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "coordinator/admission/derived_jobs.h"
#include "coordinator/admission/job_admission.h"
#include "coordinator/admission/pinned_versions.h"
#include "coordinator/lifecycle/plan_lineage.h"
#include "job_store/job_table.h"

namespace coreset {
namespace {

std::uint64_t compute_similarity_checksum(const proto::JobSpecification& specification) {
  const proto::JobParameters& parameters = specification.parameters();
  std::string key = fmt::format("{}\n{} {} {} {}", parameters.dataset(), parameters.k(), parameters.epsilon(),
                                parameters.should_standardize(), parameters.is_cosine());
  for (const proto::Region& region : specification.regions()) key += "\n" + region.name();
  return compute_checksum(key);
}

JobSummary summarize_job(const proto::JobRecord& record) {
  const proto::JobParameters& parameters = record.specification().parameters();
  JobSummary job{.job_id = record.specification().job_id(),
                 .dataset = parameters.dataset(),
                 .sequence = record.sequence(),
                 .finish_unix_time = Milliseconds(record.finish_unix_ms()),
                 .expiry_unix_time = compute_expiry_time(record),
                 .state = record.state(),
                 .is_assign = parameters.kind() == proto::JOB_KIND_ASSIGN,
                 .is_deleted = record.is_deleted(),
                 .is_purged = record.has_purge_unix_ms(),
                 .has_versions = record.has_versions(),
                 .is_damaged = is_damaged_job(record),
                 .is_lost = is_lost_job(record),
                 .coreset_job_id = record.result().coreset_job_id(),
                 .plan_source_job_id = record.plan_source_job_id(),
                 .start_job_id = get_start_job_id(record),
                 .continued_series = record.series_centers().empty() ? "" : record.series(),
                 .row_count = count_rows(record.versions())};
  if (record.pin_index() != 0) {
    // A named series may exclude other sites each night.
    const std::string chain = record.series().empty() ? fmt::to_string(parameters.excluded_sites()) : record.series();
    job.series_checksum =
        compute_checksum(fmt::format("{}\n{}", describe_plan_parameters(record.specification()), chain));
  }
  if (record.state() > proto::JOB_STATE_DONE) return job;
  // A purged job keeps its versions while the centers of an indirect dependent may equal its rows.
  if (!job.is_purged || job.has_versions) job.sample_pin_job_id = get_pin_job_id(record);
  if (record.state() == proto::JOB_STATE_DONE && !job.is_purged && !record.region_shares().empty()) {
    job.similarity_checksum = compute_similarity_checksum(record.specification());
  }
  if (parameters.source_job_id().empty()) return job;
  job.center_job_ids = {get_start_job_id(record), parameters.comparison_job_id()};
  job.center_job_ids.erase("");
  if (parameters.kind() != proto::JOB_KIND_CLUSTER) job.coreset_source_job_id = parameters.source_job_id();
  return job;
}

}  // namespace

Milliseconds compute_expiry_time(const proto::JobRecord& record) {
  if (record.delete_after_seconds() == 0 || !is_final_state(record.state()) || record.is_deleted())
    return Milliseconds::max();
  return Milliseconds(record.finish_unix_ms()) + std::chrono::seconds(record.delete_after_seconds());
}

void JobIndex::update_job(const proto::JobRecord& record) {
  JobSummary& job = jobs_[record.specification().job_id()];
  jobs_by_sequence_.erase({job.sequence, &job});
  job = summarize_job(record);
  jobs_by_sequence_.emplace(job.sequence, &job);
}

void JobIndex::add_job(const proto::JobRecord& record) {
  if (!jobs_.contains(record.specification().job_id())) update_job(record);
}

const JobSummary* JobIndex::find_job(const std::string& job_id) const {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

std::string JobIndex::find_similar_job(const proto::JobRecord& record) const {
  const std::uint64_t checksum = compute_similarity_checksum(record.specification());
  const std::uint64_t row_count = count_rows(record.versions());
  std::pair<Milliseconds, std::string> newest;
  for (const auto& [job_id, job] : jobs_) {
    if (job.similarity_checksum == checksum && job.row_count <= 2 * row_count && row_count <= 2 * job.row_count) {
      newest = std::max(newest, {job.finish_unix_time, job_id});
    }
  }
  return newest.second;
}

std::vector<std::string> JobIndex::list_jobs_with_samples(const std::string& dataset,
                                                          const std::set<std::string>& reader_job_ids) const {
  std::vector<std::string> job_ids;
  for (const auto& [job_id, job] : jobs_) {
    const bool is_unknown = job.is_damaged && !job.is_purged && job.dataset == dataset;
    if (is_unknown || reader_job_ids.contains(job.sample_pin_job_id)) job_ids.push_back(job_id);
  }
  return job_ids;
}

}  // namespace coreset
