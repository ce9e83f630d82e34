#include "base/prefaulted_memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/buffer.h"

namespace coreset {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;

TEST(PrefaultedMemoryTest, MakesTheBufferResidentAndPreservesAdjacentBytes) {
  for (const std::size_t expected_size_bytes : {0 * kMebibyte, 5 * kMebibyte, 40 * kMebibyte}) {
    Buffer<std::byte> buffer(20 * kMebibyte);
    buffer.front() = buffer.back() = std::byte{7};
    PrefaultedMemory(expected_size_bytes).move_pages_to(std::span(buffer).subspan(1, buffer.size() - 2));

    std::vector<unsigned char> page_flags(16 * kMebibyte / 4096);
    const std::size_t page_offset = reinterpret_cast<std::uintptr_t>(buffer.data()) % 4096;
    ASSERT_EQ(mincore(&buffer[2 * kMebibyte - page_offset], 16 * kMebibyte, page_flags.data()), 0);
    EXPECT_TRUE(std::ranges::all_of(page_flags, [](unsigned char flags) { return (flags & 1) != 0; }));
    EXPECT_EQ(buffer.front(), std::byte{7});
    EXPECT_EQ(buffer.back(), std::byte{7});
  }
}

}  // namespace
}  // namespace coreset
