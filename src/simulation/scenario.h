#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "proto/job_record.pb.h"
#include "simulation/cluster.h"

// Support for scripted runs of the simulated cluster, as opposed to seeded ones.
namespace coreset {

// Runs `client` in a task of a cluster that holds the workload's rows. Ends the process on a deadlock or a livelock.
// By default, messages have their production sizes. Changes the process's thread count and log level.
void run_cluster(Workload workload, const std::function<void(Scheduler&, SimulatedCluster&)>& client,
                 std::uint32_t max_message_row_count = 0);

// Submits the workload's job, and returns its record once it has been released.
proto::JobRecord run_job(Scheduler& scheduler, SimulatedCluster& cluster, bool waits_for_release = true,
                         const std::string& warm_start_job_id = {});

}  // namespace coreset
