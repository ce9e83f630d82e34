#pragma once

#include <memory>
#include <span>
#include <vector>

#include "coordinator/relay_client/job_dependencies.h"

namespace coreset {

// Runs the protocol for one job. After a crash, a new runner with the same context resumes from the job's blobs.
// Methods block and are called from one thread, except get_progress.
//
// Every method retries faults itself, and throws only when the job cannot complete:
//   kDeadlineExceeded   nodes blocked the job for site_timeout_seconds; the message lists them.
//   kInvalidArgument    the parameters do not fit the data, or the sites' dimensions differ.
//   kNotFound           a version to rerun is past its retention period, or was discarded.
//   kResourceExhausted  the job would pass its byte budget.
//   kCancelled          stop_token was signaled.
//   kFenced             another coordinator took over; the job itself has not failed.
// Errors of `context` propagate unchanged.
class JobRunner {
 public:
  JobRunner(proto::JobSpecification specification, JobDependencies dependencies);
  ~JobRunner();

  // Has a holder of each site with rows prove that it has the partitions in `versions`. Returns the holder and its
  // watermark for each such site, and for each answered probe in the regions of those.
  [[nodiscard]] proto::VersionList pin_versions(const proto::VersionList& versions,
                                                std::span<const proto::HolderProbe> probes);
  // Repeats some probes after pin_versions, and returns the answers.
  [[nodiscard]] proto::VersionList probe_holders(std::span<const proto::HolderProbe> probes);

  // Computes the job on the pinned `versions` and stores its coreset and centers as blobs. The caller commits the
  // result.
  [[nodiscard]] proto::JobResult compute_result(const proto::VersionList& versions, const JobSources& sources = {});

  // Frees the job's memory on the relays and nodes of `regions`, and with `release_pins` its labels. Makes one attempt,
  // ignores stop_token, and returns whether every node confirmed. Idempotent.
  bool release_nodes(const std::vector<proto::Region>& regions, bool release_pins,
                     const proto::CacheRetention& retention);

  [[nodiscard]] proto::JobProgress get_progress() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace coreset
