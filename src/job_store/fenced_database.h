#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "job_store/database.h"

namespace coreset {

// The database as seen by the leader of one epoch. Copyable and thread-safe.
class FencedDatabase {
 public:
  // `epoch` comes from acquire_lease. `database` must outlive the object.
  FencedDatabase(Database& database, std::uint64_t epoch) : database_(database), epoch_(epoch) {}

  [[nodiscard]] std::uint64_t get_epoch() const { return epoch_; }
  [[nodiscard]] SqlDialect get_dialect() const { return database_.get_dialect(); }

  // Throws kFenced without effect once a later epoch exists, and otherwise as Database::run_transaction does.
  void run_write_transaction(const std::function<void(Transaction&)>& body, Access access = Access::kWrite) const;
  void run_read_transaction(const std::function<void(Transaction&)>& body, Access access = Access::kRead) const {
    database_.run_transaction(access, body);
  }
  // Runs one statement, which sees one snapshot.
  [[nodiscard]] std::vector<SqlRow> run_query(const std::string& statement, const SqlParameters& parameters = {}) const;
  // Likewise, but returns rows only once no failover can undo them. Do not call it within a write transaction.
  [[nodiscard]] std::vector<SqlRow> run_durable_query(const std::string& statement,
                                                      const SqlParameters& parameters = {}) const;
  [[nodiscard]] std::optional<std::uint64_t> get_free_bytes() const { return database_.get_free_bytes(); }
  void truncate_log() const { database_.truncate_log(); }

 private:
  Database& database_;
  std::uint64_t epoch_;
};

}  // namespace coreset
