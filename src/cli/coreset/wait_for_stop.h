#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

namespace coreset {

// Blocks until `stop_token` is signaled.
inline void wait_for_stop(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait(lock, stop_token, [] { return false; });
}

}  // namespace coreset
