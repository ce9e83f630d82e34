#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

namespace coreset {

// Owns a descriptor, or none if the value is negative.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) ::close(value_);
  }

  [[nodiscard]] bool is_open() const { return value_ >= 0; }
  [[nodiscard]] int get() const { return value_; }

 private:
  int value_ = -1;
};

inline std::string describe_errno(int error_number = errno) { return std::generic_category().message(error_number); }

// Raises the soft limit on open descriptors to the hard limit, and returns it.
std::uint64_t raise_descriptor_limit();

// Throws kNotFound if the file does not exist, and kUnavailable if it cannot be read.
[[nodiscard]] std::string read_small_file(const std::filesystem::path& path);

struct ReplaceOptions {
  // Gives the file mode 0600 from its creation, and otherwise 0644.
  bool is_private = true;
  // Syncs the file and its directory.
  bool is_durable = false;
};

// Creates or replaces the file atomically. Throws kUnavailable.
void replace_small_file(const std::filesystem::path& path, std::string_view contents, ReplaceOptions options = {});

}  // namespace coreset
