#include "job_store/lease.h"

#include <algorithm>

#include "base/error.h"
#include "job_store/schema.h"

namespace coreset {
namespace {

// Returns the holder, the epoch, the expiry and the current time.
SqlRow read_lease(const Database& database, Transaction& transaction, std::string_view row_lock) {
  return transaction
      .execute(fmt::format("SELECT holder, epoch, expiry_unix_ms, {} FROM lease {}",
                           database.get_dialect().unix_time_ms, row_lock))
      .at(0);
}

bool is_free(const SqlRow& lease, ProcessLock process_lock) {
  return process_lock == ProcessLock::kAcquired || lease.get_integer(2) <= lease.get_integer(3);
}

void check_epoch(const SqlRow& lease, std::uint64_t epoch) {
  if (static_cast<std::uint64_t>(lease.get_integer(1)) != epoch) {
    throw Error(ErrorCode::kFenced, "cannot write to job store: epoch={}, but coordinator={} holds epoch={}", epoch,
                lease.get_string(0), lease.get_integer(1));
  }
}

}  // namespace

LeaseAttempt acquire_lease(Database& database, const std::string& holder, std::chrono::milliseconds duration) {
  const ProcessLock process_lock = database.try_lock_process();
  LeaseAttempt attempt;
  if (process_lock == ProcessLock::kHeldByOther) {
    database.run_transaction(Access::kRead, [&](Transaction& transaction) {
      attempt.holder = read_lease(database, transaction, "").get_string(0);
    });
    return attempt;
  }
  std::int64_t schema_version = 0;
  // Returns whether the lease is free. The schema's lock serializes takeovers.
  const auto lock_free_lease = [&](Transaction& transaction) {
    schema_version = lock_schema(database, transaction);
    if (schema_version == 0) return true;
    const SqlRow lease = read_lease(database, transaction, "");
    attempt = {.holder = lease.get_string(0)};
    return is_free(lease, process_lock);
  };
  // A standby ends here, so it neither delays the leader's writes nor migrates the schema under an older leader.
  bool can_lead = false;
  database.run_transaction(Access::kLease, [&](Transaction& transaction) { can_lead = lock_free_lease(transaction); });
  if (!can_lead) return attempt;

  const Access access = schema_version == kSchemaVersion ? Access::kLease : Access::kMigration;
  database.run_transaction(access, [&](Transaction& transaction) {
    if (!lock_free_lease(transaction)) return;
    transaction.execute_deferred(std::string(database.get_dialect().abort_writers));
    // The lock keeps the holder from renewing the lease during a migration.
    const std::string_view row_lock = database.get_dialect().exclusive_row_lock;
    if (schema_version > 0 && !is_free(read_lease(database, transaction, row_lock), process_lock)) return;
    if (schema_version < kSchemaVersion) migrate_schema(database, transaction);
    const SqlRow lease = read_lease(database, transaction, "");
    const std::int64_t epoch = std::max(lease.get_integer(1) + 1, lease.get_integer(3));
    transaction.execute_deferred(
        fmt::format("UPDATE lease SET epoch = $1, holder = $2, handover = 0, expiry_unix_ms = {} + $3",
                    database.get_dialect().unix_time_ms),
        {epoch, holder, duration.count()});
    attempt = {.epoch = epoch, .holder = holder, .is_sole_writer = process_lock == ProcessLock::kAcquired};
  });
  return attempt;
}

std::uint64_t raise_lease_epoch(Database& database, std::uint64_t epoch, std::uint64_t min_epoch) {
  if (epoch >= min_epoch) return epoch;
  database.run_transaction(Access::kLease, [&](Transaction& transaction) {
    // Waits for the writes that have checked `epoch`.
    std::ignore = read_lease(database, transaction, database.get_dialect().exclusive_row_lock);
    check_lease(database, transaction, epoch);
    transaction.execute_deferred("UPDATE lease SET epoch = $1", {static_cast<std::int64_t>(min_epoch)});
  });
  return min_epoch;
}

void renew_lease(Database& database, std::uint64_t epoch, std::chrono::milliseconds duration) {
  database.run_transaction(Access::kLease, [&](Transaction& transaction) {
    check_lease(database, transaction, epoch);
    transaction.execute_deferred(
        fmt::format("UPDATE lease SET expiry_unix_ms = {} + $1", database.get_dialect().unix_time_ms),
        {duration.count()});
  });
}

Handover get_handover(Database& database) {
  std::int64_t state = 0;
  database.run_transaction(Access::kRead, [&](Transaction& transaction) {
    if (transaction.execute("SELECT version FROM schema_version").at(0).get_integer(0) < kSchemaVersion) return;
    state = transaction.execute("SELECT handover FROM lease").at(0).get_integer(0);
  });
  return static_cast<Handover>(state);
}

Handover request_handover(Database& database, std::uint64_t epoch, bool is_requested) {
  std::int64_t state = 0;
  database.run_transaction(Access::kLease, [&](Transaction& transaction) {
    check_lease(database, transaction, epoch);
    state =
        transaction
            .execute(
                "UPDATE lease SET handover = CASE WHEN handover = 0 THEN $1 ELSE handover * $1 END RETURNING handover",
                {std::int64_t{is_requested}})
            .at(0)
            .get_integer(0);
  });
  return static_cast<Handover>(state);
}

void accept_handover(Database& database) {
  database.run_transaction(Access::kLease, [](Transaction& transaction) {
    transaction.execute("UPDATE lease SET handover = 2 WHERE handover = 1");
  });
}

void check_lease(Database& database, Transaction& transaction, std::uint64_t epoch) {
  check_epoch(read_lease(database, transaction, database.get_dialect().shared_row_lock), epoch);
}

void check_lease_epoch(Database& database, std::uint64_t epoch) {
  database.run_transaction(
      Access::kRead, [&](Transaction& transaction) { check_epoch(read_lease(database, transaction, ""), epoch); });
}

}  // namespace coreset
