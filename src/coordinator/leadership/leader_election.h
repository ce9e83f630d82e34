#pragma once

#include <memory>
#include <mutex>
#include <semaphore>
#include <string>
#include <thread>

#include "base/guarded.h"
#include "coordinator/leadership/fleet_monitor.h"
#include "coordinator/leadership/leader_term.h"
#include "job_store/lease.h"

namespace coreset {

struct Leadership {
  // Null unless this coordinator leads.
  std::shared_ptr<LeaderTerm> term;
  // The leader's name; empty if it is unknown.
  std::string leader;
  // Why the job store is unusable or full; empty if its last checks succeeded.
  std::string store_error;
};

// Keeps trying to acquire the job store's lease, renews it, and runs a LeaderTerm while it holds it. The lease has a
// thread of its own, so no other use of a slow job store delays its renewal. A leader that cannot serve hands
// the lease to a standby that can. Thread-safe.
class LeaderElection {
 public:
  // Makes the first attempt before it returns, and throws if the job store is damaged or has a later schema version.
  // The references must outlive the object and every term that it returns.
  LeaderElection(const ClusterConfig& config, std::string node_name, Database& database, FleetMonitor& monitor,
                 Runtime& runtime);
  ~LeaderElection();

  // A leader whose lease may have expired, as after a pause, counts as a standby until it has renewed it.
  [[nodiscard]] Leadership get_leadership() const;

  // Ends the term and releases the lease. Idempotent.
  void stop();

 private:
  struct State {
    LeaseAttempt lease;
    // On the monotonic clock; no later than the expiry on the database's clock.
    Milliseconds lease_expiry_time{0};
    std::shared_ptr<LeaderTerm> term;
    std::string lease_error;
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
  // Resigns if this leader cannot serve and a standby can.
  void check_service(std::uint64_t epoch);
  void end_term();

  const ClusterConfig& config_;
  std::string node_name_;
  Database& database_;
  FleetMonitor& monitor_;
  Runtime& runtime_;

  Guarded<State> state_;
  // Held across a lease transaction and the matching change of `state_`.
  std::mutex lease_mutex_;
  std::counting_semaphore<> term_wakeups_{0};
  std::once_flag stop_flag_;
  std::jthread lease_thread_;
  std::jthread term_thread_;
};

}  // namespace coreset
