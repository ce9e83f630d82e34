// JobLifecycle's operations on the catalog that also concern jobs.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "coordinator/lifecycle/active_job.h"
#include "coordinator/lifecycle/job_lifecycle.h"
#include "coordinator/lifecycle/version_selection.h"

namespace coreset {

std::vector<std::string> JobLifecycle::record_version(const std::string& dataset, const proto::SiteRecord& record) {
  store_.get_catalog().record_version(dataset, record);
  return enforce_revocations(dataset, record.version().site());
}

void JobLifecycle::accept_version(const std::string& dataset, const proto::SiteRecord& record) {
  store_.get_catalog().accept_version(dataset, record);
  spdlog::warn("an operator accepted version={} of dataset={} at site={} (holder={})", record.version().version(),
               dataset, record.version().site(), record.holder());
  enforce_revocations(dataset, record.version().site());
}

std::vector<std::string> JobLifecycle::retire_site(const std::string& dataset, const std::string& site,
                                                   bool should_purge) {
  store_.get_catalog().retire_site(dataset, site, should_purge);
  spdlog::warn("an operator retired site={} from dataset={} (purge={})", site, dataset, should_purge);
  return enforce_revocations(dataset, site);
}

void JobLifecycle::confirm_restore() {
  store_.get_catalog().check_current();
  restore_detector_->confirm_catalog();
}

std::vector<std::string> JobLifecycle::enforce_revocations(const std::string& dataset, const std::string& site_name) {
  restore_detector_->record_commit();
  const auto site = store_.get_catalog().find_site(dataset, site_name);
  if (site->revocations().empty()) return {};
  const std::scoped_lock lock(write_mutex_);
  load_jobs_locked();
  std::unique_lock jobs_lock(mutex_);
  const auto jobs = jobs_;
  jobs_lock.unlock();
  for (const auto& [job_id, job] : jobs) {
    // Only a holder of write_mutex_ changes a record.
    const proto::JobRecord& record = job->record;
    const proto::JobParameters& parameters = record.specification().parameters();
    const auto version = std::ranges::find(record.versions().versions(), site_name, &proto::SiteVersion::site);
    if (is_final_state(record.state()) || parameters.dataset() != dataset ||
        parameters.kind() == proto::JOB_KIND_RECLUSTER || version == record.versions().versions().end()) {
      continue;
    }
    try {
      check_not_revoked(*site, *version);
    } catch (const Error& error) {
      const proto::JobProgress progress = job->get_progress();
      write_record([&] {
        return store_.update_job(job_id, [&](proto::JobRecord& stored) {
          if (!is_final_state(stored.state())) set_error(stored, error, progress);
        });
      });
    }
  }
  return load_pin_index().list_jobs_with_purged_rows(dataset, *site);
}

const PinIndex& JobLifecycle::load_pin_index() {
  load_jobs_locked();
  if (!pin_index_) {
    PinIndex index;
    store_.visit_jobs(std::numeric_limits<std::int64_t>::max(), [&](const proto::JobRecord& record) {
      index.update_job(record);
      return true;
    });
    pin_index_ = std::move(index);
  }
  return *pin_index_;
}

proto::SiteRetention JobLifecycle::get_retention(const std::string& dataset, const std::string& site_name) {
  // A job reads the catalog and stores its versions under this lock. It thus either appears in the result, or selects
  // from a version at least as new as the one that the caller has recorded.
  std::unique_lock lock(write_mutex_);
  proto::SiteRetention retention =
      load_pin_index().get_retention(dataset, site_name, runtime_.get_unix_time() - config_.limits.get_retention());
  const auto site = store_.get_catalog().find_site(dataset, site_name);
  lock.unlock();
  store_.get_catalog().check_current();
  if (!site) return retention;
  *retention.mutable_purged() = site->purged();
  for (const proto::Partition& partition : site->partitions()) (*retention.add_current() = partition).clear_files();
  if (site->is_retired()) retention.clear_job_ids();
  return retention;
}

}  // namespace coreset
