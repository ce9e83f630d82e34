#include "job_store/sqlite_connection.h"

#include "base/error.h"

namespace coreset {
namespace {

// Writers of this process queue on a mutex, so only another program, such as a backup, causes this wait.
constexpr int kBusyTimeoutMs = 5000;

ErrorCode translate_status(int status) {
  switch (status) {
    case SQLITE_FULL:
      return ErrorCode::kResourceExhausted;
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
      return ErrorCode::kDataLoss;
    case SQLITE_ERROR:
    case SQLITE_CONSTRAINT:
    case SQLITE_MISMATCH:
    case SQLITE_MISUSE:
    case SQLITE_RANGE:
    case SQLITE_TOOBIG:
      return ErrorCode::kInternal;
    default:
      return ErrorCode::kUnavailable;
  }
}

// SQLite binds a null pointer as NULL, which an empty view may hold.
const char* get_data(std::string_view value) { return value.empty() ? "" : value.data(); }

int bind_parameter(sqlite3_stmt* statement, int index, const SqlParameter& parameter) {
  if (const auto* integer = std::get_if<std::int64_t>(&parameter)) {
    return sqlite3_bind_int64(statement, index, *integer);
  }
  if (const auto* text = std::get_if<std::string_view>(&parameter)) {
    return sqlite3_bind_text64(statement, index, get_data(*text), text->size(), SQLITE_STATIC, SQLITE_UTF8);
  }
  const std::string_view bytes = std::get<SqlBytes>(parameter).bytes;
  return sqlite3_bind_blob64(statement, index, get_data(bytes), bytes.size(), SQLITE_STATIC);
}

SqlRow read_row(sqlite3_stmt* statement) {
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

}  // namespace

SqliteConnection::SqliteConnection(const std::filesystem::path& path, const std::string& vfs_name)
    : path_(path.string()) {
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
                            "PRAGMA page_size=65536; PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL;"
                            "PRAGMA secure_delete=ON",
                            nullptr, nullptr, nullptr));
}

std::vector<SqlRow> SqliteConnection::execute(const std::string& text, const SqlParameters& parameters) {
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

void SqliteConnection::run_transaction(const std::string& begin_statement,
                                       const std::function<void(Transaction&)>& body) {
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

void SqliteConnection::check_status(int status) const {
  if (status == SQLITE_OK) return;
  throw Error(translate_status(status), "cannot use job store (path={}): {}", path_, sqlite3_errmsg(handle_.get()));
}

}  // namespace coreset
