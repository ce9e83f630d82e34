#include "formats/byte_checksum.h"

#include <algorithm>

#include "base/hash.h"

namespace coreset {

// Gives the result of compute_checksum.
struct BlockChecksumRecorder::HashState {
  HashState() { XXH3_64bits_reset(&value); }

  XXH3_state_t value{};
};

BlockChecksumRecorder::BlockChecksumRecorder(std::uint64_t file_size_bytes)
    : file_size_bytes_(file_size_bytes),
      blocks_((file_size_bytes + kByteChecksumBlockSizeBytes - 1) / kByteChecksumBlockSizeBytes) {}

BlockChecksumRecorder::~BlockChecksumRecorder() = default;

void BlockChecksumRecorder::record_bytes(std::uint64_t offset, std::span<const std::byte> bytes) {
  const std::uint64_t end_offset = offset + bytes.size();
  for (std::uint64_t start = offset - offset % kByteChecksumBlockSizeBytes; start < end_offset;
       start += kByteChecksumBlockSizeBytes) {
    Block& block = blocks_[start / kByteChecksumBlockSizeBytes];
    const std::scoped_lock lock(block.mutex);
    const std::uint64_t block_end = std::min(start + kByteChecksumBlockSizeBytes, file_size_bytes_);
    const std::uint64_t begin = start + block.recorded_size_bytes;
    const std::uint64_t end = std::min(block_end, end_offset);
    if (begin < offset || begin >= end) continue;
    if (!block.state) block.state = std::make_unique<HashState>();
    XXH3_64bits_update(&block.state->value, &bytes[begin - offset], end - begin);
    block.recorded_size_bytes = end - start;
    if (end < block_end) continue;
    block.checksum = XXH3_64bits_digest(&block.state->value);
    block.state.reset();
  }
}

std::optional<std::uint64_t> BlockChecksumRecorder::find_checksum(std::size_t block_index) const {
  if (block_index >= blocks_.size()) return std::nullopt;
  const std::scoped_lock lock(blocks_[block_index].mutex);
  return blocks_[block_index].checksum;
}

}  // namespace coreset
