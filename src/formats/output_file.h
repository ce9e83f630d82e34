#pragma once

#include <cstdint>
#include <cstdio>
#include <filesystem>
#include <functional>
#include <optional>
#include <string_view>

#include "base/file_descriptor.h"
#include "formats/file_confinement.h"

namespace coreset {

// Gives the file `path` the mode, owner, group and access control list of `replaced_path`, if that is a regular file.
// If this user may not set that group, the group gets no access. Throws like check_error_number.
void copy_access_rights(const std::filesystem::path& replaced_path, const std::filesystem::path& path);

// Creates the missing ancestors of `path` durably. In a confined process, `path` is a result of
// resolve_confined_path. Throws like check_error_number.
void create_parent_directories(const std::filesystem::path& path);

// Returns a new, hidden name beside `target_path`. A commit to that path with `should_replace` removes the file or
// directory of that name, unless lock_temporary_path shows that its process still runs.
[[nodiscard]] std::filesystem::path make_temporary_path(const std::filesystem::path& target_path);
// The descriptor is not open if the path is missing or locked.
[[nodiscard]] FileDescriptor lock_temporary_path(const std::filesystem::path& path);

// Writes a temporary file beside `path` and renames it on commit(), so that `path` never holds partial output. A
// symbolic link stays, and its target is replaced. A device, a pipe or a descriptor, such as /dev/stdout, is written
// directly. Throws like check_error_number. Not thread-safe.
class OutputFile {
 public:
  // Whether the contents and the rename are synced. If not, a power loss can leave a truncated file at `path`.
  enum class Durability : std::uint8_t { kSynced, kUnsynced };

  // Without `permissions`, a file keeps the access rights of the file that it replaces, and a new one follows the
  // umask.
  explicit OutputFile(std::filesystem::path path, std::optional<std::filesystem::perms> permissions = std::nullopt);
  // Removes the temporary file unless commit() has succeeded.
  ~OutputFile();
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;

  void append_bytes(std::string_view bytes);
  // Calls `should_replace`, if set, after the slow steps. `path` is unchanged unless it returns true. That call and the
  // rename are atomic among all commits with `should_replace`, however long a process pauses between them: a commit
  // that another has overtaken throws kUnavailable.
  void commit(Durability durability = Durability::kSynced, const std::function<bool()>& should_replace = {});

 private:
  void discard_file();
  void fence_other_commits();
  void check_success(bool has_succeeded) const;

  std::filesystem::path path_;
  PinnedPath target_;
  std::filesystem::path temporary_path_;  // Empty after commit() and when `path_` is written directly.
  FileDescriptor temporary_lock_;
  std::FILE* stream_ = nullptr;
};

}  // namespace coreset
