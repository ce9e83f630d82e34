#include "storage/file_system/memory/memory_file_system.h"

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/random.h"

namespace coreset {
namespace {

using Path = std::filesystem::path;
using InodeNumber = std::uint64_t;
using Entries = std::map<std::string, InodeNumber>;

constexpr InodeNumber kRootInode = 1;
constexpr std::size_t kBlockSizeBytes = 512;

// Atomically removes one name, adds another, or both. An empty name is absent.
struct EntryChange {
  std::string removed_name;
  std::string added_name;
  InodeNumber inode = 0;
};

void apply_change(Entries& entries, const EntryChange& change) {
  entries.erase(change.removed_name);
  if (!change.added_name.empty()) entries[change.added_name] = change.inode;
}

struct Inode {
  bool is_directory = false;
  bool is_unreadable = false;
  std::int64_t change_time = 0;
  std::string bytes;
  std::string durable_bytes;
  Entries entries;
  Entries durable_entries;
  std::vector<EntryChange> unsynced_changes;
};

// Everything that a copy of the disk includes.
struct Contents {
  std::map<InodeNumber, Inode> inodes{{kRootInode, Inode{.is_directory = true}}};
  InodeNumber next_inode = kRootInode + 1;
  std::int64_t clock = 0;
};

void discard_unsynced_changes(Inode& inode, double survival_probability, RandomStream& random) {
  const auto draw_survival = [&] { return random.draw_uniform() < survival_probability; };
  for (const EntryChange& change : inode.unsynced_changes) {
    if (draw_survival()) apply_change(inode.durable_entries, change);
  }
  inode.unsynced_changes.clear();
  inode.entries = inode.durable_entries;
  if (inode.bytes == inode.durable_bytes) return;
  if (draw_survival()) inode.durable_bytes.resize(inode.bytes.size());
  const std::size_t size_bytes = std::min(inode.bytes.size(), inode.durable_bytes.size());
  for (std::size_t offset = 0; offset < size_bytes; offset += kBlockSizeBytes) {
    if (draw_survival()) {
      inode.bytes.copy(&inode.durable_bytes[offset], std::min(kBlockSizeBytes, size_bytes - offset), offset);
    }
  }
  inode.bytes = inode.durable_bytes;
}

}  // namespace

struct MemoryFileSystem::Disk {
  std::mutex mutex;
  std::condition_variable lock_released;
  Contents contents;
  std::uint64_t read_size_bytes = 0;
  // Changes at each crash. A handle or lock from an earlier generation is invalid.
  std::uint64_t generation = 0;
  std::set<InodeNumber> locked_inodes;
  std::uint64_t capacity_bytes = std::numeric_limits<std::uint64_t>::max();
  FaultHook hook;

  // Calls the hook, then returns with `mutex` locked. The other methods require that lock.
  std::unique_lock<std::mutex> begin_mutation(FileOperation operation, const Path& path) {
    std::unique_lock lock(mutex);
    const FaultHook current_hook = hook;
    const std::uint64_t initial_generation = generation;
    lock.unlock();
    if (current_hook) current_hook(operation, path);
    lock.lock();
    check_generation(initial_generation, path);
    return lock;
  }

  void check_generation(std::uint64_t expected_generation, const Path& path) const {
    if (generation != expected_generation) {
      throw Error(ErrorCode::kUnavailable, "cannot access {}: the disk has crashed", path.string());
    }
  }

  void invalidate_handles() {
    ++generation;
    locked_inodes.clear();
    lock_released.notify_all();
  }

  // Returns 0 if the path is missing.
  [[nodiscard]] InodeNumber find_inode(const Path& path) const {
    InodeNumber number = kRootInode;
    for (const Path& name : path.lexically_normal().relative_path()) {
      if (name.empty()) continue;
      const Entries& entries = contents.inodes.at(number).entries;
      const auto entry = entries.find(name.string());
      if (entry == entries.end()) return 0;
      number = entry->second;
    }
    return number;
  }

  [[nodiscard]] InodeNumber require_inode(const Path& path) const {
    const InodeNumber number = find_inode(path);
    if (number == 0) throw Error(ErrorCode::kNotFound, "cannot open {}: No such file or directory", path.string());
    return number;
  }

  Inode& get_inode(const Path& path) { return contents.inodes.at(require_inode(path)); }

  void change_entries(const Path& directory, const EntryChange& change) {
    Inode& inode = get_inode(directory);
    apply_change(inode.entries, change);
    inode.unsynced_changes.push_back(change);
  }

  InodeNumber create_inode(const Path& path, bool is_directory) {
    if (const InodeNumber existing = find_inode(path)) return existing;
    const InodeNumber number = contents.next_inode++;
    change_entries(path.parent_path(), {.added_name = path.filename().string(), .inode = number});
    contents.inodes[number] = {.is_directory = is_directory, .change_time = ++contents.clock};
    return number;
  }

