#include "formats/input_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "base/error.h"

namespace coreset {

InputFile::InputFile(std::filesystem::path path) : path_(std::move(path)) {
  std::error_code error;
  size_bytes_ = std::filesystem::file_size(path_, error);
  check_argument(!error, "cannot open {} as a regular file: {}", path_.string(), error.message());
  descriptor_ = ::open(path_.c_str(), O_RDONLY | O_CLOEXEC);
  error.assign(errno, std::generic_category());
  check_argument(descriptor_ >= 0, "cannot open {}: {}", path_.string(), error.message());
}

InputFile::~InputFile() { ::close(descriptor_); }

void InputFile::read_bytes(std::uint64_t offset, std::span<std::byte> output) const {
  while (!output.empty()) {
    const ssize_t count = ::pread(descriptor_, output.data(), output.size(), static_cast<off_t>(offset));
    if (count < 0) {
      if (errno == EINTR) continue;
      throw Error(ErrorCode::kUnavailable, "cannot read {} at offset_bytes={}: {}", path_.string(), offset,
                  std::generic_category().message(errno));
    }
    if (count == 0) {
      throw Error(ErrorCode::kInvalidArgument, "cannot read {}: the file is truncated, expected size_bytes>={}",
                  path_.string(), offset + output.size());
    }
    offset += static_cast<std::uint64_t>(count);
    output = output.subspan(static_cast<std::size_t>(count));
  }
}

}  // namespace coreset
