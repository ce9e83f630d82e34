#include "relay/slice_store.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <ranges>

#include "base/buffer.h"
#include "base/bytes.h"
#include "base/partition_digest.h"

namespace coreset {
namespace {

constexpr std::string_view kRetentionName = "retention";
// Seeds the retention's checksum, so that one of another format reads as damaged.
constexpr std::uint64_t kFormatVersion = 1;

// A published file's name holds all of these fields, so a change of owner is one rename.
struct FileName {
  std::string key_digest;  // Hexadecimal.
  std::uint64_t job_checksum = 0;
  std::uint64_t pin_index = 0;
  // Ascending in the order of use.
  std::uint64_t use_number = 0;

  [[nodiscard]] std::string format_name() const {
    return fmt::format("{}-{:016x}-{:x}-{:x}", key_digest, job_checksum, pin_index, use_number);
  }
  [[nodiscard]] std::string format_temporary_name() const { return format_name() + ".tmp"; }
};

std::optional<FileName> parse_file_name(const std::string& text) {
  std::vector<std::string> fields;
  boost::algorithm::split(fields, text, [](char character) { return character == '-'; });
  if (fields.size() != 4) return std::nullopt;
  const auto parse_number = [](const std::string& field) {
    std::uint64_t number = 0;
    std::from_chars(field.data(), field.data() + field.size(), number, 16);
    return number;
  };
  const FileName name{fields[0], parse_number(fields[1]), parse_number(fields[2]), parse_number(fields[3])};
  return name.format_name() == text ? std::optional(name) : std::nullopt;
}

FileName make_file_name(const SliceOwner& owner, std::string_view key) {
  const std::string digest = compute_digest(key);
  return {.key_digest = fmt::format("{:02x}", fmt::join(std::as_bytes(std::span(digest)), "")),
          .job_checksum = compute_checksum(owner.job_id),
          .pin_index = owner.pin_index};
}

// Returns an empty retention if `bytes` are damaged.
proto::CacheRetention parse_retention(std::string_view bytes) {
  proto::CacheRetention retention;
  ByteReader reader(bytes, "the slice store's retention");
  const auto checksum = reader.read_value<std::uint64_t>();
  const std::string_view payload = reader.read_bytes(reader.get_remaining_size());
  if (compute_checksum(payload, kFormatVersion) != checksum || !retention.ParseFromString(payload)) return {};
  return retention;
}

// Logs an error of `operation`, and returns whether there was none.
bool try_disk_operation(const std::function<void()>& operation) {
  try {
    operation();
    return true;
  } catch (const Error& error) {
    spdlog::warn("the slice store continues after a disk error: {}", error.what());
    return false;
  }
}

class MappedFile final : public SliceFile {
 public:
  explicit MappedFile(File& file) : region_(file.map_contents()) {}

  [[nodiscard]] std::string_view get_bytes() const override { return view_bytes(region_->get_bytes()); }

 private:
  std::unique_ptr<MappedRegion> region_;
};

// Counts its size in `total_size_bytes`.
class MemoryFile final : public SliceFile {
 public:
  MemoryFile(std::shared_ptr<std::atomic<std::uint64_t>> total_size_bytes, std::uint64_t max_total_size_bytes)
      : total_size_bytes_(std::move(total_size_bytes)), max_total_size_bytes_(max_total_size_bytes) {}
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;
  ~MemoryFile() override { *total_size_bytes_ -= bytes_.size(); }

  [[nodiscard]] std::string_view get_bytes() const override { return view_bytes(bytes_); }

  // Returns the added bytes, which are uninitialized.
  std::span<char> grow_by(std::size_t size_bytes) {
    if (*total_size_bytes_ + size_bytes > max_total_size_bytes_) {
      throw Error(
          ErrorCode::kResourceExhausted,
          "the relay cannot write its reservoir to its directory, and the rows exceed spare_memory_bytes={}; free "
          "or repair that disk, or raise relay_memory_mib",
          max_total_size_bytes_);
    }
    bytes_.resize(bytes_.size() + size_bytes);
    *total_size_bytes_ += size_bytes;
    return std::span(bytes_).last(size_bytes);
  }

 private:
  std::shared_ptr<std::atomic<std::uint64_t>> total_size_bytes_;
  std::uint64_t max_total_size_bytes_;
  Buffer<char> bytes_;
};

}  // namespace

// The methods require `mutex`.
struct SliceStore::State {
  struct Entry {
    FileName name;
    FileStatus status;
    // Null until the first use. It stays between jobs, which saves its page faults, while `status` is the file's.
    std::shared_ptr<const MappedFile> mapping;
  };

