#pragma once

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <system_error>
#include <vector>

#include "base/error.h"
#include "base/object_uri.h"

namespace coreset {

// Owns a new directory of mode 0700. The destructor removes it with its contents, and then those ancestors that the
// constructor created and that are empty.
class TemporaryDirectory {
 public:
  // Throws kInvalidArgument if the directory cannot be created.
  TemporaryDirectory(const std::filesystem::path& parent, const std::string& prefix) {
    check_output_is_local(parent);
    std::error_code status;
    const std::filesystem::path absolute_parent = std::filesystem::absolute(parent, status);
    for (auto path = absolute_parent; path.has_relative_path() && !std::filesystem::exists(path, status);
         path = path.parent_path()) {
      created_ancestors_.push_back(path);
    }
    std::filesystem::create_directories(absolute_parent, status);
    std::string pattern = (absolute_parent / (prefix + "XXXXXX")).string();
    if (!status && mkdtemp(pattern.data()) == nullptr) status.assign(errno, std::generic_category());
    check_argument(!status, "cannot write to directory={}: {}", parent.string(), status.message());
    path_ = pattern;
  }

  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;

  ~TemporaryDirectory() {
    std::error_code status;
    std::filesystem::remove_all(path_, status);
    for (const std::filesystem::path& path : created_ancestors_) std::filesystem::remove(path, status);
  }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] const std::vector<std::filesystem::path>& get_created_ancestors() const { return created_ancestors_; }

 private:
  std::filesystem::path path_;
  // Deepest first.
  std::vector<std::filesystem::path> created_ancestors_;
};

}  // namespace coreset
