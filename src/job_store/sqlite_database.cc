#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/guarded.h"
#include "job_store/connection_pool.h"
#include "job_store/space_reserve.h"
#include "job_store/sqlite_connection.h"

namespace coreset {
namespace {

using Clock = std::chrono::steady_clock;

// Enough for the log of a few transactions that end or delete jobs.
constexpr std::int64_t kReserveSizeBytes = 16 << 20;
// Copying the log to the database file doubles the disk's work, so it waits for a pause in the bulk writes, unless the
// log has reached its maximum size.
constexpr std::chrono::milliseconds kCheckpointDelay{250};
constexpr std::int64_t kMinLogSizeBytes = 4 << 20;
constexpr std::int64_t kMaxLogSizeBytes = 1 << 30;
// With less, the disk counts as full. Emptying an ordinary log must not change that.
constexpr std::int64_t kMinFreeSizeBytes = 2 * kMinLogSizeBytes;

// A missing file counts as empty.
std::int64_t get_file_size(const std::string& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? status.st_size : 0;
}

// Returns nothing for a missing file. File systems reuse inodes, so it is empty without a birth time.
std::optional<std::string> identify_file(const std::string& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return std::nullopt;
  if ((status.stx_mask & STATX_BTIME) == 0) return "";
  return fmt::format("inode={}, birth_time={}.{:09}", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

std::filesystem::path find_mount_point(std::filesystem::path path) {
  for (struct statx status{}; path.has_relative_path(); path = path.parent_path()) {
    if (statx(AT_FDCWD, path.c_str(), 0, 0, &status) == 0 && (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0)
      break;
  }
  return path;
}

class SqliteDatabase final : public Database {
 public:
  SqliteDatabase(const std::filesystem::path& path, std::string vfs_name)
      : path_(std::filesystem::weakly_canonical(path)), vfs_name_(std::move(vfs_name)), reserve_(path_ + ".reserve") {
    // A separate file, because closing any descriptor of the database would drop SQLite's own POSIX locks.
    const std::string lock_path = path_ + ".lock";
    lock_file_ = FileDescriptor(open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!lock_file_.is_open()) {
      throw Error(ErrorCode::kUnavailable, "cannot open job store lock (path={}): {}", lock_path, describe_errno());
    }
    // Results can hold exact rows, so a new file is private; SQLite gives its log the same mode. If this fails, the
    // file exists already or SQLite reports the cause.
    mknod(path_.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0);
    checkpoint_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_checkpoints(stop_token); });
  }

  // BEGIN IMMEDIATE locks the whole database, so no finer lock is needed.
  [[nodiscard]] SqlDialect get_dialect() const override {
    return {.unix_time_ms = "CAST(unixepoch('subsec') * 1000 AS INTEGER)"};
  }

  ProcessLock try_lock_process() override {
    return flock(lock_file_.get(), LOCK_EX | LOCK_NB) == 0 ? ProcessLock::kAcquired : ProcessLock::kHeldByOther;
  }

  void run_transaction(Access access, const std::function<void(Transaction&)>& body) override {
    if (!is_write(access)) {
      (access == Access::kRead ? readers_ : bulk_readers_)
          .use_connection([&] { return connect(); },
                          [&](SqliteConnection& reader) { reader.run_transaction("BEGIN", body); });
      return;
    }
    try {
      run_write(access, body);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kResourceExhausted) throw;
      run_checkpoint(access < Access::kReservedWrite ? kReserveSizeBytes : 0);
      run_write(access, body);
    }
  }

  std::string describe_server() override {
    const std::optional<std::string> identity = identify_file(path_);
    if (identity && identity == *writer_file_.lock())
      return fmt::format("{}, mount_point={}", *identity, find_mount_point(path_).string());
    throw Error(ErrorCode::kUnavailable,
                "the job store (path={}) was removed or replaced while in use; restart the coordinator", path_);
  }

  void reserve_space() override {
    const auto lock = lock_writer();
    reserve_.grow_to(kReserveSizeBytes);
    reserve_.check_free_space(kMinFreeSizeBytes);
  }

  // A full disk empties the log, and the reserve holds the space of the log's new pages.
  std::optional<std::uint64_t> get_free_bytes() override {
    std::error_code error;
    const std::uint64_t size_bytes = std::filesystem::space(path_, error).available;
    return error ? std::nullopt : std::optional(size_bytes + get_log_size());
  }

  // DROP TABLE would read the tables' pages in order to free them. VACUUM copies only the other tables.
  void discard_tables(const std::vector<std::string>& names) override {
    const auto lock = lock_writer();
    const std::unique_ptr<SqliteConnection> connection = connect();
    connection->execute("PRAGMA writable_schema=ON");
    for (const std::string& name : names) connection->execute("DELETE FROM sqlite_schema WHERE tbl_name = $1", {name});
    connection->execute("PRAGMA writable_schema=RESET");
    try {
      connection->execute("VACUUM");
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kDataLoss) throw;
      spdlog::warn("the pages of the discarded tables stay allocated, since another table is damaged: {}",
                   error.what());
    }
  }

  void truncate_log() override {
    if (run_checkpoint(kReserveSizeBytes)) return;
    throw Error(ErrorCode::kUnavailable, "cannot truncate the job store's log (path={}): it has a reader", path_);
  }

