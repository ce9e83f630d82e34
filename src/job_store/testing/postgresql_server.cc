#include "job_store/testing/postgresql_server.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <iterator>
#include <thread>

#include "job_store/database.h"

namespace coreset {
namespace {

// PostgreSQL refuses to run as root.
constexpr uid_t kNobodyId = 65534;
constexpr int kMaxConnectAttemptCount = 3000;

// Starts a PostgreSQL program that ends when the calling thread does.
pid_t start_program(const std::filesystem::path& directory, const char* name, std::vector<const char*> arguments) {
  const std::filesystem::path program = std::filesystem::path(INITDB_PROGRAM).replace_filename(name);
  arguments.insert(arguments.begin(), program.c_str());
  arguments.push_back(nullptr);
  const pid_t process_id = fork();
  if (process_id < 0) throw Error(ErrorCode::kUnavailable, "cannot start program={}", name);
  if (process_id > 0) return process_id;
  if (chdir(directory.c_str()) != 0 || (geteuid() == 0 && setuid(kNobodyId) != 0)) _exit(EXIT_FAILURE);
  const int log = open("log", O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  prctl(PR_SET_PDEATHSIG, SIGQUIT);
  execv(program.c_str(), const_cast<char* const*>(arguments.data()));
  std::perror(program.c_str());
  _exit(EXIT_FAILURE);
}

[[noreturn]] void throw_start_failure(const std::filesystem::path& directory) {
  std::ifstream log(directory / "log");
  throw Error(ErrorCode::kInternal, "cannot start PostgreSQL: {}", std::string(std::istreambuf_iterator(log), {}));
}

void run_statement(const std::string& connection_string, const std::string& statement) {
  open_postgresql_database(connection_string)->run_transaction(Access::kWrite, [&](Transaction& transaction) {
    transaction.execute(statement);
  });
}

}  // namespace

PostgresqlServer& PostgresqlServer::get_instance() {
  static PostgresqlServer server;
  return server;
}

// In /tmp, because a socket's path has at most 107 bytes and the server's user must be able to reach it.
PostgresqlServer::PostgresqlServer() : directory_("/tmp", "coreset-postgresql-") {
  const std::filesystem::path& path = directory_.get_path();
  if (geteuid() == 0 && chown(path.c_str(), kNobodyId, kNobodyId) != 0) throw_start_failure(path);
  int status = 0;
  waitpid(start_program(path, "initdb", {"-D", "data", "-U", "test", "-A", "trust", "-E", "UTF8", "--no-locale", "-N"}),
          &status, 0);
  if (status != 0) throw_start_failure(path);
  start_server();
}

PostgresqlServer::~PostgresqlServer() { stop_server(); }

std::string PostgresqlServer::get_connection_string() const {
  return fmt::format("host={} user=test dbname=postgres", directory_.get_path().string());
}

std::string PostgresqlServer::create_schema() {
  run_statement(get_connection_string(), fmt::format("CREATE SCHEMA test_{}", ++schema_count_));
  return fmt::format("{} options=-csearch_path=test_{}", get_connection_string(), schema_count_);
}

void PostgresqlServer::stop_server() {
  if (process_id_ == 0) return;
  kill(process_id_, SIGQUIT);
  waitpid(std::exchange(process_id_, 0), nullptr, 0);
}

void PostgresqlServer::start_server() {
  const std::filesystem::path& path = directory_.get_path();
  // -F skips fsync: the tests end processes, and the page cache survives that.
  process_id_ = start_program(path, "postgres", {"-D", "data", "-h", "", "-k", path.c_str(), "-F"});
  for (int attempt = 0; attempt < kMaxConnectAttemptCount; ++attempt) {
    try {
      run_statement(get_connection_string(), "SELECT 1");
      return;
    } catch (const Error&) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }
  stop_server();
  throw_start_failure(path);
}

}  // namespace coreset
