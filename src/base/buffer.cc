#include "base/buffer.h"

#include <malloc.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "base/free_memory.h"
#include "base/memory_limit.h"

namespace coreset {
namespace {

#ifdef __SANITIZE_ADDRESS__
// AddressSanitizer checks only heap blocks. Its operator new aborts on a size that mmap would refuse.
constexpr std::size_t kMappedSizeBytes = std::size_t{4} << 30;
#else
constexpr std::size_t kMappedSizeBytes = std::size_t{4} << 20;
#endif
constexpr std::align_val_t kAlignment{64};

// Faulting in a mapping takes longer than filling it, and iterations allocate the same sizes again and again. So the
// last few small mappings are kept. Their sizes are multiples of a unit, and a slot holds the address plus the unit
// count.
constexpr std::size_t kUnitSizeBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxCachedUnitCount = 15;
std::array<std::atomic<char*>, 8> cached_mappings{};
std::atomic<std::size_t> eviction_count = 0;

std::size_t count_units(std::size_t size_bytes) { return (size_bytes - 1) / kUnitSizeBytes + 1; }

std::size_t get_unit_count(const char* entry) { return reinterpret_cast<std::uintptr_t>(entry) & kMaxCachedUnitCount; }

void unmap_entry(char* entry) {
  if (entry != nullptr) munmap(entry - get_unit_count(entry), get_unit_count(entry) * kUnitSizeBytes);
}

void cache_mapping(char* entry) {
  for (std::atomic<char*>& slot : cached_mappings) {
    char* empty = nullptr;
    if (slot.compare_exchange_strong(empty, entry)) return;
  }
  unmap_entry(cached_mappings[eviction_count++ % cached_mappings.size()].exchange(entry));
}

}  // namespace

void* allocate_buffer(std::size_t size_bytes) {
  if (size_bytes < kMappedSizeBytes) return ::operator new(size_bytes, kAlignment);
  const std::size_t unit_count = count_units(size_bytes);
  for (std::atomic<char*>& slot : cached_mappings) {
    char* entry = slot;
    if (get_unit_count(entry) == unit_count && slot.compare_exchange_strong(entry, nullptr)) return entry - unit_count;
  }
  size_bytes = unit_count * kUnitSizeBytes;
  void* buffer = map_overflow_file(size_bytes);
  if (buffer == nullptr) buffer = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (buffer == MAP_FAILED) throw std::bad_alloc();
  madvise(buffer, size_bytes, MADV_HUGEPAGE);
  return buffer;
}

void free_buffer(void* buffer, std::size_t size_bytes) noexcept {
  if (size_bytes < kMappedSizeBytes) {
    ::operator delete(buffer, kAlignment);
  } else if (count_units(size_bytes) <= kMaxCachedUnitCount) {
    cache_mapping(static_cast<char*>(buffer) + count_units(size_bytes));
  } else {
    munmap(buffer, count_units(size_bytes) * kUnitSizeBytes);
  }
}

void release_free_memory() noexcept {
  for (std::atomic<char*>& slot : cached_mappings) unmap_entry(slot.exchange(nullptr));
  malloc_trim(0);
}

}  // namespace coreset