 private:
  [[nodiscard]] std::unique_ptr<SqliteConnection> connect() const {
    return std::make_unique<SqliteConnection>(path_, vfs_name_);
  }

  // The waiting thread holds next_writer_mutex_, so a loop of transactions cannot starve it.
  [[nodiscard]] std::unique_lock<std::mutex> lock_writer() {
    const std::scoped_lock lock(next_writer_mutex_);
    return std::unique_lock(writer_mutex_);
  }

  // With auto_vacuum, deleted pages are overwritten or cut from the file. Enabling it rewrites the file, once.
  [[nodiscard]] std::unique_ptr<SqliteConnection> connect_writer() const {
    std::unique_ptr<SqliteConnection> writer = connect();
    if (writer->execute("PRAGMA auto_vacuum").at(0).get_integer(0) != 1) {
      writer->execute("PRAGMA auto_vacuum=FULL");
      writer->execute("VACUUM");
    }
    writer->execute("PRAGMA cache_size=-8192");
    writer->execute("PRAGMA wal_autocheckpoint=0");
    return writer;
  }

  void run_write(Access access, const std::function<void(Transaction&)>& body) {
    std::unique_lock bulk_lock(bulk_writer_mutex_, std::defer_lock);
    if (access == Access::kBulkWrite) bulk_lock.lock();
    const auto lock = lock_writer();
    if (!writer_) {
      writer_ = connect_writer();
      *writer_file_.lock() = identify_file(path_);
    }
    writer_->run_transaction("BEGIN IMMEDIATE", [&](Transaction& transaction) {
      body(transaction);
      if (access >= Access::kReservedWrite) return;
      // The reserve also covers the pages that are only in the log, so that a checkpoint always fits.
      const std::int64_t size_bytes = transaction.execute("PRAGMA page_count").at(0).get_integer(0) *
                                      transaction.execute("PRAGMA page_size").at(0).get_integer(0);
      reserve_.grow_to(kReserveSizeBytes + std::max<std::int64_t>(size_bytes - get_file_size(path_), 0));
      reserve_.check_free_space(kMinFreeSizeBytes);
    });
    if (access == Access::kBulkWrite) bulk_write_time_ = Clock::now();
    if (get_log_size() >= kMinLogSizeBytes) log_grown_.notify_one();
  }

  [[nodiscard]] std::int64_t get_log_size() const { return get_file_size(path_ + "-wal"); }

  // Frees the reserve above `reserve_size_bytes`, and empties the log. Returns false if a reader prevents that.
  bool run_checkpoint(std::int64_t reserve_size_bytes) {
    const std::scoped_lock checkpoint_lock(checkpoint_mutex_);
    const std::unique_ptr<SqliteConnection> connection = connect();
    connection->execute("PRAGMA busy_timeout=50");
    auto lock = lock_writer();
    reserve_.shrink_to(reserve_size_bytes);
    lock.unlock();
    // The row holds a status, the log's page count and the number of pages copied. Writers continue meanwhile.
    const SqlRow counts = connection->execute("PRAGMA wal_checkpoint(PASSIVE)").at(0);
    if (counts.get_integer(2) < counts.get_integer(1)) return false;
    lock = lock_writer();
    reserve_.shrink_to(reserve_size_bytes);
    return connection->execute("PRAGMA wal_checkpoint(TRUNCATE)").at(0).get_integer(0) == 0;
  }

  void run_checkpoints(const std::stop_token& stop_token) {
    std::unique_lock lock(writer_mutex_);
    while (log_grown_.wait(lock, stop_token, [&] { return writer_ && get_log_size() >= kMinLogSizeBytes; })) {
      log_grown_.wait_for(lock, stop_token, kCheckpointDelay, [] { return false; });
      if (stop_token.stop_requested()) return;
      if (Clock::now() - bulk_write_time_ < kCheckpointDelay && get_log_size() < kMaxLogSizeBytes) continue;
      lock.unlock();
      try {
        run_checkpoint(kReserveSizeBytes);
      } catch (const Error& error) {
        spdlog::debug("cannot empty the job store's log: {}", error.what());
      }
      lock.lock();
    }
  }

  std::string path_;
  std::string vfs_name_;
  FileDescriptor lock_file_;  // Declared before the connections, so that it is closed after them.
  // In the order of locking. The second lets a small transaction wait for at most two bulk ones.
  std::mutex checkpoint_mutex_;
  std::mutex bulk_writer_mutex_;
  std::mutex next_writer_mutex_;
  std::mutex writer_mutex_;  // Guards the next three members.
  // Stays open after an error. Reopening would replay the log and expose a commit whose sync has failed.
  std::unique_ptr<SqliteConnection> writer_;
  SpaceReserve reserve_;
  Clock::time_point bulk_write_time_;
  Guarded<std::optional<std::string>> writer_file_;
  ConnectionPool<SqliteConnection> readers_;
  ConnectionPool<SqliteConnection> bulk_readers_;
  std::condition_variable_any log_grown_;
  std::jthread checkpoint_thread_;
};

}  // namespace

std::unique_ptr<Database> open_sqlite_database(const std::filesystem::path& path, std::string vfs_name) {
  return std::make_unique<SqliteDatabase>(path, std::move(vfs_name));
}

}  // namespace coreset
