#include "storage/partitions/id_file.h"

#include <string_view>
#include <utility>

namespace coreset {
namespace {

// Each block is a sequence of encoded IDs.
constexpr BlockFileFormat kFormat{.header = "coreset ids 1\n", .name = "ID file", .remedy = "restore it from a backup"};

}  // namespace

void append_encoded_ids(std::string& bytes, std::span<const std::string> ids) {
  for (const std::string& id : ids) {
    append_value(bytes, static_cast<std::uint32_t>(id.size()));
    bytes += id;
  }
}

std::string_view read_encoded_id(ByteReader& reader) { return reader.read_bytes(reader.read_value<std::uint32_t>()); }

IdFileWriter::IdFileWriter(FileSystem& file_system, const std::filesystem::path& path, std::uint64_t file_id)
    : file_(file_system, path, kFormat, file_id) {}

void IdFileWriter::append_ids(std::span<const std::string> ids) {
  std::string block;
  append_encoded_ids(block, ids);
  file_.append_block(block);
}

IdFileReader::IdFileReader(FileSystem& file_system, std::filesystem::path path, std::uint64_t file_id)
    : file_(file_system, std::move(path), kFormat, file_id) {}

void IdFileReader::read_ids(std::span<std::string> output) {
  for (std::string& id : output) {
    if (offset_in_block_ == block_.size()) {
      block_ = file_.read_block();
      offset_in_block_ = 0;
    }
    ByteReader reader(std::string_view(block_).substr(offset_in_block_), "ID block");
    id = read_encoded_id(reader);
    offset_in_block_ = block_.size() - reader.get_remaining_size();
  }
}

}  // namespace coreset
