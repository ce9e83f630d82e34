#include "coordinator/relay_client/region_client.h"

#include <algorithm>
#include <atomic>
#include <boost/scope/scope_exit.hpp>
#include <ranges>
#include <utility>

#include "algorithm/budget/message_bounds.h"
#include "base/hash.h"
#include "base/message.h"
#include "rpc/retry.h"
#include "rpc/wire_format.h"

namespace coreset {
namespace {

// The fields of a reply to a read or write around its range.
constexpr std::uint64_t kRangeEnvelopeBytes = 64;
// How long a relay retries its sites between two reports. It passes kUsualSiteWait only in a long outage.
constexpr Milliseconds kMinSiteWait{250};
constexpr Milliseconds kUsualSiteWait{8000};
constexpr Milliseconds kMaxSiteWait{45'000};
constexpr Milliseconds kMaxProbeInterval{20'000};
// Each record of a relay's outage is a write to the job store.
constexpr Milliseconds kOutageRecordInterval{1000};
// Each failed handshake costs bytes. A transfer therefore pauses before it reopens its connections, and after
// kMaxWideAttemptCount failures in a row it tries a single range.
constexpr Milliseconds kMinTransferBackoff{100};
constexpr std::uint32_t kMaxWideAttemptCount = 4;

// Bounds the reply to a PrepareCall apart from its range: blocking sites, traffic, slowest sites and holders.
std::uint64_t bound_report_bytes(const proto::Region& region) {
  constexpr std::uint64_t kMaxStepCount = 12;
  std::uint64_t name_bytes = 0;
  for (const std::string& site : region.sites()) name_bytes = std::max(name_bytes, site.size() + 8);
  const std::uint64_t site_count = region.sites_size();
  return 4096 +
         name_bytes * (5 * site_count + 2 * kMaxStepCount * std::min<std::uint64_t>(site_count, kSlowestSiteCount));
}

// Covers two calls to each holder, each on a new connection.
std::uint64_t estimate_pin_bytes(const proto::PinRequest& pin) {
  std::uint64_t call_count = pin.probes_size();
  for (const proto::SiteVersion& version : pin.required()) call_count += std::max(1, version.holders_size());
  return 2 *
         (call_count * compute_call_byte_bound(kSiteEntrySizeBytes + 2 * kEnvelopeSizeBytes) + 2 * pin.ByteSizeLong());
}

}  // namespace

struct RegionClient::Request {
  [[nodiscard]] bool is_complete() const { return payload_checksum && payload.missing.empty(); }

  // Keeps the ranges received so far if `reply` describes the same payload, from whichever relay.
  void start_download(proto::RelayReply& reply) {
    const std::uint64_t size_bytes = reply.payload_size_bytes();
    const std::uint64_t range_bytes = reply.payload().size();
    check_argument(range_bytes <= size_bytes && size_bytes <= kMaxTransferBytes,
                   "cannot use a relay's reply: payload_size_bytes={}, expected {} to {}", size_bytes, range_bytes,
                   kMaxTransferBytes);
    payload.relay_index = relay.index;
    if (payload_checksum == reply.payload_checksum() && payload.bytes.size() == size_bytes) return;
    payload_checksum = reply.payload_checksum();
    payload.bytes = std::move(*reply.mutable_payload());
    payload.bytes.resize(size_bytes);
    payload.missing.assign(range_bytes < size_bytes ? 1 : 0, {range_bytes, size_bytes - range_bytes});
  }

  // Runs a transfer. While the relay keeps failing, it tries one range before it uses more connections.
  void transfer_ranges(LinkWindow& window, Transfer& transfer,
                       const std::function<RangeOutcome(ByteRange)>& move_range) {
    min_backoff = kMinTransferBackoff;
    if (failure_count >= kMaxWideAttemptCount) {
      window.transfer_ranges(rank, 1, transfer.missing,
                             [&](ByteRange range) { return failure_count > 0 ? move_range(range) : RangeOutcome{}; });
    }
    window.transfer_ranges(rank, LinkWindow::kMaxConnectionCount, transfer.missing, move_range);
    min_backoff = {};
  }

  const std::string& step;
  const proto::RelayRequest operation;
  const std::size_t log_size;
  const CallPriority priority;
  const std::uint64_t rank;
  Transfer upload;  // Of `operation`, if it is large.
  Transfer payload;
  std::optional<std::uint64_t> payload_checksum;

  RelayChoice relay;
  Milliseconds attempt_time{};
  Milliseconds min_backoff{};
  // Since the last reply of any relay.
  std::atomic<std::uint32_t> failure_count = 0;
  Milliseconds first_failure_time{};

  bool has_reported_blocking_nodes = false;
  Milliseconds site_wait = kMinSiteWait;
  proto::BlockedStatus blocked_status;  // Of the last reply.
  // Of all sites of the region, once the holders of one have reported missing rows.
  std::vector<proto::SiteHolders> late_holders;
  // Accumulated while sites fail, because the calls to them may hold all of the previous limit again.
  std::uint64_t denied_bytes = 0;
};

RegionClient::RegionClient(JobOperation& operation, const proto::Region& region)
    : operation_(operation),
      runtime_(operation.dependencies.runtime),
      region_(region),
      site_timeout_(std::chrono::seconds(operation.specification.parameters().site_timeout_seconds())),
      max_report_bytes_(bound_report_bytes(region)),
      blocked_sites_("blockage/" + region.name(), operation.dependencies.context, runtime_),
      relay_outage_("relay-outage/" + region.name(), operation.dependencies.context, runtime_),
      upload_window_(runtime_),
      download_window_(runtime_),
      channel_(operation, region) {
  state_.lock()->relays.resize(region.relays_size());
  // An abandoned pin step may have left a report.
  operation.progress.set_blocking_nodes(region.name(), "pin", {});
}

std::size_t RegionClient::get_log_size() const { return state_.lock()->log.get_size(); }

void RegionClient::append_entry(const proto::RelayLogEntry& entry, proto::EntryScope scope) {
  std::string bytes = entry.SerializeAsString();
  state_.lock()->log.append_entry(std::move(bytes), scope);
}

void RegionClient::assume_log_delivered() {
  const auto state = state_.lock();
  state->relays[channel_.get_relay().index].log_size = state->log.get_size();
}

void RegionClient::report_blocking_nodes(Request& request, const std::vector<proto::BlockingNode>& nodes,
                                         Milliseconds duration) {
  request.has_reported_blocking_nodes = true;
  operation_.progress.set_blocking_nodes(region_.name(), request.step, nodes);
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

void RegionClient::handle_relay_failure(Request& request, const RelayFailure& failure) {
  const Milliseconds now = runtime_.get_monotonic_time();
  if (request.failure_count++ == 0) request.first_failure_time = now;
  if (now >= next_outage_record_time_.load()) {
    next_outage_record_time_ = now + kOutageRecordInterval;
    proto::BlockedStatus outage;
    outage.add_sites()->set_node(region_.name());
    request.first_failure_time =
        std::min(request.first_failure_time, now - relay_outage_.record_blocking_sites(0, outage, now));
  }
  // Another range of the request may have waited for the job store since the failure.
  const Milliseconds outage_duration = std::max(Milliseconds(0), failure.failure_time - request.first_failure_time);
  proto::BlockingNode relay;
  relay.set_node(region_.relays(request.relay.index));
  relay.set_reason(failure.reason);
  relay.set_blocked_seconds(std::chrono::duration<double>(outage_duration).count());
  report_blocking_nodes(request, {relay}, outage_duration);
  if (failure.bytes.request_state == RequestState::kSent) {
    upload_window_.record_interruption();
    download_window_.record_interruption();
  }
  // Such a relay still answers pings.
  if (failure.bytes.is_handler_stalled) channel_.select_next_relay(request.relay);
  const Milliseconds next_attempt_time =
      request.attempt_time + compute_attempt_interval(failure.bytes, outage_duration);
  runtime_.sleep_for(std::max({std::exchange(request.min_backoff, {}), compute_backoff(request.failure_count),
                               next_attempt_time - now}),
                     request.relay.stop_token);
}

void RegionClient::handle_blocking_sites(Request& request, const proto::BlockedStatus& blocked_status,
                                         Milliseconds reply_time) {
  const Milliseconds now = runtime_.get_monotonic_time();
  const Milliseconds duration = blocked_sites_.record_blocking_sites(request.relay.index, blocked_status, reply_time);
  report_blocking_nodes(request, blocked_sites_.list_sites(), duration);
  request.site_wait = std::min({2 * request.site_wait, std::clamp(duration / 16, kUsualSiteWait, kMaxSiteWait),
                                std::min(site_timeout_ / 8, site_timeout_ - duration) + kMinSiteWait});

  // The fault may be in the relay's own links. If every relay is blocked, the job returns to the one that has its data.
  const auto state = state_.lock();
  if (channel_.get_relay().index != request.relay.index || region_.relays_size() == 1) return;
  // A probed relay that reached the site before it failed is the better one to wait at.
  if (state->probe_origin_index == request.relay.index || blocked_status.has_reached_site())
    state->probe_origin_index.reset();
  // A probed relay whose calls were denied has not tried yet.
  if (state->probe_origin_index && blocked_status.denied_bytes() > 0) return;
  if (!state->probe_origin_index) {
    const Milliseconds interval = std::min(site_timeout_ / 4, kMaxProbeInterval);
    if (duration < interval || now < state->next_probe_time) return;
    state->probe_origin_index = request.relay.index;
    state->next_probe_time = now + std::max(interval, duration / 4);
  }
  channel_.select_next_relay(request.relay);
  request.site_wait = kMinSiteWait;
}

RelayExchange RegionClient::exchange_call(Request& request, proto::RelayCall call, const ByteDemand& demand) {
  const bool is_bulk = !call.has_prepare() || request.priority != CallPriority::kInteractive;
  RelayExchange exchange = channel_.exchange_call(request.relay, request.step, std::move(call), demand, is_bulk);
  relay_outage_.clear_sites();
  if (request.failure_count.exchange(0) > 0) operation_.progress.set_blocking_nodes(region_.name(), request.step, {});
  if (exchange.reply.has_log_gap()) state_.lock()->relays[request.relay.index].record_gap(exchange.reply.log_gap());
  return exchange;
}

bool RegionClient::upload_ranges(Request& request, Transfer& upload) {
  std::atomic<bool> is_lost = false;
  const boost::scope::scope_exit discard_lost_upload([&] {
    if (is_lost) upload = {};
  });
  request.transfer_ranges(upload_window_, upload, [&](ByteRange range) {
    proto::RelayCall call;
    call.set_transfer_id(upload.id);
    call.mutable_write()->set_offset(range.offset);
    call.mutable_write()->set_range(upload.bytes.substr(range.offset, range.size_bytes));
    call.mutable_write()->set_total_size_bytes(upload.bytes.size());
    const RelayExchange exchange = exchange_call(request, std::move(call), {.link_bytes = kRangeEnvelopeBytes});
    std::uint64_t session_id = 0;
    const bool is_first =
        std::atomic_ref(upload.session_id).compare_exchange_strong(session_id, exchange.reply.session_id());
    if (exchange.reply.has_payload() && (is_first || session_id == exchange.reply.session_id()))
      return RangeOutcome{range.size_bytes, exchange.duration};
    is_lost = true;
    return RangeOutcome{};
  });
  return !is_lost;
}

RegionClient::Transfer RegionClient::make_upload(const proto::RelayRequest& message, const RelayChoice& relay) {
  Transfer upload{
      .id = runtime_.generate_identifier(), .bytes = message.SerializeAsString(), .relay_index = relay.index};
  upload.missing = {{0, upload.bytes.size()}};
  return upload;
}

proto::LogSuffix RegionClient::make_log_suffix(const Request& request) const {
  const auto state = state_.lock();
  return state->log.make_suffix(request.log_size, state->relays[request.relay.index]);
}

std::optional<proto::LogSuffix> RegionClient::upload_log(Request& request) {
  proto::RelayRequest message;
  const auto fits_call = [&] {
    *message.mutable_log() = make_log_suffix(request);
    return message.ByteSizeLong() <= upload_window_.get_inline_limit();
  };
  while (!fits_call()) {
    const auto upload = log_upload_.lock();
    if (fits_call()) break;
    if (upload->transfer.relay_index != request.relay.index)
      *upload = {make_upload(message, request.relay), request.log_size};
    if (!upload_ranges(request, upload->transfer)) return std::nullopt;
    const auto state = state_.lock();
    std::size_t& relay_log_size = state->relays[request.relay.index].log_size;
    relay_log_size = std::max(relay_log_size, std::exchange(*upload, {}).log_size);
  }
  return std::move(*message.mutable_log());
}

std::uint64_t RegionClient::estimate_site_bytes(const Request& request) const {
  const std::uint64_t allowance = operation_.ledger.get_site_allowance(region_.name());
  // The denied calls reserve their largest possible replies, and use a fraction of that.
  if (request.blocked_status.denied_bytes() > 0) {
    return allowance + std::max(request.blocked_status.max_denied_bytes(), request.denied_bytes / 4);
  }
  // A job's first call is the likeliest to meet a relay that has just failed, which is charged its whole limit.
  if (request.operation.has_pin()) return std::min(allowance, estimate_pin_bytes(request.operation.pin()));
  const std::uint64_t session_id = operation_.ledger.get_session_id(region_.relays(request.relay.index));
  const auto state = state_.lock();
  const auto used = state->used_site_bytes.find({session_id, request.step, request.operation.operation_case()});
  if (used == state->used_site_bytes.end()) return allowance;
  // Most repeated operations call no site, and a relay that is lost during one should not be charged as if it had.
  const std::uint64_t min_bytes = allowance / 16 + region_.sites_size() * compute_call_byte_bound(0) * 2;
  return std::min(allowance, min_bytes + 2 * used->second);
}

proto::RelayCall RegionClient::make_prepare_call(const Request& request) const {
  proto::RelayCall call;
  call.set_transfer_id(request.payload.id);
  proto::PrepareCall& prepare = *call.mutable_prepare();
  prepare.set_site_wait_ms(static_cast<std::uint32_t>(request.site_wait.count()));
  prepare.set_site_timeout_seconds(operation_.specification.parameters().site_timeout_seconds());
  if (!request.blocked_status.sites().empty()) {
    const std::vector<proto::SiteHolders> late_holders = operation_.dependencies.find_late_holders(
        {std::from_range, request.blocked_status.sites() | std::views::transform(&proto::BlockingNode::node)});
    prepare.mutable_late_holders()->Assign(late_holders.begin(), late_holders.end());
  }
  prepare.mutable_late_holders()->Add(request.late_holders.begin(), request.late_holders.end());
  return call;
}

RelayExchange RegionClient::exchange_prepare_call(Request& request, proto::RelayCall call) {
  const bool is_bulk = request.priority != CallPriority::kInteractive;
  const std::uint64_t range_bytes = request.priority == CallPriority::kBulk ? download_window_.get_first_range_bytes()
                                                                            : download_window_.get_inline_limit();
  const std::uint64_t call_bytes = call.ByteSizeLong();
  RelayExchange exchange;
  const auto run_call = [&] {
    exchange = exchange_call(request, std::move(call),
                             {.link_bytes = max_report_bytes_,
                              .payload_bytes = request.payload_checksum ? 0 : range_bytes,
                              .site_bytes = estimate_site_bytes(request),
                              .min_site_bytes = request.blocked_status.max_denied_bytes(),
                              .may_start_session = request.operation.has_pin(),
                              .is_payload_optional = true});
  };
  // Its one connection would otherwise get a small share of the link.
  request.priority == CallPriority::kEagerBulk ? download_window_.run_with_precedence(request.rank, run_call)
                                               : run_call();
  // Only an interactive call measures a rate, that of its busier direction. Bulk calls compete with each other.
  const std::uint64_t inline_bytes = is_bulk ? 0 : call_bytes + exchange.reply.payload().size();
  const bool is_upload = call_bytes > exchange.reply.payload().size();
  upload_window_.record_inline_call(is_upload ? inline_bytes : 0, exchange.duration);
  download_window_.record_inline_call(is_upload ? 0 : inline_bytes, exchange.duration);
  return exchange;
}

void RegionClient::prepare_payload(Request& request) {
  proto::RelayCall call = make_prepare_call(request);
  proto::PrepareCall& prepare = *call.mutable_prepare();
  if (request.upload.id == 0 && request.operation.ByteSizeLong() <= upload_window_.get_inline_limit()) {
    *prepare.mutable_request() = request.operation;
  } else {
    if (request.upload.relay_index != request.relay.index)
      request.upload = make_upload(request.operation, request.relay);
    if (!upload_ranges(request, request.upload)) return;
    prepare.set_upload_id(request.upload.id);
  }
  std::optional<proto::LogSuffix> suffix = upload_log(request);
  if (!suffix) return;
  *prepare.mutable_request()->mutable_log() = std::move(*suffix);

  const auto record_log_delivery = [&] {
    const auto state = state_.lock();
    std::size_t& relay_log_size = state->relays[request.relay.index].log_size;
    relay_log_size = std::max(relay_log_size, request.log_size);
  };
  // Also after a failure: the entries may have arrived, and asking costs less than sending them again.
  boost::scope::scope_exit assume_delivery(record_log_delivery);
  RelayExchange exchange = exchange_prepare_call(request, std::move(call));
  assume_delivery.set_active(!exchange.reply.has_log_gap());
  apply_prepare_reply(request, std::move(exchange));
}

void RegionClient::start_prefetch(const std::string& step, const proto::RelayRequest& operation, CallPriority priority,
                                  std::uint32_t sequence_number) {
  auto prefetch = std::make_unique<Prefetch>();
  prefetch->relay = channel_.get_relay();
  prefetch->transfer_id = runtime_.generate_identifier();
  const std::string key = operation.SerializeAsString();
  const std::size_t log_size = get_log_size();
  prefetch->task = runtime_.start_task([=, this, &started = *prefetch] {
    Request request = make_request(step, operation, log_size, priority, sequence_number);
    request.relay = started.relay;
    request.payload.id = started.transfer_id;
    proto::RelayCall call = make_prepare_call(request);
    call.mutable_prepare()->set_prefetch_rank(request.rank);
    *call.mutable_prepare()->mutable_request() = operation;
    *call.mutable_prepare()->mutable_request()->mutable_log() =
        state_.lock()->log.make_suffix(log_size, {.log_size = log_size});
    // The request that adopts the prefetch meets a lasting fault again.
    try {
      started.exchange = exchange_prepare_call(request, std::move(call));
    } catch (const RelayFailure&) {
    } catch (const Error&) {
    }
  });
  state_.lock()->prefetches.emplace(key, std::move(prefetch));
}

void RegionClient::adopt_prefetch(Request& request) {
  auto state = state_.lock();
  if (state->prefetches.empty()) return;
  const auto node = state->prefetches.extract(request.operation.SerializeAsString());
  state.unlock();
  if (node.empty()) return;
  Prefetch& prefetch = *node.mapped();
  prefetch.task.get();
  if (!prefetch.exchange) return;
  request.relay = prefetch.relay;
  request.payload.id = prefetch.transfer_id;
  // A site's timeout must not include the time for which other regions have delayed this request.
  prefetch.exchange->reply_time = runtime_.get_monotonic_time();
  apply_prepare_reply(request, std::move(*prefetch.exchange));
}

void RegionClient::discard_prefetches() {
  const auto prefetches = std::exchange(state_.lock()->prefetches, {});
  for (const auto& prefetch : prefetches | std::views::values) prefetch->task.wait();
}

void RegionClient::apply_prepare_reply(Request& request, RelayExchange exchange) {
  proto::RelayReply& reply = exchange.reply;
  request.blocked_status = reply.blocked_status();
  request.denied_bytes =
      reply.blocked_status().denied_bytes() + (reply.blocked_status().sites().empty() ? 0 : request.denied_bytes);
  if (reply.has_missing_transfer()) request.upload = {};
  if (reply.blocked_status().sites_size() > 0)
    handle_blocking_sites(request, reply.blocked_status(), exchange.reply_time);
  if (reply.blocked_status().have_sites_recovered()) {
    blocked_sites_.record_blocking_sites(request.relay.index, {}, exchange.reply_time);
    operation_.progress.set_blocking_nodes(region_.name(), request.step, blocked_sites_.list_sites());
  }
  if (!reply.has_payload()) return;
  if (request.has_reported_blocking_nodes) operation_.progress.set_blocking_nodes(region_.name(), request.step, {});
  if (!request.operation.has_deliver()) {
    channel_.confirm_relay(request.relay);
    blocked_sites_.clear_sites();
    const auto state = state_.lock();
    state->probe_origin_index.reset();
    state->used_site_bytes[{reply.session_id(), request.step, request.operation.operation_case()}] =
        reply.committed_site_bytes() - std::min(reply.committed_site_bytes(), exchange.reservation.reported_site_bytes);
  }
  request.start_download(reply);
}

void RegionClient::download_ranges(Request& request) {
  Transfer& payload = request.payload;
  std::atomic<bool> is_lost = false;
  request.transfer_ranges(download_window_, payload, [&](ByteRange range) {
    proto::RelayCall call;
    call.set_transfer_id(payload.id);
    call.mutable_read()->set_offset(range.offset);
    const RelayExchange exchange =
        exchange_call(request, std::move(call), {.link_bytes = kRangeEnvelopeBytes, .payload_bytes = range.size_bytes});
    const std::string& bytes = exchange.reply.payload();
    if (bytes.empty()) is_lost = true;
    bytes.copy(payload.bytes.data() + range.offset, bytes.size());
    return RangeOutcome{bytes.size(), exchange.duration};
  });
  if (is_lost) payload.relay_index = -1;
  if (!payload.missing.empty()) return;
  const std::uint64_t checksum = compute_checksum(payload.bytes);
  check_argument(checksum == request.payload_checksum,
                 "cannot use the payload of relay={}: checksum={:016x}, expected {:016x}",
                 region_.relays(request.relay.index), checksum, request.payload_checksum.value_or(0));
}

RegionClient::Request RegionClient::make_request(const std::string& step, proto::RelayRequest operation,
                                                 std::size_t log_size, CallPriority priority,
                                                 std::uint32_t sequence_number) const {
  return {.step = step,
          .operation = std::move(operation),
          .log_size = log_size,
          .priority = priority,
          .rank = (std::uint64_t{std::to_underlying(priority)} << 32) + sequence_number,
          .payload = {.id = runtime_.generate_identifier()}};
}

std::string RegionClient::call_relay(const std::string& step, proto::RelayRequest operation, std::size_t log_size,
                                     CallPriority priority, std::uint32_t sequence_number) {
  Request request = make_request(step, std::move(operation), log_size, priority, sequence_number);
  channel_.open_request(step);
  const boost::scope::scope_exit close_request([&] { channel_.close_request(); });
  adopt_prefetch(request);
  while (!request.is_complete()) {
    request.relay = channel_.get_relay();
    request.attempt_time = runtime_.get_monotonic_time();
    std::optional<RelayFailure> failure;
    std::exception_ptr missing_rows_error;
    try {
      if (request.payload.relay_index == request.relay.index) {
        download_ranges(request);
      } else {
        prepare_payload(request);
      }
    } catch (const RelayFailure& caught) {
      failure = caught;
    } catch (const Error& error) {
      const bool lacks_rows = error.get_code() == ErrorCode::kDataLoss || error.get_code() == ErrorCode::kNotFound;
      if (!lacks_rows || !request.late_holders.empty()) throw;
      missing_rows_error = std::current_exception();
    }
    if (failure) handle_relay_failure(request, *failure);
    if (!missing_rows_error) continue;
    request.late_holders = operation_.dependencies.find_late_holders({std::from_range, region_.sites()});
    if (request.late_holders.empty()) std::rethrow_exception(missing_rows_error);
  }
  return std::move(request.payload.bytes);
}

std::vector<std::string> call_regions(JobOperation& operation, const RegionClients& regions, const std::string& step,
                                      const std::string& checkpoint_key,
                                      const std::function<proto::RelayRequest(std::size_t)>& make_call) {
  JobContext& context = operation.dependencies.context;
  operation.check_running();
  const std::string key = operation.get_checkpoint_key(checkpoint_key);
  if (const auto stored = checkpoint_key.empty() ? std::nullopt : context.load_blob(key)) {
    for (const auto& region : regions) region->assume_log_delivered();
    const auto checkpoint = parse_message<proto::StepCheckpoint>(*stored);
    return {checkpoint.payloads().begin(), checkpoint.payloads().end()};
  }
  std::vector<std::string> payloads(regions.size());
  run_concurrently(operation.dependencies.runtime, regions.size(), regions.size(), [&](std::size_t index) {
    RegionClient& region = *regions[index];
    operation.run_task([&] {
      payloads[index] = region.call_relay(step, make_call(index), region.get_log_size(), CallPriority::kInteractive);
    });
  });
  if (!checkpoint_key.empty()) {
    proto::StepCheckpoint checkpoint;
    checkpoint.mutable_payloads()->Assign(payloads.begin(), payloads.end());
    context.store_blob(key, checkpoint.SerializeAsString());
  }
  return payloads;
}

}  // namespace coreset
