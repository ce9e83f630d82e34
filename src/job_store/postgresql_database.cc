#include <algorithm>
#include <array>
#include <pqxx/pqxx>
#include <span>

#include "base/error.h"
#include "job_store/connection_pool.h"
#include "job_store/database.h"

namespace coreset {
namespace {

constexpr pqxx::oid kByteaType = 17;
constexpr pqxx::oid kBigintType = 20;
// The server accepts 1 GiB, but returns a value in hexadecimal, in a message of at most that size.
constexpr std::size_t kMaxValueSizeBytes = 536'000'000;
// The SQLSTATE codes data_corrupted and index_corrupted.
constexpr std::array<std::string_view, 2> kCorruptionStates{"XX001", "XX002"};

// These detect an unreachable server, and select the primary if the connection string lists several hosts.
constexpr auto kConnectionParameters = std::to_array<std::pair<const char*, const char*>>({
    {"connect_timeout", "3"},
    {"tcp_user_timeout", "5000"},
    {"keepalives_idle", "2"},
    {"keepalives_interval", "1"},
    {"target_session_attrs", "read-write"},
});

// The server ends the transactions of a paused client, whose locks would block a takeover. A client that is paused in
// the middle of a statement does not count as idle, and needs the second timeout.
//
// A commit at level `local` does not wait for synchronous replicas. Any other level is set for the session too, so that
// reloading the server's configuration cannot lower it.
//
// libpqxx decodes binary values only from hexadecimal.
constexpr const char* kSessionSettings =
    "SET idle_in_transaction_session_timeout = '3s'; SET transaction_timeout = '30s';"
    "SET bytea_output = hex; SET client_min_messages = error; SET default_transaction_isolation = 'read committed';"
    "SELECT set_config('synchronous_commit', CASE WHEN level IN ('off', 'local') THEN 'on' ELSE level END, false)"
    " FROM current_setting('synchronous_commit') AS level";

class PostgresqlTransaction final : public Transaction {
 public:
  explicit PostgresqlTransaction(pqxx::connection& connection) : work_(connection) {}

  std::vector<SqlRow> execute(const std::string& statement, const SqlParameters& parameters) override {
    pqxx::params values;
    for (const SqlParameter& parameter : parameters) {
      if (const auto* integer = std::get_if<std::int64_t>(&parameter)) {
        values.append(*integer);
      } else if (const auto* text = std::get_if<std::string_view>(&parameter)) {
        values.append(std::string(*text));
      } else {
        // libpq sends a null pointer as NULL, which an empty view may hold.
        const std::string_view bytes = std::get<SqlBytes>(parameter).bytes;
        values.append(pqxx::bytes_view(std::as_bytes(std::span(bytes.empty() ? std::string_view("") : bytes))));
      }
    }
    const pqxx::result result = work_.exec(statement, values);
    std::vector<SqlRow> rows;
    for (const auto source : result) {
      SqlRow& row = rows.emplace_back();
      for (const auto field : source) {
        if (field.type() == kBigintType) {
          row.columns.emplace_back(field.as<std::int64_t>());
        } else if (field.type() == kByteaType) {
          const auto bytes = field.as<pqxx::bytes>();
          row.columns.emplace_back(std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size()));
        } else {
          row.columns.emplace_back(std::string(field.view()));
        }
      }
    }
    return rows;
  }

  void commit() { work_.commit(); }

 private:
  pqxx::work work_;
};

class PostgresqlDatabase final : public Database {
 public:
  explicit PostgresqlDatabase(std::string connection_string) : connection_string_(std::move(connection_string)) {}

  [[nodiscard]] SqlDialect get_dialect() const override {
    return {.unix_time_ms = "CAST(EXTRACT(EPOCH FROM clock_timestamp()) * 1000 AS BIGINT)",
            .exclusive_row_lock = "FOR UPDATE",
            .shared_row_lock = "FOR KEY SHARE",
            .lock_schema = "SELECT pg_advisory_xact_lock(hashtext('coreset job store'))",
            .max_value_size_bytes = kMaxValueSizeBytes};
  }

  ProcessLock try_lock_process() override { return ProcessLock::kUnsupported; }

  void run_transaction(Access access, const std::function<void(Transaction&)>& body) override {
    try {
      (access == Access::kWrite ? writers_ : readers_)
          .use_connection([&] { return connect(); },
                          [&](pqxx::connection& connection) {
                            PostgresqlTransaction transaction(connection);
                            body(transaction);
                            transaction.commit();
                          });
    } catch (const pqxx::disk_full& failure) {
      throw Error(ErrorCode::kResourceExhausted, "cannot use PostgreSQL job store: {}", failure.what());
    } catch (const pqxx::failure& failure) {
      if (std::ranges::contains(kCorruptionStates, failure.sqlstate())) {
        throw Error(ErrorCode::kDataLoss, "cannot use PostgreSQL job store: {}", failure.what());
      }
      // A server restart breaks every connection.
      readers_.close_idle_connections();
      writers_.close_idle_connections();
      throw Error(ErrorCode::kUnavailable, "cannot use PostgreSQL job store: {}", failure.what());
    }
  }

 private:
  [[nodiscard]] std::unique_ptr<pqxx::connection> connect() const {
    auto connection = std::make_unique<pqxx::connection>(connection_string_, kConnectionParameters);
    pqxx::nontransaction(*connection).exec(kSessionSettings);
    return connection;
  }

  std::string connection_string_;
  // Separate, so that reads do not wait for connections that are storing blobs.
  ConnectionPool<pqxx::connection> writers_;
  ConnectionPool<pqxx::connection> readers_;
};

}  // namespace

std::unique_ptr<Database> open_postgresql_database(std::string connection_string) {
  return std::make_unique<PostgresqlDatabase>(std::move(connection_string));
}

}  // namespace coreset
