// The interim responses by which a server shows that a request advances; see wire_format.h.
#pragma once

#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "base/task_context.h"
#include "rpc/http_connection.h"
#include "rpc/transport.h"

namespace coreset {

// Sends the heartbeats of one connection.
class HeartbeatSender {
 public:
  HeartbeatSender(HttpConnection& connection, Milliseconds interval) : connection_(connection), interval_(interval) {}

  // Starts the first interval of a request, and returns the counter that its heartbeats carry.
  std::shared_ptr<ProgressCounter> start_request();
  // Applies to the current request.
  void enable_fast_heartbeats();
  // For the thread that uses the connection.
  void send_if_due();
  // While enabled, a background thread uses the connection and the caller must not.
  void set_background_enabled(bool is_enabled);

 private:
  using Clock = std::chrono::steady_clock;

  void schedule_fast_heartbeat();
  [[nodiscard]] Clock::time_point get_wake_time() const { return std::min(due_time_, fast_due_time_); }
  void send_if_due_locked();
  void run_background(const std::stop_token& stop_token);

  HttpConnection& connection_;
  const Milliseconds interval_;
  std::mutex mutex_;
  std::condition_variable_any background_enabled_;
  bool is_background_enabled_ = false;
  Clock::time_point due_time_;
  Clock::time_point start_time_;
  Clock::time_point fast_due_time_ = Clock::time_point::max();
  std::shared_ptr<ProgressCounter> progress_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { run_background(stop_token); }};
};

// Returns the header of the first response that is no heartbeat. Counts heartbeats rather than elapsed time, so that a
// pause of either process is not taken for a stall. Throws kUnavailable after `stall_timeout` without progress.
HttpResponse skip_heartbeats(HttpConnection& connection, Milliseconds heartbeat_interval, Milliseconds stall_timeout,
                             ByteCount& byte_count);

}  // namespace coreset
