// Keeps the files that InputFile and OutputFile open below some directories, even while links are being replaced.
#pragma once

#include <filesystem>
#include <functional>

#include "base/file_descriptor.h"

namespace coreset {

// Returns the absolute path without links, or throws kPermissionDenied if that is not allowed.
using PathResolver = std::function<std::filesystem::path(const std::filesystem::path&)>;

// Applies to the whole process, so call it while no other thread opens files. An empty `resolver` ends the confinement.
void confine_files(PathResolver resolver);

// Calls that resolver. Returns `path` in a process that is not confined.
[[nodiscard]] std::filesystem::path resolve_confined_path(const std::filesystem::path& path);

// Whether resolve_confined_path accepts `path`.
[[nodiscard]] bool is_path_allowed(const std::filesystem::path& path);

// A path whose ancestors no later rename or link can redirect. In a process that is not confined it is the plain path.
class PinnedPath {
 public:
  PinnedPath() = default;
  // `resolved_path` is absolute and has no links. Throws like check_error_number if an ancestor is missing or a link.
  explicit PinnedPath(const std::filesystem::path& resolved_path);

  // For system calls that do not follow a link in the last component, and for the path's siblings.
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  // Like ::open, but fails for a link in a confined process.
  [[nodiscard]] int open_file(int flags) const;

 private:
  FileDescriptor parent_;
  std::filesystem::path path_;
};

// Returns a path that names the open file `descriptor` in a confined process, and otherwise `path`.
[[nodiscard]] std::filesystem::path pin_open_file(int descriptor, const std::filesystem::path& path);

}  // namespace coreset
