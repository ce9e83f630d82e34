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

  // Both throw kDataLoss if the column has the other type.
  [[nodiscard]] std::int64_t get_integer(std::size_t index) const;
  [[nodiscard]] const std::string& get_string(std::size_t index) const;
};

class Transaction {
 public:
  virtual ~Transaction() = default;

  // Runs one statement, whose parameters are written $1, $2 and so on.
  virtual std::vector<SqlRow> execute(const std::string& statement, const SqlParameters& parameters = {}) = 0;

  // Like execute, but takes no round trip. A later statement or the commit throws its error.
  virtual void execute_deferred(const std::string& statement, const SqlParameters& parameters = {}) {
    execute(statement, parameters);
  }

  // Inserts rows of equal length, deferred. `conflict_clause` is empty or starts with ON CONFLICT.
  void insert_rows(std::string_view table, const std::vector<SqlParameters>& rows,
                   std::string_view conflict_clause = "");
};

// The SQL that differs between back ends. The defaults suit one that runs one writer at a time.
struct SqlDialect {
  // An expression for the database's clock.
  std::string_view unix_time_ms;
  // A SELECT suffix that excludes every other transaction that locks or writes the row.
  std::string_view exclusive_row_lock;
  // A SELECT suffix that excludes only exclusive_row_lock.
  std::string_view shared_row_lock;
  // A statement that excludes other transactions that run it.
  std::string_view lock_schema = "SELECT 1";
  // A statement that aborts every other write transaction on this job store.
  std::string_view abort_writers = "SELECT 1";
  // A query for the names of the job store's tables.
  std::string_view list_tables = "SELECT name FROM sqlite_master WHERE type = 'table'";
  // A statement that permits updates of schema_version, which has no primary key, under logical replication.
  std::string_view permit_version_update = "SELECT 1";
  // True if a deleted row's bytes stay in its table's file until the table is dropped.
  bool retains_deleted_rows = false;
  // True if a commit becomes visible when its wait for a synchronous replica is interrupted.
  bool shows_unreplicated_commits = false;
};

// Each kind has connections of its own where the back end allows, so that a long transfer delays no other kind.
enum class Access : std::uint8_t {
  kRead,
  kBulkRead,
  kWrite,
  kBulkWrite,
  kMigration,
  kReservedWrite,  // Ends or deletes a job, and so may use the space that is reserved for a full disk.
  kLease,          // Likewise, and has small statements and short timeouts.
};

inline bool is_write(Access access) { return access >= Access::kWrite; }

enum class ProcessLock : std::uint8_t {
  kAcquired,     // No other live process writes to this database.
  kHeldByOther,  // Another live process does.
  kUnsupported,  // Only a lease can tell.
};

// A SQL database that connects on demand and again after a failure. Thread-safe.
//
// Its methods throw kResourceExhausted if the disk is full, kDataLoss if the database is damaged, kInvalidArgument
// if its encoding lacks a character, kInternal if it rejects a statement, and kUnavailable if a retry may succeed.
class Database {
 public:
  virtual ~Database() = default;

  [[nodiscard]] virtual SqlDialect get_dialect() const = 0;

  // Tries to take a lock that lasts until this object is destroyed or the process ends.
  [[nodiscard]] virtual ProcessLock try_lock_process() = 0;

  // Runs `body` in a transaction, which is durable when this returns and is rolled back if `body` throws. One whose
  // commit failed may still have committed; the next write sees its outcome, unless either is kLease or kMigration. On
  // a full disk, `body` may be rolled back and run again. A read never waits for a writer, and each of its statements
  // sees one snapshot.
  virtual void run_transaction(Access access, const std::function<void(Transaction&)>& body) = 0;

  // Names what the transactions use, so that physical copies differ: SQLite's file, or PostgreSQL's address and
  // timeline. Empty if that is unknown. Throws kUnavailable if the open file no longer has its path.
  [[nodiscard]] virtual std::string describe_server() { return {}; }

  // Restores the space that is reserved for Access::kReservedWrite. Throws kResourceExhausted while the disk is full.
  virtual void reserve_space() {}

  // Returns the space that further values may take, or nothing if the back end cannot tell.
  [[nodiscard]] virtual std::optional<std::uint64_t> get_free_bytes() { return std::nullopt; }

  // Removes tables with damaged pages, if DROP TABLE cannot. Not fenced, so only for a back end with a process lock.
  virtual void discard_tables(const std::vector<std::string>& /*names*/) {}

  // Removes the copies of deleted values from the write-ahead log, if the back end controls it.
  virtual void truncate_log() {}
};

// Creates the file on first use. `vfs_name` selects a registered SQLite VFS; empty is the default.
std::unique_ptr<Database> open_sqlite_database(const std::filesystem::path& path, std::string vfs_name = {});

// `connection_string` is a libpq URL or keyword list; throws kInvalidArgument, without quoting it, if it is malformed.
// Unless `allows_asynchronous_replicas`, Access::kLease fails on a server whose commits wait for none of its replicas.
std::unique_ptr<Database> open_postgresql_database(const std::string& connection_string,
                                                   bool allows_asynchronous_replicas = false);

}  // namespace coreset
