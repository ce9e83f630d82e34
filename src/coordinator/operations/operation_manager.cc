#include "coordinator/operations/operation_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/message.h"
#include "base/task_context.h"
#include "coordinator/lifecycle/job_sources.h"
#include "coordinator/operations/holder_rotation.h"
#include "coordinator/operations/partition_drop.h"
#include "proto/relay_call.pb.h"
#include "rpc/site_status.h"

namespace coreset {
namespace {

// Each has a thread per region, and a process per site.
constexpr std::size_t kMaxRunningOperationCount = 32;
// Concurrent drops share the log's commits.
constexpr std::size_t kDropTaskCount = 128;
// A round ends once its sites have ended, so the wait only bounds the age of the progress. It doubles, since each round
// crosses a metered link.
constexpr Milliseconds kFirstWait{1000};
constexpr Milliseconds kMaxWait{16'000};
// The delay between rounds in which no site runs.
constexpr Milliseconds kFirstRetryDelay{100};
constexpr Milliseconds kMaxRetryDelay{5000};

bool is_running(const proto::OperationSite& site) { return site.status().state() == proto::SiteStatus::STATE_RUNNING; }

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

bool has_failed_site(const proto::OperationRecord& record) {
  return std::ranges::any_of(record.sites(), [](const proto::OperationSite& site) {
    return site.status().state() == proto::SiteStatus::STATE_FAILED;
  });
}

OperationManager::OperationManager(const ClusterConfig& config, FencedDatabase database, CatalogLeader& catalog,
                                   Transport& transport, Runtime& runtime)
    : nodes_(locate_nodes(config)),
      epoch_(database.get_epoch()),
      table_(database),
      catalog_(catalog),
      transport_(transport),
      runtime_(runtime) {}

OperationManager::~OperationManager() {
  stop();
  for (const std::shared_future<void>& task : tasks_) task.wait();
}

void OperationManager::stop() { stop_source_.request_stop(); }

void OperationManager::resume_operations() {
  const std::scoped_lock lock(write_mutex_);
  for (proto::OperationRecord& record : table_.list_running_operations()) open_operation(std::move(record));
}

OperationView OperationManager::submit_operation(proto::OperationRecord record,
                                                 const std::function<void(proto::OperationRecord&)>& complete_record) {
  const std::scoped_lock lock(write_mutex_);
  auto earlier =
      record.idempotency_key().empty() ? std::nullopt : table_.find_operation_by_key(record.idempotency_key());
  if (earlier && (earlier->finish_unix_ms() == 0 || earlier->is_cancelled() || !has_failed_site(*earlier))) {
    if (earlier->kind() != record.kind() ||
        earlier->parameters().SerializeAsString() != record.parameters().SerializeAsString()) {
      throw Error(ErrorCode::kConflict,
                  "idempotency_key={} belongs to operation_id={}, which has other parameters; use another key",
                  record.idempotency_key(), earlier->operation_id());
    }
    return *open_operation(*std::move(earlier))->view.lock();
  }
  if (const std::size_t count = operations_.lock()->size(); count >= kMaxRunningOperationCount) {
    throw Error(ErrorCode::kResourceExhausted, "running_operation_count={} is the limit; wait for one, or cancel it",
                count);
  }
  complete_record(record);
  // Random, since the sites' command IDs derive from it, and a restored job store must not repeat them.
  record.set_operation_id(fmt::format("{:016x}", runtime_.generate_identifier()));
  record.set_submit_unix_ms(runtime_.get_unix_time().count());
  table_.insert_operation(record);
  return *open_operation(std::move(record))->view.lock();
}

std::shared_ptr<OperationManager::ActiveOperation> OperationManager::open_operation(proto::OperationRecord record) {
  const std::string operation_id = record.operation_id();
  const auto operations = operations_.lock();
  if (operations->contains(operation_id)) return operations->at(operation_id);
  const bool has_ended = record.finish_unix_ms() != 0;
  auto operation = std::make_shared<ActiveOperation>();
  operation->view.lock()->record = std::move(record);
  if (has_ended) return operation;
  std::erase_if(tasks_, [](const auto& task) { return task.wait_for(Milliseconds(0)) == std::future_status::ready; });
  const TaskScope scope({.stop_token = stop_source_.get_token()});  // Not that of the client's request.
  tasks_.push_back(runtime_.start_task([this, operation] { run_operation(*operation); }));
  return (*operations)[operation_id] = operation;
}

std::shared_ptr<OperationManager::ActiveOperation> OperationManager::find_operation(const std::string& operation_id) {
  if (const auto operations = operations_.lock(); operations->contains(operation_id)) {
    return operations->at(operation_id);
  }
  const std::scoped_lock lock(write_mutex_);
  return open_operation(table_.get_operation(operation_id));
}

OperationView OperationManager::wait_for_operation(const std::string& operation_id, Milliseconds timeout) {
  const std::shared_ptr<ActiveOperation> operation = find_operation(operation_id);
  Locked<OperationView> view = operation->view.lock();
  operation->ended.wait_for(view, stop_source_.get_token(), timeout,
                            [&] { return view->record.finish_unix_ms() != 0; });
  return *view;
}

std::vector<proto::OperationRecord> OperationManager::list_running_operations(const std::string& dataset) {
  std::vector<proto::OperationRecord> records;
  for (const auto operations = *operations_.lock(); const auto& operation : operations | std::views::values) {
    const auto view = operation->view.lock();
    if (view->record.parameters().dataset() == dataset) records.push_back(view->record);
  }
  return records;
}

bool OperationManager::is_ingest_running(const std::string& dataset, const std::string& site) {
  return std::ranges::any_of(list_running_operations(dataset), [&](const proto::OperationRecord& record) {
    const auto entry = std::ranges::find(record.sites(), site, &proto::OperationSite::name);
    return record.kind() == proto::OPERATION_KIND_INGEST && entry != record.sites().end() && is_running(*entry);
  });
}

OperationView OperationManager::cancel_operation(const std::string& operation_id) {
  const std::shared_ptr<ActiveOperation> operation = find_operation(operation_id);
  store_results(*operation, {}, true);
  OperationView view = *operation->view.lock();
  if (view.record.is_cancelled()) return view;
  throw Error(ErrorCode::kConflict, "cannot cancel operation_id={}: it has ended", operation_id);
}

void OperationManager::store_results(ActiveOperation& operation, const SiteResults& results, bool is_cancellation) {
  const std::scoped_lock lock(write_mutex_);
  proto::OperationRecord record = operation.view.lock()->record;
  if (record.finish_unix_ms() != 0) return;
  record.set_is_cancelled(is_cancellation);
  for (proto::OperationSite& site : *record.mutable_sites()) {
    if (!is_running(site)) continue;
    if (is_cancellation) *site.mutable_status() = make_error_status(ErrorCode::kCancelled, "cancelled by a client");
    if (results.contains(site.name())) *site.mutable_status() = results.at(site.name());
    if (record.feature_columns().empty() && site.status().added_row_count() > 0) {
      const auto state = catalog_.read_state();
      const SiteState* entry = state->find_site(record.parameters().dataset(), site.name());
      if (entry == nullptr) continue;
      for (const std::string& name : list_feature_columns(entry->schema)) record.add_feature_columns(name);
    }
  }
  const bool has_ended = std::ranges::none_of(record.sites(), is_running);
  if (has_ended) record.set_finish_unix_ms(runtime_.get_unix_time().count());
  table_.update_operation(record);
  operation.view.lock()->record = record;
  if (!has_ended) return;
  spdlog::info("operation_id={} has ended: has_failed_site={}", record.operation_id(), has_failed_site(record));
  operations_.lock()->erase(record.operation_id());
  operation.ended.notify_all();
  operation.stop_source.request_stop();
}

void OperationManager::run_operation(ActiveOperation& operation) {
  const std::stop_callback follow_stop(stop_source_.get_token(), [&] { operation.stop_source.request_stop(); });
  for (const std::stop_token stop_token = operation.stop_source.get_token(); !stop_token.stop_requested();
       runtime_.sleep_for(kFirstWait, stop_token)) {
    const proto::OperationRecord record = operation.view.lock()->record;
    std::map<const RegionConfig*, std::vector<std::string>> groups;
    for (const proto::OperationSite& site : record.sites() | std::views::filter(is_running)) {
      const std::vector<std::string> holders =
          list_operation_holders(*catalog_.read_state(), nodes_, record.kind(), record.parameters(), site.name());
      groups[holders.empty() ? nullptr : nodes_.at(holders.front())].push_back(site.name());
    }
    try {
      run_concurrently(runtime_, groups.size(), groups.size(), [&](std::size_t index) {
        const auto& [region, sites] = *std::next(groups.begin(), static_cast<std::ptrdiff_t>(index));
        run_sites(operation, region, sites);
      });
    } catch (const std::exception& error) {
      spdlog::warn("operation_id={} was interrupted: {}", record.operation_id(), error.what());
    }
  }
}

void OperationManager::run_sites(ActiveOperation& operation, const RegionConfig* region,
                                 std::vector<std::string> sites) {
  const std::stop_token stop_token = operation.stop_source.get_token();
  proto::RegionOperation request;
  *request.mutable_operation() = make_site_operation(operation.view.lock()->record);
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
    for (const auto view = operation.view.lock(); const auto& [site, status] : std::views::zip(sites, statuses)) {
      view->blocking_reasons.erase(site);
      if (auto result = timers[site].apply_status(status, runtime_.get_monotonic_time(), timeout)) {
        results[site] = *std::move(result);
      } else if (status.state() != proto::SiteStatus::STATE_RUNNING) {
        view->blocking_reasons[site] = status.error_message();
      }
    }
    try {
      if (!results.empty()) store_results(operation, results);
      std::erase_if(sites, [&](const std::string& site) { return results.contains(site); });
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kFenced) stop();
      spdlog::warn("cannot yet store operation_id={}: {}", request.operation().operation_id(), error.what());
    }
    if (std::ranges::contains(statuses, proto::SiteStatus::STATE_RUNNING, &proto::SiteStatus::state)) {
      wait = std::min(2 * wait, kMaxWait);
    } else if (!sites.empty()) {
      runtime_.sleep_for(std::exchange(retry_delay, std::min(2 * retry_delay, kMaxRetryDelay)), stop_token);
    }
  }
  if (region == nullptr || sites.empty() || !operation.view.lock()->record.is_cancelled()) return;
  request.mutable_sites()->Assign(sites.begin(), sites.end());
  request.mutable_operation()->set_is_cancelled(true);
  poll_sites(request, region, relay_index, stop_source_.get_token());
}

std::vector<proto::SiteStatus> OperationManager::poll_sites(const proto::RegionOperation& request,
                                                            const RegionConfig* region, std::size_t& relay_index,
                                                            const std::stop_token& stop_token) {
  std::vector<proto::SiteStatus> statuses(request.sites_size());
  if (request.operation().kind() == proto::OPERATION_KIND_DROP) {
    run_concurrently(runtime_, statuses.size(), kDropTaskCount, [&](std::size_t index) {
      if (stop_token.stop_requested()) return;
      statuses[index] =
          drop_site_partitions(request.operation(), request.sites(static_cast<int>(index)), nodes_, catalog_, runtime_);
    });
    return statuses;
  }
  if (region == nullptr) {
    std::ranges::fill(statuses, make_error_status(ErrorCode::kInvalidArgument,
                                                  "the site's own node is not in the configuration; exclude the site, "
                                                  "and run the command at another holder with --replica-of"));
    return statuses;
  }
  proto::RelayCall call;
  call.set_epoch(epoch_);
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
