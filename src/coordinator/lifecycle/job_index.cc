#include "coordinator/lifecycle/job_index.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "coordinator/lifecycle/job_admission.h"
#include "coordinator/lifecycle/pinned_versions.h"
#include "job_store/job_table.h"

namespace coreset {
namespace {

std::uint64_t compute_similarity_checksum(const proto::JobSpecification& specification) {
  const proto::JobParameters& parameters = specification.parameters();
  std::string key = fmt::format("{} {} {} {}", parameters.k(), parameters.epsilon(), parameters.should_standardize(),
                                parameters.is_cosine());
  for (const proto::Region& region : specification.regions()) key += "\n" + region.name();
  return compute_checksum(key);
}

}  // namespace

void JobIndex::update_job(const proto::JobRecord& record) {
  std::map<std::string, Entry>& jobs = jobs_[record.specification().parameters().dataset()];
  const std::string& job_id = record.specification().job_id();
  jobs.erase(job_id);
  const bool is_damaged = is_damaged_job(record);
  const bool is_purged = record.has_purge_unix_ms();
  // A purged job keeps its versions while the centers of an indirect dependent may equal its rows.
  if ((record.state() > proto::JOB_STATE_DONE && !is_damaged) || (is_purged && !record.has_versions())) return;
  Entry& entry = jobs[job_id] = {.finish_unix_time = Milliseconds(record.finish_unix_ms()),
                                 .is_damaged = is_damaged,
                                 .row_count = count_rows(record.versions())};
  if (record.specification().parameters().kind() == proto::JOB_KIND_RECLUSTER) {
    entry.coreset_job_id = get_pin_job_id(record);
  }
  if (record.state() == proto::JOB_STATE_DONE && !is_purged && !record.region_shares().empty()) {
    entry.similarity_checksum = compute_similarity_checksum(record.specification());
  }
}

std::string JobIndex::find_similar_job(const proto::JobRecord& record) const {
  const auto jobs = jobs_.find(record.specification().parameters().dataset());
  if (jobs == jobs_.end()) return {};
  const std::uint64_t checksum = compute_similarity_checksum(record.specification());
  const std::uint64_t row_count = count_rows(record.versions());
  std::pair<Milliseconds, std::string> newest;
  for (const auto& [job_id, entry] : jobs->second) {
    if (entry.similarity_checksum == checksum && entry.row_count <= 2 * row_count && row_count <= 2 * entry.row_count) {
      newest = std::max(newest, {entry.finish_unix_time, job_id});
    }
  }
  return newest.second;
}

std::vector<std::string> JobIndex::list_jobs_with_samples(const std::string& dataset,
                                                          const std::set<std::string>& reader_job_ids) const {
  std::vector<std::string> job_ids;
  if (!jobs_.contains(dataset)) return job_ids;
  for (const auto& [job_id, entry] : jobs_.at(dataset)) {
    if (entry.is_damaged || reader_job_ids.contains(job_id) || reader_job_ids.contains(entry.coreset_job_id)) {
      job_ids.push_back(job_id);
    }
  }
  return job_ids;
}

}  // namespace coreset
