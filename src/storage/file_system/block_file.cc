#include "storage/file_system/block_file.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"

namespace coreset {
namespace {

// Precedes each block.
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

BlockFileWriter::BlockFileWriter(FileSystem& file_system, const std::filesystem::path& path,
                                 const BlockFileFormat& format, std::uint64_t file_id)
    : file_(file_system.create_file(path)), file_id_(file_id), offset_(format.header.size()) {
  file_->write_at(0, format.header);
}

void BlockFileWriter::append_block(std::string_view block) {
  BlockHeader header{.size_bytes = block.size(), .checksum = compute_checksum(block, file_id_ + offset_)};
  file_->write_at(offset_, view_bytes(view_writable_value(header)));
  file_->write_at(offset_ + sizeof(header), block);
  offset_ += sizeof(header) + block.size();
}

BlockFileReader::BlockFileReader(FileSystem& file_system, std::filesystem::path path, const BlockFileFormat& format,
                                 std::uint64_t file_id)
    : path_(std::move(path)), format_(format), file_id_(file_id), offset_(format.header.size()) {
  try {
    file_ = file_system.open_file(path_);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    throw Error(ErrorCode::kDataLoss, "{} {} is missing; {}", format.name, path_.string(), format.remedy);
  }
  std::string header(format.header.size(), '\0');
  file_->read_at(0, header);
  if (header != format.header) {
    throw Error(ErrorCode::kDataLoss, "{} {} has format={:?}, expected {:?}", format.name, path_.string(), header,
                format.header);
  }
}

std::string BlockFileReader::read_block() {
  BlockHeader header{};
  file_->read_at(offset_, view_writable_value(header));
  std::string block(std::min(header.size_bytes, file_->get_status().size_bytes), '\0');
  file_->read_at(offset_ + sizeof(header), block);
  if (const std::uint64_t checksum = compute_checksum(block, file_id_ + offset_); checksum != header.checksum) {
    throw Error(ErrorCode::kDataLoss, "{} {} is damaged at offset_bytes={}: checksum={:016x}, expected {:016x}; {}",
                format_.name, path_.string(), offset_, checksum, header.checksum, format_.remedy);
  }
  offset_ += sizeof(header) + block.size();
  return block;
}

}  // namespace coreset
