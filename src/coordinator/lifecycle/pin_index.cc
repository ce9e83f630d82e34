#include "coordinator/lifecycle/pin_index.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "coordinator/lifecycle/job_admission.h"
#include "job_store/job_table.h"

namespace coreset {
namespace {

std::string make_similarity_key(const proto::JobSpecification& specification) {
  const proto::JobParameters& parameters = specification.parameters();
  std::string key = fmt::format("{} {} {} {}", parameters.k(), parameters.epsilon(), parameters.should_standardize(),
                                parameters.is_cosine());
  for (const proto::Region& region : specification.regions()) key += "\n" + region.name();
  return key;
}

}  // namespace

void PinIndex::update_job(const proto::JobRecord& record) {
  std::map<std::string, Entry>& jobs = jobs_[record.specification().parameters().dataset()];
  const std::string& job_id = record.specification().job_id();
  jobs.erase(job_id);
  const bool is_damaged = is_damaged_job(record);
  const bool is_purged = record.has_purge_unix_ms();
  if ((record.state() > proto::JOB_STATE_DONE && !is_damaged) || (is_purged && !record.has_versions())) return;
  Entry& entry = jobs[job_id] = {
      .finish_unix_time = Milliseconds(record.finish_unix_ms()), .is_damaged = is_damaged, .is_purged = is_purged};
  for (const proto::SiteVersion& version : record.versions().versions()) {
    if (version.row_count() > 0) entry.versions[version.site()] = version;
  }
  entry.row_count = count_rows(record.versions());
  if (record.state() == proto::JOB_STATE_DONE && !is_purged && !record.region_shares().empty()) {
    entry.similarity_key = make_similarity_key(record.specification());
  }
  // A recluster job reads no rows, so it retains none.
  if (record.specification().parameters().kind() == proto::JOB_KIND_RECLUSTER) entry.finish_unix_time = Milliseconds(1);
}

std::string PinIndex::find_similar_job(const proto::JobRecord& record) const {
  const auto jobs = jobs_.find(record.specification().parameters().dataset());
  if (jobs == jobs_.end()) return {};
  const std::string key = make_similarity_key(record.specification());
  const std::uint64_t row_count = count_rows(record.versions());
  std::pair<Milliseconds, std::string> newest;
  for (const auto& [job_id, entry] : jobs->second) {
    if (entry.similarity_key == key && entry.row_count <= 2 * row_count && row_count <= 2 * entry.row_count) {
      newest = std::max(newest, {entry.finish_unix_time, job_id});
    }
  }
  return newest.second;
}

proto::SiteRetention PinIndex::get_retention(const std::string& dataset, const std::string& site,
                                             Milliseconds expiry_unix_time) const {
  proto::SiteRetention retention;
  if (!jobs_.contains(dataset)) return retention;
  std::set<std::string> selections;
  for (const auto& [job_id, entry] : jobs_.at(dataset)) {
    if (entry.is_purged) continue;
    retention.add_job_ids(job_id);
    const auto version = entry.versions.find(site);
    const bool is_expired = entry.finish_unix_time.count() > 0 && entry.finish_unix_time <= expiry_unix_time;
    if (version != entry.versions.end() && !is_expired &&
        selections.insert(version->second.SerializeAsString()).second) {
      *retention.add_versions() = version->second;
    }
  }
  return retention;
}

std::vector<std::string> PinIndex::list_jobs_with_purged_rows(const std::string& dataset,
                                                              const proto::CatalogSite& site) const {
  std::vector<std::string> job_ids;
  if (!jobs_.contains(dataset)) return job_ids;
  const bool has_purge =
      std::ranges::contains(site.revocations(), proto::Revocation::CAUSE_PURGE, &proto::Revocation::cause);
  for (const auto& [job_id, entry] : jobs_.at(dataset)) {
    if (entry.is_damaged && has_purge) job_ids.push_back(job_id);
    const auto version = entry.versions.find(site.version().site());
    if (version == entry.versions.end()) continue;
    const proto::Revocation* revocation = find_revocation(site, version->second);
    if (revocation != nullptr && revocation->cause() == proto::Revocation::CAUSE_PURGE) job_ids.push_back(job_id);
  }
  return job_ids;
}

}  // namespace coreset
