#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

namespace coreset {

// A file's byte checksum covers the checksums of its blocks of this size.
inline constexpr std::uint64_t kByteChecksumBlockSizeBytes = 1 << 18;

// Checksums the blocks that a decoder happens to read from start to end, which then need not be read a second time.
// Thread-safe.
class BlockChecksumRecorder {
 public:
  explicit BlockChecksumRecorder(std::uint64_t file_size_bytes);
  ~BlockChecksumRecorder();

  // The range must lie within the file.
  void record_bytes(std::uint64_t offset, std::span<const std::byte> bytes);
  [[nodiscard]] std::optional<std::uint64_t> find_checksum(std::size_t block_index) const;

 private:
  struct HashState;
  struct Block {
    mutable std::mutex mutex;
    std::uint64_t recorded_size_bytes = 0;
    std::unique_ptr<HashState> state;  // Set while only a part is recorded.
    std::optional<std::uint64_t> checksum;
  };

  std::uint64_t file_size_bytes_;
  std::vector<Block> blocks_;
};

}  // namespace coreset
