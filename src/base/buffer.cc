#include "base/buffer.h"

#include <sys/mman.h>

namespace coreset {
namespace {

constexpr std::size_t kMappedSizeBytes = std::size_t{4} << 20;
constexpr std::align_val_t kAlignment{64};

}  // namespace

void* allocate_buffer(std::size_t size_bytes) {
  if (size_bytes < kMappedSizeBytes) return ::operator new(size_bytes, kAlignment);
  void* buffer = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (buffer == MAP_FAILED) throw std::bad_alloc();
  madvise(buffer, size_bytes, MADV_HUGEPAGE);
  return buffer;
}

void free_buffer(void* buffer, std::size_t size_bytes) noexcept {
  if (size_bytes < kMappedSizeBytes) {
    ::operator delete(buffer, kAlignment);
  } else {
    munmap(buffer, size_bytes);
  }
}

}  // namespace coreset