  [[nodiscard]] std::uint64_t compute_tree_size(InodeNumber number) const {
    const Inode& inode = contents.inodes.at(number);
    std::uint64_t size_bytes = inode.bytes.size();
    for (const InodeNumber child : std::views::values(inode.entries)) size_bytes += compute_tree_size(child);
    return size_bytes;
  }

  void check_capacity(std::uint64_t added_size_bytes, const Path& path) const {
    if (capacity_bytes != std::numeric_limits<std::uint64_t>::max() &&
        compute_tree_size(kRootInode) + added_size_bytes > capacity_bytes) {
      throw Error(ErrorCode::kResourceExhausted, "cannot write {}: No space left on device", path.string());
    }
  }
};

class MemoryFileSystem::MemoryFile final : public File {
 public:
  // The caller holds disk->mutex.
  MemoryFile(std::shared_ptr<Disk> disk, InodeNumber number, Path path)
      : disk_(std::move(disk)), generation_(disk_->generation), number_(number), path_(std::move(path)) {}

  FileStatus get_status() override {
    const std::scoped_lock lock(disk_->mutex);
    const Inode& inode = get_inode();
    return {.size_bytes = inode.bytes.size(), .inode = number_, .change_time_ns = inode.change_time};
  }

  void read_at(std::uint64_t offset, std::span<char> output) override {
    const std::scoped_lock lock(disk_->mutex);
    if (get_inode().is_unreadable) throw Error(ErrorCode::kUnavailable, "cannot read {}: I/O error", path_.string());
    const std::string& bytes = get_inode().bytes;
    if (offset + output.size() > bytes.size()) {
      throw Error(ErrorCode::kDataLoss, "cannot read {}: the file is truncated, size_bytes={}, expected at least {}",
                  path_.string(), bytes.size(), offset + output.size());
    }
    disk_->read_size_bytes += bytes.copy(output.data(), output.size(), offset);
  }

  void read_ranges(std::span<const FileRange> ranges) override {
    for (const FileRange& range : ranges) read_at(range.offset, range.output);
  }

  std::unique_ptr<MappedRegion> map_contents() override {
    std::unique_ptr<MappedRegion> region = allocate_anonymous_region(get_status().size_bytes);
    read_at(0, region->get_bytes());
    return region;
  }

  void write_at(std::uint64_t offset, std::string_view bytes) override {
    const auto lock = disk_->begin_mutation(FileOperation::kWrite, path_);
    Inode& inode = get_inode();
    if (offset + bytes.size() > inode.bytes.size()) {
      disk_->check_capacity(offset + bytes.size() - inode.bytes.size(), path_);
      inode.bytes.resize(offset + bytes.size());
    }
    inode.bytes.replace(offset, bytes.size(), bytes);
    inode.change_time = ++disk_->contents.clock;
  }

  void sync_contents() override {
    const auto lock = disk_->begin_mutation(FileOperation::kSyncFile, path_);
    Inode& inode = get_inode();
    inode.durable_bytes = inode.bytes;
  }

 private:
  Inode& get_inode() {
    disk_->check_generation(generation_, path_);
    return disk_->contents.inodes.at(number_);
  }

  std::shared_ptr<Disk> disk_;
  std::uint64_t generation_;
  InodeNumber number_;
  Path path_;
};

class MemoryFileSystem::MemoryLock final : public FileLock {
 public:
  // The caller holds disk->mutex.
  MemoryLock(std::shared_ptr<Disk> disk, InodeNumber number)
      : disk_(std::move(disk)), generation_(disk_->generation), number_(number) {
    disk_->locked_inodes.insert(number_);
  }
  MemoryLock(const MemoryLock&) = delete;
  MemoryLock& operator=(const MemoryLock&) = delete;
  ~MemoryLock() override {
    const std::scoped_lock lock(disk_->mutex);
    if (disk_->generation == generation_) disk_->locked_inodes.erase(number_);
    disk_->lock_released.notify_all();
  }

