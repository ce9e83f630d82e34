// The holders that a job's pin step does not reach: those of retired sites, and those in regions without selected rows.
// The log may have lost the commits that gave them rows, which only their watermarks show.
#pragma once

#include <map>
#include <stop_token>

#include "coordinator/lifecycle/leader_context.h"
#include "proto/pin.pb.h"

namespace coreset {

// The keys point into the configuration.
using RegionProbes = std::map<const RegionConfig*, std::vector<proto::HolderProbe>>;

// `probes` are those of the job's own sites. Leaves out excluded sites and regions.
[[nodiscard]] RegionProbes list_idle_holders(const ClusterConfig& config, const DatasetCatalog& catalog,
                                             const proto::JobRecord& record, const proto::VersionList& versions,
                                             std::span<const proto::HolderProbe> probes);

// Returns the watermarks of those that answer within a few seconds. The job must not wait for a region that it does not
// read, so these calls are notifications.
[[nodiscard]] proto::VersionList probe_idle_holders(const LeaderContext& leader, const std::string& dataset,
                                                    const RegionProbes& probes, const std::stop_token& stop_token);

}  // namespace coreset
