#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "proto/job_record.pb.h"
#include "simulation/simulation.h"

namespace coreset {

// Checks a run against the promises, by reading the job store, the disks and the network's counters directly.
// Not thread-safe.
class InvariantChecker {
 public:
  // The references must outlive the checker, which adds its findings to `report`.
  InvariantChecker(SimulatedCluster& cluster, const FaultInjector& faults, SimulationReport& report);

  template <typename... Arguments>
  void check_condition(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!condition) report_.violations.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  [[nodiscard]] proto::JobRecord load_job(const std::string& job_id) { return store_.get_job(job_id); }

  // Checks that the leader does not receive a header or a part that the job store holds already.
  void check_payload(const CallRecord& call);

  // Follows the releases that relays serve, for check_sessions_freed.
  void observe_reply(const CallRecord& call, const std::string& reply);

  // Checks a done job's weights, and returns a checksum of its decoded rows, weights, centers and result record.
  [[nodiscard]] std::uint64_t check_result(const proto::JobRecord& job, std::uint64_t row_count);
  // Checks that a done assign job labeled every row, and returns a checksum of the labels, distances and result record.
  [[nodiscard]] std::uint64_t check_labels(const proto::JobRecord& job);

  // The rest require that the job has been released and that no message is in flight.
  void check_outcome(const proto::JobRecord& job);
  void check_bytes(const proto::JobRecord& job);
  void check_site_files(const proto::JobRecord& job);
  void check_job_purged(const std::string& job_id);
  // No session may remain, except that of a job whose release a relay forgot in a restart, if only former leaders have
  // called it for that job since. Such a session must expire, which this waits for.
  void check_sessions_freed();

 private:
  struct Release {
    std::weak_ptr<const Process> relay;
    std::uint64_t epoch = 0;
    // Of the job's requests to later processes of the relay.
    std::optional<std::uint64_t> max_later_epoch;
  };

  void check_session_expiry(ServerProcess& relay);
  [[nodiscard]] std::uint64_t load_epoch();

  SimulatedCluster& cluster_;
  const FaultInjector& faults_;
  SimulationReport& report_;
  JobStore store_;
  std::map<std::pair<std::string, std::string>, Release> releases_;  // The last, by relay and job.
  // By job and region: the log sizes of the anchors request, and of the downloads that follow it.
  std::map<std::pair<std::string, std::string>, std::set<std::size_t>> attempt_log_sizes_;
  std::set<std::string> downloading_job_ids_;
};

}  // namespace coreset