  [[nodiscard]] bool is_listed(const FileName& name) const {
    return name.pin_index != 0 && std::ranges::contains(retention.job_checksums(), name.job_checksum);
  }
  [[nodiscard]] bool is_retained(const FileName& name) const {
    return name.pin_index > retention.catalog_index() || is_listed(name);
  }

  // An operator may remove the directory at any time.
  void restore_directory() const {
    if (!file_system->has_directory(directory)) create_durable_directory(*file_system, directory);
  }

  void load_files() {
    restore_directory();
    for (const std::string& text : file_system->list_directory(directory)) {
      try_disk_operation([&] {
        if (text == kRetentionName) {
          retention = parse_retention(read_whole_file(*file_system, directory / text));
        } else if (const std::optional<FileName> name = parse_file_name(text)) {
          last_use_number = std::max(last_use_number, name->use_number);
          entries[name->key_digest] = {*name, file_system->open_file(directory / text)->get_status(), {}};
        }
      });
    }
    remove_excluded_files();
  }

  // Goes by the directory, and so also removes what a crash or a failed removal has left. Entries that the store has
  // not named, such as `lost+found`, stay.
  void remove_excluded_files() {
    std::erase_if(entries, [&](const auto& entry) { return !is_retained(entry.second.name); });
    std::erase_if(unfinished_files, [&](const auto& entry) { return !is_retained(entry.second); });
    evict_files(0);
    for (const std::string& text : file_system->list_directory(directory)) {
      const std::optional<FileName> name = parse_file_name(std::filesystem::path(text).stem());
      if (!name) continue;
      const auto entry = entries.find(name->key_digest);
      const bool is_published = entry != entries.end() && entry->second.name.format_name() == text;
      if (!is_published && !unfinished_files.contains(text)) file_system->remove_file(directory / text);
    }
  }

  // Requires only retention_mutex.
  void store_retention() const {
    const std::string payload = retention.SerializeAsString();
    std::string bytes;
    append_value(bytes, compute_checksum(payload, kFormatVersion));
    bytes += payload;
    const std::filesystem::path path = directory / fmt::format("{}.tmp", kRetentionName);
    file_system->remove_file(path);
    const std::unique_ptr<File> file = file_system->create_file(path);
    file->write_at(0, bytes);
    file->sync_contents();
    file_system->rename_file(path, directory / kRetentionName);
  }

  void remove_entry(const std::string& key_digest) {
    const auto node = entries.extract(key_digest);
    if (node) try_disk_operation([&] { file_system->remove_file(directory / node.mapped().name.format_name()); });
  }

  // Renames the file with the key of `name` to that.
  std::shared_ptr<const SliceFile> open_file(FileName name) {
    const auto found = entries.find(name.key_digest);
    if (found == entries.end() || !is_retained(name)) return nullptr;
    Entry& entry = found->second;
    name.use_number = ++last_use_number;
    const bool is_readable = try_disk_operation([&] {
      const std::filesystem::path path = directory / entry.name.format_name();
      const std::unique_ptr<File> file = file_system->open_file(path);
      if (!entry.mapping || file->get_status() != entry.status) entry.mapping = std::make_shared<MappedFile>(*file);
      // On a read-only disk, the file keeps its owner.
      try_disk_operation([&] {
        file_system->rename_file(path, directory / name.format_name());
        entry.name = name;
      });
      entry.status = file->get_status();
    });
    if (is_readable) return entry.mapping;
    remove_entry(name.key_digest);
    return nullptr;
  }

  // Removes unused files until the store is within its size and the disk has room for `size_bytes`. Returns whether it
  // has.
  bool evict_files(std::uint64_t size_bytes) {
    std::uint64_t total_size_bytes = 0;
    std::map<std::uint64_t, std::string> unused_digests;
    for (const auto& [key_digest, entry] : entries) {
      total_size_bytes += entry.status.size_bytes;
      if (entry.mapping.use_count() <= 1) unused_digests[entry.name.use_number] = key_digest;
    }
    for (const std::string& key_digest : unused_digests | std::views::values) {
      if (total_size_bytes <= options.max_size_bytes && has_free_space(size_bytes)) return true;
      total_size_bytes -= entries.at(key_digest).status.size_bytes;
      remove_entry(key_digest);
    }
    return has_free_space(size_bytes);
  }

  // Needs no lock.
  [[nodiscard]] bool has_free_space(std::uint64_t size_bytes) const {
    return file_system->get_free_size_bytes(directory) >= options.min_free_bytes + size_bytes;
  }

