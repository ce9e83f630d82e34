#include "base/prefaulted_memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <new>
#include <stop_token>
#include <utility>

#include "base/parallel.h"

namespace coreset {
namespace {

constexpr std::size_t kPageSizeBytes = 4096;
constexpr std::size_t kHugePageSizeBytes = std::size_t{2} << 20;

// Returns the whole huge pages within `bytes`.
std::span<std::byte> select_huge_pages(std::span<std::byte> bytes) {
  bytes = bytes.subspan(std::min(bytes.size(), -reinterpret_cast<std::uintptr_t>(bytes.data()) % kHugePageSizeBytes));
  return bytes.first(bytes.size() / kHugePageSizeBytes * kHugePageSizeBytes);
}

void fault_in_pages(std::span<std::byte> pages, std::size_t thread_count, const std::stop_token& stop_token) {
  run_parallel_in_order(pages.size() / kHugePageSizeBytes, thread_count, [&](std::size_t page, std::size_t /*worker*/) {
    if (stop_token.stop_requested()) return;
    volatile std::byte* const bytes = &pages[page * kHugePageSizeBytes];
    for (std::size_t offset = 0; offset < kHugePageSizeBytes; offset += kPageSizeBytes) bytes[offset] = std::byte{0};
  });
}

void unmap_bytes(std::span<std::byte> bytes) {
  if (!bytes.empty()) munmap(bytes.data(), bytes.size());
}

}  // namespace

PrefaultedMemory::PrefaultedMemory(std::size_t expected_size_bytes) {
  if (expected_size_bytes < kHugePageSizeBytes) return;
  const std::size_t size_bytes = (expected_size_bytes / kHugePageSizeBytes + 1) * kHugePageSizeBytes;
  void* const address = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  const std::span mapping(static_cast<std::byte*>(address), size_bytes);
  pages_ = select_huge_pages(mapping);
  unmap_bytes({mapping.begin(), pages_.begin()});
  unmap_bytes({pages_.end(), mapping.end()});
  madvise(pages_.data(), pages_.size(), MADV_HUGEPAGE);
  thread_ = std::jthread([pages = pages_](const std::stop_token& stop_token) {
    fault_in_pages(pages, (get_thread_count() + 1) / 2, stop_token);
  });
}

PrefaultedMemory::~PrefaultedMemory() {
  thread_ = {};
  unmap_bytes(pages_);
}

void PrefaultedMemory::move_pages_to(std::span<std::byte> buffer) {
  thread_ = {};
  buffer = select_huge_pages(buffer);
  const std::size_t size_bytes = std::min(buffer.size(), pages_.size());
  if (size_bytes > 0 &&
      mremap(pages_.data(), size_bytes, size_bytes, MREMAP_MAYMOVE | MREMAP_FIXED, buffer.data()) == MAP_FAILED) {
    throw std::bad_alloc();
  }
  unmap_bytes(std::exchange(pages_, {}).subspan(size_bytes));
  fault_in_pages(buffer, get_thread_count(), {});
}

}  // namespace coreset
