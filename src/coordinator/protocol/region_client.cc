#include "coordinator/protocol/region_client.h"

#include <algorithm>

#include "base/message.h"
#include "rpc/retry.h"

namespace coreset {
namespace {

constexpr std::uint64_t kReplyOverheadBytes = 4096;
constexpr Milliseconds kMinSiteWait{250};
constexpr Milliseconds kMaxSiteWait{8000};
// A refused connection costs no bytes, so it is retried sooner than a failure that did.
constexpr Milliseconds kMaxRefusedBackoff{200};
constexpr Milliseconds kMaxBackoff{2000};
// Another relay must fetch the reservoir again, so one failure is no reason to change.
constexpr std::uint32_t kFailoverFailureCount = 2;

}  // namespace

struct RegionClient::RetryState {
  Milliseconds attempt_time{};
  std::optional<Milliseconds> blocked_since;
  Milliseconds site_wait = kMinSiteWait;
  std::uint32_t failure_count = 0;  // Consecutive.
  std::uint64_t granted_site_bytes = 0;
  int relay_index = 0;
};

RegionClient::RegionClient(JobOperation& operation, const proto::Region& region)
    : operation_(operation),
      region_(region),
      max_blockage_bytes_(kReplyOverheadBytes),
      relay_log_sizes_(region.relays_size()) {
  for (const std::string& site : region.sites()) max_blockage_bytes_ += site.size() + 8;
  for (int index = 0; index < region.relays_size(); ++index) {
    if (operation.ledger.get_session_id(region.relays(index)) != 0) relay_index_ = index;
  }
}

std::size_t RegionClient::get_log_size() const {
  const std::lock_guard lock(mutex_);
  return log_.get_size();
}

void RegionClient::append_entry(const proto::RelayLogEntry& entry) {
  const std::lock_guard lock(mutex_);
  log_.append_entry(entry.SerializeAsString());
}

void RegionClient::assume_log_delivered() {
  const std::lock_guard lock(mutex_);
  relay_log_sizes_[relay_index_] = log_.get_size();
}

void RegionClient::add_recovery_bytes(std::uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  recovery_bytes_ += size_bytes;
}

void RegionClient::report_blockage(const std::vector<proto::BlockingNode>& nodes, RetryState& retry) {
  const Milliseconds since = retry.blocked_since.value_or(retry.attempt_time);
  retry.blocked_since = since;
  operation_.progress.set_blocking_nodes(region_.name(), nodes, retry.attempt_time);
  const std::uint32_t timeout_seconds = operation_.specification.parameters().site_timeout_seconds();
  if (operation_.dependencies.runtime.get_monotonic_time() - since < std::chrono::seconds(timeout_seconds)) return;
  proto::JobProgress progress;
  operation_.progress.fill_progress(progress);
  std::string list;
  for (const proto::BlockingNode& node : progress.blocking_nodes()) {
    list += fmt::format("{}{} ({})", list.empty() ? "" : ", ", node.node(), node.reason());
  }
  throw Error(ErrorCode::kDeadlineExceeded,
              "job_id={} refused after site_timeout_seconds={}, blocked by: {}; restore these nodes or exclude the "
              "sites, and submit the job again",
              operation_.specification.job_id(), timeout_seconds, list);
}

std::optional<proto::RelayReply> RegionClient::attempt_call(const std::string& step, RegionCall& call,
                                                            std::size_t log_size, RetryState& retry) {
  proto::RelayRequest& request = call.request;
  {
    const std::lock_guard lock(mutex_);
    retry.relay_index = relay_index_;
    *request.mutable_log() = log_.make_suffix(log_size, relay_log_sizes_[relay_index_]);
  }
  const std::string& relay = region_.relays(retry.relay_index);
  const std::uint64_t max_reply_bytes = call.payload_bytes + max_blockage_bytes_;
  request.set_session_id(operation_.ledger.get_session_id(relay));
  request.set_site_wait_ms(static_cast<std::uint32_t>(retry.site_wait.count()));
  request.set_max_payload_bytes(call.payload_bytes);
  const ByteReservation reservation = operation_.ledger.reserve_bytes(
      relay, compute_call_byte_bound(request.ByteSizeLong() + max_reply_bytes), call.site_bytes);
  retry.granted_site_bytes = reservation.site_bytes;
  request.set_site_byte_allowance(reservation.site_bytes);

  ByteCount bytes;
  proto::BlockingNode blocking_relay;
  try {
    auto reply = parse_message<proto::RelayReply>(operation_.dependencies.transport.call(
        relay, request.SerializeAsString(), {max_reply_bytes, operation_.get_stop_token()}, bytes));
    operation_.ledger.settle_call(reservation, step, bytes, &reply);
    retry.failure_count = 0;
    return reply;
  } catch (const Error& error) {
    bytes.received += bound_lost_reply_bytes(bytes, max_reply_bytes, retry.failure_count == 0);
    operation_.ledger.settle_call(reservation, step, bytes, nullptr);
    if (!is_retryable(error)) throw;
    blocking_relay.set_node(relay);
    blocking_relay.set_reason(error.what());
  }
  report_blockage({blocking_relay}, retry);
  if (++retry.failure_count % kFailoverFailureCount == 0) {
    const std::lock_guard lock(mutex_);
    if (relay_index_ == retry.relay_index) relay_index_ = (relay_index_ + 1) % region_.relays_size();
  }
  operation_.dependencies.runtime.sleep_for(
      compute_backoff(retry.failure_count, bytes.sent == 0 ? kMaxRefusedBackoff : kMaxBackoff),
      operation_.get_stop_token());
  return std::nullopt;
}

std::string RegionClient::call_relay(const std::string& step, RegionCall call, std::size_t log_size) {
  call.request.set_job_id(operation_.specification.job_id());
  call.request.set_epoch(operation_.dependencies.epoch);
  const Milliseconds timeout = std::chrono::seconds(operation_.specification.parameters().site_timeout_seconds());
  std::uint64_t unmet_allowance = 0;
  for (RetryState retry;;) {
    operation_.check_running();
    retry.attempt_time = operation_.dependencies.runtime.get_monotonic_time();
    std::optional<proto::RelayReply> reply = attempt_call(step, call, log_size, retry);
    if (!reply) continue;
    {
      const std::lock_guard lock(mutex_);
      std::size_t& relay_log_size = relay_log_sizes_[retry.relay_index];
      relay_log_size = reply->has_log_size() ? reply->log_size() : std::max(relay_log_size, log_size);
      if (reply->has_log_size()) call.site_bytes = std::max(call.site_bytes, recovery_bytes_);
    }
    if (reply->has_payload()) {
      if (retry.blocked_since) operation_.progress.set_blocking_nodes(region_.name(), {}, {});
      return std::move(*reply->mutable_payload());
    }
    call.payload_bytes = std::max(call.payload_bytes, reply->payload_size_bytes());

    const proto::SiteBlockage& blockage = reply->blockage();
    if (blockage.required_allowance() > retry.granted_site_bytes) {
      // The same need after a grant that the budget had to cut means that no site could be called.
      const bool was_cut = retry.granted_site_bytes < call.site_bytes;
      if (was_cut && unmet_allowance == blockage.required_allowance())
        operation_.ledger.throw_exhausted(unmet_allowance);
      unmet_allowance = blockage.required_allowance();
      call.site_bytes = std::max(call.site_bytes, 2 * unmet_allowance);
    }
    if (blockage.sites_size() > 0) {
      report_blockage({blockage.sites().begin(), blockage.sites().end()}, retry);
      retry.site_wait = std::min({2 * retry.site_wait, kMaxSiteWait, timeout / 8 + kMinSiteWait});
    }
  }
}

std::vector<std::string> call_regions(JobOperation& operation, const RegionClients& regions, const std::string& step,
                                      const std::string& checkpoint_key,
                                      const std::function<std::optional<RegionCall>(std::size_t)>& make_call) {
  JobContext& context = operation.dependencies.context;
  operation.check_running();
  if (const auto stored = checkpoint_key.empty() ? std::nullopt : context.load_blob(checkpoint_key)) {
    for (const auto& region : regions) region->assume_log_delivered();
    const auto checkpoint = parse_message<proto::StepCheckpoint>(*stored);
    return {checkpoint.payloads().begin(), checkpoint.payloads().end()};
  }
  std::vector<std::string> payloads(regions.size());
  run_concurrently(operation.dependencies.runtime, regions.size(), regions.size(), [&](std::size_t index) {
    operation.run_task([&] {
      if (std::optional<RegionCall> call = make_call(index)) {
        payloads[index] = regions[index]->call_relay(step, std::move(*call), regions[index]->get_log_size());
      }
    });
  });
  if (!checkpoint_key.empty()) {
    proto::StepCheckpoint checkpoint;
    checkpoint.mutable_payloads()->Assign(payloads.begin(), payloads.end());
    context.store_blob(checkpoint_key, checkpoint.SerializeAsString());
  }
  return payloads;
}

}  // namespace coreset