  // Needs no lock.
  [[nodiscard]] std::uint64_t get_spare_memory_bytes(const SliceOwner& owner) const {
    return options.max_memory_bytes - std::min(options.max_memory_bytes, owner.memory_bytes);
  }

  FileSystem* const file_system = nullptr;
  const std::filesystem::path directory;
  const SliceStoreOptions options;
  const std::shared_ptr<std::atomic<std::uint64_t>> memory_size_bytes = std::make_shared<std::atomic<std::uint64_t>>();
  // Held during a change of `retention`, and taken before `mutex`. A slow sync thus delays no job.
  std::mutex retention_mutex;
  std::mutex mutex;
  proto::CacheRetention retention;
  // By key_digest.
  std::map<std::string, Entry> entries;
  // The files that a commit may publish, by temporary name.
  std::map<std::string, FileName> unfinished_files;
  std::uint64_t last_use_number = 0;
};

class SliceStore::Sink final : public SliceSink {
 public:
  Sink(std::shared_ptr<State> state, FileName name, std::uint64_t max_memory_bytes)
      : state_(std::move(state)), name_(std::move(name)), max_memory_bytes_(max_memory_bytes) {
    if (state_->file_system == nullptr || !try_disk_operation([&] { create_temporary_file(); })) move_to_memory();
  }
  Sink(const Sink&) = delete;
  Sink& operator=(const Sink&) = delete;
  ~Sink() override { remove_temporary_file(); }

  void append_bytes(std::string_view bytes) override {
    if (!try_write_bytes(bytes)) std::ranges::copy(bytes, memory_file_->grow_by(bytes.size()).begin());
    size_bytes_ += bytes.size();
  }

  std::shared_ptr<const SliceFile> commit_file() override {
    std::shared_ptr<const MappedFile> mapping;
    if (file_ && !try_disk_operation([&] { mapping = std::make_shared<MappedFile>(*file_); })) {
      move_to_memory();
    }
    if (!mapping) return std::move(memory_file_);
    try_disk_operation([&] { publish_file(mapping); });
    return mapping;
  }

 private:
  void create_temporary_file() {
    std::unique_lock lock(state_->mutex);
    name_.use_number = ++state_->last_use_number;
    const std::filesystem::path path = state_->directory / name_.format_temporary_name();
    state_->restore_directory();
    state_->file_system->remove_file(path);
    file_ = state_->file_system->create_file(path);
    if (state_->is_retained(name_)) {
      state_->unfinished_files[path.filename()] = name_;
      return;
    }
    state_->file_system->remove_file(path);
    lock.unlock();
    // The rows may be purged already, and a power loss could otherwise restore the file's name along with them.
    state_->file_system->sync_directory(state_->directory);
  }

  void remove_temporary_file() {
    const std::scoped_lock lock(state_->mutex);
    if (state_->unfinished_files.erase(name_.format_temporary_name()) == 0) return;
    try_disk_operation([&] { state_->file_system->remove_file(state_->directory / name_.format_temporary_name()); });
  }

  // Returns false if the file is in memory, without `bytes`.
  bool try_write_bytes(std::string_view bytes) {
    if (memory_file_) return false;
    const bool is_written = try_disk_operation([&] {
      if (!state_->has_free_space(bytes.size())) {
        const std::scoped_lock lock(state_->mutex);
        if (!state_->evict_files(bytes.size())) {
          throw Error(ErrorCode::kResourceExhausted, "directory={} has less than min_free_bytes={}",
                      state_->directory.string(), state_->options.min_free_bytes);
        }
      }
      file_->write_at(size_bytes_, bytes);
    });
    if (!is_written) move_to_memory();
    return is_written;
  }

  void move_to_memory() {
    memory_file_ = std::make_shared<MemoryFile>(state_->memory_size_bytes, max_memory_bytes_);
    const std::span<char> bytes = memory_file_->grow_by(size_bytes_);
    if (!bytes.empty() && !try_disk_operation([&] { file_->read_at(0, bytes); })) {
      throw Error(ErrorCode::kUnavailable, "the relay cannot read back size_bytes={} that it wrote to directory={}",
                  size_bytes_, state_->directory.string());
    }
    file_.reset();
    remove_temporary_file();
  }

  void publish_file(const std::shared_ptr<const MappedFile>& mapping) {
    const std::scoped_lock lock(state_->mutex);
    const std::string temporary_name = name_.format_temporary_name();
    if (!state_->unfinished_files.contains(temporary_name)) return;
    state_->remove_entry(name_.key_digest);
    state_->file_system->rename_file(state_->directory / temporary_name, state_->directory / name_.format_name());
    state_->unfinished_files.erase(temporary_name);
    state_->entries[name_.key_digest] = {name_, file_->get_status(), mapping};
    state_->evict_files(0);
  }

