#include "rpc/heartbeats.h"

#include <string>

#include "base/error.h"
#include "rpc/wire_format.h"

namespace coreset {

std::shared_ptr<ProgressCounter> HeartbeatSender::start_request() {
  const std::scoped_lock lock(mutex_);
  due_time_ = Clock::now() + interval_;
  fast_due_time_ = Clock::time_point::max();
  progress_ = std::make_shared<ProgressCounter>();
  return progress_;
}

void HeartbeatSender::enable_fast_heartbeats() {
  const std::scoped_lock lock(mutex_);
  start_time_ = Clock::now();
  schedule_fast_heartbeat();
}

void HeartbeatSender::send_if_due() {
  const std::scoped_lock lock(mutex_);
  send_if_due_locked();
}

void HeartbeatSender::set_background_enabled(bool is_enabled) {
  {
    const std::scoped_lock lock(mutex_);
    is_background_enabled_ = is_enabled;
  }
  if (is_enabled) background_enabled_.notify_one();
}

void HeartbeatSender::schedule_fast_heartbeat() {
  const Clock::time_point now = Clock::now();
  fast_due_time_ = now + compute_fast_heartbeat_interval(std::chrono::floor<Milliseconds>(now - start_time_));
}

void HeartbeatSender::send_if_due_locked() {
  if (Clock::now() < get_wake_time()) return;
  HttpResponse heartbeat{.status = kHeartbeatStatus};
  const bool has_counter = Clock::now() >= due_time_;
  if (has_counter) heartbeat.headers[kProgressHeader] = std::to_string(progress_->get_value());
  connection_.write_response(heartbeat);
  if (has_counter) due_time_ = Clock::now() + interval_;
  if (fast_due_time_ != Clock::time_point::max()) schedule_fast_heartbeat();
}

void HeartbeatSender::run_background(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  try {
    while (background_enabled_.wait(lock, stop_token, [&] { return is_background_enabled_; }) &&
           !stop_token.stop_requested()) {
      send_if_due_locked();
      const Clock::time_point wake_time = get_wake_time();
      background_enabled_.wait_until(lock, stop_token, wake_time, [&] { return get_wake_time() < wake_time; });
    }
  } catch (const Error&) {  // Writing the reply fails too, and reports the failure.
  }
}

HttpResponse skip_heartbeats(HttpConnection& connection, Milliseconds heartbeat_interval, Milliseconds stall_timeout,
                             ByteCount& byte_count) {
  std::string counter;
  for (int unchanged_count = 0; unchanged_count * heartbeat_interval < stall_timeout;) {
    HttpResponse response = connection.read_response_header();
    if (response.status != kHeartbeatStatus) return response;
    if (!response.headers.contains(kProgressHeader)) continue;
    // This node detects a stall of its peer, so it has not stalled itself while it waits.
    record_task_progress();
    unchanged_count = response.headers[kProgressHeader] == counter ? unchanged_count + 1 : 0;
    counter = response.headers[kProgressHeader];
  }
  byte_count.is_handler_stalled = true;
  throw Error(ErrorCode::kUnavailable,
              "it is alive, but its request made no progress for stall_timeout_ms={}; check its disks",
              stall_timeout.count());
}

}  // namespace coreset
