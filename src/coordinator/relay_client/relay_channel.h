#pragma once

#include <cstdint>
#include <functional>
#include <future>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/guarded.h"
#include "coordinator/relay_client/job_operation.h"
#include "proto/relay_call.pb.h"

namespace coreset {

// A relay of the region, for as long as the job uses it.
struct RelayChoice {
  int index = 0;
  // Signaled when the job stops, or abandons the open calls because the relay has restarted or does not answer.
  std::stop_token stop_token;
};

// Thrown by a call that may succeed if repeated.
struct RelayFailure : std::exception {
  RelayFailure(std::string failure_reason, const ByteCount& byte_count, Milliseconds time)
      : reason(std::move(failure_reason)), bytes(byte_count), failure_time(time) {}
  std::string reason;
  ByteCount bytes;
  Milliseconds failure_time;
};

struct RelayExchange {
  proto::RelayReply reply;
  ByteReservation reservation;
  Milliseconds duration{};  // On the link: without the time to connect and the handler's time.
  Milliseconds reply_time{};
};

// Single calls of one job to a region's relays, within the byte budget, and the choice among those relays. While
// requests are open, it pings a silent relay, and fails over only if another relay answers while that one still does
// not. A slow or broken link therefore causes no failover. Thread-safe.
class RelayChannel {
 public:
  // Both arguments must outlive the channel.
  RelayChannel(JobOperation& operation, const proto::Region& region);
  ~RelayChannel();

  // These enclose all calls of one request.
  void open_request(const std::string& step);
  void close_request();

  [[nodiscard]] RelayChoice get_relay() const;
  // Makes the relay after `relay` the current one, unless another call has changed it. Open calls continue.
  void select_next_relay(const RelayChoice& relay);
  // If `relay` is the current one, cancels the calls that are still open at the others.
  void confirm_relay(const RelayChoice& relay);

  // Makes one attempt. Completes the envelope of `call`, with limits from `demand`, whose link_bytes bound the reply
  // apart from its payload. Throws RelayFailure, or as JobRunner's methods do.
  [[nodiscard]] RelayExchange exchange_call(const RelayChoice& relay, const std::string& step, proto::RelayCall call,
                                            ByteDemand demand, bool is_bulk);

 private:
  class Ping;

  struct State {
    // Cancels the open calls at every relay but the current one.
    void cancel_other_calls();

    int relay_index = 0;
    std::vector<std::stop_source> stop_sources;  // By relay.
    std::size_t open_request_count = 0;
    std::string step;  // Of the latest request. Pings are charged to it.
    // Of the current relay. The first open request sets both too.
    Milliseconds reply_time{};
    Milliseconds payload_time{};
    std::vector<std::optional<Milliseconds>> first_failure_times;  // By relay, since its last reply.
    bool has_started_tasks = false;
    std::vector<std::shared_future<void>> tasks;
  };

  // Returns whether the relay answered.
  bool ping_relay(const RelayChoice& relay, bool opens_connection);
  RelayExchange run_call(const RelayChoice& relay, const std::string& step, const proto::RelayCall& call,
                         const ByteReservation& reservation, CallOptions options);
  [[nodiscard]] ByteReservation wait_for_reservation(const std::string& relay, const ByteDemand& demand);
  void open_connections();
  void monitor_relay();
  void check_relay(const RelayChoice& relay);

  JobOperation& operation_;
  Runtime& runtime_;
  const proto::Region& region_;
  Guarded<State> state_;
  std::stop_source monitor_stop_source_;
  std::stop_callback<std::function<void()>> stop_callback_;
};

}  // namespace coreset
