#include "job_store/postgresql_connection.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "job_store/host_name.h"

namespace coreset {
namespace {

constexpr int kPollIntervalMs = 100;
constexpr int kBinaryFormat = 1;
// BOOLEAN, BIGINT, SMALLINT and INTEGER.
constexpr std::array<Oid, 4> kIntegerTypes{16, 20, 21, 23};

// The first matching prefix of a SQLSTATE applies. Any other is a rejected statement, which a retry cannot help.
constexpr auto kErrorCodes = std::to_array<std::pair<std::string_view, ErrorCode>>({
    {"53100", ErrorCode::kResourceExhausted},  // disk_full
    {"XX001", ErrorCode::kDataLoss},           // data_corrupted
    {"XX002", ErrorCode::kDataLoss},           // index_corrupted
    {"42P01", ErrorCode::kDataLoss},           // undefined_table
    {"22P05", ErrorCode::kInvalidArgument},    // untranslatable_character
    {"08", ErrorCode::kUnavailable},           // connection_exception
    {"25", ErrorCode::kUnavailable},           // invalid_transaction_state: read-only, or timed out
    {"28", ErrorCode::kUnavailable},           // invalid_authorization_specification
    {"40", ErrorCode::kUnavailable},           // transaction_rollback
    {"53", ErrorCode::kUnavailable},           // insufficient_resources
    {"55006", ErrorCode::kUnavailable},        // object_in_use
    {"55P03", ErrorCode::kUnavailable},        // lock_not_available
    {"57", ErrorCode::kUnavailable},           // operator_intervention
    {"58", ErrorCode::kUnavailable},           // system_error
});

[[noreturn]] void throw_error(ErrorCode code, std::string_view message) {
  throw Error(code, "cannot use PostgreSQL job store: {}{}", message.substr(0, message.find_last_not_of('\n') + 1),
              code == ErrorCode::kInvalidArgument ? "; choose another name, or move the store to a UTF8 database" : "");
}

ErrorCode translate_error(const PGresult* result) {
  const char* state = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  if (state == nullptr) return ErrorCode::kUnavailable;  // libpq's own error.
  for (const auto& [prefix, code] : kErrorCodes) {
    if (std::string_view(state).starts_with(prefix)) return code;
  }
  return ErrorCode::kInternal;
}

std::int64_t parse_big_endian_integer(std::string_view bytes) {
  std::int64_t value = static_cast<signed char>(bytes[0]) < 0 ? -1 : 0;
  for (const char byte : bytes) value = (value << 8) | static_cast<unsigned char>(byte);
  return value;
}

std::vector<SqlRow> read_rows(const PGresult* result) {
  std::vector<SqlRow> rows(PQntuples(result));
  for (int row = 0; row < PQntuples(result); ++row) {
    for (int column = 0; column < PQnfields(result); ++column) {
      const std::string_view bytes(PQgetvalue(result, row, column), PQgetlength(result, row, column));
      if (!bytes.empty() && std::ranges::contains(kIntegerTypes, PQftype(result, column))) {
        rows[row].columns.emplace_back(parse_big_endian_integer(bytes));
      } else {
        rows[row].columns.emplace_back(std::string(bytes));
      }
    }
  }
  return rows;
}

int count_unacknowledged_bytes(int socket) {
  int size_bytes = 0;
  ioctl(socket, SIOCOUTQ, &size_bytes);
  return size_bytes;
}

// After pg_cancel_backend, a commit stops waiting for the synchronous replicas and succeeds with a warning. That has no
// SQLSTATE of its own and its text is translated, so only the server's function identifies it.
void receive_notice(void* is_replication_cancelled, const PGresult* notice) {
  const char* function = PQresultErrorField(notice, PG_DIAG_SOURCE_FUNCTION);
  if (function != nullptr && std::string_view(function).starts_with("SyncRepWait")) {
    *static_cast<bool*>(is_replication_cancelled) = true;
  }
}

}  // namespace

PostgresqlConnection::PostgresqlConnection(const PostgresqlOptions& options, std::chrono::seconds progress_timeout)
    : progress_timeout_(progress_timeout) {
  std::vector<const char*> keywords;
  std::vector<const char*> values;
  for (const auto& [keyword, value] : options) {
    keywords.push_back(keyword.c_str());
    values.push_back(value.c_str());
  }
  keywords.push_back(nullptr);
  values.push_back(nullptr);
  handle_.reset(PQconnectdbParams(keywords.data(), values.data(), 0));
  check_connection(PQstatus(handle_.get()) == CONNECTION_OK);
  PQsetNoticeReceiver(handle_.get(), receive_notice, is_replication_cancelled_.get());
  // An error's details can quote stored rows.
  PQsetErrorVerbosity(handle_.get(), PQERRORS_TERSE);
  check_connection(PQsetnonblocking(handle_.get(), 1) == 0 && PQenterPipelineMode(handle_.get()) == 1);
}

void PostgresqlConnection::check_connection(bool is_successful) const {
  if (!is_successful) throw_error(ErrorCode::kUnavailable, PQerrorMessage(handle_.get()));
}

void PostgresqlConnection::wait_for_socket(short events) const {
  using Clock = std::chrono::steady_clock;
  pollfd socket{.fd = PQsocket(handle_.get()), .events = events};
  Clock::time_point progress_time = Clock::now();
  for (int queue_size_bytes = 0; poll(&socket, 1, kPollIntervalMs) <= 0;) {
    const int size_bytes = count_unacknowledged_bytes(socket.fd);
    if (std::exchange(queue_size_bytes, size_bytes) != size_bytes) progress_time = Clock::now();
    if (stop_token_.stop_requested()) throw_error(ErrorCode::kUnavailable, "the lease's connection has failed");
    if (Clock::now() - progress_time > progress_timeout_) {
      throw_error(ErrorCode::kUnavailable, fmt::format("no answer for {} s", progress_timeout_.count()));
    }
  }
  check_connection(PQconsumeInput(handle_.get()) == 1);
}

void PostgresqlConnection::flush_output() const {
  int status = 0;
  while ((status = PQflush(handle_.get())) == 1) wait_for_socket(POLLIN | POLLOUT);
  check_connection(status == 0);
}

PostgresqlConnection::Result PostgresqlConnection::receive_result() const {
  while (PQisBusy(handle_.get()) == 1) wait_for_socket(POLLIN);
  return {PQgetResult(handle_.get()), PQclear};
}

void PostgresqlConnection::send_statement(const std::string& statement, const SqlParameters& parameters,
                                          RowHandler handle_rows) {
  std::deque<std::string> texts;
  std::vector<const char*> values;
  std::vector<int> sizes;
  std::vector<int> formats;
  for (const SqlParameter& parameter : parameters) {
    std::string_view value;
    if (const auto* integer = std::get_if<std::int64_t>(&parameter)) {
      value = texts.emplace_back(std::to_string(*integer));
    } else if (const auto* text = std::get_if<std::string_view>(&parameter)) {
      value = texts.emplace_back(*text);
    } else {
      value = std::get<SqlBytes>(parameter).bytes;
    }
    // libpq sends a null pointer as NULL, which an empty view may hold.
    values.push_back(value.empty() ? "" : &value.front());
    sizes.push_back(static_cast<int>(value.size()));
    formats.push_back(std::holds_alternative<SqlBytes>(parameter) ? kBinaryFormat : 0);
  }
  check_connection(PQsendQueryParams(handle_.get(), statement.c_str(), static_cast<int>(values.size()), nullptr,
                                     values.data(), sizes.data(), formats.data(), kBinaryFormat) == 1);
  row_handlers_.push_back(std::move(handle_rows));
  // Each result is sent at once, so that a long pipeline shows progress.
  check_connection(PQsendFlushRequest(handle_.get()) == 1);
  flush_output();
}

void PostgresqlConnection::execute_deferred(const std::string& statement, const SqlParameters& parameters) {
  send_statement(statement, parameters, nullptr);
}

std::string PostgresqlConnection::describe_address() const {
  const std::string_view host = PQhost(handle_.get());
  return fmt::format("{}:{}{}", host, PQport(handle_.get()), are_local_hosts(host) ? " on " + get_host_name() : "");
}

void PostgresqlConnection::commit_transaction() {
  if (std::ranges::any_of(row_handlers_, [](const RowHandler& handler) { return handler != nullptr; }))
    execute("SELECT");
  execute("COMMIT");
  if (*is_replication_cancelled_) {
    throw_error(ErrorCode::kUnavailable, "the commit's wait for synchronous replication was cancelled");
  }
}

std::vector<SqlRow> PostgresqlConnection::execute(const std::string& statement, const SqlParameters& parameters) {
  std::vector<SqlRow> result_rows;
  send_statement(statement, parameters, [&](std::vector<SqlRow> rows) { result_rows = std::move(rows); });
  check_connection(PQpipelineSync(handle_.get()) == 1);
  flush_output();
  for (; !row_handlers_.empty(); row_handlers_.pop_front()) {
    const Result result = receive_result();
    check_connection(result != nullptr);
    if (const auto status = PQresultStatus(result.get()); status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK) {
      throw_error(translate_error(result.get()), PQresultErrorMessage(result.get()));
    }
    if (row_handlers_.front()) row_handlers_.front()(read_rows(result.get()));
    check_connection(receive_result() == nullptr);
  }
  check_connection(PQresultStatus(receive_result().get()) == PGRES_PIPELINE_SYNC);
  return result_rows;
}

}  // namespace coreset
