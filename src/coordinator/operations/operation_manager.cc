#include "coordinator/operations/operation_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/message.h"
#include "base/partition_digest.h"
#include "base/task_context.h"
#include "coordinator/lifecycle/job_sources.h"
#include "coordinator/operations/holder_rotation.h"
#include "migration/operation_import.h"
#include "proto/relay_call.pb.h"
#include "rpc/site_status.h"

namespace coreset {
namespace {

// Only an entry whose caller has failed waits for this.
constexpr Milliseconds kFollowInterval{1000};
// A round ends once its sites have ended, so the wait only bounds the age of the progress. It doubles, since each round
// crosses a metered link. A site that ends between two rounds waits for the first one's commit, so the first wait
// outlasts the seven round trips of a small remote ingest.
constexpr Milliseconds kFirstWait{2000};
constexpr Milliseconds kMaxWait{16'000};
// The delay between rounds in which no site runs.
constexpr Milliseconds kFirstRetryDelay{100};
constexpr Milliseconds kMaxRetryDelay{5000};

proto::SiteOperation make_site_operation(const proto::OperationRecord& record) {
  proto::SiteOperation operation;
  operation.set_operation_id(record.operation_id());
  operation.set_kind(record.kind());
  operation.set_base_index(record.base_index());
  proto::OperationParameters& parameters = *operation.mutable_parameters() = record.parameters();
  parameters.clear_sites();
  parameters.clear_excluded_sites();
  return operation;
}

// Decides when a site's failures become its result.
class SiteTimers {
 public:
  // Returns the site's result, if `status` gives it one.
  std::optional<proto::SiteStatus> apply_status(const proto::SiteStatus& status, Milliseconds now,
                                                std::chrono::seconds timeout) {
    const bool is_unreachable = status.state() == proto::SiteStatus::STATE_UNREACHABLE;
    if (!is_unreachable) unreachable_time_.reset();
    if (status.state() == proto::SiteStatus::STATE_RUNNING) return std::nullopt;
    if (!is_unreachable && !is_transient_failure(status)) return status;
    std::optional<Milliseconds>& start_time = is_unreachable ? unreachable_time_ : first_failure_time_;
    if (!start_time) start_time = now;
    if (now - *start_time < timeout) return std::nullopt;
    return make_error_status(
        ErrorCode::kDeadlineExceeded,
        fmt::format("no result within site_timeout_seconds={}, and repeating the command is safe: {}", timeout.count(),
                    status.error_message()));
  }

 private:
  std::optional<Milliseconds> unreachable_time_;
  std::optional<Milliseconds> first_failure_time_;
};

}  // namespace

OperationManager::OperationManager(const ClusterConfig& config, FencedDatabase database, CatalogLeader& catalog,
                                   Transport& transport, Runtime& runtime)
    : nodes_(locate_nodes(config)),
      database_(database),
      table_(database),
      catalog_(catalog),
      transport_(transport),
      runtime_(runtime) {}

OperationManager::~OperationManager() {
  stop();
  if (follower_.valid()) follower_.wait();
  // No task starts after stop(), and a running one may need the lock.
  auto operations = operations_.lock();
  const std::vector<std::shared_future<void>> tasks = tasks_;
  operations.unlock();
  for (const std::shared_future<void>& task : tasks) task.wait();
}

void OperationManager::stop() { stop_source_.request_stop(); }

void OperationManager::resume_operations() {
  import_operations(database_, catalog_);
  follower_ = runtime_.start_task([this] {
    for (const std::stop_token stop_token = stop_source_.get_token(); !stop_token.stop_requested();
         runtime_.sleep_for(kFollowInterval, stop_token)) {
      follow_log();
    }
  });
}

void OperationManager::follow_log() {
  const auto operations = operations_.lock();
  if (stop_source_.stop_requested()) return;
  const auto running_ids = catalog_.read_state()->get_operations().get_running_ids();
  const std::size_t ended_count = std::erase_if(*operations, [&](const auto& entry) {
    if (running_ids.contains(entry.first)) return false;
    spdlog::info("operation_id={} has ended", entry.first);
    entry.second->stop_source.request_stop();
    return true;
  });
  if (ended_count > 0) ended_.notify_all();
  std::erase_if(tasks_, [](const auto& task) { return task.wait_for(Milliseconds(0)) == std::future_status::ready; });
  const TaskScope scope({.stop_token = stop_source_.get_token()});  // Not that of a client's request.
  for (const std::string& operation_id : running_ids) {
    if (operations->contains(operation_id)) continue;
    const auto operation = std::make_shared<ActiveOperation>(operation_id);
    try {
      tasks_.push_back(runtime_.start_task([this, operation] { run_operation(*operation); }));
      operations->emplace(operation_id, operation);
    } catch (const std::exception& error) {
      spdlog::error("cannot yet start a thread for operation_id={}: {}", operation_id, error.what());
    }
  }
}

void OperationManager::commit_entry(const CatalogLeader::Planner& plan) {
  catalog_.commit_entry(plan);
  follow_log();
}

proto::OperationRecord OperationManager::read_logged_record(const std::string& operation_id) {
  return get_operation_record(*catalog_.read_state(), operation_id);
}

OperationView OperationManager::submit_operation(proto::OperationRecord record,
                                                 const std::function<void(proto::OperationRecord&)>& complete_record) {
  // Random, since the job store may have the records of another log.
  record.set_operation_id(fmt::format("{:016x}", runtime_.generate_identifier()));
  record.set_submit_unix_ms(runtime_.get_unix_time().count());
  proto::OperationRecord logged = make_logged_record(record);
  std::string operation_id = record.operation_id();
  const auto is_repeated = [&](const CatalogState& state) {
    const proto::OperationRecord* earlier = find_repeated_operation(state, logged);
    if (earlier != nullptr) operation_id = earlier->operation_id();
    return earlier != nullptr;
  };
  if (is_repeated(*catalog_.read_state())) return wait_for_operation(operation_id, {});
  complete_record(record);
  logged.mutable_sites()->Swap(record.mutable_sites());
  record.set_parameters_digest(logged.parameters_digest());
  std::int64_t expiry_unix_ms = record.submit_unix_ms() - kOperationRetention.count();
  if (const auto state = catalog_.read_state(); !state->get_operations().get_records().empty()) {
    expiry_unix_ms = std::min(expiry_unix_ms, state->get_operations().get_records().begin()->second.submit_unix_ms());
  }
  // The record has no effect unless the start commits.
  table_.insert_record(record, expiry_unix_ms);
  commit_entry([&](const CatalogState& state) {
    return is_repeated(state) ? proto::CatalogEntry() : plan_operation_start(state, logged);
  });
  return wait_for_operation(operation_id, {});
}

OperationView OperationManager::wait_for_operation(const std::string& operation_id, Milliseconds timeout) {
  follow_log();
  auto operations = operations_.lock();
  ended_.wait_for(operations, stop_source_.get_token(), timeout, [&] { return !operations->contains(operation_id); });
  const Progress progress =
      operations->contains(operation_id) ? *operations->at(operation_id)->progress.lock() : Progress();
  operations.unlock();
  // The log is read first, since a failure is stored before it commits.
  proto::OperationRecord logged = read_logged_record(operation_id);
  const auto stored = table_.find_records({operation_id});
  OperationView view{merge_records(std::move(logged), stored.empty() ? nullptr : &stored.begin()->second),
                     progress.blocking_reasons};
  if (timeout > Milliseconds(0) && !has_ended(view.record) && progress.commit_failure_time &&
      runtime_.get_monotonic_time() - *progress.commit_failure_time >=
          std::chrono::seconds(view.record.parameters().site_timeout_seconds())) {
    throw Error(ErrorCode::kUnavailable, "operation_id={} is still running, but cannot commit its results: {}",
                operation_id, progress.commit_error);
  }
  return view;
}

std::vector<proto::OperationRecord> OperationManager::list_operations(std::size_t limit) {
  std::vector<proto::OperationRecord> records(std::from_range, catalog_.read_state()->get_operations().get_records() |
                                                                   std::views::reverse | std::views::values |
                                                                   std::views::take(limit));
  const auto stored =
      table_.find_records({std::from_range, records | std::views::transform(&proto::OperationRecord::operation_id)});
  for (proto::OperationRecord& record : records) {
    const auto entry = stored.find(record.operation_id());
    record = merge_records(std::move(record), entry == stored.end() ? nullptr : &entry->second);
  }
  return records;
}

bool OperationManager::is_ingest_running(const std::string& dataset, const std::string& site) {
  const auto state = catalog_.read_state();
  return std::ranges::any_of(state->get_operations().get_running_ids(), [&](const std::string& operation_id) {
    const proto::OperationRecord& record = get_operation_record(*state, operation_id);
    const proto::OperationSite* entry = find_operation_site(record, site);
    return record.kind() == proto::OPERATION_KIND_INGEST && record.parameters().dataset() == dataset &&
           entry != nullptr && is_running(*entry);
  });
}

OperationView OperationManager::cancel_operation(const std::string& operation_id) {
  commit_entry([&](const CatalogState& state) {
    return plan_operation_cancellation(state, operation_id, runtime_.get_unix_time().count());
  });
  return wait_for_operation(operation_id, {});
}

void OperationManager::complete_export(const std::string& operation_id, const std::string& site,
                                       const proto::SiteStatus& status) {
  commit_entry([&](const CatalogState& state) {
    if (get_operation_record(state, operation_id).kind() != proto::OPERATION_KIND_EXPORT) return proto::CatalogEntry();
    return plan_operation_results(state, operation_id, {{site, status}}, runtime_.get_unix_time().count());
  });
}

void OperationManager::store_details(ActiveOperation& operation, const SiteResults& results) {
  const auto stored = operation.stored.lock();
  proto::OperationRecord record = *stored;
  bool has_changed = false;
  for (const auto& [name, status] : results) {
    if (status.state() == proto::SiteStatus::STATE_FAILED) {
      const auto earlier = std::ranges::find(*record.mutable_sites(), name, &proto::OperationSite::name);
      proto::OperationSite& site = earlier != record.mutable_sites()->end() ? *earlier : *record.add_sites();
      site.set_name(name);
      *site.mutable_status() = status;
      has_changed = true;
    } else if (record.feature_columns().empty()) {
      const auto state = catalog_.read_state();
      const proto::OperationSite& site =
          *find_operation_site(get_operation_record(*state, record.operation_id()), name);
      if (site.status().added_row_count() == 0) continue;
      for (const std::string& column :
           list_feature_columns(state->find_site(record.parameters().dataset(), name)->schema)) {
        record.add_feature_columns(column);
        has_changed = true;
      }
    }
  }
  if (!has_changed) return;
  table_.update_record(record);
  *stored = std::move(record);
}

bool OperationManager::try_commit_results(ActiveOperation& operation, const SiteResults& results) {
  try {
    store_details(operation, results);
    commit_entry([&](const CatalogState& state) {
      return plan_operation_results(state, operation.operation_id, results, runtime_.get_unix_time().count());
    });
    operation.progress.lock()->commit_failure_time.reset();
    return true;
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kFenced) stop();
    spdlog::warn("cannot yet commit results of operation_id={}: {}", operation.operation_id, error.what());
    const auto progress = operation.progress.lock();
    if (!progress->commit_failure_time) progress->commit_failure_time = runtime_.get_monotonic_time();
    progress->commit_error = error.what();
    for (const std::string& site : results | std::views::keys) progress->blocking_reasons[site] = error.what();
    return false;
  }
}

void OperationManager::run_operation(ActiveOperation& operation) {
  const std::stop_callback follow_stop(stop_source_.get_token(), [&] { operation.stop_source.request_stop(); });
  for (const std::stop_token stop_token = operation.stop_source.get_token(); !stop_token.stop_requested();
       runtime_.sleep_for(kFirstWait, stop_token)) {
    try {
      run_regions(operation);
    } catch (const std::exception& error) {
      spdlog::warn("operation_id={} was interrupted: {}", operation.operation_id, error.what());
    }
  }
}

void OperationManager::run_regions(ActiveOperation& operation) {
  const auto stored = table_.find_records({operation.operation_id});
  proto::OperationRecord record = read_logged_record(operation.operation_id);
  if (stored.empty()) {
    // A restored job store lacks the parameters. The end keeps the sites that have them from committing unobserved.
    SiteResults results;
    for (const proto::OperationSite& site : record.sites()) {
      results[site.name()] = make_error_status(ErrorCode::kUnavailable, {});
    }
    return commit_entry([&](const CatalogState& state) {
      return plan_operation_results(state, operation.operation_id, results, runtime_.get_unix_time().count());
    });
  }
  *operation.stored.lock() = stored.begin()->second;
  *record.mutable_parameters() = stored.begin()->second.parameters();
  std::map<const RegionConfig*, std::vector<std::string>> groups;
  for (const proto::OperationSite& site : record.sites() | std::views::filter(is_running)) {
    const std::vector<std::string> holders =
        list_operation_holders(*catalog_.read_state(), nodes_, record.kind(), record.parameters(), site.name());
    groups[holders.empty() ? nullptr : nodes_.at(holders.front())].push_back(site.name());
  }
  const proto::SiteOperation site_operation = make_site_operation(record);
  run_concurrently(runtime_, groups.size(), groups.size(), [&](std::size_t index) {
    const auto& [region, sites] = *std::next(groups.begin(), static_cast<std::ptrdiff_t>(index));
    run_sites(operation, site_operation, region, sites);
  });
}

void OperationManager::run_sites(ActiveOperation& operation, const proto::SiteOperation& site_operation,
                                 const RegionConfig* region, std::vector<std::string> sites) {
  const std::stop_token stop_token = operation.stop_source.get_token();
  proto::RegionOperation request;
  *request.mutable_operation() = site_operation;
  const std::chrono::seconds timeout(request.operation().parameters().site_timeout_seconds());
  std::map<std::string, SiteTimers> timers;
  std::map<std::string, HolderRotation> rotations;
  for (const std::string& site : sites) rotations.try_emplace(site, site, request.operation().kind());
  std::size_t relay_index = 0;
  Milliseconds wait = kFirstWait;
  Milliseconds retry_delay = kFirstRetryDelay;
  while (!sites.empty() && !stop_token.stop_requested()) {
    request.mutable_sites()->Assign(sites.begin(), sites.end());
    request.mutable_operation()->set_wait_ms(std::min<Milliseconds>(wait, timeout).count());
    request.clear_holders();
    for (const std::string& site : sites) {
      const std::string holder = rotations.at(site).choose_holder(list_operation_holders(
          *catalog_.read_state(), nodes_, request.operation().kind(), request.operation().parameters(), site));
      if (!holder.empty() && holder != site) (*request.mutable_holders())[site] = holder;
    }
    std::vector<proto::SiteStatus> statuses = poll_sites(request, region, relay_index, stop_token);
    if (stop_token.stop_requested()) break;
    for (auto&& [site, status] : std::views::zip(sites, statuses)) {
      if (rotations.at(site).apply_status(status, runtime_.get_monotonic_time(), timeout)) {
        status = {};
        timers.erase(site);
      }
      if (request.holders().contains(site)) status.set_holder(request.holders().at(site));
    }
    SiteResults results;
    for (const auto progress = operation.progress.lock();
         const auto& [site, status] : std::views::zip(sites, statuses)) {
      progress->blocking_reasons.erase(site);
      if (auto result = timers[site].apply_status(status, runtime_.get_monotonic_time(), timeout)) {
        results[site] = *std::move(result);
      } else if (status.state() != proto::SiteStatus::STATE_RUNNING) {
        progress->blocking_reasons[site] = status.error_message();
      }
    }
    if (!results.empty() && try_commit_results(operation, results)) {
      std::erase_if(sites, [&](const std::string& site) { return results.contains(site); });
    }
    if (std::ranges::contains(statuses, proto::SiteStatus::STATE_RUNNING, &proto::SiteStatus::state)) {
      wait = std::min(2 * wait, kMaxWait);
    } else if (!sites.empty()) {
      runtime_.sleep_for(std::exchange(retry_delay, std::min(2 * retry_delay, kMaxRetryDelay)), stop_token);
    }
  }
  if (region == nullptr || sites.empty()) return;
  const proto::OperationRecord record = read_logged_record(operation.operation_id);
  // A site that has committed may still have to store its view.
  std::erase_if(sites,
                [&](const std::string& site) { return !find_operation_site(record, site)->command_id().empty(); });
  if (sites.empty() || !record.is_cancelled()) return;
  request.mutable_sites()->Assign(sites.begin(), sites.end());
  request.mutable_operation()->set_is_cancelled(true);
  poll_sites(request, region, relay_index, stop_source_.get_token());
}

std::vector<proto::SiteStatus> OperationManager::drop_partitions(const proto::RegionOperation& drop) {
  const proto::SiteOperation& operation = drop.operation();
  const proto::OperationParameters& parameters = operation.parameters();
  std::vector<RequestContext> contexts;
  for (const std::string& site : drop.sites()) {
    contexts.push_back({.dataset = parameters.dataset(),
                        .site = site,
                        .unix_ms = runtime_.get_unix_time().count(),
                        .is_configured = [&](std::string_view node) { return nodes_.contains(node); }});
  }
  proto::CatalogRequest request;
  proto::Command& command = *request.mutable_command();
  command.set_command_id(compute_digest(operation.operation_id()));
  command.set_operation_id(operation.operation_id());
  command.set_key(parameters.key());
  *command.mutable_drops() = parameters.names();
  command.set_drop_before(parameters.before());
  std::vector<std::exception_ptr> failures;
  try {
    failures = catalog_.handle_requests(contexts, request);
  } catch (const Error&) {
    failures.assign(contexts.size(), std::current_exception());
  }
  std::vector<proto::SiteStatus> statuses(failures.size());
  for (auto&& [failure, status] : std::views::zip(failures, statuses)) {
    try {
      if (failure) std::rethrow_exception(failure);
      status.set_state(proto::SiteStatus::STATE_DONE);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kFenced) throw;
      status = make_error_status(error.get_code(), error.what());
    }
  }
  return statuses;
}

