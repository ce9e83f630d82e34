// A file with a 64-bit value for each of some rows: a line that names its extension, then one section.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "storage/file_system/paged_section.h"
#include "storage/partitions/dataset_directory.h"

namespace coreset {

// Not thread-safe.
class ValueFileWriter {
 public:
  ValueFileWriter(const DatasetDirectory& directory, std::uint64_t file_id, std::string_view extension);

  void append_values(std::string_view bytes) { section_.append_bytes(bytes); }
  // Call once, last. Does not sync.
  void finish_file() { section_.finish_section(); }

 private:
  std::unique_ptr<File> file_;
  SectionWriter section_;
};

// Keeps no file open. Thread-safe.
class ValueFileReader {
 public:
  ValueFileReader(const DatasetDirectory& directory, std::uint64_t file_id, std::string_view extension,
                  std::uint64_t value_count);

  // Throws kDataLoss if the file is missing or damaged.
  template <typename T>
    requires(sizeof(T) == sizeof(std::uint64_t))
  [[nodiscard]] std::vector<T> read_values(std::uint64_t first_index, std::size_t count) const {
    const std::string bytes = read_bytes(first_index * sizeof(T), count * sizeof(T));
    return ByteReader(bytes, "value file").read_vector<T>(count);
  }

 private:
  [[nodiscard]] std::string read_bytes(std::uint64_t offset, std::uint64_t size_bytes) const;

  FileSystem& file_system_;
  std::filesystem::path path_;
  Section section_;
};

}  // namespace coreset
