#include <array>
#include <atomic>
#include <optional>
#include <random>
#include <set>

#include "base/error.h"
#include "base/guarded.h"
#include "job_store/connection_pool.h"
#include "job_store/postgresql_connection.h"

namespace coreset {
namespace {

struct Timeouts {
  // The server ends a transaction whose client is silent for this long.
  std::chrono::seconds idle;
  // The server ends a wait for a lock, which it would continue after its client has left.
  std::chrono::seconds lock;
  std::chrono::seconds progress;
};

// A coordinator that is paused in a lease transaction must not delay a takeover. Any other transaction may look idle
// while its result crosses a slow link; a takeover aborts those itself.
constexpr Timeouts kLeaseTimeouts{std::chrono::seconds(3), std::chrono::seconds(4), std::chrono::seconds(5)};
constexpr Timeouts kDefaultTimeouts{std::chrono::seconds(60), std::chrono::seconds(25), std::chrono::seconds(30)};

// Settings last for one transaction, since a pooler such as PgBouncer may run the next one in another session. A commit
// at level `local` does not wait for synchronous replicas. Any other level is set too, so that reloading the server's
// configuration cannot lower it. Only a warning reports that a commit's wait for the replicas was cancelled.
constexpr const char* kApplySettings =
    "SELECT set_config('idle_in_transaction_session_timeout', $1 || 's', true),"
    " set_config('lock_timeout', $2 || 's', true), set_config('client_min_messages', 'warning', true),"
    " set_config('synchronous_commit', CASE WHEN level IN ('off', 'local') THEN 'on' ELSE level END, true)"
    " FROM current_setting('synchronous_commit') AS level";

// Applies between transactions. The server would otherwise close pooled connections, whose next transactions would
// fail.
constexpr const char* kDisableIdleTimeout = "SET idle_session_timeout = 0";

// The shared lock excludes nothing; it marks the transactions that kAbortWriters finds.
constexpr const char* kMarkWriter =
    "SELECT pg_advisory_xact_lock_shared(hashtext('coreset writer'), hashtext(current_schema()))";

// A macro, since the statements are concatenated literals. A server process belongs to its login user, and only that
// user may end it, not a role that the user has set. CASE orders the calls, the last of which restores the role.
// NOLINTNEXTLINE(cppcoreguidelines-macro-usage)
#define CORESET_TERMINATE_LOCK_HOLDERS                                                                           \
  "SELECT CASE WHEN set_config('role', 'none', true) <> '' THEN CASE WHEN pg_terminate_backend(pid) IS NOT NULL" \
  " THEN set_config('role', role_name, true) END END"                                                            \
  " FROM current_setting('role') AS role_name, pg_locks JOIN pg_stat_activity USING (pid)"                       \
  " WHERE locktype = 'advisory' AND datname = current_database() AND usename = session_user"
constexpr const char* kAbortWriters = CORESET_TERMINATE_LOCK_HOLDERS
    " AND classid = CAST(hashtext('coreset writer') AS OID) AND objid = CAST(hashtext(current_schema()) AS OID)"
    " AND pid <> pg_backend_pid()";

// A server process that waits for a replica or a lock does not notice that its client has left, and its commit may
// complete later. Each writer therefore locks an ID of its own, by which the next writers end it and wait for its end.
constexpr const char* kLockWriterId = "SELECT pg_advisory_xact_lock($1)";
constexpr const char* kTerminateWriter = CORESET_TERMINATE_LOCK_HOLDERS
    " AND (CAST(classid AS BIGINT) << 32 | CAST(objid AS BIGINT)) = $1 AND objsubid = 1 AND mode = 'ExclusiveLock'";
constexpr const char* kWaitForWriter = "SELECT pg_advisory_xact_lock_shared($1)";

// Each promotion of a replica starts a higher timeline. Returns 0 on a server that is in recovery.
constexpr const char* kSelectTimeline =
    "SELECT CASE WHEN pg_is_in_recovery() THEN 0"
    " ELSE CAST('0x' || left(pg_walfile_name(pg_current_wal_lsn()), 8) AS BIGINT) END";

// Counts what could be promoted, if commits wait for nothing: streaming replicas, and the slots of disconnected ones.
// Needs no privilege.
constexpr const char* kCountAsynchronousReplicas =
    "SELECT count(*) FROM pg_stat_replication FULL JOIN pg_replication_slots ON pid = active_pid"
    " WHERE current_setting('synchronous_standby_names') = '' AND slot_type IS DISTINCT FROM 'logical'"
    " AND coalesce(application_name, '') !~ '^(pg_basebackup|pg_receivewal|barman_)'";

// Fills an empty reserve. A full one is copied, which shows that the disk has that much space left. No statement needs
// an exclusive lock on the reserve, for which it would wait until a running pg_dump has ended.
constexpr std::array kRestoreReserve{
    "CREATE UNLOGGED TABLE IF NOT EXISTS space_reserve (value TEXT STORAGE EXTERNAL)",
    "CREATE UNLOGGED TABLE space_probe (value TEXT STORAGE EXTERNAL)",
    "INSERT INTO space_probe SELECT value FROM space_reserve", "DROP TABLE space_probe",
    "INSERT INTO space_reserve SELECT repeat(' ', 8 << 20) WHERE NOT EXISTS (SELECT 1 FROM space_reserve)"};

// Of one transaction whose connections reach a former primary. With two writable hosts, one in 32,768 fails.
constexpr int kMaxHostDrawCount = 16;

// Random, so that the IDs of different coordinators do not overlap.
std::int64_t generate_first_writer_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::int64_t>(0, std::int64_t{1} << 62)(device);
}

class PostgresqlDatabase final : public Database {
 public:
  PostgresqlDatabase(const std::string& connection_string, bool allows_asynchronous_replicas)
      : allows_asynchronous_replicas_(allows_asynchronous_replicas) {
    server_.lock()->options = parse_postgresql_options(connection_string);
  }

