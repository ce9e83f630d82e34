// Hides an object store's latency from a reader of many small objects.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <future>
#include <memory>

#include "base/runtime.h"

namespace coreset {

// An open reader holds decoded rows, so only objects up to this size are opened ahead.
inline constexpr std::uint64_t kMaxPrefetchedSizeBytes = 16 << 20;

// Computes `count` values on other tasks, a few ahead of one consumer that takes them in order. Not thread-safe.
template <typename T>
class Prefetcher {
 public:
  Prefetcher(Runtime& runtime, std::size_t count, std::function<T(std::size_t index)> compute_value)
      : runtime_(runtime), count_(count), compute_value_(std::move(compute_value)) {}
  Prefetcher(const Prefetcher&) = delete;
  Prefetcher& operator=(const Prefetcher&) = delete;
  ~Prefetcher() {
    for (const Slot& slot : slots_) slot.task.wait();
  }

  // Rethrows the exception of that value.
  T take_next() {
    for (; next_index_ < count_ && slots_.size() < kWindowSize; ++next_index_) {
      auto value = std::make_shared<T>();
      slots_.push_back(
          {value, runtime_.start_task([this, value, index = next_index_] { *value = compute_value_(index); })});
    }
    const Slot slot = std::move(slots_.front());
    slots_.pop_front();
    slot.task.get();
    return std::move(*slot.value);
  }

 private:
  static constexpr std::size_t kWindowSize = 8;

  struct Slot {
    std::shared_ptr<T> value;
    std::shared_future<void> task;
  };

  Runtime& runtime_;
  std::size_t count_;
  std::function<T(std::size_t)> compute_value_;
  std::size_t next_index_ = 0;
  std::deque<Slot> slots_;
};

}  // namespace coreset
