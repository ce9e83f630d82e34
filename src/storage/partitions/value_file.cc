#include "storage/partitions/value_file.h"

#include "base/error.h"
#include "base/hash.h"
#include "storage/partitions/partition_entry.h"

namespace coreset {
namespace {

std::string make_header(std::string_view extension) { return fmt::format("coreset {} 1\n", extension.substr(1)); }

// The checksums cover the header, so a file of another format is refused.
Section locate_section(std::uint64_t file_id, std::string_view extension, std::uint64_t value_count) {
  const std::string header = make_header(extension);
  return {header.size(), value_count * sizeof(std::uint64_t), compute_checksum(header, file_id)};
}

SectionWriter start_section(File& file, std::uint64_t file_id, std::string_view extension) {
  file.write_at(0, make_header(extension));
  const Section section = locate_section(file_id, extension, 0);
  return {file, section.file_offset, section.seed};
}

}  // namespace

ValueFileWriter::ValueFileWriter(const DatasetDirectory& directory, std::uint64_t file_id, std::string_view extension)
    : file_(directory.get_file_system().create_file(directory.get_data_path(file_id, extension))),
      section_(start_section(*file_, file_id, extension)) {}

ValueFileReader::ValueFileReader(const DatasetDirectory& directory, std::uint64_t file_id, std::string_view extension,
                                 std::uint64_t value_count)
    : file_system_(directory.get_file_system()),
      path_(directory.get_data_path(file_id, extension)),
      section_(locate_section(file_id, extension, value_count)) {}

std::string ValueFileReader::read_bytes(std::uint64_t offset, std::uint64_t size_bytes) const {
  const SectionRange range{section_, offset, size_bytes};
  try {
    return std::move(read_section_ranges(*file_system_.open_file(path_), path_, {&range, 1}).front());
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound && error.get_code() != ErrorCode::kDataLoss) throw;
    throw Error(ErrorCode::kDataLoss, "{}; {}", error.what(), kDamageRemedy);
  }
}

}  // namespace coreset
