#include "formats/input_file.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>
#include <system_error>
#include <utility>

#include "base/error.h"

namespace coreset {

InputFile::InputFile(std::filesystem::path path) : path_(std::move(path)) {
  std::error_code error;
  size_bytes_ = std::filesystem::file_size(path_, error);
  check_argument(!error, "cannot open {} as a regular file: {}", path_.string(), error.message());
  descriptor_ = FileDescriptor(check_system_call(::open(path_.c_str(), O_RDONLY | O_CLOEXEC), "open", path_));
}

void InputFile::read_bytes(std::uint64_t offset, std::span<std::byte> output) const {
  if (read_file_range(descriptor_, offset, output, path_)) return;
  throw Error(ErrorCode::kInvalidArgument, "cannot read {}: the file is truncated, expected size_bytes>={}",
              path_.string(), offset + output.size());
}

void InputFile::check_is_not_concatenation(std::string_view magic, std::uint64_t offset) const {
  constexpr std::uint64_t kBlockSizeBytes = std::uint64_t{1} << 18U;
  const std::string boundary = fmt::format("{0}{0}", magic);
  for (std::string block; offset < size_bytes_; offset += kBlockSizeBytes) {
    block.resize(std::min(kBlockSizeBytes + boundary.size() - 1, size_bytes_ - offset));
    read_bytes(offset, std::as_writable_bytes(std::span(block)));
    check_argument(::memmem(block.data(), block.size(), boundary.data(), boundary.size()) == nullptr,
                   "cannot read {}: it is several files joined together, of which only one would be read; pass the "
                   "separate files",
                   path_.string());
  }
}

}  // namespace coreset
