#include "formats/input_file.h"

#include <fcntl.h>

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

}  // namespace coreset
