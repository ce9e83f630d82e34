#include "coordinator/relay_client/relay_channel.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <boost/scope/scope_exit.hpp>

#include "base/message.h"
#include "coordinator/relay_client/link_window.h"
#include "rpc/retry.h"

namespace coreset {
namespace {

// No message is larger, so a relay that asks for more is faulty.
constexpr std::uint64_t kMaxRequestedBytes = std::uint64_t{1} << 48;
// The headers and TLS records of a reply, apart from those that grow with its payload.
constexpr std::uint64_t kFramingBytes = 256;

constexpr Milliseconds kMonitorInterval{125};
// A relay that has been silent for this long gets a ping,
constexpr Milliseconds kMinPingInterval{1000};
// after this long without an answer the other relays get one,
constexpr Milliseconds kPingTimeout{1000};
// and after another's answer it has this long, or three times what that answer took.
constexpr Milliseconds kMinFailoverDelay{1500};

proto::RelayReply parse_reply(const std::string& relay, std::string_view bytes, std::uint64_t max_payload_bytes) {
  auto reply = parse_message<proto::RelayReply>(bytes);
  const std::uint64_t requested_bytes =
      std::max(reply.blocked_status().denied_bytes(), reply.blocked_status().max_denied_bytes());
  check_argument(reply.session_id() != 0 && reply.outcome_case() != proto::RelayReply::OUTCOME_NOT_SET &&
                     requested_bytes <= kMaxRequestedBytes && reply.payload().size() <= max_payload_bytes,
                 "cannot use the reply of relay={}: session_id={}, outcome={}, requested_bytes={}, range_size_bytes={}",
                 relay, reply.session_id(), std::to_underlying(reply.outcome_case()), requested_bytes,
                 reply.payload().size());
  return reply;
}

}  // namespace

// A ping in the background. Destruction waits for its end.
class RelayChannel::Ping {
 public:
  Ping(RelayChannel& channel, const RelayChoice& relay)
      : runtime_(channel.runtime_), task_(runtime_.start_task([this, &channel, relay] {
          const boost::scope::scope_exit signal_end([&] { end_.request_stop(); });
          is_answered_ = channel.ping_relay(relay, false);
        })) {}
  ~Ping() { task_.wait(); }

  [[nodiscard]] bool has_failed() const { return end_.stop_requested() && !is_answered_; }

  bool wait_for_answer(Milliseconds timeout) {
    runtime_.sleep_for(timeout, end_.get_token());
    return is_answered_;
  }

