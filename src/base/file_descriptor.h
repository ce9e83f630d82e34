#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <filesystem>
#include <span>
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

// Unless `error_number` is 0, throws an error that names the operation and the path. Its code is kNotFound for a
// missing path, kResourceExhausted for a full disk, kPermissionDenied for a forbidden path, and otherwise kUnavailable.
void check_error_number(int error_number, std::string_view operation, const std::filesystem::path& path);

// Returns the result of a system call that sets errno when it returns a negative value. Throws like check_error_number.
template <typename Result>
Result check_system_call(Result result, std::string_view operation, const std::filesystem::path& path) {
  if (result < 0) check_error_number(errno, operation, path);
  return result;
}

// Both continue after a partial transfer and throw like check_error_number; `path` is for the message. The first
// returns false if the file ends before `output` is full.
[[nodiscard]] bool read_file_range(const FileDescriptor& file, std::uint64_t offset, std::span<std::byte> output,
                                   const std::filesystem::path& path);
void write_file_range(const FileDescriptor& file, std::uint64_t offset, std::string_view bytes,
                      const std::filesystem::path& path);

}  // namespace coreset
