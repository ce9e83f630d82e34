#include "coordinator/relay_client/region_client.h"

#include <algorithm>

#include "base/message.h"
#include "rpc/retry.h"

namespace coreset {
namespace {

constexpr std::uint64_t kReplyOverheadBytes = 4096;
// No message is larger, so a relay that asks for more is faulty.
constexpr std::uint64_t kMaxRequestedBytes = std::uint64_t{1} << 48;
// How long a relay retries its sites between two reports. It passes kUsualSiteWait only in a long outage.
constexpr Milliseconds kMinSiteWait{250};
constexpr Milliseconds kUsualSiteWait{8000};
constexpr Milliseconds kMaxSiteWait{45'000};
constexpr Milliseconds kMaxProbeInterval{20'000};
// Another relay must fetch the reservoir again, so one failure is no reason to change.
constexpr std::uint32_t kFailoverFailureCount = 2;

// Every operation but deliver needs what all earlier ones needed from the sites.
bool has_finished_sites(const proto::RelayRequest& request, const proto::RelayReply& reply) {
  return reply.has_payload() && !request.has_deliver();
}

proto::RelayReply parse_reply(const std::string& relay, std::string_view bytes) {
  auto reply = parse_message<proto::RelayReply>(bytes);
  const std::uint64_t requested_bytes =
      std::max({reply.payload_size_bytes(), reply.blockage().denied_bytes(), reply.blockage().max_denied_bytes()});
  check_argument(reply.session_id() != 0 && reply.outcome_case() != proto::RelayReply::OUTCOME_NOT_SET &&
                     requested_bytes <= kMaxRequestedBytes,
                 "cannot use the reply of relay={}: session_id={}, outcome={}, requested_bytes={}", relay,
                 reply.session_id(), std::to_underlying(reply.outcome_case()), requested_bytes);
  return reply;
}

}  // namespace

struct RegionClient::RegionCall {
  proto::RelayRequest request;
  // The relay asks for more if it needs more.
  std::uint64_t payload_bytes = 64 << 10;
  std::uint64_t site_bytes = 64 << 10;
};

struct RegionClient::RetryState {
  int relay_index = 0;
  Milliseconds attempt_time{};
  // Since the last reply of any relay.
  std::uint32_t failure_count = 0;
  Milliseconds first_failure_time{};

  bool has_reported_blockage = false;
  Milliseconds site_wait = kMinSiteWait;
  std::uint64_t min_site_bytes = 0;
};

RegionClient::RegionClient(JobOperation& operation, const proto::Region& region)
    : operation_(operation),
      region_(region),
      site_timeout_(std::chrono::seconds(operation.specification.parameters().site_timeout_seconds())),
      max_blockage_bytes_(kReplyOverheadBytes),
      blocked_sites_(region.name(), operation.dependencies.context, operation.dependencies.runtime),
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

void RegionClient::report_blockage(const std::vector<proto::BlockingNode>& nodes, Milliseconds duration) {
  operation_.progress.set_blocking_nodes(region_.name(), nodes);
  if (duration < site_timeout_) return;
  proto::JobProgress progress;
  operation_.progress.fill_progress(progress);
  std::string list;
  for (const proto::BlockingNode& node : progress.blocking_nodes()) {
    list += fmt::format("{}{} ({})", list.empty() ? "" : ", ", node.node(), node.reason());
  }
  throw Error(ErrorCode::kDeadlineExceeded,
              "job_id={} refused after site_timeout_seconds={}, blocked by: {}; restore these nodes or exclude the "
              "sites, and submit the job again",
              operation_.specification.job_id(), site_timeout_ / std::chrono::seconds(1), list);
}

void RegionClient::handle_relay_failure(const Error& error, const ByteCount& bytes, std::size_t log_size,
                                        RetryState& retry) {
  Runtime& runtime = operation_.dependencies.runtime;
  const Milliseconds now = runtime.get_monotonic_time();
  if (retry.failure_count++ == 0) retry.first_failure_time = now;
  proto::BlockingNode relay;
  relay.set_node(region_.relays(retry.relay_index));
  relay.set_reason(error.what());
  relay.set_blocked_seconds(std::chrono::duration<double>(now - retry.first_failure_time).count());
  retry.has_reported_blockage = true;
  report_blockage({relay}, now - retry.first_failure_time);
  {
    const std::lock_guard lock(mutex_);
    // The entries may have arrived, and asking costs less than sending them again.
    relay_log_sizes_[retry.relay_index] = std::max(relay_log_sizes_[retry.relay_index], log_size);
    const bool is_probe = probe_origin_index_.value_or(retry.relay_index) != retry.relay_index;
    if ((is_probe || retry.failure_count >= kFailoverFailureCount) && relay_index_ == retry.relay_index) {
      relay_index_ = (relay_index_ + 1) % region_.relays_size();
    }
  }
  // The attempts go to each relay in turn.
  const Milliseconds interval = compute_attempt_interval(bytes, now - retry.first_failure_time) / region_.relays_size();
  runtime.sleep_for(std::max(compute_backoff(retry.failure_count), retry.attempt_time + interval - now),
                    operation_.get_stop_token());
}

void RegionClient::handle_site_blockage(const proto::SiteBlockage& blockage, RetryState& retry) {
  const Milliseconds now = operation_.dependencies.runtime.get_monotonic_time();
  retry.has_reported_blockage = true;
  const Milliseconds duration = blocked_sites_.record_blockage(retry.relay_index, blockage);
  report_blockage(blocked_sites_.list_sites(), duration);
  retry.site_wait = std::min({2 * retry.site_wait, std::clamp(duration / 16, kUsualSiteWait, kMaxSiteWait),
                              std::min(site_timeout_ / 8, site_timeout_ - duration) + kMinSiteWait});

  // The fault may be in the relay's own links. If every relay is blocked, the job returns to the one that has its data.
  const std::lock_guard lock(mutex_);
  if (relay_index_ != retry.relay_index || region_.relays_size() == 1) return;
  // A probed relay that reached the site before it failed is the better one to wait at.
  if (probe_origin_index_ == relay_index_ || blockage.has_reached_site()) probe_origin_index_.reset();
  // A probed relay whose calls were denied has not tried yet.
  if (probe_origin_index_ && blockage.denied_bytes() > 0) return;
  if (!probe_origin_index_) {
    const Milliseconds interval = std::min(site_timeout_ / 4, kMaxProbeInterval);
    if (duration < interval || now < next_probe_time_) return;
    probe_origin_index_ = relay_index_;
    next_probe_time_ = now + std::max(interval, duration / 4);
  }
  relay_index_ = (relay_index_ + 1) % region_.relays_size();
  retry.site_wait = kMinSiteWait;
}

ByteReservation RegionClient::wait_for_reservation(const std::string& relay, const ByteDemand& demand) {
  for (std::uint32_t failure_count = 1;; ++failure_count) {
    operation_.check_running();
    if (auto reservation = operation_.ledger.reserve_bytes(relay, demand)) return std::move(*reservation);
    operation_.dependencies.runtime.sleep_for(compute_backoff(failure_count), operation_.get_stop_token());
  }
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
  request.set_site_wait_ms(static_cast<std::uint32_t>(retry.site_wait.count()));
  request.set_call_id(operation_.dependencies.runtime.generate_identifier());
  request.set_max_payload_bytes(call.payload_bytes);
  const ByteReservation reservation =
      wait_for_reservation(relay, {.link_bytes = compute_call_byte_bound(request.ByteSizeLong() + max_reply_bytes),
                                   .payload_bytes = call.payload_bytes,
                                   .site_bytes = call.site_bytes,
                                   .min_site_bytes = retry.min_site_bytes,
                                   .may_start_session = request.has_pin()});
  request.set_session_id(reservation.session_id);
  request.set_site_byte_limit(reservation.site_byte_limit);
  request.set_payload_byte_limit(reservation.payload_byte_limit);

  retry.attempt_time = operation_.dependencies.runtime.get_monotonic_time();
  ByteCount bytes;
  proto::RelayReply reply;
  try {
    reply = parse_reply(relay,
                        operation_.dependencies.transport.call(relay, request.SerializeAsString(),
                                                               {max_reply_bytes, operation_.get_stop_token()}, bytes));
  } catch (const Error& error) {
    operation_.ledger.settle_call(
        reservation, step,
        {.bytes = bytes, .lost_bytes = bound_lost_bytes(bytes, reservation.link_bytes, retry.failure_count == 0)});
    if (!is_retryable(error)) throw;
    handle_relay_failure(error, bytes, log_size, retry);
    return std::nullopt;
  }
  const std::uint64_t spent_bytes = operation_.ledger.settle_call(
      reservation, step, {.bytes = bytes, .reply = &reply, .has_finished_sites = has_finished_sites(request, reply)});
  call.site_bytes -= std::min(call.site_bytes, spent_bytes);

  const std::lock_guard lock(mutex_);
  std::size_t& relay_log_size = relay_log_sizes_[retry.relay_index];
  relay_log_size = reply.has_log_size() ? reply.log_size() : std::max(relay_log_size, log_size);
  if (has_finished_sites(request, reply)) probe_origin_index_.reset();
  return reply;
}

std::string RegionClient::call_relay(const std::string& step, proto::RelayRequest request, std::size_t log_size) {
  RegionCall call{std::move(request)};
  call.request.set_job_id(operation_.specification.job_id());
  call.request.set_epoch(operation_.dependencies.epoch);
  for (RetryState retry;;) {
    std::optional<proto::RelayReply> reply = attempt_call(step, call, log_size, retry);
    if (!reply) continue;
    const proto::SiteBlockage& blockage = reply->blockage();
    const bool was_relay_blocking = std::exchange(retry.failure_count, 0) > 0;
    if (was_relay_blocking || (retry.has_reported_blockage && reply->has_payload())) {
      operation_.progress.set_blocking_nodes(region_.name(), {});
    }
    if (has_finished_sites(call.request, *reply)) blocked_sites_.clear_sites();
    if (reply->has_payload()) return std::move(*reply->mutable_payload());
    call.payload_bytes = std::max(call.payload_bytes, reply->payload_size_bytes());
    // Added, because calls to dead sites may hold all of the previous limit again.
    call.site_bytes += 2 * blockage.denied_bytes();
    retry.min_site_bytes = blockage.max_denied_bytes();
    if (blockage.sites_size() > 0) handle_site_blockage(blockage, retry);
  }
}

std::vector<std::string> call_regions(JobOperation& operation, const RegionClients& regions, const std::string& step,
                                      const std::string& checkpoint_key,
                                      const std::function<proto::RelayRequest(std::size_t)>& make_call) {
  JobContext& context = operation.dependencies.context;
  operation.check_running();
  if (const auto stored = checkpoint_key.empty() ? std::nullopt : context.load_blob(checkpoint_key)) {
    for (const auto& region : regions) region->assume_log_delivered();
    const auto checkpoint = parse_message<proto::StepCheckpoint>(*stored);
    return {checkpoint.payloads().begin(), checkpoint.payloads().end()};
  }
  std::vector<std::string> payloads(regions.size());
  run_concurrently(operation.dependencies.runtime, regions.size(), regions.size(), [&](std::size_t index) {
    operation.run_task(
        [&] { payloads[index] = regions[index]->call_relay(step, make_call(index), regions[index]->get_log_size()); });
  });
  if (!checkpoint_key.empty()) {
    proto::StepCheckpoint checkpoint;
    checkpoint.mutable_payloads()->Assign(payloads.begin(), payloads.end());
    context.store_blob(checkpoint_key, checkpoint.SerializeAsString());
  }
  return payloads;
}

}  // namespace coreset
