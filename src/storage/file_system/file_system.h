#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace coreset {

// Any modification of a file changes its status.
struct FileStatus {
  std::uint64_t size_bytes = 0;
  std::uint64_t inode = 0;
  std::int64_t change_time_ns = 0;

  bool operator==(const FileStatus&) const = default;
};

// Owns a range of memory that is aligned to 64 bytes.
class MappedRegion {
 public:
  virtual ~MappedRegion() = default;
  [[nodiscard]] virtual std::span<char> get_bytes() const = 0;
};

struct FileRange {
  std::uint64_t offset = 0;
  std::span<char> output;
};

// An open file. Thread-safe.
class File {
 public:
  virtual ~File() = default;

  [[nodiscard]] virtual FileStatus get_status() = 0;
  // Fills `output`. Throws kDataLoss if the file ends first.
  virtual void read_at(std::uint64_t offset, std::span<char> output) = 0;
  // Fills each range's output, with the disk reads issued concurrently and no readahead. Ranges in ascending order that
  // are close together share one read. Throws kDataLoss if the file ends first.
  virtual void read_ranges(std::span<const FileRange> ranges) = 0;
  // Returns the whole contents, which must not be written to. They outlive the file's name and this object. Damage
  // to the file may change them at any time, but reading them never fails.
  [[nodiscard]] virtual std::unique_ptr<MappedRegion> map_contents() = 0;
  virtual void write_at(std::uint64_t offset, std::string_view bytes) = 0;
  // Tries to allocate the disk blocks of a range for later writes, without changing the file's size.
  virtual void reserve_space(std::uint64_t /*offset*/, std::uint64_t /*size_bytes*/) {}
  // Starts to write the contents to the disk, so that the syncs of several files share their waits.
  virtual void start_writeback() {}
  // Makes the contents durable, but not the directory entry.
  virtual void sync_contents() = 0;
};

// An exclusive lock between threads and processes, released on destruction or when the process dies.
class FileLock {
 public:
  virtual ~FileLock() = default;
};

// A node's only access to the disk. Thread-safe.
//
// Every method, here and in File, throws kNotFound for a missing path, kResourceExhausted for a full disk,
// kPermissionDenied for a forbidden one, and kUnavailable for any other I/O error.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Opens an existing file for reading.
  [[nodiscard]] virtual std::unique_ptr<File> open_file(const std::filesystem::path& path) = 0;
  // Opens a file for reading and writing, and creates it if it is missing. Never truncates.
  virtual std::unique_ptr<File> create_file(const std::filesystem::path& path) = 0;
  // Replaces `target` atomically. Both paths are in the same directory.
  virtual void rename_file(const std::filesystem::path& source, const std::filesystem::path& target) = 0;
  // Does nothing if the file is missing.
  virtual void remove_file(const std::filesystem::path& path) = 0;

  // Returns the absolute path of an existing file, without symbolic links.
  [[nodiscard]] virtual std::filesystem::path resolve_path(const std::filesystem::path& path) = 0;

  // Whether `path` is a FIFO, a socket or a device, on which open_file may block.
  [[nodiscard]] virtual bool has_special_file(const std::filesystem::path& /*path*/) { return false; }

  [[nodiscard]] virtual bool has_directory(const std::filesystem::path& path) = 0;
  // Does nothing if the directory exists. Its parent must exist.
  virtual void create_directory(const std::filesystem::path& path) = 0;
  // Returns the entries' names in ascending order.
  [[nodiscard]] virtual std::vector<std::string> list_directory(const std::filesystem::path& path) = 0;
  // Makes the directory's entries durable. Until then, a crash may keep any subset of the changes to them.
  virtual void sync_directory(const std::filesystem::path& path) = 0;

  // Returns the space that this process may still use on the disk of the existing `path`.
  [[nodiscard]] virtual std::uint64_t get_free_size_bytes(const std::filesystem::path& path) = 0;

  // Locks an existing file or directory. If it is locked already, waits, or returns null if `should_wait` is false.
  [[nodiscard]] virtual std::unique_ptr<FileLock> lock_path(const std::filesystem::path& path, bool should_wait) = 0;

  // Returns writable memory that is backed by an unnamed file in `directory`. All disk blocks are reserved first, so
  // writing to the memory cannot fail on a full disk.
  [[nodiscard]] virtual std::unique_ptr<MappedRegion> map_temporary_file(const std::filesystem::path& directory,
                                                                         std::size_t size_bytes) = 0;
};

// Returns the operating system's file system.
FileSystem& get_system_file_system();
// The same without fsync, for data that is deleted when this process ends.
FileSystem& get_unsynced_file_system();

// Creates `directory` and its missing ancestors, and makes its entry durable. A directory is created only once its
// parent's entry is durable, so callers may skip this for a directory in which they find an entry of theirs.
void create_durable_directory(FileSystem& file_system, const std::filesystem::path& directory);

// Returns nothing if the file is missing.
std::optional<FileStatus> find_file_status(FileSystem& file_system, const std::filesystem::path& path);

std::string read_whole_file(FileSystem& file_system, const std::filesystem::path& path);

// Returns uninitialized memory that is not backed by a file.
std::unique_ptr<MappedRegion> allocate_anonymous_region(std::size_t size_bytes);

}  // namespace coreset
