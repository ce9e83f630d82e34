#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "storage/file_system.h"

namespace coreset {

// Appends row IDs to a new file in checksummed blocks. Not thread-safe.
class IdFileWriter {
 public:
  IdFileWriter(FileSystem& file_system, const std::filesystem::path& path, std::uint64_t file_id);

  void append_ids(std::span<const std::string> ids);
  void sync_contents() { file_->sync_contents(); }

 private:
  std::unique_ptr<File> file_;
  std::uint64_t file_id_;
  std::uint64_t offset_;
};

// Reads the IDs back in order. Throws kDataLoss if the file is missing or damaged. Not thread-safe.
class IdFileReader {
 public:
  IdFileReader(FileSystem& file_system, std::filesystem::path path, std::uint64_t file_id);

  // Fills `output` with the next IDs.
  void read_ids(std::span<std::string> output);

 private:
  void read_block();

  std::filesystem::path path_;
  std::unique_ptr<File> file_;
  std::uint64_t file_id_;
  std::uint64_t offset_;
  std::string block_;
  std::size_t offset_in_block_ = 0;
};

}  // namespace coreset
