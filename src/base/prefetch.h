#pragma once

#include <cstddef>
#include <span>

namespace coreset {

template <typename T>
inline void prefetch_values(std::span<const T> values) {
  constexpr std::size_t kCacheLineSizeBytes = 64;
  for (std::size_t index = 0; index < values.size(); index += kCacheLineSizeBytes / sizeof(T)) {
    __builtin_prefetch(&values[index]);
  }
}

}  // namespace coreset
