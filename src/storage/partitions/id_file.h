#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>

#include "base/bytes.h"
#include "storage/file_system/block_file.h"

namespace coreset {

// An encoded ID is its 32-bit length and its bytes.
void append_encoded_ids(std::string& bytes, std::span<const std::string> ids);
[[nodiscard]] std::string_view read_encoded_id(ByteReader& reader);

// Appends row IDs to a new file in checksummed blocks. Not thread-safe.
class IdFileWriter {
 public:
  IdFileWriter(FileSystem& file_system, const std::filesystem::path& path, std::uint64_t file_id);

  void append_ids(std::span<const std::string> ids);
  void sync_contents() { file_.sync_contents(); }

 private:
  BlockFileWriter file_;
};

// Reads the IDs back in order. Throws kDataLoss if the file is missing or damaged. Not thread-safe.
class IdFileReader {
 public:
  IdFileReader(FileSystem& file_system, std::filesystem::path path, std::uint64_t file_id);

  // Fills `output` with the next IDs.
  void read_ids(std::span<std::string> output);

 private:
  BlockFileReader file_;
  std::string block_;
  std::size_t offset_in_block_ = 0;
};

}  // namespace coreset
