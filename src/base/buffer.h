#pragma once

#include <cstddef>
#include <new>
#include <utility>
#include <vector>

namespace coreset {

// Returns memory aligned to 64 bytes. Large blocks are mapped separately with huge pages, so that they fault in
// quickly and return to the operating system when freed.
void* allocate_buffer(std::size_t size_bytes);
void free_buffer(void* buffer, std::size_t size_bytes) noexcept;

template <typename T>
struct BufferAllocator {
  using value_type = T;

  BufferAllocator() = default;
  template <typename U>
  explicit BufferAllocator(const BufferAllocator<U>& /*other*/) {}

  T* allocate(std::size_t count) { return static_cast<T*>(allocate_buffer(count * sizeof(T))); }
  void deallocate(T* buffer, std::size_t count) noexcept { free_buffer(buffer, count * sizeof(T)); }
  template <typename U>
  void construct(U* element) {
    ::new (static_cast<void*>(element)) U;
  }
  bool operator==(const BufferAllocator&) const = default;
};

// An aligned vector. Buffer<T>(count) and resize(count) leave scalars uninitialized; Buffer<T>(count, 0) zeroes them.
template <typename T>
using Buffer = std::vector<T, BufferAllocator<T>>;

}  // namespace coreset
