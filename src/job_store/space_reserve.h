#pragma once

#include <cstdint>
#include <filesystem>

#include "base/file_descriptor.h"

namespace coreset {

// A file that only occupies disk space, from the first call of grow_to. It outlives the process, since another writer
// could take the space during a restart. Not thread-safe.
class SpaceReserve {
 public:
  explicit SpaceReserve(std::filesystem::path path) : path_(std::move(path)) {}

  // Throws kResourceExhausted if the disk is full.
  void grow_to(std::int64_t min_size_bytes);
  void shrink_to(std::int64_t max_size_bytes);
  // Throws kResourceExhausted unless the disk has `size_bytes` free besides the reserve, which must exist.
  void check_free_space(std::uint64_t size_bytes) const;

 private:
  [[nodiscard]] std::int64_t get_size() const;

  std::filesystem::path path_;
  FileDescriptor file_;
};

}  // namespace coreset
