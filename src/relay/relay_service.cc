#include "relay/relay_service.h"

#include <spdlog/spdlog.h>

#include <limits>
#include <map>
#include <mutex>

#include "base/message.h"
#include "catalog/log/log_replica.h"
#include "relay/copy_transfer.h"
#include "relay/region_operation.h"
#include "relay/relay_job.h"
#include "relay/step_handlers.h"
#include "rpc/session_table.h"

namespace coreset {

struct RelayService::State {
  void check_epoch(std::uint64_t epoch) {
    const std::lock_guard lock(epoch_mutex);
    if (epoch < max_epoch)
      throw Error(ErrorCode::kFenced, "request refused: epoch={}, expected at least {}", epoch, max_epoch);
    max_epoch = epoch;
  }

  bool try_apply_retention(const proto::CacheRetention& retention) {
    shared_states.entry_cache.apply_retention(retention);
    try {
      shared_states.slice_store.apply_retention(retention);
      return true;
    } catch (const Error& error) {
      spdlog::error("cannot erase the slices of deleted jobs and purged rows: {}", error.what());
      return false;
    }
  }

  proto::RelayReply release_job(const proto::RelayCall& request) {
    if (const auto job = sessions.release_session(request.job_id(), request.epoch())) job->cancel_calls();
    const proto::ReleaseRequest& release = request.release();
    const bool is_store_current = !release.has_retention() || try_apply_retention(release.retention());
    const auto get_site_name = [&](std::size_t index) { return release.sites(static_cast<int>(index)); };
    proto::SiteRequest site_request;
    (*site_request.mutable_release() = release).clear_sites();
    SiteClient client(request.job_id(), transport, runtime);
    SiteAccess access{.epoch = request.epoch(), .byte_limit = std::numeric_limits<std::int64_t>::max()};
    std::vector<std::optional<std::string>> confirmations(release.sites_size());
    proto::RelayReply reply;
    try {
      client.fill_slots(access, confirmations, get_site_name, [&](std::size_t index) {
        return client.call_site(access, "release", get_site_name(index), site_request, 0);
      });
      reply.set_payload("");
    } catch (const BlockedRequest& blocked) {
      proto::BlockedStatus& status = *reply.mutable_blocked_status();
      if (request.job_id().empty() && release.has_retention()) {
        for (const proto::BlockingNode& site : blocked.blocked_status.sites())
          status.add_sites()->set_node(site.node());
      }
    }
    if (!is_store_current) reply.mutable_blocked_status();
    if (request.job_id().empty()) {
      client.report_traffic(0, reply);
      reply.mutable_site_traffic()->clear_step_times();
    }
    return reply;
  }

  proto::RelayReply probe_holders(const proto::RelayCall& request) {
    const auto& probes = request.release().probes();
    SiteClient client({}, transport, runtime);
    const SiteAccess access{.epoch = request.epoch(), .byte_limit = std::numeric_limits<std::int64_t>::max()};
    std::vector<std::optional<proto::VersionList>> replies(probes.size());
    client.fill_slots(
        access, replies, [&](std::size_t index) { return probes[static_cast<int>(index)].site(); },
        [&](std::size_t index) {
          return send_probe(client, access, request.release().dataset(), probes[static_cast<int>(index)]);
        });
    proto::RelayReply reply;
    reply.set_payload("");
    for (const auto& versions : replies) *reply.mutable_payload() += versions.value().SerializeAsString();
    client.report_traffic(0, reply);
    reply.mutable_site_traffic()->clear_step_times();
    return reply;
  }

  Transport& transport;
  Runtime& runtime;
  SharedStates shared_states;
  SessionTable<RelayJob> sessions;
  std::mutex epoch_mutex;
  std::uint64_t max_epoch = 0;  // Sites hold the durable copy.
  std::optional<LogReplica> log_replica;
  Guarded<std::map<std::string, RateLimiter>> copy_rate_limiters;  // By dataset.
};

RelayService::RelayService(Transport& transport, Runtime& runtime, LogStorage* log_storage,
                           const SliceStore* slice_store, SessionMarks* session_marks)
    : state_(new State{transport, runtime, {}, SessionTable<RelayJob>(runtime)}) {
  state_->shared_states.session_marks = session_marks;
  if (slice_store != nullptr) state_->shared_states.slice_store = *slice_store;
  if (log_storage != nullptr) state_->log_replica.emplace(*log_storage, runtime);
}

RelayService::~RelayService() = default;

std::vector<std::string> RelayService::list_session_job_ids() const { return state_->sessions.list_job_ids(); }

void RelayService::expire_sessions() { state_->sessions.expire_sessions(); }

std::string RelayService::handle_request(std::string_view request) {
  const auto parsed = parse_message<proto::RelayCall>(request);
  check_argument(parsed.kind_case() != proto::RelayCall::KIND_NOT_SET, "cannot serve job_id={}: the call has no kind",
                 parsed.job_id());
  if (parsed.has_ping()) return {};
  if (parsed.has_log_request()) {
    check_argument(state_->log_replica.has_value(), "this relay has no replica of the catalog log");
    return state_->log_replica->handle_request(parse_message<proto::LogRequest>(parsed.log_request()))
        .SerializeAsString();
  }
  state_->check_epoch(parsed.epoch());
  if (!parsed.release().probes().empty()) return state_->probe_holders(parsed).SerializeAsString();
  if (parsed.has_release()) return state_->release_job(parsed).SerializeAsString();
  if (parsed.has_region_operation()) {
    return poll_sites(parse_message<proto::RegionOperation>(parsed.region_operation()), parsed.epoch(),
                      state_->transport, state_->runtime)
        .SerializeAsString();
  }
  if (parsed.has_copy_order()) {
    const auto order = parse_message<proto::CopyOrder>(parsed.copy_order());
    RateLimiter& rate_limiter = (*state_->copy_rate_limiters.lock())[order.dataset()];
    return run_copy_order(order, parsed.epoch(), state_->transport, state_->runtime, rate_limiter).SerializeAsString();
  }
  const auto open_session = [&] {
    return state_->sessions.open_session(parsed.job_id(), parsed.epoch(), [&] {
      return std::make_shared<RelayJob>(parsed.job_id(), state_->transport, state_->runtime, state_->shared_states);
    });
  };
  auto job = open_session();
  if (job->is_restarted_by(parsed)) {
    job->cancel_calls();
    state_->sessions.release_session(parsed.job_id(), parsed.epoch() - 1);
    job = open_session();
  }
  try {
    return job->handle_call(parsed).SerializeAsString();
  } catch (const Error& error) {
    // A concurrent call has replaced the session. The job continues, so the coordinator must repeat this call.
    if (error.get_code() != ErrorCode::kCancelled || !job->is_restarted_by(parsed)) throw;
    throw Error(ErrorCode::kUnavailable, "the relay has replaced its session of job_id={}", parsed.job_id());
  }
}

}  // namespace coreset
