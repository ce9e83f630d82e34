#pragma once

#include <memory>
#include <mutex>
#include <semaphore>
#include <string>
#include <thread>

#include "base/guarded.h"
#include "coordinator/leadership/cluster_log.h"
#include "coordinator/leadership/fleet_monitor.h"
#include "coordinator/leadership/leader_term.h"
#include "job_store/lease.h"

namespace coreset {

struct Leadership {
  // Null unless this coordinator leads.
  std::shared_ptr<LeaderTerm> term;
  // Both are set with `term`.
  std::shared_ptr<ReplicatedLog> log;
  std::shared_ptr<ClusterLog> replicas;
  // The leader's name; empty if it is unknown.
  std::string leader;
  // Why the job store is unusable or full; empty if its last checks succeeded.
  std::string store_error;
  // Why this coordinator holds the lease, but has not recovered the catalog log.
  std::string log_error;
  // Why this leader's log cannot commit. It still serves results.
  std::string commit_error;
};

// Keeps trying to acquire the job store's lease and renews it. While it holds the lease, it recovers the catalog log
// and runs a LeaderTerm. The lease has a thread of its own, so no other use of a slow job store delays its renewal. A
// leader that cannot serve hands the lease to a standby that can. Thread-safe.
class LeaderElection {
 public:
  // Makes the first attempt before it returns, for which it waits briefly for relays that are starting too. Throws if
  // the job store is damaged or has a later schema version.
  // The references must outlive the object and every term that it returns.
  LeaderElection(const ClusterConfig& config, std::string node_name, Database& database, FleetMonitor& monitor,
                 Runtime& runtime);
  ~LeaderElection();

  // A leader whose lease may have expired, as after a pause, counts as a standby until it has renewed it.
  [[nodiscard]] Leadership get_leadership() const;

  // Returns once no former primary can take over from the server that the finished transactions have used. Throws like
  // ReplicatedLog::wait_for_timeline.
  void wait_for_timeline(ReplicatedLog& log) const;

  // Recovers the log without its lost members, and starts a new term. If that is refused, the current term continues.
  // Throws as ClusterLog::open_log does, and kUnavailable without the lease.
  std::shared_ptr<ReplicatedLog> force_recovery(const ForcedRecovery& forced);

  // Ends the term and releases the lease. Idempotent.
  void stop();

 private:
  struct State {
    LeaseAttempt lease;
    // On the monotonic clock; no later than the expiry on the database's clock.
    Milliseconds lease_expiry_time{0};
    // Set while the lease is held.
    std::shared_ptr<ClusterLog> replicas;
    Milliseconds lease_start_time{0};
    std::shared_ptr<ReplicatedLog> log;
    // Only with `log`.
    std::shared_ptr<LeaderTerm> term;
    std::string lease_error;
    std::string log_error;
    std::string term_error;
    bool has_requested_handover = false;
    // After resigning, this coordinator leaves the lease to the others until then.
    Milliseconds next_attempt_time = Milliseconds::min();
  };
  using Update = void (LeaderElection::*)();

  void try_update(Update update, std::string State::* error);
  // Acquires or renews the lease.
  void update_lease();
  // Ends a term that has stopped, starts one for a new lease, and checks the job store for the current one.
  void update_term();
  // Returns null, and sets log_error, if the attempt fails.
  std::shared_ptr<ReplicatedLog> try_open_log();
  std::shared_ptr<ReplicatedLog> open_log(const std::optional<ForcedRecovery>& forced);
  // Returns for how long the lease has been held without a log, if it is.
  [[nodiscard]] std::optional<Milliseconds> get_recovery_duration() const;
  // Resigns if this leader has a `defect`, and a standby can serve.
  void check_service(const std::string& defect);
  // Stops the term and its log, and returns their epoch.
  std::optional<std::uint64_t> stop_term();
  // Also releases the lease.
  void end_term();

  const ClusterConfig& config_;
  std::string node_name_;
  Database& database_;
  FleetMonitor& monitor_;
  Runtime& runtime_;

  Guarded<State> state_;
  // Held while a term starts or ends. Guards the next two members, and is locked before the other mutexes.
  std::mutex term_mutex_;
  LeaderHistory history_;
  std::string logged_error_;
  std::stop_source stop_source_;
  // Held across a lease transaction and the matching change of `state_`.
  std::mutex lease_mutex_;
  std::counting_semaphore<> term_wakeups_{0};
  std::once_flag stop_flag_;
  std::jthread lease_thread_;
  std::jthread term_thread_;
};

}  // namespace coreset
