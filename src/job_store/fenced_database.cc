#include "job_store/fenced_database.h"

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

}  // namespace coreset
