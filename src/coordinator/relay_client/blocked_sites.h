#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "coordinator/relay_client/job_context.h"
#include "proto/protocol.pb.h"

namespace coreset {

// Measures how long each site of one region has blocked a job. The durations are stored, so that neither a failover
// nor a restart of the coordinator extends the site timeout. Thread-safe.
class BlockedSites {
 public:
  // Loads the durations that are stored under `key`. `context` and `runtime` must outlive the object.
  BlockedSites(std::string key, JobContext& context, Runtime& runtime);

  // Returns the longest time that a site of `blocked_status` had blocked at `report_time`, which the caller reads
  // before any wait for the job store. A site that this relay reported earlier and omits now has answered.
  Milliseconds record_blocking_sites(int relay_index, const proto::BlockedStatus& blocked_status,
                                     Milliseconds report_time);

  // Includes the sites that only another relay has reported.
  [[nodiscard]] std::vector<proto::BlockingNode> list_sites() const;

  // Records that every site has answered.
  void clear_sites();

 private:
  struct Outage {
    Milliseconds start_time;
    std::string reason;
    std::set<int> relay_indexes;  // Those that reported it.
  };

  // Requires mutex_.
  [[nodiscard]] proto::BlockedStatus describe_outages() const;

  std::string key_;
  JobContext& context_;
  Runtime& runtime_;
  mutable std::mutex mutex_;  // Held across writes, to keep their order.
  std::map<std::string, Outage> outages_;
};

}  // namespace coreset
