#pragma once

#include <libpq-fe.h>

#include <chrono>
#include <deque>
#include <functional>
#include <memory>
#include <stop_token>

#include "job_store/database.h"
#include "job_store/postgresql_options.h"

namespace coreset {

// One pipelined libpq connection with binary results. Throws as Database does, and must then be closed, which rolls
// back its transaction. Not thread-safe.
class PostgresqlConnection final : public Transaction {
 public:
  using RowHandler = std::function<void(std::vector<SqlRow>)>;

  // A wait for the server fails once no byte has moved for `progress_timeout`. TCP's own
  // timeouts miss a paused server, whose kernel still acknowledges packets.
  PostgresqlConnection(const PostgresqlOptions& options, std::chrono::seconds progress_timeout);

  // Makes a wait fail as soon as `stop_token` is signaled.
  void set_stop_token(std::stop_token stop_token) { stop_token_ = std::move(stop_token); }

  std::vector<SqlRow> execute(const std::string& statement, const SqlParameters& parameters = {}) override;
  void execute_deferred(const std::string& statement, const SqlParameters& parameters = {}) override;

  // Like execute_deferred. Calls `handle_rows` before the next call of execute returns.
  void send_statement(const std::string& statement, const SqlParameters& parameters, RowHandler handle_rows);
  // Commits, once every call of a `handle_rows` has returned.
  void commit_transaction();

  // Returns the host and port that libpq has chosen. A socket or loopback address includes this host's name.
  [[nodiscard]] std::string describe_address() const;

 private:
  using Result = std::unique_ptr<PGresult, decltype(&PQclear)>;

  void check_connection(bool is_successful) const;
  void wait_for_socket(short events) const;
  void flush_output() const;
  [[nodiscard]] Result receive_result() const;

  // Set by the notice receiver of handle_, which needs a stable address.
  std::unique_ptr<bool> is_replication_cancelled_ = std::make_unique<bool>(false);
  std::unique_ptr<PGconn, decltype(&PQfinish)> handle_{nullptr, PQfinish};
  std::chrono::seconds progress_timeout_;
  std::stop_token stop_token_;
  // One for each statement whose result is outstanding; null if the result is ignored.
  std::deque<RowHandler> row_handlers_;
};

}  // namespace coreset