std::vector<proto::SiteStatus> OperationManager::poll_sites(const proto::RegionOperation& request,
                                                            const RegionConfig* region, std::size_t& relay_index,
                                                            const std::stop_token& stop_token) {
  if (request.operation().kind() == proto::OPERATION_KIND_DROP) return drop_partitions(request);
  std::vector<proto::SiteStatus> statuses(request.sites_size());
  if (region == nullptr) {
    std::ranges::fill(statuses, make_error_status(ErrorCode::kInvalidArgument,
                                                  "the site's own node is not in the configuration; exclude the site, "
                                                  "and run the command at another holder with --replica-of"));
    return statuses;
  }
  proto::RelayCall call;
  call.set_epoch(database_.get_epoch());
  call.set_region_operation(request.SerializeAsString());
  const CallOptions options{.max_reply_bytes = 2 * kMaxSiteStatusBytes * statuses.size(), .stop_token = stop_token};
  for (std::size_t attempt = 0; attempt < region->relays.size(); ++attempt) {
    const std::string& relay = region->relays[relay_index].name;
    try {
      ByteCount count;
      const auto reply =
          parse_message<proto::RegionStatus>(transport_.call(relay, call.SerializeAsString(), options, count));
      check_argument(reply.sites_size() == request.sites_size(), "relay={} answered for site_count={}, expected {}",
                     relay, reply.sites_size(), request.sites_size());
      spdlog::info("operation_id={} polled site_count={} through relay={}: link_bytes={}",
                   request.operation().operation_id(), request.sites_size(), relay, count.sent + count.received);
      statuses.assign_range(reply.sites());
      // Another relay may reach them in the next round.
      if (std::ranges::contains(statuses, proto::SiteStatus::STATE_UNREACHABLE, &proto::SiteStatus::state)) {
        relay_index = (relay_index + 1) % region->relays.size();
      }
      break;
    } catch (const Error& error) {
      std::ranges::fill(statuses, make_unreachable_status(error));
      if (stop_token.stop_requested()) break;
      relay_index = (relay_index + 1) % region->relays.size();
    }
  }
  return statuses;
}

}  // namespace coreset