 private:
  Runtime& runtime_;
  std::stop_source end_;
  std::atomic<bool> is_answered_ = false;
  std::shared_future<void> task_;
};

RelayChannel::RelayChannel(JobOperation& operation, const proto::Region& region)
    : operation_(operation),
      runtime_(operation.dependencies.runtime),
      region_(region),
      stop_callback_(operation.get_stop_token(), [this] {
        monitor_stop_source_.request_stop();
        const auto state = state_.lock();
        for (const std::stop_source& source : state->stop_sources) source.request_stop();
      }) {
  const auto state = state_.lock();
  state->first_failure_times.resize(region.relays_size());
  state->stop_sources.resize(region.relays_size());
  for (int index = 0; index < region.relays_size(); ++index) {
    if (operation.ledger.get_session_id(region.relays(index)) != 0) state->relay_index = index;
  }
}

RelayChannel::~RelayChannel() {
  // Pings of the current relay run to their end, so that the byte counts stay exact.
  monitor_stop_source_.request_stop();
  const auto tasks = state_.lock()->tasks;
  for (const auto& task : tasks) task.wait();
}

void RelayChannel::open_request(const std::string& step) {
  const auto state = state_.lock();
  state->step = step;
  if (state->open_request_count++ == 0) state->reply_time = state->payload_time = runtime_.get_monotonic_time();
  if (std::exchange(state->has_started_tasks, true)) return;
  if (!region_.is_local()) state->tasks.push_back(runtime_.start_task([this] { open_connections(); }));
  if (region_.relays_size() > 1) state->tasks.push_back(runtime_.start_task([this] { monitor_relay(); }));
}

void RelayChannel::close_request() { --state_.lock()->open_request_count; }

RelayChoice RelayChannel::get_relay() const {
  const auto state = state_.lock();
  return {state->relay_index, state->stop_sources[state->relay_index].get_token()};
}

void RelayChannel::select_next_relay(const RelayChoice& relay) {
  const auto state = state_.lock();
  if (state->relay_index == relay.index) state->relay_index = (relay.index + 1) % region_.relays_size();
}

void RelayChannel::State::cancel_other_calls() {
  for (int index = 0; std::cmp_less(index, stop_sources.size()); ++index) {
    if (index != relay_index) std::exchange(stop_sources[index], {}).request_stop();
  }
}

void RelayChannel::confirm_relay(const RelayChoice& relay) {
  const auto state = state_.lock();
  if (state->relay_index == relay.index) state->cancel_other_calls();
}

ByteReservation RelayChannel::wait_for_reservation(const std::string& relay, const ByteDemand& demand) {
  for (std::uint32_t failure_count = 1;; ++failure_count) {
    operation_.check_running();
    if (auto reservation = operation_.ledger.reserve_bytes(relay, demand)) return std::move(*reservation);
    runtime_.sleep_for(compute_backoff(failure_count), operation_.get_stop_token());
  }
}

RelayExchange RelayChannel::run_call(const RelayChoice& relay, const std::string& step, const proto::RelayCall& call,
                                     const ByteReservation& reservation, CallOptions options) {
  options.stop_token = relay.stop_token;
  const Milliseconds start_time = runtime_.get_monotonic_time();
  RelayExchange exchange{.reservation = reservation};
  ByteCount bytes;
  std::optional<Error> failure;
  try {
    const std::string reply =
        operation_.dependencies.transport.call(reservation.relay, call.SerializeAsString(), options, bytes);
    if (!call.has_ping()) exchange.reply = parse_reply(reservation.relay, reply, reservation.payload_bytes);
  } catch (const Error& error) {
    failure = error;
  }
  const Milliseconds now = runtime_.get_monotonic_time();
  const auto state = state_.lock();
  std::optional<Milliseconds>& first_failure_time = state->first_failure_times[relay.index];
  if (failure) {
    if (!first_failure_time) first_failure_time = now;
    std::uint64_t lost_bytes = bound_lost_bytes(bytes, reservation.link_bytes, start_time <= *first_failure_time);
    if (!call.has_prepare() && !call.has_write() && bytes.request_state == RequestState::kSent) {
      // The relay answers at once, so no heartbeat was lost.
      lost_bytes =
          options.max_reply_bytes - reservation.payload_bytes + reservation.payload_bytes / 256 + kFramingBytes;
    }
    operation_.ledger.settle_call(reservation, step, {.bytes = bytes, .lost_bytes = lost_bytes});
    if (is_retryable(*failure)) throw RelayFailure(failure->what(), bytes, now);
    if (failure->get_code() != ErrorCode::kCancelled || !relay.stop_token.stop_requested()) throw Error(*failure);
    operation_.check_running();
    throw RelayFailure("it has restarted, or did not answer while another relay did", bytes, now);
  }
  const std::uint64_t session_id = operation_.ledger.get_session_id(reservation.relay);
  operation_.ledger.settle_call(reservation, step, {.bytes = bytes, .reply = &exchange.reply});
  // After a power loss, the open calls to the previous process would end only by their timeout.
  if (session_id != 0 && session_id != operation_.ledger.get_session_id(reservation.relay) &&
      !relay.stop_token.stop_requested()) {
    std::exchange(state->stop_sources[relay.index], {}).request_stop();
  }
  first_failure_time.reset();
  if (relay.index == state->relay_index) state->reply_time = now;
  if (exchange.reply.has_payload()) state->payload_time = now;
  exchange.duration =
      std::max(Milliseconds(0), now - start_time - bytes.connect_time - Milliseconds(exchange.reply.handler_ms()));
  exchange.reply_time = now;
  return exchange;
}

RelayExchange RelayChannel::exchange_call(const RelayChoice& relay, const std::string& step, proto::RelayCall call,
                                          ByteDemand demand, bool is_bulk) {
  call.set_job_id(operation_.specification.job_id());
  call.set_epoch(operation_.dependencies.epoch);
  const std::uint64_t envelope_bytes = demand.link_bytes;
  demand.link_bytes =
      compute_call_byte_bound(call.ByteSizeLong() + envelope_bytes + demand.payload_bytes) - demand.payload_bytes;
  const ByteReservation reservation = wait_for_reservation(region_.relays(relay.index), demand);
  call.set_session_id(reservation.session_id);
  call.set_call_number(reservation.call_number);
  call.set_open_call_span(reservation.call_number - reservation.first_open_call_number);
  if (call.has_read()) call.mutable_read()->set_size_bytes(reservation.payload_bytes);
  if (call.has_prepare()) {
    call.mutable_prepare()->set_max_range_bytes(reservation.payload_bytes);
    call.mutable_prepare()->set_site_byte_limit(reservation.site_byte_limit);
    call.mutable_prepare()->set_known_site_bytes(reservation.reported_site_bytes);
  }
  return run_call(relay, step, call, reservation,
                  {.max_reply_bytes = envelope_bytes + reservation.payload_bytes, .is_bulk = is_bulk});
}

bool RelayChannel::ping_relay(const RelayChoice& relay, bool opens_connection) {
  proto::RelayCall call;
  call.set_job_id(operation_.specification.job_id());
  call.mutable_ping();
  const std::string step = state_.lock()->step;
  try {
    const ByteReservation reservation =
        wait_for_reservation(region_.relays(relay.index), {.link_bytes = compute_call_byte_bound(0)});
    run_call(relay, step, call, reservation, {.opens_connection = opens_connection, .is_bulk = true});
    return true;
  } catch (const std::exception&) {  // An error that ends the job also reaches the open requests.
    return false;
  }
}

// A connection that is opened when a transfer needs it would delay its range by two round trips.
void RelayChannel::open_connections() {
  const RelayChoice relay = get_relay();
  const std::size_t idle_count = operation_.dependencies.transport.count_idle_connections(region_.relays(relay.index));
  if (idle_count >= LinkWindow::kMaxConnectionCount) return;
  constexpr std::size_t kPrepareConnectionCount = 4;
  const std::size_t count = LinkWindow::kMaxConnectionCount + kPrepareConnectionCount - idle_count;
  run_concurrently(runtime_, count, count, [&](std::size_t /*index*/) { ping_relay(relay, true); });
}

void RelayChannel::monitor_relay() {
  const std::stop_token stop_token = monitor_stop_source_.get_token();
  for (Milliseconds delay = kMonitorInterval;;) {
    runtime_.sleep_for(std::exchange(delay, kMonitorInterval), stop_token);
    if (stop_token.stop_requested()) return;
    auto state = state_.lock();
    const Milliseconds now = runtime_.get_monotonic_time();
    // Pings cost bytes, so their number grows only logarithmically while the job waits.
    const Milliseconds wait_fraction = (now - state->payload_time) / 16;
    const bool is_silent = now - state->reply_time >= std::max(kMinPingInterval, wait_fraction);
    const std::optional<Milliseconds> failure_time = state->first_failure_times[state->relay_index];
    if (state->open_request_count == 0 || !(is_silent || failure_time)) continue;
    state.unlock();
    check_relay(get_relay());
    if (failure_time) delay = std::clamp((now - *failure_time) / 16, kMonitorInterval, kMaxAttemptInterval);
  }
}

void RelayChannel::check_relay(const RelayChoice& relay) {
  const Milliseconds start_time = runtime_.get_monotonic_time();
  std::optional<Ping> ping(std::in_place, *this, relay);
  if (ping->wait_for_answer(kPingTimeout)) return;
  for (int offset = 1; offset < region_.relays_size(); ++offset) {
    const int index = (relay.index + offset) % region_.relays_size();
    const Milliseconds ping_time = runtime_.get_monotonic_time();
    if (!ping_relay({index, monitor_stop_source_.get_token()}, false)) continue;
    const Milliseconds delay = std::max(kMinFailoverDelay, 3 * (runtime_.get_monotonic_time() - ping_time));
    // The link may have been down during the first ping.
    if (ping->has_failed()) ping.emplace(*this, relay);
    if (ping->wait_for_answer(delay)) return;
    const auto state = state_.lock();
    if (state->relay_index != relay.index || state->reply_time > start_time || relay.stop_token.stop_requested())
      return;
    spdlog::warn("job_id={} fails over from relay={} to relay={}", operation_.specification.job_id(),
                 region_.relays(relay.index), region_.relays(index));
    state->relay_index = index;
    state->reply_time = runtime_.get_monotonic_time();
    state->cancel_other_calls();
    return;
  }
}

}  // namespace coreset
