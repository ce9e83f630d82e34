#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>

#include "proto/protocol.pb.h"
#include "rpc/job_log.h"
#include "site/site_job.h"

namespace coreset {

// Everything that a site caches for one job. Thread-safe; requests run one at a time.
class SiteSession {
 public:
  // `store` and `seed_cache` must outlive the session.
  SiteSession(SegmentStore& store, std::shared_ptr<const Snapshot> snapshot, SeedCache& seed_cache)
      : store_(store), snapshot_(std::move(snapshot)), job_(store_, *snapshot_, log_, seed_cache) {}

  // Serves every operation but pin and release.
  [[nodiscard]] proto::SiteReply handle_request(const proto::SiteRequest& request, EntryCache& entry_cache);

  // Fails current and later scans of the rows with kCancelled.
  void cancel_scans() { stop_source_.request_stop(); }

 private:
  // These require mutex_.
  [[nodiscard]] std::string compute_payload(const proto::SiteRequest& request);
  [[nodiscard]] proto::RowTransform parse_transform() const;
  [[nodiscard]] proto::AssignReply assign_rows(const proto::SiteRequest& request);

  SegmentStore& store_;
  std::stop_source stop_source_;

  std::mutex mutex_;
  std::shared_ptr<const Snapshot> snapshot_;
  JobLog log_;
  SiteJob job_;
  std::string center_bytes_;
  proto::AssignReply assignment_;
};

}  // namespace coreset
