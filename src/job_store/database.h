#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

namespace coreset {

// Marks a parameter as binary data rather than text.
struct SqlBytes {
  std::string_view bytes;
};

using SqlParameter = std::variant<std::int64_t, std::string_view, SqlBytes>;
using SqlParameters = std::vector<SqlParameter>;

// A result row. A column holds an integer, or text or binary data as a string; NULL is the empty string.
struct SqlRow {
  std::vector<std::variant<std::int64_t, std::string>> columns;

  [[nodiscard]] std::int64_t get_integer(std::size_t index) const { return std::get<std::int64_t>(columns[index]); }
  [[nodiscard]] const std::string& get_string(std::size_t index) const { return std::get<std::string>(columns[index]); }
};

class Transaction {
 public:
  virtual ~Transaction() = default;

  // Runs one statement, whose parameters are written $1, $2 and so on.
  virtual std::vector<SqlRow> execute(const std::string& statement, const SqlParameters& parameters = {}) = 0;

  // Inserts rows of equal length in few statements. `conflict_clause` is empty or starts with ON CONFLICT.
  void insert_rows(std::string_view table, const std::vector<SqlParameters>& rows,
                   std::string_view conflict_clause = "");
};

// The SQL and the limits that differ between back ends.
struct SqlDialect {
  // An expression for the database's clock.
  std::string_view unix_time_ms;
  // A SELECT suffix that excludes every other transaction that locks or writes the row.
  std::string_view exclusive_row_lock;
  // A SELECT suffix that excludes only exclusive_row_lock.
  std::string_view shared_row_lock;
  // A statement that excludes other transactions that run it.
  std::string_view lock_schema;
  // The largest binary value that can be both written and read.
  std::size_t max_value_size_bytes = 0;
};

enum class Access : std::uint8_t { kRead, kWrite };

enum class ProcessLock : std::uint8_t {
  kAcquired,     // No other live process writes to this database.
  kHeldByOther,  // Another live process does.
  kUnsupported,  // Only a lease can tell.
};

// A SQL database that connects on demand and again after a failure. Thread-safe.
class Database {
 public:
  virtual ~Database() = default;

  [[nodiscard]] virtual SqlDialect get_dialect() const = 0;

  // Tries to take a lock that lasts until this object is destroyed or the process ends.
  [[nodiscard]] virtual ProcessLock try_lock_process() = 0;

  // Runs `body` in a transaction, which is durable when this returns and is rolled back if `body` throws. A kRead
  // transaction never waits for a writer.
  //
  // Throws kResourceExhausted if the disk is full, kDataLoss if the database is damaged, and otherwise kUnavailable.
  // A transaction whose commit failed may still have committed.
  virtual void run_transaction(Access access, const std::function<void(Transaction&)>& body) = 0;
};

// Creates the file on first use. `vfs_name` selects a registered SQLite VFS; empty is the default.
std::unique_ptr<Database> open_sqlite_database(std::filesystem::path path, std::string vfs_name = {});

// `connection_string` is a libpq URL or keyword list. Needs PostgreSQL 17 or later.
std::unique_ptr<Database> open_postgresql_database(std::string connection_string);

}  // namespace coreset
