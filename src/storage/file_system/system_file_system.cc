#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <mutex>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "storage/file_system/file_mapping.h"
#include "storage/file_system/file_system.h"

namespace coreset {
namespace {

using Path = std::filesystem::path;

// Closing the descriptor also releases its flock.
class SystemFile final : public File, public FileLock {
 public:
  SystemFile(FileDescriptor descriptor, Path path, bool should_sync)
      : descriptor_(std::move(descriptor)), path_(std::move(path)), should_sync_(should_sync) {}

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  FileStatus get_status() override {
    struct stat status{};
    check_system_call(fstat(descriptor_.get(), &status), "stat", path_);
    // Unlike the modification time, the change time cannot be set back by a program.
    return {.size_bytes = static_cast<std::uint64_t>(status.st_size),
            .inode = status.st_ino,
            .change_time_ns = status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec};
  }

  void read_at(std::uint64_t offset, std::span<char> output) override {
    if (read_file_range(descriptor_, offset, std::as_writable_bytes(output), path_)) return;
    throw Error(ErrorCode::kDataLoss, "cannot read {}: the file is truncated, size_bytes={}, expected at least {}",
                path_.string(), get_status().size_bytes, offset + output.size());
  }

  void read_scattered(std::span<const std::uint64_t> offsets, std::span<char> output) override {
    if (offsets.empty()) return;
    const std::size_t record_size = output.size() / offsets.size();
    posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_RANDOM);
    // A cached run of records costs one system call. The others are all queued before the first is waited for.
    std::vector<std::pair<std::uint64_t, std::span<char>>> uncached_runs;
    for (std::size_t begin = 0, end = 1; begin < offsets.size(); begin = end++) {
      while (end < offsets.size() && offsets[end] == offsets[end - 1] + record_size) ++end;
      const std::span<char> run = output.subspan(begin * record_size, (end - begin) * record_size);
      const iovec vector{.iov_base = run.data(), .iov_len = run.size()};
      const auto offset = static_cast<off_t>(offsets[begin]);
      if (std::cmp_equal(preadv2(descriptor_.get(), &vector, 1, offset, RWF_NOWAIT), run.size())) continue;
      posix_fadvise(descriptor_.get(), offset, static_cast<off_t>(run.size()), POSIX_FADV_WILLNEED);
      uncached_runs.emplace_back(offsets[begin], run);
    }
    for (const auto& [offset, run] : uncached_runs) read_at(offset, run);
  }

  void write_at(std::uint64_t offset, std::string_view bytes) override {
    // The kernel serializes buffered writes to a file too, but its waiting threads spin.
    const std::scoped_lock lock(write_mutex_);
    write_file_range(descriptor_, offset, bytes, path_);
  }

  void sync_contents() override {
    // A read-only file system, which may hold a registered file, has nothing to sync and may say so with an error.
    if (should_sync_ && fsync(descriptor_.get()) != 0 && errno != EINVAL) check_error_number(errno, "sync", path_);
  }

  std::unique_ptr<MappedRegion> map_contents() override {
    return map_file_for_reading(descriptor_, get_status().size_bytes, path_);
  }

 private:
  FileDescriptor descriptor_;
  Path path_;
  std::mutex write_mutex_;
  bool should_sync_;
};

class SystemFileSystem final : public FileSystem {
 public:
  explicit SystemFileSystem(bool should_sync) : should_sync_(should_sync) {}

  std::unique_ptr<File> open_file(const Path& path) override { return open_path(path, O_RDONLY); }
  std::unique_ptr<File> create_file(const Path& path) override { return open_path(path, O_RDWR | O_CREAT); }

  void rename_file(const Path& source, const Path& target) override {
    check_system_call(rename(source.c_str(), target.c_str()), "rename", source);
  }

  void remove_file(const Path& path) override {
    if (unlink(path.c_str()) != 0 && errno != ENOENT) check_error_number(errno, "remove", path);
  }

  Path resolve_path(const Path& path) override {
    std::error_code error;
    Path resolved = std::filesystem::canonical(path, error);
    check_error_number(error.value(), "resolve", path);
    return resolved;
  }

  bool has_directory(const Path& path) override {
    struct stat status{};
    if (stat(path.c_str(), &status) == 0) return S_ISDIR(status.st_mode);
    if (errno != ENOENT) check_error_number(errno, "stat", path);
    return false;
  }

  void create_directory(const Path& path) override {
    std::error_code error;
    std::filesystem::create_directory(path, error);
    check_error_number(error.value(), "create directory", path);
  }

  std::vector<std::string> list_directory(const Path& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path, error); entry != std::default_sentinel;
         entry.increment(error)) {
      names.push_back(entry->path().filename().string());
    }
    check_error_number(error.value(), "list", path);
    std::ranges::sort(names);
    return names;
  }

  void sync_directory(const Path& path) override { open_path(path, O_RDONLY | O_DIRECTORY)->sync_contents(); }

  std::unique_ptr<FileLock> lock_path(const Path& path, bool should_wait) override {
    std::unique_ptr<SystemFile> file = open_path(path, O_RDONLY);
    if (TEMP_FAILURE_RETRY(flock(file->get_descriptor(), should_wait ? LOCK_EX : LOCK_EX | LOCK_NB)) == 0) return file;
    if (errno != EWOULDBLOCK) check_error_number(errno, "lock", path);
    return nullptr;
  }

  std::unique_ptr<MappedRegion> map_temporary_file(const Path& directory, std::size_t size_bytes) override {
    std::string name = (directory / "scratch-XXXXXX").string();
    const FileDescriptor file(
        check_system_call(mkostemp(name.data(), O_CLOEXEC), "create a scratch file in", directory));
    remove_file(name);
    check_error_number(posix_fallocate(file.get(), 0, static_cast<off_t>(size_bytes)),
                       fmt::format("reserve size_bytes={} of scratch space in", size_bytes), directory);
    return map_file_for_writing(file, size_bytes, name);
  }

 private:
  [[nodiscard]] std::unique_ptr<SystemFile> open_path(const Path& path, int flags) const {
    FileDescriptor descriptor(check_system_call(open(path.c_str(), flags | O_CLOEXEC, 0666), "open", path));
    return std::make_unique<SystemFile>(std::move(descriptor), path, should_sync_);
  }

  bool should_sync_;
};

}  // namespace

FileSystem& get_system_file_system() {
  static SystemFileSystem file_system(true);
  return file_system;
}

FileSystem& get_unsynced_file_system() {
  static SystemFileSystem file_system(false);
  return file_system;
}

}  // namespace coreset
