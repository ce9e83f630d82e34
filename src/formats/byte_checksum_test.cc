#include "formats/byte_checksum.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace coreset {
namespace {

TEST(BlockChecksumRecorderTest, RecordsOnlyBlocksThatAreReadInOrder) {
  constexpr std::uint64_t kSize = kByteChecksumBlockSizeBytes;
  std::vector<std::byte> bytes(3 * kSize + 100);
  for (std::size_t index = 0; index < bytes.size(); ++index) bytes[index] = static_cast<std::byte>(index % 251);
  BlockChecksumRecorder recorder(bytes.size());
  // Reads overlap in block 0, and leave a gap in block 1.
  for (const auto& [begin, end] : std::vector<std::pair<std::uint64_t, std::uint64_t>>{
           {0, 7}, {3, 5000}, {0, 10}, {5000, kSize + 9}, {kSize + 10, bytes.size()}}) {
    recorder.record_bytes(begin, std::span(bytes).subspan(begin, end - begin));
  }
  EXPECT_EQ(recorder.find_checksum(0), compute_checksum(std::span(bytes).first(kSize)));
  EXPECT_EQ(recorder.find_checksum(1), std::nullopt);
  EXPECT_EQ(recorder.find_checksum(2), compute_checksum(std::span(bytes).subspan(2 * kSize, kSize)));
  EXPECT_EQ(recorder.find_checksum(3), compute_checksum(std::span(bytes).last(100)));
}

}  // namespace
}  // namespace coreset
