#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <mutex>
#include <system_error>
#include <utility>

#include "base/buffer.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/task_context.h"
#include "storage/file_system/file_mapping.h"
#include "storage/file_system/file_system.h"

namespace coreset {
namespace {

using Path = std::filesystem::path;

// Reading this many unneeded bytes costs less than another disk operation, and little more than another system call.
constexpr std::uint64_t kMaxGapBytes = 16 << 10;
// Fits in the L2 cache.
constexpr std::uint64_t kMaxCombinedReadBytes = 256 << 10;

std::uint64_t get_end_offset(const FileRange& range) { return range.offset + range.output.size(); }

// Returns the longest prefix of `ranges` that is to share one read.
std::span<const FileRange> find_combined_ranges(std::span<const FileRange> ranges) {
  std::size_t count = 1;
  while (count < ranges.size() && ranges[count].offset >= get_end_offset(ranges[count - 1]) &&
         ranges[count].offset - get_end_offset(ranges[count - 1]) <= kMaxGapBytes &&
         get_end_offset(ranges[count]) - ranges.front().offset <= kMaxCombinedReadBytes) {
    ++count;
  }
  return ranges.first(count);
}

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

  void read_ranges(std::span<const FileRange> ranges) override {
    posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_RANDOM);
    Buffer<char> buffer;
    // A cached read costs one system call. The others are all queued before the first is waited for.
    std::vector<std::span<const FileRange>> queued_groups;
    while (!ranges.empty()) {
      const std::span<const FileRange> group = find_combined_ranges(ranges);
      if (!read_combined_ranges(group, false, buffer)) queued_groups.push_back(group);
      ranges = ranges.subspan(group.size());
    }
    for (const std::span<const FileRange> group : queued_groups) read_combined_ranges(group, true, buffer);
  }

  std::unique_ptr<MappedRegion> map_contents() override {
    return map_read_only(descriptor_, get_status().size_bytes, path_);
  }

  void write_at(std::uint64_t offset, std::string_view bytes) override {
    // The kernel serializes buffered writes to a file too, but its waiting threads spin.
    const std::scoped_lock lock(write_mutex_);
    write_file_range(descriptor_, offset, bytes, path_);
  }

  void reserve_space(std::uint64_t offset, std::uint64_t size_bytes) override {
    fallocate(descriptor_.get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset), static_cast<off_t>(size_bytes));
  }

  // sync_contents reports any error.
  void start_writeback() override {
    if (should_sync_) sync_file_range(descriptor_.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }

  void sync_contents() override {
    // A read-only file system, which may hold a registered file, has nothing to sync and may say so with an error.
    if (should_sync_ && fsync(descriptor_.get()) != 0 && errno != EINVAL) check_error_number(errno, "sync", path_);
  }

 private:
  // Unless `should_wait`, only queues the disk read and returns false if the bytes are not cached.
  bool read_combined_ranges(std::span<const FileRange> ranges, bool should_wait, Buffer<char>& buffer) {
    const std::uint64_t offset = ranges.front().offset;
    std::span<char> bytes = ranges.front().output;
    if (ranges.size() > 1) {
      buffer.resize(kMaxCombinedReadBytes);
      bytes = std::span(buffer).first(get_end_offset(ranges.back()) - offset);
    }
    const iovec vector{.iov_base = bytes.data(), .iov_len = bytes.size()};
    if (should_wait) {
      read_at(offset, bytes);
    } else if (preadv2(descriptor_.get(), &vector, 1, static_cast<off_t>(offset), RWF_NOWAIT) != std::ssize(bytes)) {
      posix_fadvise(descriptor_.get(), static_cast<off_t>(offset), std::ssize(bytes), POSIX_FADV_WILLNEED);
      return false;
    }
    if (ranges.size() == 1) return true;
    for (const FileRange& range : ranges) {
      std::ranges::copy(bytes.subspan(range.offset - offset, range.output.size()), range.output.begin());
    }
    return true;
  }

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

  bool has_special_file(const Path& path) override {
    std::error_code ignored;  // open_file reports it.
    return std::filesystem::is_other(path, ignored);
  }

  bool has_directory(const Path& path) override {
    struct stat status{};
    if (stat(path.c_str(), &status) == 0) return S_ISDIR(status.st_mode);
    if (errno != ENOENT) check_error_number(errno, "stat", path);
    return false;
  }

  // A site's directories hold rows, IDs and labels, so other users get no access, whatever the umask.
  void create_directory(const Path& path) override {
    const int error_number = mkdir(path.c_str(), 0770) == 0 ? 0 : errno;
    if (error_number != EEXIST || !has_directory(path)) check_error_number(error_number, "create directory", path);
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

  std::uint64_t get_free_size_bytes(const Path& path) override {
    struct statvfs status{};
    check_system_call(statvfs(path.c_str(), &status), "stat", path);
    return status.f_bavail * status.f_frsize;
  }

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
    return map_writable(file, size_bytes, name);
  }

 private:
  [[nodiscard]] std::unique_ptr<SystemFile> open_path(const Path& path, int flags) const {
    FileDescriptor descriptor(check_system_call(open(path.c_str(), flags | O_CLOEXEC, 0666), "open", path));
    record_task_progress();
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
