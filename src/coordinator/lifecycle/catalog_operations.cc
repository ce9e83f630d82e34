#include "coordinator/lifecycle/catalog_operations.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "algorithm/plan/algorithm_version.h"
#include "catalog/commands/catalog_plans.h"
#include "catalog/state/catalog_queries.h"
#include "coordinator/admission/site_location.h"
#include "coordinator/lifecycle/job_dependents.h"
#include "coordinator/lifecycle/job_pinning.h"
#include "coordinator/lifecycle/plan_lineage.h"

namespace coreset {
namespace {

constexpr Milliseconds kMaintenanceInterval{500};
constexpr Milliseconds kMaxMaintenanceInterval{30'000};

std::size_t count_revoked_partitions(const DatasetCatalog& catalog) {
  std::size_t count = 0;
  for (const SiteState& site : catalog.sites | std::views::values) {
    // A purge may follow a revocation of the same partition.
    count += std::ranges::count_if(site.partitions, &PartitionState::is_purged) +
             std::ranges::count_if(site.partitions, &PartitionState::is_revoked);
  }
  return count;
}

// A job that ended under an earlier release may have no pin.
bool may_have_purged_rows(const CatalogState& state, const JobIndex& job_index, const std::string& job_id) {
  const JobPin* pin = state.find_job(job_id);
  return pin == nullptr || pin->dataset.empty() || has_purged_lineage(state, job_index, job_id);
}

// Returns the lost jobs of `dataset` that are among `reader_job_ids` or may have inherited from one. Another job store
// may have their results.
std::vector<std::string> list_lost_jobs(const CatalogState& state, const JobIndex& job_index,
                                        const std::string& dataset, const std::set<std::string>& reader_job_ids) {
  const auto get_pin_index = [](const JobPin& pin) {
    return pin.selections.empty() ? UINT64_MAX : pin.selections.front().index;
  };
  std::uint64_t first_index = UINT64_MAX;
  for (const std::string& job_id : reader_job_ids)
    first_index = std::min(first_index, get_pin_index(*state.find_job(job_id)));
  std::vector<std::string> job_ids;
  for (const JobSummary* job : job_index.list_jobs()) {
    if (job->dataset != dataset || job->state != proto::JOB_STATE_FAILED || job->has_versions || job->is_damaged)
      continue;
    const JobPin* pin = state.find_job(job->job_id);
    if (!reader_job_ids.empty() && pin != nullptr && !pin->end && !pin->is_deleted &&
        get_pin_index(*pin) >= first_index)
      job_ids.push_back(job->job_id);
  }
  return job_ids;
}

proto::JobRecord make_lost_record(const JobPin& pin) {
  proto::JobRecord record;
  record.mutable_specification()->set_job_id(pin.job_id);
  record.mutable_specification()->set_algorithm_version(kAlgorithmVersion);
  record.mutable_specification()->mutable_parameters()->set_dataset(pin.dataset);
  record.set_state(proto::JOB_STATE_FAILED);
  record.set_submit_unix_ms(pin.pin_unix_ms);
  record.set_finish_unix_ms(pin.pin_unix_ms);
  record.set_error_code(std::to_underlying(ErrorCode::kDataLoss));
  record.set_error_message(
      "the job is lost: the catalog has its pin, but the job store was restored or replaced; submit it again");
  record.set_is_released(true);
  return record;
}

// Stores a failed job for each pin without a record. The pins last for the retention period, since a newer backup may
// still be restored.
void store_lost_jobs(const LeaderContext& leader) {
  // A job has its record before its pin, so the pins are listed first.
  std::vector<proto::JobRecord> records;
  for (const auto state = leader.catalog.read_state(); const JobPin& pin : state->get_jobs() | std::views::values) {
    if (!pin.dataset.empty() && !pin.is_deleted) records.push_back(make_lost_record(pin));
  }
  const std::set<std::string> stored_job_ids = leader.store.list_job_ids();
  std::erase_if(records, [&](const auto& record) { return stored_job_ids.contains(record.specification().job_id()); });
  std::ranges::sort(records, {}, &proto::JobRecord::submit_unix_ms);
  for (const proto::JobRecord& record : records) {
    spdlog::warn("job_id={}: {}", record.specification().job_id(), record.error_message());
    leader.lifecycle.insert_lost_job(record);
  }
}

// Throws kNotFound unless the catalog keeps the partitions of an unfinished job that has selected them.
void check_pin_live(const CatalogState& state, const proto::JobRecord& record) {
  if (record.specification().parameters().kind() == proto::JOB_KIND_RECLUSTER) return;
  const JobPin* pin = state.find_job(record.specification().job_id());
  if (pin == nullptr && record.state() == proto::JOB_STATE_PINNING) return;
  if (pin == nullptr || pin->is_released) {
    throw Error(ErrorCode::kNotFound,
                "the catalog does not keep the job's partitions, since the job had ended before a restore, or its pin "
                "was lost; submit a new job");
  }
  for (const JobPin::Selection& selection : pin->selections) {
    check_partitions_live(*selection.site, selection.site->list_partitions(*selection.runs));
  }
}

// Refuses each unfinished job of `dataset` whose pin no longer keeps its partitions.
void refuse_jobs_with_dead_partitions(JobLifecycle& lifecycle, CatalogLeader& catalog, const std::string& dataset) {
  lifecycle.check_unfinished_jobs([&](const proto::JobRecord& record) {
    if (record.specification().parameters().dataset() == dataset) check_pin_live(*catalog.read_state(), record);
  });
}

// Returns the dataset's jobs that are not deleted, newest first.
std::vector<JobSummary> list_dataset_jobs(JobLifecycle& lifecycle, const std::string& dataset) {
  std::vector<JobSummary> jobs;
  for (const auto index = lifecycle.lock_job_index(); const JobSummary* job : index->list_jobs()) {
    if (job->dataset == dataset && !job->is_deleted) jobs.push_back(*job);
  }
  return jobs;
}

// See DatasetDeletion.
std::vector<std::string> list_remaining_jobs(const JobIndex& index, const std::string& dataset) {
  std::set<std::string> dependent_ids;
  for (const auto& [job_id, dependents] : find_dependents_of_deleted_jobs(index)) {
    if (index.find_job(job_id)->dataset == dataset) dependent_ids.insert_range(dependents.job_ids);
  }
  std::vector<std::string> job_ids;
  for (const JobSummary* job : index.list_jobs()) {
    if (job->is_deleted || (job->dataset != dataset && !dependent_ids.contains(job->job_id))) continue;
    job_ids.push_back(job->job_id);
  }
  return job_ids;
}

}  // namespace

CatalogOperations::CatalogOperations(const ClusterConfig& config, CatalogLeader& catalog, JobStore& store,
                                     JobServices& jobs, Runtime& runtime)
    : config_(config),
      node_names_(std::from_range, locate_nodes(config) | std::views::keys),
      catalog_(catalog),
      store_(store),
      jobs_(jobs),
      runtime_(runtime),
      file_history_(config.limits, catalog, jobs.lifecycle, runtime) {}

void CatalogOperations::recover_jobs() {
  apply_job_changes();
  try {
    store_lost_jobs(jobs_.context);
  } catch (const Error& error) {
    // Only a leader can delete jobs to free space, and maintain_jobs tries again.
    if (error.get_code() != ErrorCode::kResourceExhausted) throw;
    spdlog::warn("cannot yet store the lost jobs: {}", error.what());
  }
  std::set<std::string> datasets;
  for (const proto::JobRecord& record : store_.list_unreleased_jobs()) {
    datasets.insert(record.specification().parameters().dataset());
  }
  for (const std::string& dataset : datasets) refuse_jobs_with_dead_partitions(jobs_.lifecycle, catalog_, dataset);
  try {
    enforce_all_revocations();
  } catch (const Error& error) {
    // A backup keeps the deleted bytes in the store's files. No job reads them, and maintain_jobs tries again.
    if (error.get_code() != ErrorCode::kUnavailable) throw;
    spdlog::warn("cannot yet erase the cached rows of purged partitions: {}", error.what());
  }
}

void CatalogOperations::apply_job_changes() {
  jobs_.lifecycle.apply_job_ends();
  jobs_.deleter.apply_deletions();
}

proto::CatalogReply CatalogOperations::handle_request(const std::string& dataset, const std::string& site,
                                                      const std::string& holder, const proto::CatalogRequest& request) {
  proto::CatalogReply reply =
      catalog_.handle_request({.dataset = dataset,
                               .site = site,
                               .holder = holder,
                               .unix_ms = runtime_.get_unix_time().count(),
                               .is_configured = [&](std::string_view node) { return node_names_.contains(node); }},
                              request);
  if (request.command().is_purge()) {
    for (const std::string& job_id : list_affected_jobs(dataset, site)) {
      reply.mutable_outcome()->add_affected_job_ids(job_id);
    }
    for (const std::string& relay : list_pending_relays(dataset, site)) {
      reply.mutable_outcome()->add_pending_holders(relay);
    }
  }
  return reply;
}

std::vector<std::string> CatalogOperations::retire_site(const std::vector<std::string>& datasets,
                                                        const std::string& site, bool should_purge,
                                                        const CommandIdentity& identity) {
  const auto kind = should_purge ? proto::DatasetCommand::KIND_RETIRE_AND_PURGE : proto::DatasetCommand::KIND_RETIRE;
  catalog_.commit_entry([&](const CatalogState& state) {
    proto::CatalogEntry entry;
    for (const std::string& dataset : datasets) {
      entry.MergeFrom(plan_dataset_command(
          state, make_dataset_command(kind, dataset, site), identity,
          [&] { return plan_site_retirement(state, dataset, site, should_purge, runtime_.get_unix_time().count()); },
          datasets));
    }
    return entry;
  });
  std::vector<std::string> job_ids;
  for (const std::string& dataset : datasets) {
    spdlog::warn("an operator retired site={} from dataset={} (purge={})", site, dataset, should_purge);
    job_ids.append_range(list_affected_jobs(dataset, site));
  }
  if (should_purge) jobs_.cache_notifier.wait_for_relays();
  return job_ids;
}

void CatalogOperations::return_site(const std::vector<std::string>& datasets, const std::string& site,
                                    const CommandIdentity& identity) {
  catalog_.commit_entry([&](const CatalogState& state) {
    proto::CatalogEntry entry;
    for (const std::string& dataset : datasets) {
      entry.MergeFrom(plan_dataset_command(
          state, make_dataset_command(proto::DatasetCommand::KIND_RETURN, dataset, site), identity,
          [&] { return plan_site_return(state, dataset, site, runtime_.get_unix_time().count()); }, datasets));
    }
    return entry;
  });
  for (const std::string& dataset : datasets) spdlog::warn("an operator returned site={} to dataset={}", site, dataset);
}

DatasetDeletion CatalogOperations::delete_dataset(const std::string& dataset, bool should_delete_jobs,
                                                  const CommandIdentity& identity) {
  const std::vector<JobSummary> dataset_jobs = list_dataset_jobs(jobs_.lifecycle, dataset);
  const auto plan_effects = [&](const CatalogState& state) {
    if (!state.get_datasets().contains(dataset))
      throw Error(ErrorCode::kNotFound, "dataset={:?} does not exist", dataset);
    proto::CatalogEntry entry;
    for (const JobSummary& job : dataset_jobs) {
      if (!is_final_state(job.state)) {
        throw Error(ErrorCode::kConflict,
                    "cannot delete dataset={:?}: job_id={} is unfinished; wait for it, or cancel it", dataset,
                    job.job_id);
      }
      entry.MergeFrom(should_delete_jobs ? plan_job_deletion(state, job.job_id) : plan_job_release(state, job.job_id));
    }
    entry.MergeFrom(plan_dataset_deletion(state, dataset, runtime_.get_unix_time().count()));
    return entry;
  };
  proto::DatasetCommand command = make_dataset_command(proto::DatasetCommand::KIND_DELETE, dataset);
  command.set_deletes_jobs(should_delete_jobs);
  DatasetDeletion deletion;
  catalog_.commit_entry([&](const CatalogState& state) {
    proto::CatalogEntry entry = plan_dataset_command(state, command, identity, [&] { return plan_effects(state); });
    const proto::DatasetCommand* earlier = find_dataset_command(state.get_dataset(dataset), identity);
    deletion.deleted_job_ids.assign_range(
        (earlier != nullptr ? *earlier : entry.dataset_commands(0)).deleted_job_ids());
    return entry;
  });
  spdlog::warn("an operator deleted dataset={} (delete_jobs={})", dataset, should_delete_jobs);
  // A job that has pinned the rows meanwhile is refused.
  enforce_revocations(dataset);
  apply_job_changes();
  jobs_.deleter.request_purge();
  jobs_.deleter.purge_deleted_jobs();
  jobs_.cache_notifier.wait_for_relays();
  deletion.remaining_job_ids = list_remaining_jobs(*jobs_.lifecycle.lock_job_index(), dataset);
  return deletion;
}

std::vector<std::string> CatalogOperations::list_affected_jobs(const std::string& dataset, const std::string& site) {
  const std::vector<std::string> locked_job_ids = enforce_revocations(dataset);
  auto state = catalog_.read_state();
  const SiteState* entry = state->find_site(dataset, site);
  if (entry == nullptr || std::ranges::none_of(entry->partitions, &PartitionState::is_purged)) return {};
  const std::set<std::string> reader_job_ids(std::from_range, list_jobs_with_purged_rows(*state, *entry));
  state.unlock();
  const auto job_index = jobs_.lifecycle.lock_job_index();
  std::vector<std::string> job_ids = job_index->list_jobs_with_samples(dataset, reader_job_ids);
  job_ids.append_range(list_lost_jobs(*catalog_.read_state(), *job_index, dataset, reader_job_ids));
  job_ids.append_range(locked_job_ids);
  return job_ids;
}

std::vector<std::string> CatalogOperations::list_pending_relays(const std::string& dataset, const std::string& site) {
  auto state = catalog_.read_state();
  const SiteState* entry = state->find_site(dataset, site);
  const std::uint64_t purge_index = entry == nullptr ? 0 : get_purge_index(*entry);
  state.unlock();
  jobs_.cache_notifier.wait_for_relays();
  return jobs_.cache_notifier.list_pending_relays(purge_index);
}

std::vector<std::string> CatalogOperations::enforce_revocations(const std::string& dataset) {
  const auto enforcements = enforcements_.lock();
  Enforcement& enforcement = (*enforcements)[dataset];
  const std::size_t count = count_revoked_partitions(catalog_.read_state()->get_dataset(dataset));
  if (count == enforcement.revoked_partition_count && enforcement.locked_job_ids.empty()) return {};
  refuse_jobs_with_dead_partitions(jobs_.lifecycle, catalog_, dataset);
  enforcement = {count, store_.delete_cached_blobs(dataset, [&](const std::string& job_id) {
                   const auto job_index = jobs_.lifecycle.lock_partial_job_index();
                   return may_have_purged_rows(*catalog_.read_state(), *job_index, job_id);
                 })};
  return enforcement.locked_job_ids;
}

void CatalogOperations::enforce_all_revocations() {
  const std::vector<std::string> datasets(std::from_range, catalog_.read_state()->get_datasets() | std::views::keys);
  for (const std::string& dataset : datasets) enforce_revocations(dataset);
}

void CatalogOperations::release_expired_jobs() {
  const Milliseconds expiry_unix_time = runtime_.get_unix_time() - config_.limits.get_retention();
  // A job ends after its pin, so no later pin needs its record read.
  std::vector<std::string> job_ids;
  for (const auto state = catalog_.read_state(); const JobPin& pin : state->get_jobs() | std::views::values) {
    if (!pin.is_released && Milliseconds(pin.pin_unix_ms) <= expiry_unix_time) job_ids.push_back(pin.job_id);
  }
  std::erase_if(job_ids, [&](const std::string& job_id) {
    if (!finish_unix_times_.contains(job_id)) {
      const proto::JobRecord record = jobs_.lifecycle.get_record(job_id);
      if (!is_final_state(record.state())) return true;
      finish_unix_times_[job_id] = Milliseconds(record.finish_unix_ms());
    }
    return finish_unix_times_.at(job_id) > expiry_unix_time;
  });
  if (job_ids.empty()) return;
  release_pins(jobs_.context, job_ids, false);
  for (const std::string& job_id : job_ids) finish_unix_times_.erase(job_id);
}

void CatalogOperations::maintain_jobs(const std::stop_token& stop_token) {
  std::uint64_t enforced_index = 0;
  bool has_stored_lost_jobs = false;
  bool has_dropped_tables = false;
  for (Milliseconds interval = kMaintenanceInterval; !stop_token.stop_requested();) {
    try {
      jobs_.cache_notifier.start_calls();
      if (const std::uint64_t index = catalog_.read_state()->get_index(); index != enforced_index) {
        apply_job_changes();
        enforce_all_revocations();
        enforced_index = index;
      }
      if (!has_stored_lost_jobs) store_lost_jobs(jobs_.context);
      has_stored_lost_jobs = true;
      release_expired_jobs();
      file_history_.expire_file_lists();
      if (!has_dropped_tables) store_.drop_orphaned_tables();
      has_dropped_tables = true;
      interval = kMaintenanceInterval;
    } catch (const std::exception& error) {
      spdlog::warn("cannot yet apply the catalog to the stored jobs: {}", error.what());
      interval = std::min(2 * interval, kMaxMaintenanceInterval);
    }
    runtime_.sleep_for(interval, stop_token);
  }
}

}  // namespace coreset
