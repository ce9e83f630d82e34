#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include "algorithm/sampling/site_sampler.h"
#include "proto/protocol.pb.h"
#include "rpc/job_log.h"
#include "storage/store/segment_store.h"

namespace coreset {

// A cluster job's cached state at a site. Not thread-safe.
class SiteJob {
 public:
  // The arguments must outlive the job.
  SiteJob(SegmentStore& store, const Snapshot& snapshot, const JobLog& log, SeedCache& seed_cache)
      : store_(store), snapshot_(snapshot), log_(log), seed_cache_(seed_cache) {}

  // Returns a sampler that has applied exactly the request's log prefix, which must be in the log.
  [[nodiscard]] SiteSampler& get_sampler(const proto::SiteRequest& request);

  [[nodiscard]] std::string handle_sampling(const proto::SiteRequest& request);

 private:
  SegmentStore& store_;
  const Snapshot& snapshot_;
  const JobLog& log_;
  SeedCache& seed_cache_;
  std::unique_ptr<SiteSampler> sampler_;
  std::size_t applied_entry_count_ = 0;
};

}  // namespace coreset
