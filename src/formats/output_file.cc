#include "formats/output_file.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <boost/scope/scope_fail.hpp>
#include <cerrno>
#include <random>
#include <string>
#include <system_error>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/hash.h"
#include "base/object_uri.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAclAttribute = "system.posix_acl_access";

// Follows symbolic links, also to a missing file. Returns an empty path if the target cannot be replaced.
fs::path find_replaceable_target(const fs::path& path) {
  check_output_is_local(path);
  std::error_code error;
  const fs::file_type type = fs::status(path, error).type();
  check_argument(type != fs::file_type::directory, "cannot write {}: it is a directory", path.string());
  if (type != fs::file_type::regular && type != fs::file_type::not_found) return {};
  fs::path target = fs::absolute(path, error);
  while (fs::is_symlink(target, error)) {
    const fs::path directory = fs::canonical(target.parent_path(), error);
    if (directory.native().starts_with("/proc/")) return {};
    target = directory / fs::read_symlink(target, error);
  }
  return target;
}

// Of the names of all temporary files for `target_path`.
std::string make_temporary_prefix(const fs::path& target_path) {
  return fmt::format(".coreset-{:016x}", compute_checksum(target_path.filename().native()));
}

void sync_parent_directory(const fs::path& path) {
  const FileDescriptor directory(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // A directory without read permission cannot be synced.
  if (directory.is_open() ? ::fsync(directory.get()) != 0 : errno != EACCES) check_error_number(errno, "write", path);
}

}  // namespace

void create_parent_directories(const fs::path& path) {
  const fs::path directory = path.parent_path();
  std::error_code error;
  if (directory.empty() || fs::is_directory(directory, error)) return;
  create_parent_directories(directory);
  const PinnedPath pinned(fs::absolute(directory));
  fs::create_directory(pinned.get_path(), error);
  check_error_number(error.value(), "create", directory);
  sync_parent_directory(pinned.get_path());
}

fs::path make_temporary_path(const fs::path& target_path) {
  return target_path.parent_path() /
         fmt::format("{}-{}-{:08x}.tmp", make_temporary_prefix(target_path), ::gettid(), std::random_device()());
}

FileDescriptor lock_temporary_path(const fs::path& path) {
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  return file.is_open() && ::flock(file.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(file) : FileDescriptor();
}

void copy_access_rights(const fs::path& replaced_path, const fs::path& path) {
  struct stat status{};
  if (::stat(replaced_path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return;
  const bool has_same_group = ::chown(path.c_str(), static_cast<uid_t>(-1), status.st_gid) == 0;
  std::string acl(XATTR_SIZE_MAX, '\0');
  const ssize_t size_bytes = ::getxattr(replaced_path.c_str(), kAclAttribute, acl.data(), acl.size());
  if (size_bytes > 0 && has_same_group) {
    check_system_call(::setxattr(path.c_str(), kAclAttribute, acl.data(), size_bytes, 0), "write", replaced_path);
  } else {
    ::removexattr(path.c_str(), kAclAttribute);  // The directory may have a default list.
  }
  const mode_t mode = status.st_mode & (S_IRWXU | (has_same_group ? S_IRWXG : 0) | S_IRWXO);
  // A file system without modes, such as FAT, may refuse.
  if (::chmod(path.c_str(), mode) != 0 && errno != EPERM && errno != ENOTSUP)
    check_error_number(errno, "write", replaced_path);
  // Only a privileged user may change the owner.
  std::ignore = ::chown(path.c_str(), status.st_uid, static_cast<gid_t>(-1));
}

OutputFile::OutputFile(fs::path path, std::optional<fs::perms> permissions) : path_(std::move(path)) {
  const fs::path replaceable_path = find_replaceable_target(path_);
  target_ = PinnedPath(resolve_confined_path(replaceable_path.empty() ? path_ : replaceable_path));
  if (replaceable_path.empty()) {
    stream_ = ::fdopen(check_system_call(target_.open_file(O_WRONLY | O_TRUNC), "write", path_), "wb");
    check_success(stream_ != nullptr);
    return;
  }
  std::error_code error;
  const mode_t initial_mode = permissions || fs::exists(target_.get_path(), error) ? 0600 : 0666;
  temporary_path_ = make_temporary_path(target_.get_path());
  const int descriptor = check_system_call(
      ::open(temporary_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, initial_mode), "write", path_);
  const boost::scope::scope_fail discard_on_failure([&] {
    ::close(descriptor);
    discard_file();
  });
  temporary_lock_ = lock_temporary_path(temporary_path_);
  if (permissions) {
    check_success(::fchmod(descriptor, static_cast<mode_t>(*permissions)) == 0);
  } else {
    copy_access_rights(target_.get_path(), pin_open_file(descriptor, temporary_path_));
  }
  stream_ = ::fdopen(descriptor, "wb");
  check_success(stream_ != nullptr);
}

OutputFile::~OutputFile() { discard_file(); }

void OutputFile::discard_file() {
  if (stream_ != nullptr) static_cast<void>(std::fclose(stream_));
  if (!temporary_path_.empty()) ::unlink(temporary_path_.c_str());
}

void OutputFile::append_bytes(std::string_view bytes) {
  check_success(bytes.empty() || std::fwrite(bytes.data(), bytes.size(), 1, stream_) == 1);
}

// Gives the temporary file a name by which later commits find it, and removes those of earlier commits, whose renames
// then fail. Of two commits, at least one sees the other's file or its result. No lock could do that, since a frozen
// host would keep it. Also removes what killed processes have left before their commits.
void OutputFile::fence_other_commits() {
  const fs::path directory = target_.get_path().parent_path();
  const std::string prefix = make_temporary_prefix(target_.get_path());
  const fs::path own_path = directory / (prefix + temporary_path_.filename().native());
  check_success(std::rename(temporary_path_.c_str(), own_path.c_str()) == 0);
  temporary_path_ = own_path;
  std::error_code error;
  for (fs::directory_iterator entry(directory, fs::directory_options::skip_permission_denied, error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (entry->path() == own_path || !name.starts_with(prefix)) continue;
    if (name.starts_with(prefix + ".")) {
      check_success(::unlink(entry->path().c_str()) == 0 || errno == ENOENT);
    } else if (lock_temporary_path(entry->path()).is_open()) {
      std::error_code ignored_error;
      fs::remove_all(entry->path(), ignored_error);
    }
  }
  check_error_number(error.value(), "list", directory);
}

void OutputFile::commit(Durability durability, const std::function<bool()>& should_replace) {
  if (durability == Durability::kSynced && !temporary_path_.empty()) {
    check_success(std::fflush(stream_) == 0 && ::fsync(::fileno(stream_)) == 0);
  }
  check_success(std::fclose(std::exchange(stream_, nullptr)) == 0);
  if (temporary_path_.empty()) return;
  if (should_replace) {
    fence_other_commits();
    if (!should_replace()) return;
  }
  const bool is_renamed = std::rename(temporary_path_.c_str(), target_.get_path().c_str()) == 0;
  if (!is_renamed && errno == ENOENT && should_replace) {
    throw Error(ErrorCode::kUnavailable, "cannot write {}: another command wrote it at the same time; repeat this one",
                path_.string());
  }
  check_success(is_renamed);
  temporary_path_.clear();
  if (durability == Durability::kSynced) sync_parent_directory(target_.get_path());
}

void OutputFile::check_success(bool has_succeeded) const {
  if (!has_succeeded) check_error_number(errno, "write", path_);
}

}  // namespace coreset
