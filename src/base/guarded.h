#pragma once

#include <mutex>
#include <utility>

namespace coreset {

// A lock that gives access to the value that its mutex guards. Dereference it only while it owns the mutex.
template <typename T>
class [[nodiscard]] Locked : public std::unique_lock<std::mutex> {
 public:
  Locked(std::mutex& mutex, T& value) : std::unique_lock<std::mutex>(mutex), value_(&value) {}

  T& operator*() const { return *value_; }
  T* operator->() const { return value_; }

 private:
  T* value_;
};

// A value and the mutex that guards it: `const auto state = state_.lock(); ++state->row_count;`. Thread-safe.
template <typename T>
class Guarded {
 public:
  template <typename... Arguments>
  explicit(sizeof...(Arguments) > 0) Guarded(Arguments&&... arguments)
      : value_(std::forward<Arguments>(arguments)...) {}

  Locked<T> lock() { return {mutex_, value_}; }
  Locked<const T> lock() const { return {mutex_, value_}; }

 private:
  mutable std::mutex mutex_;
  T value_;
};

}  // namespace coreset
