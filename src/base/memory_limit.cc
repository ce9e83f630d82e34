#include "base/memory_limit.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <fstream>

#include "base/file_descriptor.h"
#include "base/free_memory.h"

namespace coreset {
namespace {

// Large buffers leave this much, or a quarter of the limit, to the heap, which cannot move to a file.
constexpr std::uint64_t kMinHeapBytes = std::uint64_t{320} << 20;
// The node's other files can then still grow.
constexpr std::uint64_t kMinFreeDiskBytes = std::uint64_t{128} << 20;

std::uint64_t max_anonymous_bytes = 0;
std::filesystem::path overflow_directory;

}  // namespace

void set_memory_limit(std::uint64_t limit_bytes, const std::filesystem::path& directory) {
  max_anonymous_bytes = limit_bytes - std::min(limit_bytes, std::max(kMinHeapBytes, limit_bytes / 4));
  overflow_directory = directory;
}

std::uint64_t read_anonymous_memory_bytes() {
  std::uint64_t page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::uint64_t file_page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> resident_page_count >> file_page_count;
  return (resident_page_count - file_page_count) * sysconf(_SC_PAGESIZE);
}

void* map_overflow_file(std::size_t size_bytes) {
  const auto has_room = [&] { return read_anonymous_memory_bytes() + size_bytes <= max_anonymous_bytes; };
  if (overflow_directory.empty() || has_room()) return nullptr;
  release_free_memory();
  if (has_room()) return nullptr;
  const FileDescriptor file(open(overflow_directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  struct statvfs disk{};
  // Without its blocks, a write to the mapping could raise SIGBUS.
  if (!file.is_open() || fstatvfs(file.get(), &disk) != 0 ||
      disk.f_bavail * disk.f_frsize < size_bytes + kMinFreeDiskBytes ||
      posix_fallocate(file.get(), 0, static_cast<off_t>(size_bytes)) != 0)
    return nullptr;
  void* mapping = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  return mapping == MAP_FAILED ? nullptr : mapping;
}

}  // namespace coreset
