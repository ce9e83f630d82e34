#include "simulation/network.h"

#include <boost/scope/scope_exit.hpp>
#include <optional>

#include "algorithm/sampling/site_channel.h"
#include "base/hash.h"
#include "base/message.h"
#include "rpc/job_log.h"

namespace coreset {
namespace {

std::string get_sampling_operation(const proto::SamplingRequest& request) {
  return request.has_coded_rows() ? "coded_rows" : get_step_name(request);
}

constexpr std::uint64_t kFramingBytes = 80;
constexpr std::uint64_t kClientHelloBytes = 1500;
constexpr Milliseconds kRoundTrip{150};
constexpr Milliseconds kMaxMessageDelay{9000};
constexpr Milliseconds kMaxLateDelay{30'000};

template <typename Message>
std::string get_field_name(int number) {
  return std::string(Message::descriptor()->FindFieldByNumber(number)->name());
}

void describe_site_call(std::string_view bytes, CallRecord& call) {
  const auto request = parse_message<proto::SiteRequest>(bytes);
  call.job_id = request.job_id();
  call.epoch = request.epoch();
  call.operation = get_field_name<proto::SiteRequest>(request.operation_case());
  if (request.has_sampling()) call.operation = get_sampling_operation(request.sampling());
}

}  // namespace

struct Network::Exchange {
  CallRecord call;
  std::string request;
  MessageFault fault = MessageFault::kNone;
  bool is_duplicate = false;
  std::string reply;  // Or the message of the handler's error.
  std::optional<ErrorCode> error_code;
  bool has_arrived = false;
  bool is_lost = false;
};

void Network::unblock_link(const std::string& source, const std::string& target) {
  blocked_links_.erase(blocked_links_.find({source, target}));
}

bool Network::is_blocked(const NodeConfig& source, const NodeConfig& target) const {
  return !blocked_links_.empty() && blocked_links_.contains({source.name, target.name});
}

void Network::cut_link(const std::string& relay, Milliseconds duration) {
  cut_end_times_[relay] = scheduler_.get_time() + duration;
  std::erase_if(connections_, [&](const auto& connection) { return connection.second == relay; });
}

bool Network::is_cross_region(const CallRecord& call) const {
  return call.server->role == NodeRole::kRelay && !config_.get_region(call.server->region).is_local;
}

Milliseconds Network::draw_latency(const CallRecord& call, std::size_t size_bytes, bool is_request) {
  if (!is_cross_region(call)) return scheduler_.draw_delay(Milliseconds(3));
  const Milliseconds now = scheduler_.get_time();
  Milliseconds& idle_time = link_idle_times_[{call.server->region, is_request}];
  idle_time = std::max(idle_time, now) + Milliseconds(size_bytes / link_bytes_per_ms_);
  return idle_time - now + kRoundTrip / 2 - Milliseconds(5) + scheduler_.draw_delay(Milliseconds(10));
}

Network::Hooks Network::select_hooks(const CallRecord& call) const {
  return call.kind == proto::RelayCall::kLogRequest ? Hooks{.choose_fault = hooks_.choose_log_fault} : hooks_;
}

void Network::describe_relay_call(std::string_view bytes, CallRecord& call) {
  const auto envelope = parse_message<proto::RelayCall>(bytes);
  call.job_id = envelope.job_id();
  call.epoch = envelope.epoch();
  call.kind = envelope.kind_case();
  if (envelope.has_prepare()) {
    proto::LogSuffix& log = *(requests_[envelope.transfer_id()] = envelope.prepare().request()).mutable_log();
    log.set_first_index(get_prefix_size(log));
    log.clear_entries();
  }
  call.request = requests_[envelope.transfer_id()];
  call.operation = call.request.operation_case() == proto::RelayRequest::OPERATION_NOT_SET
                       ? get_field_name<proto::RelayCall>(call.kind)
                       : get_field_name<proto::RelayRequest>(call.request.operation_case());
  if (call.request.has_sampling()) call.operation = get_sampling_operation(call.request.sampling());
}

void Network::count_bytes(const CallRecord& call, std::uint64_t size_bytes) {
  if (call.operation == "release") return;
  ByteBudget& bytes = carried_bytes_[call.job_id];
  bytes.total += size_bytes;
  if (is_cross_region(call)) bytes.cross_region += size_bytes;
}

void Network::serve_request(ServerProcess& server, Exchange& exchange) {
  server.pass_fault_point("receive");
  try {
    exchange.reply = server.handle_request(exchange.request);
  } catch (const Error& error) {
    exchange.error_code = error.get_code();
    exchange.reply = error.what();
  }
  if (const Hooks hooks = select_hooks(exchange.call); hooks.observe_reply && server.is_alive()) {
    hooks.observe_reply(exchange.call, exchange.error_code ? std::string() : exchange.reply);
  }
  server.pass_fault_point("reply");
  if (!exchange.is_duplicate) count_bytes(exchange.call, exchange.reply.size() + kFramingBytes);
}

void Network::deliver_request(const std::shared_ptr<ServerProcess>& server, const std::shared_ptr<Exchange>& exchange,
                              Milliseconds delay) {
  // A message belongs to a connection, so it never reaches a later process of the node.
  scheduler_.start_task([this, server, exchange, delay, &client = exchange->call.caller->get_node()] {
    try {
      server->sleep_for(delay, {});
      serve_request(*server, *exchange);
    } catch (const ProcessKilled&) {
      exchange->is_lost = true;
      return;
    }
    scheduler_.sleep_for(draw_latency(exchange->call, exchange->reply.size()));
    if (exchange->fault == MessageFault::kDelayReply) scheduler_.sleep_for(scheduler_.draw_delay(kMaxMessageDelay));
    exchange->is_lost |= exchange->fault == MessageFault::kDropReply || is_blocked(server->get_node(), client);
    exchange->has_arrived = !exchange->is_lost;
  });
}

std::string Network::run_exchange(Process& caller, const std::shared_ptr<Exchange>& exchange,
                                  const CallOptions& options, ByteCount& byte_count) {
  const CallRecord& call = exchange->call;
  const std::string& node = call.server->name;
  const std::shared_ptr<ServerProcess> server = servers_.at(node);
  RandomStream& random = scheduler_.get_random();
  const auto check_not_cancelled = [&] {
    if (options.stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the call to {} was cancelled", node);
  };
  const auto fail_call = [&](bool is_timeout) {
    connections_.erase({caller.get_node().name, node});
    caller.sleep_for(is_timeout ? config_.limits.progress_timeout : draw_latency(call, 0), options.stop_token);
    check_not_cancelled();
    return Error(ErrorCode::kUnavailable, "cannot reach {}: {}", node, is_timeout ? "timeout" : "connection failed");
  };
  const auto send_bytes = [&](std::uint64_t size_bytes) {
    byte_count.sent += size_bytes;
    count_bytes(call, size_bytes);
  };
  const auto is_partitioned = [&] {
    return is_blocked(caller.get_node(), *call.server) || is_blocked(*call.server, caller.get_node());
  };

  const auto is_reset = [&end_time = cut_end_times_[node], start_time = scheduler_.get_time()] {
    return end_time > start_time;
  };
  const auto check_not_reset = [&] {
    if (is_reset()) throw Error(ErrorCode::kUnavailable, "cannot reach {}: connection reset", node);
  };

  if (is_cross_region(call) && server->is_alive() && !connections_.contains({caller.get_node().name, node})) {
    // The handshakes of TCP and TLS.
    caller.wait_until([&] { return is_reset() || options.stop_token.stop_requested(); },
                      scheduler_.get_time() + 2 * kRoundTrip);
  }
  check_not_cancelled();
  check_not_reset();
  if (!server->is_alive()) {
    // A proxy in front of a dead node accepts the connection and then closes it.
    if (compute_checksum(node) % 2 == 0) {
      send_bytes(kClientHelloBytes);
    } else if (random.draw_index(4) == 0) {
      byte_count.sent += kClientHelloBytes;  // Written to the socket, but never carried.
    }
    throw fail_call(false);
  }
  // A new connection to a silent node fails in its handshake, so only a pooled one gets as far as the request.
  if ((server->is_paused() || is_partitioned()) && !connections_.contains({caller.get_node().name, node})) {
    if (!is_partitioned()) send_bytes(kClientHelloBytes);
    throw fail_call(true);
  }

  send_bytes(exchange->request.size() + kFramingBytes);
  byte_count.request_state = RequestState::kSent;
  if (exchange->fault == MessageFault::kDropRequest || is_blocked(caller.get_node(), *call.server)) {
    throw fail_call(is_partitioned() || random.draw_index(2) == 0);
  }
  const Milliseconds latency = draw_latency(call, exchange->request.size(), true);
  if (exchange->fault == MessageFault::kDeliverLate) {
    deliver_request(server, exchange, latency + scheduler_.draw_delay(scheduler_.draw_delay(kMaxLateDelay)));
    throw fail_call(false);
  }
  if (exchange->fault == MessageFault::kDuplicateRequest) {
    const auto duplicate = std::make_shared<Exchange>(*exchange);
    duplicate->is_duplicate = true;
    deliver_request(server, duplicate, latency + scheduler_.draw_delay(scheduler_.draw_delay(kMaxMessageDelay)));
  }
  const bool is_delayed = exchange->fault == MessageFault::kDelayRequest;
  deliver_request(server, exchange, is_delayed ? latency + scheduler_.draw_delay(kMaxMessageDelay) : latency);

  // Heartbeats keep the call open for as long as the server runs and the link works.
  const auto has_ended = [&] {
    return exchange->has_arrived || exchange->is_lost || is_reset() || options.stop_token.stop_requested();
  };
  const auto is_silent = [&] { return server->is_paused() || is_partitioned(); };
  const Milliseconds send_time = scheduler_.get_time();
  while (!has_ended()) {
    const auto is_interrupted = [&] { return has_ended() || is_silent(); };
    while (options.on_receive && !is_interrupted()) {
      options.on_receive();
      const Milliseconds now = scheduler_.get_time();
      caller.wait_until(is_interrupted, now + compute_fast_heartbeat_interval(now - send_time));
    }
    caller.wait_until(is_interrupted);
    const Milliseconds deadline = scheduler_.get_time() + config_.limits.progress_timeout;
    caller.wait_until([&] { return has_ended() || !is_silent(); }, deadline);
    if (!has_ended() && scheduler_.get_time() >= deadline) throw fail_call(false);
  }
  check_not_cancelled();
  check_not_reset();
  if (!exchange->has_arrived) throw fail_call(is_partitioned() || random.draw_index(2) == 0);

  if (!exchange->error_code && exchange->reply.size() > options.max_reply_bytes) {
    throw Error(ErrorCode::kResourceExhausted, "the reply of {} has size_bytes={}, expected at most {}", node,
                exchange->reply.size(), options.max_reply_bytes);
  }
  byte_count.received += exchange->reply.size() + kFramingBytes;
  byte_count.request_state = RequestState::kAnswered;
  connections_.emplace(caller.get_node().name, node);
  if (exchange->error_code) throw Error(*exchange->error_code, "{}", exchange->reply);
  return std::move(exchange->reply);
}

std::string Network::call_server(Process& caller, const std::string& node, std::string_view request,
                                 const CallOptions& options, ByteCount& byte_count) {
  caller.pass_fault_point("call");
  const auto exchange =
      std::make_shared<Exchange>(CallRecord{&caller, &get_server(node).get_node()}, std::string(request));
  CallRecord& call = exchange->call;
  const bool is_relay_call = call.server->role == NodeRole::kRelay;
  is_relay_call ? describe_relay_call(request, call) : describe_site_call(request, call);
  Hooks hooks = select_hooks(call);
  if (hooks.choose_fault) exchange->fault = hooks.choose_fault(call);
  if (hooks.alter_message) hooks.alter_message(call, true, exchange->request);
  const std::string description = fmt::format("{} -> {} {}", caller.get_node().name, node, call.operation);
  scheduler_.record_event(
      fmt::format("{}: size_bytes={} checksum={:016x}", description, request.size(), compute_checksum(request)));

  ++open_call_counts_[call.operation];
  const boost::scope::scope_exit close_call([&] { --open_call_counts_[call.operation]; });
  std::string reply;
  try {
    reply = run_exchange(caller, exchange, options, byte_count);
  } catch (const Error& error) {
    scheduler_.record_event(fmt::format("{} failed: {}", description, error.what()));
    throw;
  }
  scheduler_.record_event(
      fmt::format("{} answered: size_bytes={} checksum={:016x}", description, reply.size(), compute_checksum(reply)));
  hooks = select_hooks(call);
  if (hooks.alter_message) hooks.alter_message(call, false, reply);
  if (is_relay_call && hooks.observe_payload) {
    const auto parsed = parse_message<proto::RelayReply>(reply);
    if (parsed.has_payload()) hooks.observe_payload(call);
  }
  caller.pass_fault_point("return");
  return reply;
}

}  // namespace coreset
