#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/relay_client/blocked_sites.h"
#include "coordinator/relay_client/job_operation.h"
#include "proto/protocol.pb.h"
#include "rpc/job_log.h"

namespace coreset {

// One job's calls to one region: the job's log, retries, failover between relays and byte reservations. Thread-safe.
class RegionClient {
 public:
  // Both arguments must outlive the client.
  RegionClient(JobOperation& operation, const proto::Region& region);

  [[nodiscard]] const proto::Region& get_region() const { return region_; }
  [[nodiscard]] std::size_t get_log_size() const;
  void append_entry(const proto::RelayLogEntry& entry);

  // Records that a previous coordinator process delivered the current log.
  void assume_log_delivered();

  // Evaluates the operation of `request` on the first `log_size` entries and returns the payload. Requests, entries and
  // payloads may have any size. Throws as JobRunner's methods do.
  [[nodiscard]] std::string call_relay(const std::string& step, proto::RelayRequest request, std::size_t log_size);

 private:
  struct RegionCall;
  struct RetryState;

  [[nodiscard]] ByteReservation wait_for_reservation(const std::string& relay, const ByteDemand& demand);
  // Returns nothing after a retryable failure, for which it has waited.
  std::optional<proto::RelayReply> attempt_call(const std::string& step, RegionCall& call, std::size_t log_size,
                                                RetryState& retry);
  void handle_relay_failure(const Error& error, const ByteCount& bytes, std::size_t log_size, RetryState& retry);
  void handle_site_blockage(const proto::SiteBlockage& blockage, RetryState& retry);
  // Throws kDeadlineExceeded if `duration` has reached the site timeout.
  void report_blockage(const std::vector<proto::BlockingNode>& nodes, Milliseconds duration);

  JobOperation& operation_;
  const proto::Region& region_;
  Milliseconds site_timeout_;
  std::uint64_t max_blockage_bytes_;
  BlockedSites blocked_sites_;

  mutable std::mutex mutex_;
  JobLog log_;
  int relay_index_ = 0;
  std::vector<std::size_t> relay_log_sizes_;  // As far as known.
  // Set while the other relays are asked whether they reach the sites that block this one.
  std::optional<int> probe_origin_index_;
  Milliseconds next_probe_time_ = Milliseconds::min();
};

using RegionClients = std::vector<std::unique_ptr<RegionClient>>;

// Sends make_call(region_index) to every region, concurrently, and returns the payloads. They are stored under
// `checkpoint_key`, and a job that resumes takes them from there. An empty key stores nothing.
std::vector<std::string> call_regions(JobOperation& operation, const RegionClients& regions, const std::string& step,
                                      const std::string& checkpoint_key,
                                      const std::function<proto::RelayRequest(std::size_t)>& make_call);

}  // namespace coreset
