#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string_view>

#include <memory>
#include "base/error.h"
#include "base/file_descriptor.h"
#include "formats/byte_checksum.h"
#include "formats/object_store.h"

namespace coreset {

// Returns the code of every error about a file that ends before its format does: kInvalidArgument, or kUnavailable
// after expect_unfinished_files().
[[nodiscard]] ErrorCode get_truncation_code();
// For a process that is repeated while its input is still being written. It cannot be undone.
void expect_unfinished_files();

// A regular file or an object that is open for reading. Thread-safe.
class InputFile {
 public:
  // Throws kInvalidArgument if `path` is missing or not a regular file, and kPermissionDenied if it is unreadable.
  // The confinement of the process does not apply to a registered file, whose rows are verified by their checksums.
  // A caller that has applied its own confinement passes `is_registered` too.
  explicit InputFile(std::filesystem::path path, bool is_registered = false);

  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }

  // Fills `output`. Throws get_truncation_code() if the file ends first, and kUnavailable on an I/O error.
  void read_bytes(std::uint64_t offset, std::span<std::byte> output) const;

  // See ObjectFile. The operating system reads ahead in a local file.
  void plan_reads(std::span<const RangeGroup> groups) const {
    if (object_) object_->plan_reads(groups);
  }

  // Call before the first read. Has no effect on an object, whose ETag stands for its bytes.
  void record_block_checksums() {
    if (!object_) recorder_ = std::make_unique<BlockChecksumRecorder>(size_bytes_);
  }
  [[nodiscard]] std::optional<std::uint64_t> find_block_checksum(std::size_t block_index) const {
    return recorder_ ? recorder_->find_checksum(block_index) : std::nullopt;
  }

  // Throws get_truncation_code() if the file begins with `magic`, or with a part of it, and does not end with another.
  void check_has_end(std::string_view magic) const;
  // For a format that begins and ends with `magic`, and has its index at the end. Throws kInvalidArgument if one such
  // file follows another at `offset` or later, since the index then describes only one of them.
  void check_is_not_concatenation(std::string_view magic, std::uint64_t offset) const;

  template <typename T>
  [[nodiscard]] T read_value(std::uint64_t offset) const {
    T value;
    read_bytes(offset, std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }

 private:
  std::filesystem::path path_;
  std::uint64_t size_bytes_ = 0;
  FileDescriptor descriptor_;
  std::unique_ptr<BlockChecksumRecorder> recorder_;
  std::unique_ptr<ObjectFile> object_;  // Set instead of descriptor_ for a URI.
};

}  // namespace coreset
