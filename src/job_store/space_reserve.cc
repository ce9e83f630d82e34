#include "job_store/space_reserve.h"

#include <fcntl.h>
#include <sys/statvfs.h>

namespace coreset {
namespace {

constexpr std::string_view kOperation = "reserve space for the job store";

}  // namespace

std::int64_t SpaceReserve::get_size() const {
  std::error_code error;
  const std::uintmax_t size_bytes = std::filesystem::file_size(path_, error);
  return error ? 0 : static_cast<std::int64_t>(size_bytes);
}

void SpaceReserve::grow_to(std::int64_t min_size_bytes) {
  if (!file_.is_open()) {
    file_ = FileDescriptor(
        check_system_call(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR), kOperation, path_));
  }
  const std::int64_t size_bytes = get_size();
  if (size_bytes >= min_size_bytes) return;
  check_error_number(posix_fallocate(file_.get(), size_bytes, min_size_bytes - size_bytes), kOperation, path_);
}

// By path, since the file may be that of a process that was killed.
void SpaceReserve::shrink_to(std::int64_t max_size_bytes) {
  if (get_size() > max_size_bytes) check_system_call(truncate(path_.c_str(), max_size_bytes), kOperation, path_);
}

void SpaceReserve::check_free_space(std::uint64_t size_bytes) const {
  struct statvfs status{};
  check_system_call(fstatvfs(file_.get(), &status), kOperation, path_);
  if (status.f_bavail * status.f_frsize < size_bytes) check_error_number(ENOSPC, kOperation, path_);
}

}  // namespace coreset
