#pragma once

#include <sqlite3.h>

#include "job_store/database.h"

namespace coreset {

// One connection in WAL mode. Throws as Database does. Not thread-safe.
class SqliteConnection final : public Transaction {
 public:
  SqliteConnection(const std::filesystem::path& path, const std::string& vfs_name);

  std::vector<SqlRow> execute(const std::string& text, const SqlParameters& parameters = {}) override;
  void run_transaction(const std::string& begin_statement, const std::function<void(Transaction&)>& body);

 private:
  void check_status(int status) const;

  std::string path_;
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> handle_{nullptr, sqlite3_close};
};

}  // namespace coreset
