// Replaces, drops and purges the partitions of a site with a replica, beside a job, under faults and one rollback.
#include <spdlog/spdlog.h>

#include "api/job_json.h"
#include "base/parallel.h"
#include "simulation/fault_injector.h"
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

constexpr std::uint64_t kDayRowCount = 20;
constexpr std::uint64_t kMaxSwitchCount = 1'000'000;
constexpr Milliseconds kFaultTime{100'000};
// Longer than a delayed message and the notifier's longest interval together.
constexpr Milliseconds kDrainTime{200'000};

// Contents number c has c * kDayRowCount rows, so a job's row count tells which contents it read.
PartitionInput make_partition(const std::string& name, std::uint64_t contents) {
  const std::size_t row_count = contents * kDayRowCount;
  return {name,
          {make_input({.rows = make_rows(row_count, contents),
                       .ids = std::vector(row_count, fmt::format("shopper-{}", contents))})}};
}

Workload make_replicated_workload() {
  for (std::uint32_t index = 0;; ++index) {
    Workload workload = make_workload(index);
    if (workload.config.regions.front().sites.size() > 1) return workload;
  }
}

class PurgeRun {
 public:
  explicit PurgeRun(std::uint64_t seed) : scheduler_(seed, false) {
    const auto choose_fault = std::bind_front(&FaultInjector::choose_message_fault, &faults_);
    cluster_.get_network().set_hooks({.choose_fault = choose_fault, .choose_log_fault = choose_fault});
  }

  // Injects faults at `point_counts` unless that is empty. Returns the fault points that the run passed.
  EventCounts run_client(const EventCounts& point_counts) {
    scheduler_.start_task([&] {
      change_partitions(point_counts);
      cluster_.kill_all_processes();
    });
    // Tasks that wait for each other cannot be unwound.
    if (!scheduler_.run_tasks(kMaxSwitchCount)) std::abort();
    return faults_.take_point_counts();
  }

  [[nodiscard]] const EventCounts& get_events() const { return events_; }

 private:
  void ingest_partitions(const std::string& holder, const IngestRequest& request) {
    cluster_.update_store(site_, holder, [&](SegmentStore& store, CatalogClient& catalog) {
      affected_job_ids_.append_range(store.ingest_rows(request, catalog).outcome.affected_job_ids());
    });
  }

  proto::JobRecord wait_for_job(const std::function<proto::JobRecord(JobSubmitter&)>& submit_job) {
    proto::JobRecord job;
    cluster_.call_leader([&](CoordinatorProcess& leader) { job = submit_job(leader.get_jobs().submitter); });
    while (!is_final_state(job.state())) {
      scheduler_.sleep_for(Milliseconds(500));
      cluster_.call_leader(
          [&](CoordinatorProcess& leader) { job = leader.get_jobs().lifecycle.get_job(job.specification().job_id()); });
    }
    return job;
  }

  proto::JobRecord run_job(const std::string& key) {
    return wait_for_job([&](JobSubmitter& jobs) { return jobs.submit_job(workload_.parameters, key); });
  }

  void change_partitions(const EventCounts& point_counts) {
    for (const std::string& holder : {site_, replica_}) {
      ingest_partitions(holder,
                        {.partitions = {make_partition("a", 1), make_partition("b", 2), make_partition("c", 4)}});
    }
    const std::string first_job_id = run_job("first").specification().job_id();
    ASSERT_EQ(
        wait_for_job([&](JobSubmitter& jobs) { return jobs.submit_assign_job(first_job_id, {600}, "assign"); }).state(),
        proto::JOB_STATE_DONE);
    cluster_.set_fault_hook(std::bind_front(&FaultInjector::handle_fault_point, &faults_));
    const bool is_replica_ingest = scheduler_.get_random().draw_index(2) == 0;
    const std::string& holder = is_replica_ingest ? replica_ : site_;
    cluster_.take_backups();
    if (!point_counts.empty()) {
      faults_.schedule_faults(point_counts);
      faults_.schedule_action(point_counts, [&] { roll_back_storage(is_replica_ingest ? site_ : replica_); });
    }

    bool has_restored_nodes = false;
    scheduler_.start_task([&] {
      scheduler_.sleep_for(kFaultTime);
      faults_.restore_nodes();
      has_restored_nodes = true;
    });
    std::optional<proto::JobRecord> concurrent_job;
    scheduler_.start_task([&] {
      scheduler_.sleep_for(scheduler_.draw_delay(Milliseconds(400)));
      try {
        concurrent_job = run_job("concurrent");
      } catch (const Error& error) {
        EXPECT_TRUE(is_job_store_restored_ && error.get_code() == ErrorCode::kNotFound) << error.what();
        concurrent_job.emplace().set_error_message("the job is lost");
      }
    });
    scheduler_.sleep_for(scheduler_.draw_delay(Milliseconds(400)));
    ingest_partitions(holder, {.options = {.should_purge = true}, .partitions = {make_partition("b", 8)}});
    cluster_.update_store(site_, holder, [&](SegmentStore& store, CatalogClient& catalog) {
      affected_job_ids_.append_range(
          store.drop_partitions({.names = {"a"}, .should_purge = true}, catalog).outcome.affected_job_ids());
    });
    scheduler_.wait_until([&] { return concurrent_job && has_restored_nodes; });
    scheduler_.sleep_for(kDrainTime);

    EXPECT_THAT(affected_job_ids_, testing::Contains(first_job_id));
    check_concurrent_job(concurrent_job.value_or(proto::JobRecord()));
    for (const std::string& node : {site_, replica_}) check_disk(node);
    EXPECT_EQ(run_job("last").result().point_count(), 12 * kDayRowCount);
  }

  // Returns the job store, a relay's log or the disk of `idle_holder` to its backup, or erases that log.
  void roll_back_storage(const std::string& idle_holder) {
    const std::uint64_t choice = scheduler_.get_random().draw_index(4);
    const std::vector<std::string> relays = list_default_relays(workload_.config);
    const std::string& name = choice == 1 ? idle_holder : relays[scheduler_.get_random().draw_index(relays.size())];
    if (choice > 0 && cluster_.get_temporary_disk_sites().contains(name)) return;
    const std::string fault = std::array{"job store restore", "disk restore", "log restore", "log erasure"}.at(choice);
    ++events_["fault: " + fault];
    scheduler_.record_event(fmt::format("FAULT {}", fault));
    if (choice == 0) {
      is_job_store_restored_ = true;
      return cluster_.restore_job_store();
    }
    const MemoryFileSystem empty_disk;
    Process& process = cluster_.get_server(name);
    process.kill_process();
    cluster_.start_process(process.get_node(), choice == 3 ? &empty_disk : &cluster_.get_old_disk(name));
  }

  bool is_job_done(const std::string& job_id) {
    proto::JobRecord job;
    cluster_.call_leader([&](CoordinatorProcess& leader) { job = leader.get_jobs().lifecycle.get_job(job_id); });
    return job.state() == proto::JOB_STATE_DONE;
  }

  void check_concurrent_job(const proto::JobRecord& job) {
    ++events_[fmt::format("job: {}", get_state_name(job.state()))];
    if (job.state() != proto::JOB_STATE_DONE) {
      EXPECT_THAT(job.error_message(), testing::ContainsRegex(is_job_store_restored_ ? "purge|lost" : "purge"));
    } else if (job.result().point_count() != 12 * kDayRowCount) {
      EXPECT_THAT(job.result().point_count(), testing::AnyOf(7 * kDayRowCount, 13 * kDayRowCount));
      // A restore erases the job's result, and with it the samples.
      const bool is_lost = is_job_store_restored_ && !is_job_done(job.specification().job_id());
      EXPECT_TRUE(is_lost || std::ranges::contains(affected_job_ids_, job.specification().job_id()));
    }
  }

  void check_disk(const std::string& node) {
    MemoryFileSystem disk = cluster_.get_site(node).get_disk();
    disk.simulate_crash();
    for (const std::uint64_t contents : {1, 2, 4}) {
      const bool is_expected = contents == 4;
      EXPECT_EQ(contains_bytes(disk, kSiteDirectory, fmt::format("shopper-{}", contents)), is_expected) << node;
      EXPECT_EQ(contains_bytes(disk, kSiteDirectory, view_bytes(make_rows(1, contents).get_row(0))), is_expected)
          << node;
    }
  }

  Workload workload_ = make_replicated_workload();
  std::string site_ = workload_.config.regions.front().sites[0].name;
  std::string replica_ = workload_.config.regions.front().sites[1].name;
  EventCounts events_;
  Scheduler scheduler_;
  SimulatedCluster cluster_{scheduler_, workload_};
  FaultInjector faults_{scheduler_, cluster_, events_};
  std::vector<std::string> affected_job_ids_;
  bool is_job_store_restored_ = false;
};

TEST(PurgeSimulationTest, PurgeReachesEveryHolderAndJobUnderFaults) {
  set_thread_count(1);
  spdlog::set_level(spdlog::level::off);
  const EventCounts point_counts = PurgeRun(0).run_client({});
  EventCounts events;
  for (std::uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    PurgeRun run(seed);
    run.run_client(point_counts);
    for (const auto& [name, count] : run.get_events()) events[name] += count;
  }
  for (const char* name :
       {"fault: site crash", "fault: coordinator crash", "fault: lost site", "fault: job store restore",
        "fault: disk restore", "fault: log restore", "fault: log erasure", "job: done"}) {
    EXPECT_GT(events[name], 0) << name;
  }
}

}  // namespace
}  // namespace coreset
