#include "rpc/file_descriptor.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <cstdlib>
#include <fstream>
#include <sstream>

#include "base/error.h"

namespace coreset {

std::uint64_t raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_max;
}

std::string read_small_file(const std::filesystem::path& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) {
    throw Error(errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kUnavailable, "cannot read {}: {}", path.string(),
                describe_errno());
  }
  return (std::ostringstream() << file.rdbuf()).str();
}

void replace_small_file(const std::filesystem::path& path, std::string_view contents, ReplaceOptions options) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  const auto check_success = [&](bool is_successful) {
    if (is_successful) return;
    const std::string reason = describe_errno();
    if (file.is_open()) ::unlink(temporary_path.c_str());
    throw Error(ErrorCode::kUnavailable, "cannot write {}: {}", path.string(), reason);
  };
  check_success(file.is_open());
  if (!options.is_private) check_success(::fchmod(file.get(), 0644) == 0);
  while (!contents.empty()) {
    const ssize_t written_size = ::write(file.get(), contents.data(), contents.size());
    check_success(written_size > 0);
    contents.remove_prefix(written_size);
  }
  if (options.is_durable) check_success(::fsync(file.get()) == 0);
  check_success(::rename(temporary_path.c_str(), path.c_str()) == 0);
  if (options.is_durable) {
    const FileDescriptor directory(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    check_success(directory.is_open() && ::fsync(directory.get()) == 0);
  }
}

}  // namespace coreset
