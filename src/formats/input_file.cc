#include "formats/input_file.h"

#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "base/object_uri.h"
#include "formats/file_confinement.h"

namespace coreset {
namespace {

std::atomic<ErrorCode> truncation_code = ErrorCode::kInvalidArgument;

}  // namespace

ErrorCode get_truncation_code() { return truncation_code; }

void expect_unfinished_files() { truncation_code = ErrorCode::kUnavailable; }

InputFile::InputFile(std::filesystem::path path, bool is_registered) : path_(std::move(path)) {
  const std::filesystem::path resolved_path = is_registered ? path_ : resolve_confined_path(path_);
  if (is_object_uri(path_)) {
    object_ = get_object_store().open_object(path_);
    size_bytes_ = object_->get_size_bytes();
    return;
  }
  std::error_code error;
  size_bytes_ = std::filesystem::file_size(path_, error);
  check_argument(!error, "cannot open {} as a regular file: {}", path_.string(), error.message());
  descriptor_ = FileDescriptor(check_system_call(
      is_registered ? ::open(path_.c_str(), O_RDONLY | O_CLOEXEC) : PinnedPath(resolved_path).open_file(O_RDONLY),
      "open", path_));
}

void InputFile::read_bytes(std::uint64_t offset, std::span<std::byte> output) const {
  if (object_ && offset <= size_bytes_ && output.size() <= size_bytes_ - offset)
    return object_->read_bytes(offset, output);
  if (!object_ && read_file_range(descriptor_, offset, output, path_)) {
    if (recorder_ && offset + output.size() <= size_bytes_) recorder_->record_bytes(offset, output);
    return;
  }
  throw Error(get_truncation_code(), "cannot read {}: the file is truncated, expected size_bytes>={}", path_.string(),
              offset + output.size());
}

void InputFile::check_has_end(std::string_view magic) const {
  std::string bytes(std::min<std::uint64_t>(magic.size(), size_bytes_), '\0');
  read_bytes(0, std::as_writable_bytes(std::span(bytes)));
  if (!magic.starts_with(bytes)) return;
  read_bytes(size_bytes_ - bytes.size(), std::as_writable_bytes(std::span(bytes)));
  if (size_bytes_ >= 2 * magic.size() && bytes == magic) return;
  throw Error(get_truncation_code(), "cannot read {}: the file is truncated: its size_bytes={} do not end with {}",
              path_.string(), size_bytes_, magic);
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
