// Fills a relay's disk at each of its writes during a job.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "job_store/job_table.h"
#include "simulation/cluster.h"

namespace coreset {
namespace {

constexpr std::uint64_t kMaxSwitchCount = 1'000'000;
constexpr Milliseconds kFullDiskTime{5000};

// Returns the job, and sets `write_count` to the number of the relays' writes while it computed.
proto::JobRecord run_job(std::uint64_t seed, std::uint64_t failing_write, std::uint64_t& write_count) {
  const Workload workload = make_workload(5);
  Scheduler scheduler(seed, false);
  SimulatedCluster cluster(scheduler, workload);
  proto::JobRecord job;
  write_count = 0;
  const auto fill_disk = [&](Process& process, std::string_view fault_point) {
    if (process.get_node().role != NodeRole::kRelay || fault_point != "write" || ++write_count != failing_write) return;
    DiskProcess& relay = cluster.get_server(process.get_node().name);
    relay.set_disk_full(true);
    scheduler.start_task([&] {
      scheduler.sleep_for(kFullDiskTime);
      relay.set_disk_full(false);
    });
  };
  scheduler.start_task([&] {
    cluster.ingest_initial_rows();
    cluster.call_leader(
        [&](auto& leader) { job = leader.get_jobs().submitter.submit_job(workload.parameters, "key"); });
    while (!is_final_state(job.state())) {
      if (job.state() == proto::JOB_STATE_RUNNING) cluster.set_fault_hook(fill_disk);
      scheduler.sleep_for(Milliseconds(20));
      cluster.call_leader(
          [&](auto& leader) { job = leader.get_jobs().lifecycle.get_job(job.specification().job_id()); });
    }
    cluster.kill_all_processes();
  });
  scheduler.run_tasks_or_exit(kMaxSwitchCount, seed);
  return job;
}

TEST(FullRelayDiskTest, JobGivesTheSameDigestWhicheverWriteFails) {
  set_thread_count(1);
  spdlog::set_level(spdlog::level::off);
  std::uint64_t total_write_count = 0;
  const std::string expected_digest = run_job(0, 0, total_write_count).result().digest();
  ASSERT_GT(total_write_count, 0);
  for (std::uint64_t write = 1, write_count = 0; write <= total_write_count; ++write) {
    const proto::JobRecord job = run_job(write, write, write_count);
    EXPECT_TRUE(job.result().digest() == expected_digest) << "write=" << write << ": " << job.error_message();
  }
}

}  // namespace
}  // namespace coreset
