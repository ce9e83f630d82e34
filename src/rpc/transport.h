#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <limits>
#include <stop_token>
#include <string>
#include <string_view>

namespace coreset {

// How far a call got, which tells whether the peer may have worked, or sent a reply that never arrived.
enum class RequestState : std::uint8_t {
  kUnsent,    // At most a connection and a handshake were attempted.
  kSent,      // Some or all of the request was written.
  kAnswered,  // The whole reply, or the handler's error, was read.
};

// Bytes that a socket carried, including TLS handshakes, TLS records and HTTP headers.
struct ByteCount {
  std::uint64_t sent = 0;
  std::uint64_t received = 0;
  // The rest describe the last call that added to the counts.
  RequestState request_state = RequestState::kUnsent;
  // The peer sent heartbeats, but its progress counter did not change.
  bool is_handler_stalled = false;
  // Including the handshake. Zero if the connection was open.
  std::chrono::milliseconds connect_time{};
};

struct CallOptions {
  // A longer reply fails with kResourceExhausted before its body is read.
  std::uint64_t max_reply_bytes = 0;
  // Aborts the call with kCancelled.
  std::stop_token stop_token;
  // Uses a new connection even if one is idle, and keeps it for later calls.
  bool opens_connection = false;
  // Bulk calls have their own connections. TCP learns a small share of the link on those, and would pace a later
  // single message at that rate.
  bool is_bulk = false;
  // If set, it is called whenever bytes arrive, and the peer also sends heartbeats at compute_fast_heartbeat_interval.
  std::function<void()> on_receive;
  // For which the handler may make no progress. The transport limits it to 1 to kStallTimeoutFactor progress timeouts.
  std::chrono::milliseconds stall_timeout = std::chrono::milliseconds::max();
};

// Grows with the duration of a call, so that its heartbeats stay within compute_call_byte_bound.
constexpr std::chrono::milliseconds compute_fast_heartbeat_interval(std::chrono::milliseconds call_duration) {
  return std::max(std::chrono::milliseconds(125), call_duration / 16);
}

// Returns an upper bound on the bytes of a call in both directions, given the sum of its request and reply sizes.
// It covers a TLS handshake and the heartbeats of a handler that runs for a minute.
constexpr std::uint64_t compute_call_byte_bound(std::uint64_t payload_bytes) {
  return payload_bytes + payload_bytes / 256 + 8192;
}

// Request-reply messaging between nodes. Thread-safe; concurrent calls to one node use separate connections.
class Transport {
 public:
  virtual ~Transport() = default;

  // Sends `request` to the node named `node` and blocks until its reply arrives. Adds the bytes of the attempt to
  // `byte_count`, also when it throws. Does not retry, so a request may or may not have been handled after a failure.
  //
  // Throws kUnavailable if the node cannot be reached or stops making progress. A node whose handler is still running
  // sends heartbeats with a progress counter, so a slow node is never mistaken for a dead or stalled one. If the
  // handler threw an Error, throws one with the same code and message.
  virtual std::string call(const std::string& node, std::string_view request, const CallOptions& options,
                           ByteCount& byte_count) = 0;

  // Returns how many concurrent bulk calls to `node` would need no handshake.
  [[nodiscard]] virtual std::size_t count_idle_connections(const std::string& /*node*/) {
    return std::numeric_limits<std::size_t>::max();
  }

  // Returns the TCP congestion control algorithm of this node's links between regions, or an empty string.
  [[nodiscard]] virtual std::string get_congestion_control() const { return {}; }
};

// Serves one request of an authenticated peer and returns the reply. May block, and is called concurrently.
using RequestHandler = std::function<std::string(std::string_view request)>;

}  // namespace coreset
