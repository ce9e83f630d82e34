#include "storage/file_system/paged_section.h"

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"

namespace coreset {
namespace {

constexpr std::uint64_t kPageSizeBytes = 4096;
constexpr std::uint64_t kChecksumSizeBytes = sizeof(std::uint64_t);
constexpr std::size_t kWriteSizeBytes = std::size_t{256} << 10;

std::uint64_t count_pages(std::uint64_t size_bytes) { return (size_bytes + kPageSizeBytes - 1) / kPageSizeBytes; }

std::uint64_t get_stored_size(std::uint64_t size_bytes) {
  return size_bytes + count_pages(size_bytes) * kChecksumSizeBytes;
}

// Verifies `pages`, which start with the page of the range's first byte, and reduces them to the range's bytes.
void unpack_pages(const SectionRange& range, const std::filesystem::path& path, std::string& pages) {
  std::size_t size_bytes = 0;
  std::uint64_t page_offset = range.offset / kPageSizeBytes * kPageSizeBytes;
  for (ByteReader reader(pages, "page"); reader.get_remaining_size() > 0; page_offset += kPageSizeBytes) {
    std::string_view page =
        reader.read_bytes(std::min(kPageSizeBytes, reader.get_remaining_size() - kChecksumSizeBytes));
    const std::uint64_t checksum = compute_checksum(page, range.section.seed + page_offset);
    if (const auto expected = reader.read_value<std::uint64_t>(); checksum != expected) {
      throw Error(ErrorCode::kDataLoss, "{} is damaged at offset_bytes={}: checksum={:016x}, expected {:016x}",
                  path.string(), range.section.file_offset + get_stored_size(page_offset), checksum, expected);
    }
    page = page.substr(std::max(range.offset, page_offset) - page_offset, range.size_bytes - size_bytes);
    std::memmove(pages.data() + size_bytes, page.data(), page.size());
    size_bytes += page.size();
  }
  pages.resize(size_bytes);
}

}  // namespace

std::uint64_t Section::get_end_offset() const { return file_offset + get_stored_size(size_bytes); }

void SectionWriter::append_page_checksum(std::size_t page_size_bytes) {
  append_value(pages_, compute_checksum(std::span(pages_).last(page_size_bytes),
                                        section_.seed + section_.size_bytes - page_size_bytes));
}

void SectionWriter::flush_pages() {
  if (!pages_.empty()) file_.write_at(section_.get_end_offset() - pages_.size(), pages_);
  pages_.clear();
}

void SectionWriter::append_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, kPageSizeBytes - section_.size_bytes % kPageSizeBytes);
    pages_ += part;
    section_.size_bytes += part.size();
    bytes.remove_prefix(part.size());
    if (section_.size_bytes % kPageSizeBytes != 0) return;
    append_page_checksum(kPageSizeBytes);
    if (pages_.size() >= kWriteSizeBytes) flush_pages();
  }
}

Section SectionWriter::finish_section() {
  if (section_.size_bytes % kPageSizeBytes != 0) append_page_checksum(section_.size_bytes % kPageSizeBytes);
  flush_pages();
  return section_;
}

std::vector<std::string> read_section_ranges(File& file, const std::filesystem::path& path,
                                             std::span<const SectionRange> ranges) {
  std::vector<std::string> contents(ranges.size());
  std::vector<FileRange> file_ranges;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const auto& [section, offset, size_bytes] = ranges[index];
    check_argument(offset <= section.size_bytes && size_bytes <= section.size_bytes - offset,
                   "cannot read {}: offset={} and size_bytes={} exceed a section of {} bytes", path.native(), offset,
                   size_bytes, section.size_bytes);
    if (size_bytes == 0) continue;
    const std::uint64_t begin = offset / kPageSizeBytes * kPageSizeBytes;
    const std::uint64_t end = std::min(section.size_bytes, count_pages(offset + size_bytes) * kPageSizeBytes);
    contents[index].resize(get_stored_size(end - begin));
    file_ranges.push_back({section.file_offset + get_stored_size(begin), contents[index]});
  }
  file.read_ranges(file_ranges);
  for (std::size_t index = 0; index < ranges.size(); ++index) unpack_pages(ranges[index], path, contents[index]);
  return contents;
}

}  // namespace coreset
