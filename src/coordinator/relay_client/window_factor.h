#pragma once

#include <cstddef>
#include <vector>

#include "base/runtime.h"

namespace coreset {

// Shrinks a link's window while its queue overflows, as long as that costs no throughput. Not thread-safe.
class WindowFactor {
 public:
  // The factor changes after every `batch_size` ranges.
  explicit WindowFactor(std::size_t batch_size) : batch_size_(batch_size) {}

  [[nodiscard]] double get_value() const { return value_; }

  // `bytes_per_ms` is the whole link's rate during the range. The full window holds `target_latency_ms` of data.
  void record_range(Milliseconds duration, double bytes_per_ms, Milliseconds min_round_trip, double target_latency_ms);

 private:
  std::size_t batch_size_;
  std::vector<Milliseconds> durations_;
  double rate_sum_ = 0;
  double max_rate_sum_ = 0;  // Of the batches since the window was last full.
  double value_ = 1;
};

}  // namespace coreset
