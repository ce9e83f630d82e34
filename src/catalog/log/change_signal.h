#pragma once

#include <mutex>
#include <stop_token>
#include <utility>

#include "base/runtime.h"

namespace coreset {

// A condition variable whose timeouts run on a Runtime's clock. The mutex of the waiters' lock guards it.
class ChangeSignal {
 public:
  void notify_waiters() { std::exchange(source_, {}).request_stop(); }

  // Releases `lock` until the next notification, or for `timeout`.
  void wait_for_change(std::unique_lock<std::mutex>& lock, Runtime& runtime, Milliseconds timeout) {
    const std::stop_token stop_token = source_.get_token();
    lock.unlock();
    runtime.sleep_for(timeout, stop_token);
    lock.lock();
  }

 private:
  std::stop_source source_;
};

}  // namespace coreset
