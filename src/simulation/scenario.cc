#include "simulation/scenario.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"

namespace coreset {

void run_cluster(Workload workload, const std::function<void(Scheduler&, SimulatedCluster&)>& client,
                 std::uint32_t max_message_row_count) {
  constexpr std::uint64_t kMaxSwitchCount = 10'000'000;
  set_thread_count(1);
  spdlog::set_level(spdlog::level::off);
  workload.config.limits.max_message_row_count = max_message_row_count;
  Scheduler scheduler(0, false);
  SimulatedCluster cluster(scheduler, workload);
  scheduler.start_task([&] {
    cluster.ingest_initial_rows();
    client(scheduler, cluster);
    cluster.kill_all_processes();
  });
  scheduler.run_tasks_or_exit(kMaxSwitchCount, 0);
}

proto::JobRecord run_job(Scheduler& scheduler, SimulatedCluster& cluster, bool waits_for_release,
                         const std::string& warm_start_job_id) {
  proto::JobParameters parameters = cluster.get_workload().parameters;
  if (!warm_start_job_id.empty()) parameters.set_source_job_id(warm_start_job_id);
  const std::string idempotency_key = std::to_string(scheduler.get_time().count());
  proto::JobRecord job;
  cluster.call_leader(
      [&](CoordinatorProcess& leader) { job = leader.get_jobs().submitter.submit_job(parameters, idempotency_key); });
  while (waits_for_release ? !job.is_released() : !is_final_state(job.state())) {
    scheduler.sleep_for(Milliseconds(1000));
    cluster.call_leader(
        [&](CoordinatorProcess& leader) { job = leader.get_store().get_job(job.specification().job_id()); });
  }
  return job;
}

}  // namespace coreset
