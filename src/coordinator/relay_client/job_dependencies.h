#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "algorithm/plan/slices.h"
#include "base/runtime.h"
#include "coordinator/relay_client/job_context.h"
#include "proto/job.pb.h"
#include "proto/pin.pb.h"
#include "rpc/transport.h"

namespace coreset {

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

}  // namespace coreset