  std::shared_ptr<State> state_;
  FileName name_;
  std::uint64_t max_memory_bytes_;
  std::uint64_t size_bytes_ = 0;
  // Exactly one is set until the commit.
  std::unique_ptr<File> file_;
  std::shared_ptr<MemoryFile> memory_file_;
};

SliceStore::SliceStore() : state_(std::make_shared<State>()) {}

SliceStore::SliceStore(FileSystem& file_system, const std::filesystem::path& directory,
                       const SliceStoreOptions& options)
    : state_(std::make_shared<State>(&file_system, directory, options)) {
  try_disk_operation([&] { state_->load_files(); });
}

std::shared_ptr<const SliceFile> SliceStore::open_file(const SliceOwner& owner, std::string_view key) {
  const FileName name = make_file_name(owner, key);
  const std::scoped_lock lock(state_->mutex);
  return state_->open_file(name);
}

std::shared_ptr<const SliceFile> SliceStore::read_file(std::string_view key) {
  const std::string key_digest = make_file_name({}, key).key_digest;
  const std::scoped_lock lock(state_->mutex);
  const auto found = state_->entries.find(key_digest);
  return found == state_->entries.end() ? nullptr : state_->open_file(found->second.name);
}

std::unique_ptr<SliceSink> SliceStore::create_file(const SliceOwner& owner, std::string_view key) {
  return std::make_unique<Sink>(state_, make_file_name(owner, key), state_->get_spare_memory_bytes(owner));
}

void SliceStore::try_write_file(const SliceOwner& owner, std::string_view key,
                                const std::function<void(SliceSink&)>& write) {
  try {
    const std::unique_ptr<SliceSink> sink = create_file(owner, key);
    write(*sink);
    sink->commit_file();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kResourceExhausted && error.get_code() != ErrorCode::kUnavailable) throw;
  }
}

void SliceStore::check_space(const SliceOwner& owner, std::uint64_t size_bytes) {
  const std::uint64_t memory_bytes = state_->get_spare_memory_bytes(owner);
  if (size_bytes <= memory_bytes) return;
  std::uint64_t disk_bytes = 0;
  const std::scoped_lock lock(state_->mutex);
  if (state_->file_system != nullptr) {
    try_disk_operation([&] {
      state_->restore_directory();
      disk_bytes = state_->file_system->get_free_size_bytes(state_->directory);
    });
  }
  for (const State::Entry& entry : state_->entries | std::views::values) {
    if (entry.mapping.use_count() <= 1) disk_bytes += entry.status.size_bytes;
  }
  disk_bytes -= std::min(disk_bytes, state_->options.min_free_bytes);
  if (size_bytes <= disk_bytes + memory_bytes) return;
  throw Error(
      ErrorCode::kResourceExhausted,
      "the relay's reservoir needs size_bytes={}, but directory={} has available_bytes={}, and relay_memory_mib "
      "leaves spare_memory_bytes={}; enlarge that disk, raise relay_memory_mib or lower k",
      size_bytes, state_->directory.string(), disk_bytes, memory_bytes);
}

void SliceStore::apply_retention(const proto::CacheRetention& retention) {
  if (state_->file_system == nullptr) return;
  const std::scoped_lock retention_lock(state_->retention_mutex);
  std::unique_lock lock(state_->mutex);
  const auto get_position = [](const proto::CacheRetention& value) {
    return std::pair(value.epoch(), value.catalog_index());
  };
  const bool has_new_epoch = retention.epoch() > state_->retention.epoch();
  if (get_position(retention) >= get_position(state_->retention)) state_->retention = retention;
  // The log may have been reset or cut since, so the pin_index of an earlier epoch's file proves nothing.
  if (has_new_epoch) {
    std::erase_if(state_->entries, [&](const auto& entry) { return !state_->is_listed(entry.second.name); });
    std::erase_if(state_->unfinished_files, [&](const auto& entry) { return !state_->is_listed(entry.second); });
  }
  state_->restore_directory();
  state_->remove_excluded_files();
  lock.unlock();
  // Once the epoch is stored, a restart would retain a file whose removal was lost.
  state_->file_system->sync_directory(state_->directory);
  state_->store_retention();
  state_->file_system->sync_directory(state_->directory);
  state_->file_system->sync_directory(state_->directory.parent_path());
}

}  // namespace coreset
