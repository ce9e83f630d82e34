#include "job_store/restore_detector.h"

#include <fstream>
#include <limits>
#include <mutex>
#include <optional>

#include "base/error.h"

namespace coreset {
namespace {

class SqliteRestoreDetector final : public RestoreDetector {
 public:
  SqliteRestoreDetector(const Catalog& catalog, const std::filesystem::path& database_path)
      : catalog_(catalog), path_(database_path.string() + ".commits") {}

  bool is_restored() override {
    const std::scoped_lock lock(mutex_);
    const std::int64_t count = read_count();
    if (count <= catalog_.count_commits()) return false;
    // Later ingests must not catch up with the count.
    if (count != kRestoredCount) write_count(kRestoredCount);
    return true;
  }

  void confirm_catalog() override {
    const std::scoped_lock lock(mutex_);
    write_count(catalog_.count_commits());
  }

  void record_commit() override {
    const std::scoped_lock lock(mutex_);
    if (const std::int64_t count = catalog_.count_commits(); count > read_count()) write_count(count);
  }

 private:
  static constexpr std::int64_t kRestoredCount = std::numeric_limits<std::int64_t>::max();

  // A missing file counts as 0.
  [[nodiscard]] std::int64_t read_count() const {
    std::int64_t count = 0;
    std::ifstream(path_) >> count;
    return count;
  }

  // Not synced: after a power loss the count is lower than the database's, which reports no restore.
  void write_count(std::int64_t count) const {
    std::ofstream file(path_);
    if (file << count << '\n' << std::flush) return;
    throw Error(ErrorCode::kUnavailable, "cannot write commit_count={} to path={}", count, path_.string());
  }

  const Catalog& catalog_;
  std::filesystem::path path_;
  // Guards the file.
  std::mutex mutex_;
};

class PostgresqlRestoreDetector final : public RestoreDetector {
 public:
  explicit PostgresqlRestoreDetector(const Catalog& catalog) : database_(catalog.get_database()) {}

  bool is_restored() override {
    const std::scoped_lock lock(mutex_);
    if (!is_restored_) {
      const std::vector<SqlRow> rows =
          database_.run_query(fmt::format("SELECT identity, ({}) FROM catalog_identity", kSelectIdentity));
      if (rows.empty()) write_identity();
      is_restored_ = !rows.empty() && rows[0].get_integer(0) != rows[0].get_integer(1);
    }
    return *is_restored_;
  }

  void confirm_catalog() override {
    const std::scoped_lock lock(mutex_);
    write_identity();
    is_restored_ = false;
  }

 private:
  static constexpr std::string_view kSelectIdentity =
      "SELECT (oid::BIGINT << 32) | 'catalog_sites'::regclass::oid::BIGINT FROM pg_database"
      " WHERE datname = current_database()";

  void write_identity() const {
    database_.run_write_transaction([](Transaction& transaction) {
      transaction.execute("DELETE FROM catalog_identity");
      transaction.execute(fmt::format("INSERT INTO catalog_identity {}", kSelectIdentity));
    });
  }

  FencedDatabase database_;
  // Guards is_restored_.
  std::mutex mutex_;
  std::optional<bool> is_restored_;
};

}  // namespace

std::unique_ptr<RestoreDetector> create_sqlite_restore_detector(const Catalog& catalog,
                                                                const std::filesystem::path& database_path) {
  return std::make_unique<SqliteRestoreDetector>(catalog, database_path);
}

std::unique_ptr<RestoreDetector> create_postgresql_restore_detector(const Catalog& catalog) {
  return std::make_unique<PostgresqlRestoreDetector>(catalog);
}

}  // namespace coreset
