#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <vector>

#include "algorithm/plan/slices.h"
#include "base/runtime.h"
#include "coordinator/relay_client/job_context.h"
#include "proto/job.pb.h"
#include "proto/pin.pb.h"
#include "rpc/transport.h"

namespace coreset {

// Changes whenever the same parameters and versions can give a different result. If the change is in what a
// site or relay computes, raise kProtocolVersion too, so that a cluster of mixed releases runs no job.
inline constexpr std::uint32_t kAlgorithmVersion = 14;

struct JobDependencies {
  Transport& transport;
  Runtime& runtime;
  JobContext& context;
  // Relays and sites reject requests whose epoch is below the highest that they have seen.
  std::uint64_t epoch = 0;
  std::stop_token stop_token;
  // See RegionChannel.
  std::function<void(std::span<const double> row_counts)> reserve_reservoirs = [](std::span<const double>) {};
  // See ClusterLimits.
  std::uint32_t max_message_row_count = 0;
  // The origin of the steps' times.
  Milliseconds submit_unix_time{0};
  // Returns the holders of `sites` that have stored the job's rows since it selected its versions. Thread-safe.
  std::function<std::vector<proto::SiteHolders>(const std::vector<std::string>& sites)> find_late_holders =
      [](const std::vector<std::string>&) { return std::vector<proto::SiteHolders>(); };
  // Returns SitePartitions::partitions for a pinned version. Only a cluster job needs it.
  std::function<std::vector<PinnedPartition>(const proto::SiteVersion&)> list_partitions;
};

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
