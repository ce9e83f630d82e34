#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/guarded.h"
#include "base/runtime.h"
#include "base/task_context.h"

namespace coreset {

// Limits the total rate of concurrent streams. Thread-safe.
class RateLimiter {
 public:
  // Returns once `size_bytes` and all earlier bytes have had their time. Throws as report_progress does.
  void wait_for_bytes(Runtime& runtime, std::uint64_t size_bytes, double mib_per_second) {
    // Below the shortest stall timeout of a call.
    constexpr Milliseconds kProgressInterval{250};
    // The time that a caller spends on its bytes counts too, but a long idle time allows no burst.
    constexpr Milliseconds kMaxCredit{250};
    auto shared_end_time = end_time_.lock();
    const Seconds end_time = *shared_end_time =
        std::max<Seconds>(*shared_end_time, runtime.get_monotonic_time() - kMaxCredit) +
        Seconds(static_cast<double>(size_bytes) / 0x1p20 / mib_per_second);
    shared_end_time.unlock();
    while (true) {
      report_progress();
      const auto remaining_time = std::chrono::floor<Milliseconds>(end_time - runtime.get_monotonic_time());
      if (remaining_time <= Milliseconds(0)) return;
      runtime.sleep_for(std::min(remaining_time, kProgressInterval), get_task_context().stop_token);
    }
  }

 private:
  using Seconds = std::chrono::duration<double>;

  Guarded<Seconds> end_time_;
};

}  // namespace coreset
