#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "relay/step_context.h"
#include "rpc/job_log.h"

namespace coreset {

// One job's session at a relay. Everything in it can be recomputed from the job's log and the sites. Thread-safe.
class RelayJob {
 public:
  RelayJob(const std::string& job_id, Transport& transport, Runtime& runtime, SharedStates& shared_states);

  // Serves every operation but release.
  [[nodiscard]] proto::RelayReply handle_request(const proto::RelayRequest& request);

  void cancel_calls() { client_.cancel_calls(); }

 private:
  struct ParsedEntry {
    proto::RelayLogEntry message;
    std::unique_ptr<const RegionSites> sites;
    bool is_in_site_log = false;
  };

  // Returns false if the log lacks entries before the request's. Requires log_mutex_.
  [[nodiscard]] bool merge_log(const proto::LogSuffix& suffix, StepContext& context);
  // Replaces a payload that the request's limits do not permit with its size.
  void limit_payload(const proto::RelayRequest& request, proto::RelayReply& reply);

  Runtime& runtime_;
  SharedStates& shared_states_;
  std::uint64_t session_id_;
  SiteClient client_;

  std::mutex payload_mutex_;
  std::uint64_t payload_byte_limit_ = 0;
  std::uint64_t sent_payload_bytes_ = 0;

  std::mutex log_mutex_;
  std::set<std::uint64_t> call_ids_;
  JobLog log_;
  std::deque<ParsedEntry> entries_;

  JobStates states_;
};

}  // namespace coreset
