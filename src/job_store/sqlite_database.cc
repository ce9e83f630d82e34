#include <fcntl.h>
#include <sqlite3.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "job_store/connection_pool.h"
#include "job_store/database.h"

namespace coreset {
namespace {

// Writers of this process queue on a mutex, so only another program, such as a backup, causes this wait.
constexpr int kBusyTimeoutMs = 5000;
// SQLite limits a whole row to 10^9 bytes.
constexpr std::size_t kMaxValueSizeBytes = 999'000'000;

ErrorCode translate_status(int status) {
  switch (status) {
    case SQLITE_FULL:
      return ErrorCode::kResourceExhausted;
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
      return ErrorCode::kDataLoss;
    default:
      return ErrorCode::kUnavailable;
  }
}

class SqliteConnection final : public Transaction {
 public:
  SqliteConnection(const std::filesystem::path& path, const std::string& vfs_name) : path_(path.string()) {
    sqlite3* handle = nullptr;
    const int status = sqlite3_open_v2(path_.c_str(), &handle, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE,
                                       vfs_name.empty() ? nullptr : vfs_name.c_str());
    handle_.reset(handle);
    check_status(status);
    check_status(sqlite3_busy_timeout(handle, kBusyTimeoutMs));
    // The log is as durable as the database file, so closing need not wait for a checkpoint.
    check_status(sqlite3_db_config(handle, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr));
    // In WAL mode, readers do not wait for the writer. Large pages suit blobs of several megabytes.
    check_status(sqlite3_exec(handle,
                              "PRAGMA page_size=16384; PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL;"
                              "PRAGMA secure_delete=OFF",
                              nullptr, nullptr, nullptr));
  }

  std::vector<SqlRow> execute(const std::string& text, const SqlParameters& parameters = {}) override {
    sqlite3_stmt* statement = nullptr;
    check_status(sqlite3_prepare_v2(handle_.get(), text.c_str(), -1, &statement, nullptr));
    const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> owner(statement, sqlite3_finalize);
    for (int number = 1; const SqlParameter& parameter : parameters) {
      const int index = sqlite3_bind_parameter_index(statement, fmt::format("${}", number++).c_str());
      check_status(bind_parameter(statement, index, parameter));
    }
    std::vector<SqlRow> rows;
    int status = SQLITE_OK;
    while ((status = sqlite3_step(statement)) == SQLITE_ROW) rows.push_back(read_row(statement));
    if (status != SQLITE_DONE) check_status(status);
    return rows;
  }

  void run_transaction(const std::string& begin_statement, const std::function<void(Transaction&)>& body) {
    try {
      execute(begin_statement);
      body(*this);
      execute("COMMIT");
    } catch (...) {
      // Fails harmlessly if the error has already ended the transaction.
      sqlite3_exec(handle_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
      throw;
    }
  }

 private:
  // SQLite binds a null pointer as NULL, which an empty view may hold.
  static const char* get_data(std::string_view value) { return value.empty() ? "" : value.data(); }

  static int bind_parameter(sqlite3_stmt* statement, int index, const SqlParameter& parameter) {
    if (const auto* integer = std::get_if<std::int64_t>(&parameter)) {
      return sqlite3_bind_int64(statement, index, *integer);
    }
    if (const auto* text = std::get_if<std::string_view>(&parameter)) {
      return sqlite3_bind_text64(statement, index, get_data(*text), text->size(), SQLITE_STATIC, SQLITE_UTF8);
    }
    const std::string_view bytes = std::get<SqlBytes>(parameter).bytes;
    return sqlite3_bind_blob64(statement, index, get_data(bytes), bytes.size(), SQLITE_STATIC);
  }

  static SqlRow read_row(sqlite3_stmt* statement) {
    SqlRow row;
    for (int column = 0; column < sqlite3_column_count(statement); ++column) {
      if (sqlite3_column_type(statement, column) == SQLITE_INTEGER) {
        row.columns.emplace_back(std::int64_t{sqlite3_column_int64(statement, column)});
      } else {
        const auto* data = static_cast<const char*>(sqlite3_column_blob(statement, column));
        row.columns.emplace_back(std::string(data, data + sqlite3_column_bytes(statement, column)));
      }
    }
    return row;
  }

  void check_status(int status) const {
    if (status == SQLITE_OK) return;
    throw Error(translate_status(status), "cannot use job store (path={}): {}", path_, sqlite3_errmsg(handle_.get()));
  }

  std::string path_;
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> handle_{nullptr, sqlite3_close};
};

class SqliteDatabase final : public Database {
 public:
  SqliteDatabase(std::filesystem::path path, std::string vfs_name)
      : path_(std::move(path)), vfs_name_(std::move(vfs_name)) {
    // A separate file, because closing any descriptor of the database would drop SQLite's own POSIX locks.
    const std::string lock_path = std::filesystem::weakly_canonical(path_).string() + ".lock";
    lock_file_ = FileDescriptor(open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!lock_file_.is_open()) {
      throw Error(ErrorCode::kUnavailable, "cannot open job store lock (path={}): {}", lock_path, describe_errno());
    }
    // Results can hold exact rows, so a new file is private; SQLite gives its log the same mode. If this fails, the
    // file exists already or SQLite reports the cause.
    mknod(path_.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0);
  }

  // BEGIN IMMEDIATE locks the whole database, so no finer lock is needed.
  [[nodiscard]] SqlDialect get_dialect() const override {
    return {.unix_time_ms = "CAST(unixepoch('subsec') * 1000 AS INTEGER)",
            .lock_schema = "SELECT 1",
            .max_value_size_bytes = kMaxValueSizeBytes};
  }

  ProcessLock try_lock_process() override {
    return flock(lock_file_.get(), LOCK_EX | LOCK_NB) == 0 ? ProcessLock::kAcquired : ProcessLock::kHeldByOther;
  }

  void run_transaction(Access access, const std::function<void(Transaction&)>& body) override {
    const auto connect = [&] { return std::make_unique<SqliteConnection>(path_, vfs_name_); };
    if (access == Access::kRead) {
      readers_.use_connection(connect, [&](SqliteConnection& reader) { reader.run_transaction("BEGIN", body); });
      return;
    }
    const std::scoped_lock lock(writer_mutex_);
    if (!writer_) writer_ = connect();
    writer_->run_transaction("BEGIN IMMEDIATE", body);
  }

 private:
  std::filesystem::path path_;
  std::string vfs_name_;
  FileDescriptor lock_file_;  // Declared before the connections, so that it is closed after them.
  std::mutex writer_mutex_;
  // Stays open after an error. Reopening would replay the log and expose a commit whose sync has failed.
  std::unique_ptr<SqliteConnection> writer_;
  ConnectionPool<SqliteConnection> readers_;
};

}  // namespace

std::unique_ptr<Database> open_sqlite_database(std::filesystem::path path, std::string vfs_name) {
  return std::make_unique<SqliteDatabase>(std::move(path), std::move(vfs_name));
}

}  // namespace coreset
