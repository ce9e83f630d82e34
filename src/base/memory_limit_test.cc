#include "base/memory_limit.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/buffer.h"

namespace coreset {
namespace {

constexpr std::size_t kBufferSizeBytes = std::size_t{32} << 20;
constexpr int kBufferCount = 16;

// Returns the anonymous memory that the buffers add.
std::uint64_t fill_buffers() {
  const std::uint64_t start_bytes = read_anonymous_memory_bytes();
  std::vector<Buffer<char>> buffers;
  buffers.reserve(kBufferCount);
  for (char value = 0; value < kBufferCount; ++value) buffers.emplace_back(kBufferSizeBytes, value);
  for (char value = 0; value < kBufferCount; ++value)
    EXPECT_EQ(std::ranges::count(buffers[value], value), kBufferSizeBytes);
  return std::max(read_anonymous_memory_bytes(), start_bytes) - start_bytes;
}

TEST(MemoryLimitTest, BuffersAboveTheLimitAreFilesUnlessTheDiskRefuses) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer adds anonymous memory for every buffer";
#endif
  const std::uint64_t limit_bytes = read_anonymous_memory_bytes() + 12 * kBufferSizeBytes;
  set_memory_limit(limit_bytes, testing::TempDir());
  const std::uint64_t limited_bytes = fill_buffers();
  set_memory_limit(limit_bytes, testing::TempDir() + "/missing");
  const std::uint64_t unlimited_bytes = fill_buffers();
  set_memory_limit(0, {});

  EXPECT_LT(limited_bytes, unlimited_bytes / 2);
  EXPECT_GE(unlimited_bytes, (kBufferCount - 1) * kBufferSizeBytes);
}

}  // namespace
}  // namespace coreset