 private:
  std::shared_ptr<Disk> disk_;
  std::uint64_t generation_;
  InodeNumber number_;
};

MemoryFileSystem::MemoryFileSystem() : disk_(std::make_shared<Disk>()) {}

MemoryFileSystem::MemoryFileSystem(const MemoryFileSystem& source) : MemoryFileSystem() { *this = source; }

MemoryFileSystem& MemoryFileSystem::operator=(const MemoryFileSystem& source) {
  if (this == &source) return *this;
  const std::scoped_lock lock(disk_->mutex, source.disk_->mutex);
  disk_->contents = source.disk_->contents;
  disk_->invalidate_handles();
  return *this;
}

MemoryFileSystem::~MemoryFileSystem() = default;

void MemoryFileSystem::set_fault_hook(FaultHook hook) {
  const std::scoped_lock lock(disk_->mutex);
  disk_->hook = std::move(hook);
}

void MemoryFileSystem::set_capacity(std::uint64_t capacity_bytes) {
  const std::scoped_lock lock(disk_->mutex);
  disk_->capacity_bytes = capacity_bytes;
}

std::uint64_t MemoryFileSystem::get_read_size_bytes() const {
  const std::scoped_lock lock(disk_->mutex);
  return disk_->read_size_bytes;
}

void MemoryFileSystem::simulate_crash(double survival_probability, std::uint64_t seed) {
  const std::scoped_lock lock(disk_->mutex);
  RandomStream random{seed};
  std::map<InodeNumber, Inode> reachable_inodes;
  for (std::vector<InodeNumber> pending{kRootInode}; !pending.empty();) {
    auto node = disk_->contents.inodes.extract(pending.back());
    pending.pop_back();
    if (node.empty()) continue;  // A file can have two names after a crash.
    discard_unsynced_changes(node.mapped(), survival_probability, random);
    pending.append_range(std::views::values(node.mapped().entries));
    reachable_inodes.insert(std::move(node));
  }
  disk_->contents.inodes = std::move(reachable_inodes);
  disk_->invalidate_handles();
}

void MemoryFileSystem::resize_file(const Path& path, std::uint64_t size_bytes) {
  const std::scoped_lock lock(disk_->mutex);
  Inode& inode = disk_->get_inode(path);
  inode.bytes.resize(size_bytes);
  inode.durable_bytes = inode.bytes;
  inode.change_time = ++disk_->contents.clock;
}

void MemoryFileSystem::make_unreadable(const Path& path) {
  const std::scoped_lock lock(disk_->mutex);
  disk_->get_inode(path).is_unreadable = true;
}

std::unique_ptr<File> MemoryFileSystem::open_file(const Path& path) {
  const std::scoped_lock lock(disk_->mutex);
  return std::make_unique<MemoryFile>(disk_, disk_->require_inode(path), path);
}

std::unique_ptr<File> MemoryFileSystem::create_file(const Path& path) {
  const auto lock = disk_->begin_mutation(FileOperation::kCreate, path);
  return std::make_unique<MemoryFile>(disk_, disk_->create_inode(path, false), path);
}

void MemoryFileSystem::rename_file(const Path& source, const Path& target) {
  const auto lock = disk_->begin_mutation(FileOperation::kRename, source);
  disk_->change_entries(source.parent_path(), {.removed_name = source.filename().string(),
                                               .added_name = target.filename().string(),
                                               .inode = disk_->require_inode(source)});
}

void MemoryFileSystem::remove_file(const Path& path) {
  const auto lock = disk_->begin_mutation(FileOperation::kRemove, path);
  if (disk_->find_inode(path) != 0) {
    disk_->change_entries(path.parent_path(), {.removed_name = path.filename().string()});
  }
}

Path MemoryFileSystem::resolve_path(const Path& path) {
  const std::scoped_lock lock(disk_->mutex);
  std::ignore = disk_->require_inode(path);
  return path.lexically_normal();
}

bool MemoryFileSystem::has_directory(const Path& path) {
  const std::scoped_lock lock(disk_->mutex);
  return disk_->find_inode(path) != 0 && disk_->get_inode(path).is_directory;
}

void MemoryFileSystem::create_directory(const Path& path) {
  const auto lock = disk_->begin_mutation(FileOperation::kCreate, path);
  disk_->create_inode(path, true);
}

std::vector<std::string> MemoryFileSystem::list_directory(const Path& path) {
  const std::scoped_lock lock(disk_->mutex);
  return std::ranges::to<std::vector>(std::views::keys(disk_->get_inode(path).entries));
}

void MemoryFileSystem::sync_directory(const Path& path) {
  const auto lock = disk_->begin_mutation(FileOperation::kSyncDirectory, path);
  Inode& inode = disk_->get_inode(path);
  inode.durable_entries = inode.entries;
  inode.unsynced_changes.clear();
}

std::uint64_t MemoryFileSystem::get_free_size_bytes(const Path& path) {
  const std::scoped_lock lock(disk_->mutex);
  std::ignore = disk_->require_inode(path);
  return disk_->capacity_bytes - std::min(disk_->capacity_bytes, disk_->compute_tree_size(kRootInode));
}

std::unique_ptr<FileLock> MemoryFileSystem::lock_path(const Path& path, bool should_wait) {
  std::unique_lock lock(disk_->mutex);
  while (disk_->locked_inodes.contains(disk_->require_inode(path))) {
    if (!should_wait) return nullptr;
    disk_->lock_released.wait(lock);
  }
  return std::make_unique<MemoryLock>(disk_, disk_->require_inode(path));
}

std::unique_ptr<MappedRegion> MemoryFileSystem::map_temporary_file(const Path& directory, std::size_t size_bytes) {
  const auto lock = disk_->begin_mutation(FileOperation::kCreate, directory);
  disk_->check_capacity(size_bytes, directory);
  return allocate_anonymous_region(size_bytes);
}

}  // namespace coreset
