// JobLifecycle's operations on the catalog that also concern jobs.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "coordinator/lifecycle/active_job.h"
#include "coordinator/lifecycle/holder_check.h"
#include "coordinator/lifecycle/job_lifecycle.h"
#include "coordinator/lifecycle/returned_rows.h"
#include "coordinator/lifecycle/version_selection.h"

namespace coreset {

namespace {

// Returns the version of the site that an unfinished job needs. A job that has selected none yet must include the rows
// of `acknowledged`, if that is not null.
proto::SiteVersion find_needed_version(const proto::JobRecord& record, const std::string& site,
                                       const proto::CatalogSite* acknowledged) {
  const proto::JobParameters& parameters = record.specification().parameters();
  if (parameters.kind() == proto::JOB_KIND_RECLUSTER || std::ranges::contains(parameters.excluded_sites(), site)) {
    return {};
  }
  const auto version = std::ranges::find(record.versions().versions(), site, &proto::SiteVersion::site);
  if (version != record.versions().versions().end()) return *version;
  if (acknowledged == nullptr || record.has_versions()) return {};
  return select_partitions(*acknowledged, parameters.first_partition(), parameters.last_partition());
}

// Whether a restore has lost `record`, and an operator has retired its site since that restore.
bool is_lost_before_retirement(Catalog& catalog, RestoreDetector& detector, const std::string& dataset,
                               const proto::SiteRecord& record) {
  if (!record.is_acknowledged() || detector.is_restored()) return false;
  const RestoreConfirmation confirmation = detector.load_confirmation(dataset);
  return std::cmp_less(record.version().commit_unix_ms(), confirmation.epoch) &&
         is_retirement_verified(catalog.get_snapshot(dataset), confirmation, record.version().site());
}

// Adds the configured holders of `site`, which a backup may predate.
void add_configured_holders(const ClusterConfig& config, const CatalogSnapshot& catalog, const std::string& site,
                            proto::SiteRetention& retention) {
  const SiteRegions regions = locate_all_sites(config, catalog);
  if (!regions.contains(site)) return;
  const std::vector<NodeConfig>& nodes = regions.at(site)->sites;
  for (const NodeConfig& node : nodes) {
    if (node.name == site || std::ranges::contains(node.replicated_sites, site)) {
      retention.mutable_recorded_orders()->try_emplace(node.name, 0);
    }
  }
}

}  // namespace

std::vector<std::string> JobLifecycle::record_version(const std::string& dataset, const proto::SiteRecord& record) {
  const std::string& site = record.version().site();
  try {
    get_catalog().record_version(dataset, record);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kConflict ||
        !is_lost_before_retirement(get_catalog(), *restore_detector_, dataset, record)) {
      throw;
    }
    // The retirement covers these partitions, and the holder follows it only once its version is recorded.
    proto::SiteRecord retired_record = record;
    retired_record.clear_partitions();
    retired_record.mutable_version()->set_row_count(0);
    get_catalog().record_version(dataset, retired_record);
  }
  if (record.is_acknowledged()) {
    restore_detector_->report_lost_write(
        record.version().commit_unix_ms(),
        fmt::format("it lacked an acknowledged version of dataset={} at node={}", dataset, record.holder()));
  }
  std::vector<std::string> job_ids = enforce_revocations(dataset, site);
  if (record.has_replicas()) {
    const RestoreConfirmation confirmation = restore_detector_->load_confirmation(dataset);
    const HolderKey listing{.holder = record.holder()};
    if (confirmation.epoch > 0 && !confirmation.verified_holders.contains(listing) &&
        has_only_verified_replicas(get_catalog().get_snapshot(dataset), confirmation, record)) {
      restore_detector_->add_verified_holders(dataset, {listing});
    }
  }
  if (record.is_purge() || !record.purged().empty()) job_ids.append_range(store_.delete_cached_blobs(dataset));
  return job_ids;
}

void JobLifecycle::record_followed_removals(const std::string& dataset, const proto::SiteRecord& record) {
  get_catalog().record_followed_removals(dataset, record);
  restore_detector_->record_commit();
}

void JobLifecycle::accept_version(const std::string& dataset, const proto::SiteRecord& record) {
  check_returned_rows_distinct(get_catalog(), dataset, record);
  const auto previous = get_catalog().find_site(dataset, record.version().site());
  get_catalog().accept_version(dataset, record, runtime_.get_unix_time());
  spdlog::warn("an operator accepted version={} of dataset={} at site={} (holder={})", record.version().version(),
               dataset, record.version().site(), record.holder());
  enforce_revocations(dataset, record.version().site(), previous.get());
  const std::scoped_lock lock(write_mutex_);
  accepted_holders_[{dataset, record.version().site()}].insert(record.holder());
}

