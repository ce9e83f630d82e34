#include "job_store/fenced_database.h"

#include <fmt/format.h>

#include "job_store/lease.h"

namespace coreset {

void FencedDatabase::run_write_transaction(const std::function<void(Transaction&)>& body, Access access) const {
  database_.run_transaction(access, [&](Transaction& transaction) {
    body(transaction);
    // Last, so that a leader that is paused while it sends a large value holds no lock that a takeover needs.
    check_lease(database_, transaction, epoch_);
  });
}

std::vector<SqlRow> FencedDatabase::run_query(const std::string& statement, const SqlParameters& parameters) const {
  std::vector<SqlRow> rows;
  database_.run_transaction(Access::kRead,
                            [&](Transaction& transaction) { rows = transaction.execute(statement, parameters); });
  return rows;
}

std::vector<SqlRow> FencedDatabase::run_durable_query(const std::string& statement,
                                                      const SqlParameters& parameters) const {
  const SqlDialect dialect = get_dialect();
  if (!dialect.shows_unreplicated_commits) return run_query(statement, parameters);
  std::vector<SqlRow> rows;
  database_.run_transaction(Access::kWrite, [&](Transaction& transaction) {
    rows = transaction.execute(statement, parameters);
    // A row lock is logged, so this commit waits until the replicas have the log, with every commit that the query saw.
    if (!rows.empty()) transaction.execute_deferred(fmt::format("SELECT 1 FROM lease {}", dialect.shared_row_lock));
  });
  return rows;
}

}  // namespace coreset
