#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "coordinator/leadership/leader_term.h"

namespace coreset {

struct Leadership {
  // Null unless this coordinator leads.
  std::shared_ptr<LeaderTerm> term;
  // The leader's name; empty if it is unknown.
  std::string leader;
  // The last error of the job store; empty if its last operation succeeded.
  std::string store_error;
};

// Keeps trying to acquire the job store's lease, renews it, and runs a LeaderTerm while it holds it. Thread-safe.
class LeaderElection {
 public:
  // Makes the first attempt before it returns, and throws if the job store is damaged or has another schema version.
  // The references must outlive the object and every term that it returns.
  LeaderElection(const ClusterConfig& config, std::string node_name, Database& database, Transport& transport,
                 Runtime& runtime);
  ~LeaderElection();

  // A leader whose lease may have expired, as after a pause, counts as a standby until it has renewed it.
  [[nodiscard]] Leadership get_leadership() const;

  // Ends the term and releases the lease. Idempotent.
  void stop();

 private:
  void run_elections(const std::stop_token& stop_token);
  void update_lease();
  void end_term();
  void record_error(const std::string& message);

  const ClusterConfig& config_;
  std::string node_name_;
  Database& database_;
  Transport& transport_;
  Runtime& runtime_;

  // A sole writer needs no renewal, so an idle coordinator on SQLite does not write.
  std::atomic<bool> is_sole_writer_ = false;
  mutable std::mutex mutex_;
  Leadership leadership_;
  // On the monotonic clock; no later than the expiry on the database's clock.
  Milliseconds lease_expiry_time_{0};
  std::once_flag stop_flag_;
  std::jthread thread_;
};

}  // namespace coreset