std::vector<std::string> JobLifecycle::retire_site(const std::string& dataset, const std::string& site,
                                                   bool should_purge) {
  get_catalog().retire_site(dataset, site, should_purge, runtime_.get_unix_time());
  restore_detector_->record_retirement(dataset, site);
  spdlog::warn("an operator retired site={} from dataset={} (purge={})", site, dataset, should_purge);
  std::vector<std::string> job_ids = enforce_revocations(dataset, site);
  if (should_purge) job_ids.append_range(store_.delete_cached_blobs(dataset));
  return job_ids;
}

bool JobLifecycle::is_restore_unconfirmed() {
  try {
    return restore_detector_->is_restored();
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kFenced) stop();
    throw;
  }
}

bool JobLifecycle::has_been_restored(const std::string& dataset) {
  return is_restore_unconfirmed() || restore_detector_->load_confirmation(dataset).epoch > 0;
}

void JobLifecycle::confirm_restore() { restore_detector_->confirm_catalog(); }

void JobLifecycle::erase_lost_jobs(const std::stop_token& stop_token) {
  constexpr Milliseconds kMaxRetryDelay{60'000};
  for (Milliseconds delay{1000}; !stop_token.stop_requested(); delay = std::min(2 * delay, kMaxRetryDelay)) {
    try {
      if (has_been_restored({})) store_.drop_orphaned_tables();
      return;
    } catch (const std::exception& error) {
      spdlog::warn("cannot yet erase the blobs of the jobs that a restore has removed: {}", error.what());
    }
    runtime_.sleep_for(delay, stop_token);
  }
}

std::vector<std::string> JobLifecycle::enforce_revocations(const std::string& dataset, const std::string& site_name,
                                                           const proto::CatalogSite* acknowledged) {
  // The revocations are stored, so they must take effect even if record_commit fails.
  std::vector<std::string> job_ids = refuse_revoked_jobs(dataset, site_name, acknowledged);
  restore_detector_->record_commit();
  return job_ids;
}

std::vector<std::string> JobLifecycle::refuse_revoked_jobs(const std::string& dataset, const std::string& site_name,
                                                           const proto::CatalogSite* acknowledged) {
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
    if (is_final_state(record.state()) || record.specification().parameters().dataset() != dataset) continue;
    try {
      check_not_revoked(*site, find_needed_version(record, site_name, acknowledged));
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

std::optional<proto::JobRecord> JobLifecycle::find_similar_job(const proto::JobRecord& record) {
  const std::scoped_lock lock(write_mutex_);
  const std::string job_id = load_pin_index().find_similar_job(record);
  return job_id.empty() ? std::nullopt : std::optional(get_record(job_id));
}

proto::SiteRetention JobLifecycle::get_retention(const std::string& dataset, const std::string& site_name) {
  // A job reads the catalog and stores its versions under this lock. It thus either appears in the result, or selects
  // from a version at least as new as the one that the caller has recorded.
  std::unique_lock lock(write_mutex_);
  proto::SiteRetention retention =
      load_pin_index().get_retention(dataset, site_name, runtime_.get_unix_time() - config_.limits.get_retention());
  const auto site = store_.get_catalog().find_site(dataset, site_name);
  const auto accepted = accepted_holders_.find({dataset, site_name});
  const std::set<std::string> holders =
      accepted == accepted_holders_.end() ? std::set<std::string>() : accepted->second;
  lock.unlock();
  store_.get_catalog().check_current();
  retention.set_is_restore_unconfirmed(is_restore_unconfirmed());
  const std::uint64_t min_order = get_catalog().compute_min_order(dataset, site_name, runtime_.get_unix_time());
  retention.MergeFrom(describe_partitions(site ? *site : proto::CatalogSite::default_instance(), min_order));
  if (retention.is_restore_unconfirmed()) {
    retention.mutable_accepted_holders()->Assign(holders.begin(), holders.end());
    add_configured_holders(config_, get_catalog().get_snapshot(dataset), site_name, retention);
  }
  for (const auto& [holder, order] : get_catalog().get_reserved_orders(dataset, site_name)) {
    (*retention.mutable_reserved_orders())[holder] = order;
  }
  if (!site || !site->is_retired() || retention.is_restore_unconfirmed()) return retention;
  retention.clear_job_ids();
  // `purged` lacks the partitions that were replaced under job store version 1.
  google::protobuf::erase_if(*retention.mutable_versions(), [&](const proto::SiteVersion& version) {
    const proto::Revocation* revocation = find_revocation(*site, version);
    return revocation != nullptr && revocation->cause() == proto::Revocation::CAUSE_PURGE;
  });
  return retention;
}

}  // namespace coreset
