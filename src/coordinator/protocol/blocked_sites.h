#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "coordinator/job_context.h"
#include "proto/protocol.pb.h"

namespace coreset {

// Measures how long each site of one region has blocked a job. The durations are stored, so that neither a failover
// nor a restart of the coordinator extends the site timeout. Thread-safe.
class BlockedSites {
 public:
  // Loads the stored durations. `context` and `runtime` must outlive the object.
  BlockedSites(const std::string& region, JobContext& context, Runtime& runtime);

  // Returns the sites of a relay's `blockage`, with blocked_seconds set. A site that this relay reported earlier and
  // omits now has answered.
  [[nodiscard]] std::vector<proto::BlockingNode> record_blockage(int relay_index, const proto::SiteBlockage& blockage);

  // Records that every site has answered.
  void clear_sites();

 private:
  struct Outage {
    Milliseconds start_time;
    std::set<int> relay_indexes;  // Those that reported it.
  };

  std::string key_;
  JobContext& context_;
  Runtime& runtime_;
  std::mutex mutex_;  // Held across writes, to keep their order.
  std::map<std::string, Outage> outages_;
  bool is_stored_ = false;
};

}  // namespace coreset
