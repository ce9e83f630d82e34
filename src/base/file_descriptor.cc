#include "base/file_descriptor.h"

#include <sys/resource.h>

#include "base/error.h"
#include "base/task_context.h"

namespace coreset {
namespace {

ErrorCode classify_error(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
      return ErrorCode::kResourceExhausted;
    case EACCES:
    case EPERM:
      return ErrorCode::kPermissionDenied;
    default:
      return ErrorCode::kUnavailable;
  }
}

}  // namespace

std::uint64_t raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_max;
}

void check_error_number(int error_number, std::string_view operation, const std::filesystem::path& path) {
  if (error_number == 0) return;
  throw Error(classify_error(error_number), "cannot {} {}: {}", operation, path.string(), describe_errno(error_number));
}

bool read_file_range(const FileDescriptor& file, std::uint64_t offset, std::span<std::byte> output,
                     const std::filesystem::path& path) {
  while (!output.empty()) {
    const std::size_t size = check_system_call(
        TEMP_FAILURE_RETRY(::pread(file.get(), output.data(), output.size(), static_cast<off_t>(offset))), "read",
        path);
    if (size == 0) return false;
    offset += size;
    output = output.subspan(size);
    record_task_progress();
  }
  return true;
}

void write_file_range(const FileDescriptor& file, std::uint64_t offset, std::string_view bytes,
                      const std::filesystem::path& path) {
  while (!bytes.empty()) {
    const std::size_t size = check_system_call(
        TEMP_FAILURE_RETRY(::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset))), "write",
        path);
    offset += size;
    bytes.remove_prefix(size);
    record_task_progress();
  }
}

}  // namespace coreset