  [[nodiscard]] SqlDialect get_dialect() const override {
    return {.unix_time_ms = "CAST(EXTRACT(EPOCH FROM clock_timestamp()) * 1000 AS BIGINT)",
            .exclusive_row_lock = "FOR UPDATE",
            .shared_row_lock = "FOR KEY SHARE",
            .lock_schema = "SELECT pg_advisory_xact_lock(hashtext('coreset job store'))",
            .abort_writers = kAbortWriters,
            .list_tables = "SELECT CAST(tablename AS TEXT) FROM pg_tables WHERE schemaname = current_schema()",
            .permit_version_update = "ALTER TABLE schema_version REPLICA IDENTITY FULL",
            .retains_deleted_rows = true,
            .shows_unreplicated_commits = true};
  }

  ProcessLock try_lock_process() override { return ProcessLock::kUnsupported; }

  void run_transaction(Access access, const std::function<void(Transaction&)>& body) override {
    try {
      run_attempt(access, body);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kUnavailable) reset_connections(access);
      if (error.get_code() != ErrorCode::kResourceExhausted) throw;
      needs_reserve_ = true;
      if (access < Access::kReservedWrite) throw;
      run_attempt(access, [](Transaction& transaction) { transaction.execute("DROP TABLE IF EXISTS space_reserve"); });
      run_attempt(access, body);
    }
  }

  std::string describe_server() override { return server_.lock()->description; }

  void reserve_space() override {
    if (!needs_reserve_) return;
    run_transaction(Access::kWrite, [](Transaction& transaction) {
      for (const char* statement : kRestoreReserve) transaction.execute_deferred(statement);
    });
    needs_reserve_ = false;
  }

 private:
  struct Server {
    PostgresqlOptions options;
    // Interrupts the waits of the current connections.
    std::stop_source stop_source;
    std::int64_t timeline = 0;
    // Of the newest connection, so that it does not alternate between two addresses of one server.
    std::string description;
  };

