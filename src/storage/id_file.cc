#include "storage/id_file.h"

#include <string_view>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"

namespace coreset {
namespace {

// The file is this line, then blocks. A block is a BlockHeader, then each ID's 32-bit length and bytes.
constexpr std::string_view kHeader = "coreset ids 1\n";

struct BlockHeader {
  std::uint64_t size_bytes;
  // Seeded with the file ID and the block's offset, so that a misplaced block is detected.
  std::uint64_t checksum;
};

template <typename T>
std::span<char> view_writable_value(T& value) {
  return {reinterpret_cast<char*>(&value), sizeof(value)};
}

}  // namespace

IdFileWriter::IdFileWriter(FileSystem& file_system, const std::filesystem::path& path, std::uint64_t file_id)
    : file_(file_system.create_file(path)), file_id_(file_id), offset_(kHeader.size()) {
  file_->write_at(0, kHeader);
}

void IdFileWriter::append_ids(std::span<const std::string> ids) {
  std::string block;
  for (const std::string& id : ids) {
    append_value(block, static_cast<std::uint32_t>(id.size()));
    block += id;
  }
  BlockHeader header{.size_bytes = block.size(), .checksum = compute_checksum(block, file_id_ + offset_)};
  file_->write_at(offset_, view_bytes(view_writable_value(header)));
  file_->write_at(offset_ + sizeof(header), block);
  offset_ += sizeof(header) + block.size();
}

IdFileReader::IdFileReader(FileSystem& file_system, std::filesystem::path path, std::uint64_t file_id)
    : path_(std::move(path)), file_id_(file_id), offset_(kHeader.size()) {
  try {
    file_ = file_system.open_file(path_);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    throw Error(ErrorCode::kDataLoss, "ID file {} is missing; restore it from a backup", path_.string());
  }
  std::string header(kHeader.size(), '\0');
  file_->read_at(0, header);
  if (header != kHeader) {
    throw Error(ErrorCode::kDataLoss, "ID file {} has format={:?}, expected {:?}", path_.string(), header, kHeader);
  }
}

void IdFileReader::read_ids(std::span<std::string> output) {
  for (std::string& id : output) {
    if (offset_in_block_ == block_.size()) read_block();
    ByteReader reader(std::string_view(block_).substr(offset_in_block_), "ID block");
    id = reader.read_bytes(reader.read_value<std::uint32_t>());
    offset_in_block_ = block_.size() - reader.get_remaining_size();
  }
}

void IdFileReader::read_block() {
  BlockHeader header{};
  file_->read_at(offset_, view_writable_value(header));
  block_.resize(std::min(header.size_bytes, file_->get_status().size_bytes));
  file_->read_at(offset_ + sizeof(header), block_);
  if (const std::uint64_t checksum = compute_checksum(block_, file_id_ + offset_); checksum != header.checksum) {
    throw Error(
        ErrorCode::kDataLoss,
        "ID file {} is damaged at offset_bytes={}: checksum={:016x}, expected {:016x}; restore it from a backup",
        path_.string(), offset_, checksum, header.checksum);
  }
  offset_ += sizeof(header) + block_.size();
  offset_in_block_ = 0;
}

}  // namespace coreset
