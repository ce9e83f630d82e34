#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

#include "job_store/database.h"

namespace coreset {

// The right of one coordinator to write to the job store. Its expiry is measured on the database's clock, and decides
// only when another coordinator may take over: the epoch, not the clock, fences writes.

struct LeaseAttempt {
  // The new epoch, if the attempt succeeded.
  std::optional<std::uint64_t> epoch;
  // The name of the coordinator that holds the lease; empty if it is unknown.
  std::string holder;
  // True if a process lock excludes other coordinators, so that the lease need not be renewed.
  bool is_sole_writer = false;
};

// Takes the lease if it has expired or its holder is known to have ended, and then creates or migrates the schema.
// The new epoch exceeds every earlier one and is at least the database's Unix time in milliseconds, so it also exceeds
// the epochs that a restored or recreated job store lacks. Throws kConflict for an unknown schema version.
[[nodiscard]] LeaseAttempt acquire_lease(Database& database, const std::string& holder,
                                         std::chrono::milliseconds duration);

// Gives the lease of `epoch` an epoch of at least `min_epoch`, and returns it. Throws kFenced if a later epoch exists.
[[nodiscard]] std::uint64_t raise_lease_epoch(Database& database, std::uint64_t epoch, std::uint64_t min_epoch);

// Makes the lease expire `duration` from now; zero releases it. Throws kFenced if a later epoch exists.
void renew_lease(Database& database, std::uint64_t epoch, std::chrono::milliseconds duration);

// A leader that cannot serve gives up the lease only once a standby has found that it can, since a takeover that cures
// nothing would only delay the jobs. A new epoch starts with kNone.
enum class Handover : std::uint8_t { kNone, kRequested, kAccepted };

[[nodiscard]] Handover get_handover(Database& database);
// For the leader of `epoch`. A repeated request keeps an acceptance. Returns the new state.
Handover request_handover(Database& database, std::uint64_t epoch, bool is_requested);
// For a standby. Does nothing unless a handover is requested.
void accept_handover(Database& database);

// Throws kFenced unless `epoch` is current, and otherwise keeps it current until `transaction` ends.
void check_lease(Database& database, Transaction& transaction, std::uint64_t epoch);
// Likewise, but takes no row lock, whose commit would wait for PostgreSQL's synchronous replicas.
void check_lease_epoch(Database& database, std::uint64_t epoch);

}  // namespace coreset
