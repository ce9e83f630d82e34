#include "formats/file_confinement.h"

#include <fcntl.h>

#include <string>
#include <tuple>
#include <utility>

#include "base/error.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

PathResolver& get_resolver() {
  static PathResolver resolver;
  return resolver;
}

}  // namespace

void confine_files(PathResolver resolver) { get_resolver() = std::move(resolver); }

fs::path resolve_confined_path(const fs::path& path) { return get_resolver() ? get_resolver()(path) : path; }

bool is_path_allowed(const fs::path& path) {
  try {
    std::ignore = resolve_confined_path(path);
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kPermissionDenied) throw;
    return false;
  }
}

fs::path pin_open_file(int descriptor, const fs::path& path) {
  return get_resolver() ? fs::path("/proc/self/fd") / std::to_string(descriptor) : path;
}

PinnedPath::PinnedPath(const fs::path& resolved_path) : path_(resolved_path) {
  if (!get_resolver()) return;
  for (const fs::path& name : resolved_path.parent_path()) {
    parent_ = FileDescriptor(check_system_call(
        ::openat(parent_.get(), name.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC), "open", resolved_path));
  }
  path_ = pin_open_file(parent_.get(), {}) / resolved_path.filename();
}

int PinnedPath::open_file(int flags) const {
  return ::open(path_.c_str(), flags | O_CLOEXEC | (parent_.is_open() ? O_NOFOLLOW : 0));
}

}  // namespace coreset
