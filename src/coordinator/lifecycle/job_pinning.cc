// The first stage of a job: it takes its versions from one snapshot of the catalog, and has the holders pin them.
#include <fmt/ranges.h>

#include <ranges>

#include "coordinator/lifecycle/active_job.h"
#include "coordinator/lifecycle/dropped_partitions.h"
#include "coordinator/lifecycle/holder_check.h"
#include "coordinator/lifecycle/job_admission.h"
#include "coordinator/lifecycle/job_lifecycle.h"
#include "coordinator/lifecycle/late_holders.h"
#include "coordinator/lifecycle/version_selection.h"

namespace coreset {
namespace {

constexpr Milliseconds kCatalogPollInterval{200};
constexpr std::size_t kMaxNamedNodeCount = 20;

// Returns an empty value unless `record` is an assign job that selects its own versions.
ClusteredRows load_clustered_rows(JobStore& store, const CatalogSnapshot& catalog, const proto::JobRecord& record) {
  const proto::JobParameters& parameters = record.specification().parameters();
  if (parameters.kind() != proto::JOB_KIND_ASSIGN || record.has_fixed_versions()) return {};
  proto::JobRecord source = store.get_job(parameters.source_job_id());
  if (!source.result().coreset_job_id().empty()) source = store.get_job(source.result().coreset_job_id());
  ClusteredRows clustered;
  for (const proto::Region& region : source.specification().regions()) clustered.sites.insert_range(region.sites());
  for (const std::string& site : record.explicitly_excluded_sites()) clustered.sites.erase(site);

  // Only a job with first_partition waits for a dropped partition.
  const proto::JobParameters& source_parameters = source.specification().parameters();
  if (parameters.first_partition().empty() || source_parameters.dataset() != parameters.dataset()) return clustered;
  // With bounds, every site had the same named partitions, so one tells.
  const auto version = std::ranges::find_if(source.versions().versions(), [&](const proto::SiteVersion& other) {
    return other.partition_count() > 0 && (!other.first_partition().empty() || !other.last_partition().empty()) &&
           clustered.sites.contains(other.site());
  });
  const proto::CatalogSite* site =
      version == source.versions().versions().end() ? nullptr : find_site(catalog, version->site());
  if (site == nullptr ||
      select_partitions(*site, version->first_partition(), version->last_partition()).digest() == version->digest()) {
    return clustered;
  }
  proto::VersionList versions;
  *versions.add_versions() = *version;
  auto partitions = store.get_catalog().load_partitions(parameters.dataset(), versions);
  clustered.partitions = std::move(partitions[version->site()]);
  return clustered;
}

proto::BlockingNode describe_restore() {
  return make_blocking_node("job store",
                            "was restored from a backup and may lack acknowledged ingests; run `coreset site-accept "
                            "--dataset NAME` at each holder for each dataset that has changed since the backup, check "
                            "`coreset partitions`, and run `coreset confirm-restore`");
}

Error make_timeout_error(const proto::JobParameters& parameters, const std::vector<proto::BlockingNode>& nodes) {
  const auto describe_node = [](const auto& node) { return fmt::format("{} {}", node.node(), node.reason()); };
  return {ErrorCode::kDeadlineExceeded, "node_count={} blocked the job for site_timeout_seconds={}: {}", nodes.size(),
          parameters.site_timeout_seconds(),
          fmt::join(nodes | std::views::take(kMaxNamedNodeCount) | std::views::transform(describe_node), ". ")};
}

}  // namespace

VersionSelection JobLifecycle::select_current_holders(const std::string& dataset, const proto::VersionList& versions) {
  return select_holders(config_, get_catalog().get_snapshot(dataset),
                        add_late_holders(get_catalog(), dataset, versions));
}

std::vector<proto::SiteHolders> JobLifecycle::find_late_holders(ActiveJob& job, const std::vector<std::string>& sites) {
  std::unique_lock lock(mutex_);
  const std::string dataset = job.record.specification().parameters().dataset();
  proto::VersionList stored;
  for (const proto::SiteVersion& version : job.record.versions().versions()) {
    if (version.partition_count() > 0 && std::ranges::contains(sites, version.site())) *stored.add_versions() = version;
  }
  lock.unlock();
  proto::VersionList current;
  job.context.retry_operation([&] { current = select_current_holders(dataset, stored).versions; });
  std::vector<proto::SiteHolders> late_holders;
  for (const auto& [before, after] : std::views::zip(stored.versions(), current.versions())) {
    proto::SiteHolders added;
    added.set_site(after.site());
    for (const std::string& holder : after.holders()) {
      if (!std::ranges::contains(before.holders(), holder)) added.add_holders(holder);
    }
    if (!added.holders().empty()) late_holders.push_back(std::move(added));
  }
  return late_holders;
}

VersionSelection JobLifecycle::store_versions(const proto::JobRecord& record) {
  const proto::JobSpecification& specification = record.specification();
  if (!record.has_fixed_versions() && is_restore_unconfirmed()) return {.late_sites = {describe_restore()}};
  // See get_retention and enforce_revocations, which rely on this lock.
  const std::scoped_lock lock(write_mutex_);
  const std::string& dataset = specification.parameters().dataset();
  const CatalogSnapshot catalog = store_.get_catalog().get_snapshot(dataset);
  const ClusteredRows source = load_clustered_rows(store_, catalog, record);
  VersionSelection selection = record.has_fixed_versions() ? select_current_holders(dataset, record.versions())
                                                           : select_versions(config_, catalog, specification, source);
  if (!record.has_fixed_versions() && selection.late_sites.empty()) {
    selection.late_sites = list_sites_with_dropped_partitions(catalog, specification, source);
  }
  // A misspelled dataset is refused at once, unless the job names a partition to wait for.
  const bool is_dataset_expected = !catalog.empty() || !specification.parameters().last_partition().empty();
  if (!selection.late_sites.empty() && is_dataset_expected) return selection;
  const JobSize size = compute_job_size(specification, selection.versions);
  check_row_count(specification, size.shape);
  write_record([&] {
    return store_.update_job(specification.job_id(), [&](proto::JobRecord& stored) {
      if (stored.state() != proto::JOB_STATE_PINNING) return;
      *stored.mutable_versions() = selection.versions;
      if (!stored.has_fixed_versions()) *stored.mutable_schema() = select_schema(catalog, selection.versions);
    });
  });
  return selection;
}

std::vector<proto::BlockingNode> JobLifecycle::try_pin_job(ActiveJob& job, const proto::JobRecord& record) {
  const proto::JobParameters& parameters = record.specification().parameters();
  const std::string& dataset = parameters.dataset();
  CatalogSnapshot initial_catalog;  // No newer than the selection.
  VersionSelection selection;
  job.context.retry_operation([&] {
    initial_catalog = get_catalog().get_snapshot(dataset);
    selection = store_versions(record);
  });
  if (!selection.late_sites.empty()) return selection.late_sites;
  job.set_late_nodes({});
  check_memory(compute_job_size(record.specification(), selection.versions), config_.limits);
  RestoreConfirmation confirmation;
  HolderQueries queries;
  if (!record.has_fixed_versions()) {
    job.context.retry_operation([&] { confirmation = restore_detector_->load_confirmation(dataset); });
    queries = make_holder_queries(config_, initial_catalog, parameters, selection.versions, confirmation);
  }
  proto::VersionList pinned;
  for (bool has_further_jobs = true; has_further_jobs;) {
    const proto::VersionList replies = job.get_runner()->pin_versions(selection.versions, queries);
    job.context.retry_operation([&] { report_lost_writes(dataset, replies); });
    pinned.MergeFrom(replies);
    has_further_jobs = update_checked_epochs(replies, queries);
  }
  if (record.has_fixed_versions()) return {};
  erase_empty_removed_sites(config_, initial_catalog, pinned);
  RestoreConfirmation latest_confirmation;
  // A holder acknowledges a version after the catalog has it, so only a restored catalog can lack one.
  const auto list_nodes = [&] {
    bool is_restored = false;
    job.context.retry_operation([&] {
      is_restored = is_restore_unconfirmed();
      latest_confirmation = restore_detector_->load_confirmation(dataset);
    });
    const CatalogSnapshot catalog = get_catalog().get_snapshot(dataset);
    std::vector<proto::BlockingNode> nodes = list_unrecorded_holders(
        dataset, catalog, select_relevant_replies(config_, catalog, parameters, latest_confirmation, pinned));
    if (is_restored) nodes.push_back(describe_restore());
    return nodes;
  };
  std::vector<proto::BlockingNode> nodes = list_nodes();
  for (auto remaining = nodes; !remaining.empty(); remaining = list_nodes()) wait_for_nodes(job, record, remaining);
  // The selection and the queries precede a confirmation during the pin step.
  if (nodes.empty() && latest_confirmation.epoch != confirmation.epoch) nodes.push_back(describe_restore());
  if (!nodes.empty() || confirmation.epoch == 0) return nodes;
  // An acceptance during the pin step may have recorded rows that the selection lacks, so the job selects again.
  proto::VersionList unverified = select_relevant_replies(config_, initial_catalog, parameters, confirmation, pinned);
  google::protobuf::erase_if(*unverified.mutable_versions(), [&](const proto::SiteVersion& reply) {
    return is_holder_verified(initial_catalog, confirmation, get_holder_key(reply));
  });
  nodes = list_unrecorded_holders(dataset, initial_catalog, unverified);
  if (!nodes.empty()) return nodes;
  const RestoreConfirmation added = verify_holders(get_catalog().get_snapshot(dataset), confirmation, pinned);
  job.context.retry_operation(
      [&] { restore_detector_->add_verified_holders(dataset, added.verified_holders, added.unrecorded_replicas); });
  return {};
}

void JobLifecycle::report_lost_writes(const std::string& dataset, const proto::VersionList& pinned) {
  const CatalogSnapshot catalog = get_catalog().get_snapshot(dataset);
  std::set<std::string_view> checked_job_ids;
  for (const proto::SiteVersion& reply : pinned.versions()) {
    const std::string holder = get_holder_key(reply).holder;
    if (is_later_than_catalog(catalog, reply)) {
      restore_detector_->report_lost_write(
          reply.commit_unix_ms(),
          fmt::format("it lacks version={} of dataset={} at node={}", reply.version(), dataset, holder));
    }
    for (const proto::PinnedJob& job : reply.previous_jobs()) {
      if (!checked_job_ids.insert(job.job_id()).second) continue;
      try {
        // Even a deleted job keeps a record.
        std::ignore = store_.get_job(job.job_id());
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kNotFound) throw;
        restore_detector_->report_lost_write(
            job.epoch(), fmt::format("it lacks job_id={}, which node={} has served", job.job_id(), holder));
      }
    }
  }
}

