#pragma once

#include <cstddef>
#include <span>
#include <thread>

namespace coreset {

// Faults in pages on a background thread, for a buffer whose exact size is not known yet. On virtual machines the first
// write to a page takes up to 3.5 s per GB. Not thread-safe.
class PrefaultedMemory {
 public:
  // Throws std::bad_alloc.
  explicit PrefaultedMemory(std::size_t expected_size_bytes);
  PrefaultedMemory(const PrefaultedMemory&) = delete;
  PrefaultedMemory& operator=(const PrefaultedMemory&) = delete;
  ~PrefaultedMemory();

  // Moves the pages into `buffer`, which is uninitialized heap memory, and frees those left over. Then faults in the
  // rest of `buffer` in parallel, because threads that fault on the same huge page would each clear a copy of it.
  void move_pages_to(std::span<std::byte> buffer);

 private:
  std::span<std::byte> pages_;
  std::jthread thread_;
};

}  // namespace coreset