  void run_attempt(Access access, const std::function<void(Transaction&)>& body, int host_draw_count = 1) {
    const Timeouts& timeouts = access == Access::kLease ? kLeaseTimeouts : kDefaultTimeouts;
    bool is_new_connection = false;
    bool is_former_primary = false;
    const auto connect = [&] {
      is_new_connection = true;
      const PostgresqlOptions options = server_.lock()->options;
      return std::make_unique<PostgresqlConnection>(options, timeouts.progress);
    };
    std::optional<std::int64_t> locked_writer_id;
    const auto run_statements = [&](PostgresqlConnection& connection) {
      connection.set_stop_token(server_.lock()->stop_source.get_token());
      if (is_write(access)) {
        connection.execute_deferred("BEGIN ISOLATION LEVEL READ COMMITTED");
        connection.execute_deferred(kApplySettings, {timeouts.idle.count(), timeouts.lock.count()});
      }
      if (is_new_connection) connection.execute_deferred(kDisableIdleTimeout);
      connection.send_statement(kSelectTimeline, {}, [&](const auto& rows) {
        const std::int64_t timeline = rows.at(0).get_integer(0);
        is_former_primary = timeline != 0 && timeline < server_.lock()->timeline;
        check_server(connection, timeline, is_new_connection);
      });
      if (access == Access::kLease && !allows_asynchronous_replicas_) {
        connection.send_statement(kCountAsynchronousReplicas, {}, check_replicas);
      }
      if (is_write(access) && access != Access::kLease && access != Access::kMigration) {
        connection.execute_deferred(kMarkWriter);
        end_abandoned_writers(connection);
        const std::int64_t writer_id = next_writer_id_++;
        connection.send_statement(kLockWriterId, {writer_id},
                                  [&, writer_id](const auto& /*rows*/) { locked_writer_id = writer_id; });
      }
      body(connection);
      if (is_write(access)) connection.commit_transaction();
    };
    try {
      pools_.at(std::to_underlying(access)).use_connection(connect, run_statements);
    } catch (const Error& error) {
      // A failure would close the connections to the current primary, whose successors would draw their hosts again.
      if (is_former_primary && host_draw_count < kMaxHostDrawCount)
        return run_attempt(access, body, host_draw_count + 1);
      // COMMIT is sent only after the server has confirmed the lock.
      if (error.get_code() == ErrorCode::kUnavailable && locked_writer_id) {
        abandoned_writer_ids_.lock()->insert(*locked_writer_id);
      }
      throw;
    }
  }

  // The later statements of `connection` see the outcome of every write that has failed so far.
  void end_abandoned_writers(PostgresqlConnection& connection) {
    const std::set<std::int64_t> writer_ids = *abandoned_writer_ids_.lock();
    for (const std::int64_t writer_id : writer_ids) {
      connection.execute_deferred(kTerminateWriter, {writer_id});
      connection.send_statement(kWaitForWriter, {writer_id}, [this, writer_id](const auto& /*rows*/) {
        abandoned_writer_ids_.lock()->erase(writer_id);
      });
    }
  }

  void check_server(const PostgresqlConnection& connection, std::int64_t timeline, bool is_new_connection) {
    if (timeline == 0)
      throw Error(ErrorCode::kUnavailable, "cannot use PostgreSQL job store: the server is in recovery");
    const auto server = server_.lock();
    if (timeline < server->timeline) {
      // libpq would otherwise choose the same host again.
      server->options["load_balance_hosts"] = "random";
      throw Error(ErrorCode::kUnavailable,
                  "cannot use PostgreSQL job store: the server is a former primary (timeline={}, expected {}); stop "
                  "it, or restart this coordinator if the database was recreated",
                  timeline, server->timeline);
    }
    if (is_new_connection || timeline > server->timeline) {
      server->description = fmt::format("address={}, timeline={}", connection.describe_address(), timeline);
    }
    server->timeline = timeline;
  }

  static void check_replicas(const std::vector<SqlRow>& rows) {
    if (rows.at(0).get_integer(0) == 0) return;
    throw Error(ErrorCode::kUnavailable,
                "cannot use PostgreSQL job store: replica_count={}, but none is synchronous, so a failover would lose "
                "done jobs; set synchronous_standby_names on the server, or job_store.allow_asynchronous_replicas if "
                "these replicas are never promoted",
                rows[0].get_integer(0));
  }

  // A restart or failover of the server breaks every connection, and empties the reserve. The lease has the shortest
  // timeout, so its failure also ends the other connections' waits.
  void reset_connections(Access failed_access) {
    needs_reserve_ = true;
    for (auto& pool : pools_) pool.close_idle_connections();
    if (failed_access == Access::kLease) std::exchange(server_.lock()->stop_source, {}).request_stop();
  }

  bool allows_asynchronous_replicas_;
  Guarded<Server> server_;
  std::atomic<bool> needs_reserve_ = true;
  std::atomic<std::int64_t> next_writer_id_ = generate_first_writer_id();
  Guarded<std::set<std::int64_t>> abandoned_writer_ids_;
  std::array<ConnectionPool<PostgresqlConnection>, std::to_underlying(Access::kLease) + 1> pools_;
};

}  // namespace

std::unique_ptr<Database> open_postgresql_database(const std::string& connection_string,
                                                   bool allows_asynchronous_replicas) {
  return std::make_unique<PostgresqlDatabase>(connection_string, allows_asynchronous_replicas);
}

}  // namespace coreset
