#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "storage/file_system/file_system.h"

namespace coreset {

// A file of a header line and checksummed blocks. The views refer to static strings.
struct BlockFileFormat {
  // Includes the format's version.
  std::string_view header;
  // Both are for error messages.
  std::string_view name;
  std::string_view remedy;
};

// Appends blocks to a new file. `file_id` seeds the checksums, so that another file's blocks are refused.
// Not thread-safe.
class BlockFileWriter {
 public:
  BlockFileWriter(FileSystem& file_system, const std::filesystem::path& path, const BlockFileFormat& format,
                  std::uint64_t file_id);

  void append_block(std::string_view block);
  void sync_contents() { file_->sync_contents(); }

 private:
  std::unique_ptr<File> file_;
  std::uint64_t file_id_;
  std::uint64_t offset_;
};

// Reads the blocks back in order. Throws kDataLoss if the file is missing, damaged or at its end. Not thread-safe.
class BlockFileReader {
 public:
  BlockFileReader(FileSystem& file_system, std::filesystem::path path, const BlockFileFormat& format,
                  std::uint64_t file_id);

  [[nodiscard]] std::string read_block();

 private:
  std::filesystem::path path_;
  BlockFileFormat format_;
  std::unique_ptr<File> file_;
  std::uint64_t file_id_;
  std::uint64_t offset_;
};

}  // namespace coreset