void JobLifecycle::wait_for_nodes(ActiveJob& job, const proto::JobRecord& record,
                                  std::vector<proto::BlockingNode> nodes) {
  const proto::JobParameters& parameters = record.specification().parameters();
  const std::chrono::duration<double> blocked_time = runtime_.get_unix_time() - Milliseconds(record.submit_unix_ms());
  for (proto::BlockingNode& node : nodes) node.set_blocked_seconds(blocked_time.count());
  job.set_late_nodes(nodes);
  if (blocked_time.count() >= parameters.site_timeout_seconds()) throw make_timeout_error(parameters, nodes);
  runtime_.sleep_for(kCatalogPollInterval, job.stop_source.get_token());
  if (job.stop_source.stop_requested()) {
    throw Error(ErrorCode::kCancelled, "job_id={} stopped while it waited for late sites", job.job_id);
  }
}

void JobLifecycle::pin_job(ActiveJob& job, const proto::JobRecord& record) {
  while (record.specification().parameters().kind() != proto::JOB_KIND_RECLUSTER) {
    const std::vector<proto::BlockingNode> late_nodes = try_pin_job(job, record);
    if (late_nodes.empty()) break;
    wait_for_nodes(job, record, late_nodes);
  }
  update_active_job(job, [&](proto::JobRecord& stored) {
    if (stored.state() == proto::JOB_STATE_PINNING) stored.set_state(proto::JOB_STATE_QUEUED);
  });
}

}  // namespace coreset
