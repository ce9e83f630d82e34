// A section is a byte string in a file, stored as pages of 4,096 bytes that are each followed by a 64-bit checksum, so
// that any range can be read and verified by itself. The last page may be shorter.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/file_system/file_system.h"

namespace coreset {

struct Section {
  std::uint64_t file_offset = 0;
  // Without the checksums.
  std::uint64_t size_bytes = 0;
  // Seeds the checksums, with each page's offset, so that a page of another section or position is refused.
  std::uint64_t seed = 0;

  [[nodiscard]] std::uint64_t get_end_offset() const;
};

// Not thread-safe.
class SectionWriter {
 public:
  // `file` must outlive the writer.
  SectionWriter(File& file, std::uint64_t file_offset, std::uint64_t seed)
      : file_(file), section_{.file_offset = file_offset, .seed = seed} {}

  void append_bytes(std::string_view bytes);
  // Writes the remaining pages. Call once, last.
  Section finish_section();

 private:
  void append_page_checksum(std::size_t page_size_bytes);
  void flush_pages();

  File& file_;
  Section section_;
  std::string pages_;
};

struct SectionRange {
  Section section;
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
};

// Returns the bytes of each range, with the disk reads queued together. Throws kDataLoss, naming `path`, if a page is
// damaged or missing, and kInvalidArgument if a range exceeds its section.
std::vector<std::string> read_section_ranges(File& file, const std::filesystem::path& path,
                                             std::span<const SectionRange> ranges);

}  // namespace coreset
