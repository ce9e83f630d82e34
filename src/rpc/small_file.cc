#include "rpc/small_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdlib>
#include <fstream>
#include <sstream>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace coreset {

std::string read_small_file(const std::filesystem::path& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) check_error_number(errno, "read", path);
  return (std::ostringstream() << file.rdbuf()).str();
}

void replace_small_file(const std::filesystem::path& path, std::string_view contents, ReplaceOptions options) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(check_system_call(::mkostemp(temporary_path.data(), O_CLOEXEC), "write", path));
  try {
    if (!options.is_private) check_system_call(::fchmod(file.get(), 0644), "set the mode of", path);
    write_file_range(file, 0, contents, path);
    if (options.is_durable) check_system_call(::fsync(file.get()), "sync", path);
    check_system_call(::rename(temporary_path.c_str(), path.c_str()), "replace", path);
  } catch (const Error&) {
    ::unlink(temporary_path.c_str());
    throw;
  }
  if (options.is_durable) {
    const std::filesystem::path parent = path.parent_path();
    const FileDescriptor directory(
        check_system_call(::open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open", parent));
    check_system_call(::fsync(directory.get()), "sync", parent);
  }
}

}  // namespace coreset
