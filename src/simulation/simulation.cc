#include "simulation/simulation.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <tuple>

#include "algorithm/clusters/compact_totals.h"
#include "api/job_json.h"
#include "base/message.h"
#include "base/parallel.h"
#include "simulation/invariants.h"

namespace coreset {
namespace {

// The longest run takes about a tenth of this.
constexpr std::uint64_t kMaxSwitchCount = 1'000'000;
constexpr Milliseconds kPollInterval{500};
// Longer than any message stays in the network, and than any relay waits for its sites.
constexpr Milliseconds kDrainTime{120'000};

struct FaultPointCounts {
  EventCounts cluster_job;
  EventCounts assign_job;
  EventCounts deletion;
};

// Requires that the payload is in one range.
void alter_moments(MomentFault fault, const CallRecord& call, bool is_request, std::string& bytes) {
  if (fault == MomentFault::kNone || is_request || call.operation != "refine") return;
  auto reply = parse_message<proto::RelayReply>(bytes);
  auto moments = parse_message<proto::RegionMoments>(reply.payload());
  if (!reply.has_payload()) return;
  std::vector<double> costs = decompress_totals(moments.costs(), moments.cluster_count());
  for (double& cost : costs) cost *= fault == MomentFault::kLowCost ? 0x1p-4 : 0x1p-40;
  moments.set_costs(compress_totals(costs));
  reply.set_payload(moments.SerializeAsString());
  reply.set_payload_size_bytes(reply.payload().size());
  bytes = reply.SerializeAsString();
}

// One run of a cluster, with a client.
class Run {
 public:
  Run(std::uint64_t seed, Workload workload, bool prints_trace)
      : seed_(seed),
        workload_(std::move(workload)),
        scheduler_(seed, prints_trace),
        cluster_(scheduler_, workload_),
        faults_(scheduler_, cluster_, report_.events),
        checker_(cluster_, faults_, report_) {
    cluster_.get_network().set_hooks(
        {.choose_fault = std::bind_front(&Run::observe_call, this),
         .observe_reply = std::bind_front(&InvariantChecker::observe_reply, &checker_),
         .observe_payload = std::bind_front(&InvariantChecker::check_payload, &checker_),
         .alter_message = std::bind_front(alter_moments, workload_.moment_fault),
         .choose_log_fault = std::bind_front(&FaultInjector::choose_message_fault, &faults_)});
  }

  // Runs a cluster job, with or without the third version, and an assign job.
  FaultPointCounts run_without_faults(bool ingests_first) {
    FaultPointCounts point_counts;
    run_client(
        [&] {
          if (ingests_first) cluster_.ingest_version(workload_.ingest_site, 3);
          const proto::JobRecord job = wait_for_job(submit_job("first"));
          wait_for_releases();
          point_counts.cluster_job = faults_.take_point_counts();
          if (job.state() != proto::JOB_STATE_DONE) return;
          wait_for_job(submit_derived_job(job, "assign"));
          wait_for_releases();
          point_counts.assign_job = faults_.take_point_counts();
        },
        {});
    point_counts.deletion = deletion_point_counts_;
    return point_counts;
  }

  void run_with_faults(const FaultPointCounts& point_counts) {
    run_client(
        [&] {
          RandomStream& random = scheduler_.get_random();
          const auto schedule_client = [&](const EventCounts& counts, double probability,
                                           const std::function<void()>& client) {
            if (random.draw_uniform() < probability)
              faults_.schedule_action(counts, [this, client] { start_client(client); });
          };
          faults_.schedule_faults(point_counts.cluster_job);
          schedule_client(point_counts.cluster_job, 0.3, [this] { ingest_rows(); });
          schedule_client(point_counts.cluster_job, 0.12, [this] { cancel_job(submit_job("first")); });
          schedule_client(point_counts.cluster_job, 0.1, [this] { wait_for_job(submit_job("second")); });
          const proto::JobRecord job = wait_for_job(submit_job("first"));
          if (job.state() != proto::JOB_STATE_DONE || random.draw_uniform() >= 0.35) return;

          const std::string key = random.draw_index(3) == 0 ? "rerun" : "assign";
          const EventCounts& counts = key == "rerun" ? point_counts.cluster_job : point_counts.assign_job;
          faults_.schedule_faults(counts);
          schedule_client(counts, 0.2, [this, job, key] { cancel_job(submit_derived_job(job, key)); });
          wait_for_job(submit_derived_job(job, key));
        },
        point_counts.deletion);
  }

  [[nodiscard]] SimulationReport& get_report() { return report_; }

  struct DoneJob {
    std::string job_id;
    proto::JobKind kind{};
    bool has_third_version = false;
    std::uint64_t checksum = 0;
  };
  [[nodiscard]] const std::vector<DoneJob>& list_done_jobs() const { return done_jobs_; }

 private:
  struct Submission {
    std::string job_id;
    // The versions of the ingest site that the job may have.
    std::uint64_t min_version = 2;
    std::uint64_t max_version = 3;
    // As a client first saw it.
    std::optional<proto::JobRecord> final_record;
    bool is_cancelled = false;
  };

  MessageFault observe_call(const CallRecord& call) {
    if (call.operation == "coded_rows") report_.events["path: modulo-coded reservoir"] = 1;
    if (call.request.has_provisional() && call.request.has_parts()) report_.events["path: provisional coreset"] = 1;
    if (!call.request.parts().cached_parts().empty()) report_.events["path: cached parts"] = 1;
    if (call.server->name.ends_with("relay1") && call.operation != "release") report_.events["path: failover"] = 1;
    return faults_.choose_message_fault(call);
  }

  void start_client(const std::function<void()>& client) {
    ++client_count_;
    scheduler_.start_task([this, client] {
      try {
        client();
      } catch (const Error& error) {
        checker_.check_condition(false, "a client got an error: {}", error.what());
      }
      --client_count_;
    });
  }

  Submission& record_submission(const std::string& key, const std::function<proto::JobRecord(JobSubmitter&)>& submit) {
    Submission& submission =
        submissions_.try_emplace(key, Submission{.min_version = is_ingested_ ? 3U : 2U}).first->second;
    // The key of a job that was refused or has failed would start another.
    const proto::JobState state =
        submission.job_id.empty() ? proto::JOB_STATE_PINNING : checker_.load_job(submission.job_id).state();
    if (state == proto::JOB_STATE_REFUSED || state == proto::JOB_STATE_FAILED) return submission;
    std::string job_id;
    cluster_.call_leader(
        [&](CoordinatorProcess& leader) { job_id = submit(leader.get_jobs().submitter).specification().job_id(); });
    // A key submits again after a refusal, and the refused job is still checked.
    if (!submission.job_id.empty() && submission.job_id != job_id &&
        checker_.load_job(submission.job_id).state() == proto::JOB_STATE_REFUSED) {
      Submission& successor = submissions_[job_id];
      successor.job_id = job_id;
      return successor;
    }
    checker_.check_condition(submission.job_id.empty() || submission.job_id == job_id,
                             "idempotency_key={} gave job_id={}, expected {}", key, job_id, submission.job_id);
    submission.job_id = job_id;
    return submission;
  }

  Submission& submit_job(const std::string& key) {
    return record_submission(key, [&](JobSubmitter& jobs) { return jobs.submit_job(workload_.parameters, key); });
  }

  // `key` is "rerun" or "assign".
  Submission& submit_derived_job(const proto::JobRecord& source, const std::string& key) {
    report_.events["client: " + key] = 1;
    const std::string& job_id = source.specification().job_id();
    Submission& submission = record_submission(key, [&](JobSubmitter& jobs) {
      return key == "rerun" ? jobs.rerun_job(job_id, key)
                            : jobs.submit_assign_job(
                                  job_id, {.site_timeout_seconds = workload_.parameters.site_timeout_seconds()}, key);
    });
    submission.min_version = submission.max_version = get_ingest_version(source);
    return submission;
  }

  void cancel_job(Submission& submission) {
    try {
      cluster_.call_leader(
          [&](CoordinatorProcess& leader) { leader.get_jobs().lifecycle.cancel_job(submission.job_id); });
      submission.is_cancelled = true;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kConflict) throw;
    }
  }

  void ingest_rows() {
    ++report_.events["client: ingest during a job"];
    for (auto& [key, submission] : submissions_) {
      if (submission.job_id.empty() || checker_.load_job(submission.job_id).state() == proto::JOB_STATE_PINNING)
        continue;
      submission.max_version = 2;
    }
    is_ingesting_ = true;
    --client_count_;  // A lost site blocks the ingest until the jobs have ended.
    cluster_.ingest_version(workload_.ingest_site, 3);
    ++client_count_;
    is_ingesting_ = false;
    is_ingested_ = true;
  }

  proto::JobRecord wait_for_job(Submission& submission) {
    proto::JobRecord job;
    while (!is_final_state(job.state())) {
      scheduler_.sleep_for(kPollInterval);
      cluster_.call_leader(
          [&](CoordinatorProcess& leader) { job = leader.get_jobs().lifecycle.get_job(submission.job_id); });
    }
    submission.final_record = job;
    return job;
  }

  [[nodiscard]] static std::uint64_t get_ingest_version(const proto::JobRecord& job) {
    return job.versions().versions(0).version();
  }

  void check_job(const Submission& submission) {
    const proto::JobRecord job = checker_.load_job(submission.job_id);
    ++report_.events[fmt::format("job: {}", get_state_name(job.state()))];
    proto::JobRecord seen = submission.final_record.value_or(job);
    seen.set_is_released(true);
    checker_.check_condition(seen.SerializeAsString() == job.SerializeAsString(),
                             "job_id={} changed after a client saw its final state", submission.job_id);
    checker_.check_condition(submission.is_cancelled == (job.state() == proto::JOB_STATE_CANCELLED),
                             "job_id={} has state={} with is_cancelled={}", submission.job_id,
                             get_state_name(job.state()), submission.is_cancelled);
    checker_.check_outcome(job);
    checker_.check_bytes(job);
    checker_.check_site_files(job);
    if (job.state() != proto::JOB_STATE_DONE) return;
    const std::uint64_t version = get_ingest_version(job);
    checker_.check_condition(version >= submission.min_version && version <= submission.max_version,
                             "job_id={} has version={} of site={}, expected {} to {}", submission.job_id, version,
                             workload_.ingest_site, submission.min_version, submission.max_version);
    const proto::JobKind kind = job.specification().parameters().kind();
    if (kind == proto::JOB_KIND_ASSIGN) {
      done_jobs_.push_back({submission.job_id, kind, version == 3, checker_.check_labels(job)});
      return;
    }
    const proto::AccuracyCheck& accuracy = job.result().accuracy();
    ++report_.events[accuracy.is_calibrated() ? "path: calibrated coreset" : "path: exact coreset"];
    if (accuracy.attempt_count() > 1) ++report_.events["path: enlarged coreset"];
    if (job.result().has_float64_centers()) {
      ++report_.events[accuracy.is_calibrated() ? "path: refined float64 centers"
                                                : "path: float64 centers of an exact coreset"];
    }
    if (!job.progress().bytes_are_upper_bound()) ++report_.events["path: exact byte report"];
    std::uint64_t row_count = version == 3 ? workload_.get_added_row_count(workload_.ingest_site, 3) : 0;
    for (const auto& [site, count] : workload_.row_counts) row_count += count;
    done_jobs_.push_back({submission.job_id, kind, version == 3, checker_.check_result(job, row_count)});
  }

  void wait_for_releases() {
    for (const auto& [key, submission] : submissions_) {
      while (!checker_.load_job(submission.job_id).is_released()) scheduler_.sleep_for(kPollInterval);
    }
  }

  // Runs `client`, ends the faults, and waits until the jobs are released and no message is in flight.
  void run_phase(const std::function<void()>& client) {
    start_client(client);
    scheduler_.wait_until([&] { return client_count_ == 0; });
    // Faults may also strike the release of the last job.
    scheduler_.sleep_for(2 * kDoneReleaseDelay);
    scheduler_.wait_until([&] { return client_count_ == 0; });
    faults_.restore_nodes();
    scheduler_.wait_until([&] { return client_count_ == 0 && !is_ingesting_; });
    // A submission that got an error has been reported already.
    std::erase_if(submissions_, [](const auto& entry) { return entry.second.job_id.empty(); });
    wait_for_releases();
    scheduler_.sleep_for(kDrainTime);
  }

  // Deletes all jobs in a random order, under faults at `point_counts` unless that is empty.
  void delete_jobs(const EventCounts& point_counts) {
    std::vector<std::string> job_ids;
    job_ids.reserve(submissions_.size());
    for (const auto& [key, submission] : submissions_) job_ids.push_back(submission.job_id);
    scheduler_.get_random().shuffle(std::span(job_ids));
    faults_.resume_faults();
    if (!point_counts.empty()) faults_.schedule_faults(point_counts);
    run_phase([&] {
      for (const std::string& job_id : job_ids) {
        cluster_.call_leader([&](CoordinatorProcess& leader) { leader.get_jobs().deleter.delete_job(job_id); });
      }
    });
    deletion_point_counts_ = faults_.take_point_counts();
    for (const DoneJob& job : done_jobs_) checker_.check_job_purged(job.job_id);
    checker_.check_sessions_freed();
  }

  void run_client(const std::function<void()>& client, const EventCounts& deletion_point_counts) {
    scheduler_.start_task([&] {
      cluster_.ingest_initial_rows();
      cluster_.set_fault_hook(std::bind_front(&FaultInjector::handle_fault_point, &faults_));
      run_phase(client);
      try {
        for (const auto& [key, submission] : submissions_) check_job(submission);
      } catch (const Error& error) {
        checker_.check_condition(false, "cannot read a result: {}", error.what());
      }
      checker_.check_sessions_freed();
      delete_jobs(deletion_point_counts);
      cluster_.kill_all_processes();
    });
    scheduler_.run_tasks_or_exit(kMaxSwitchCount, seed_);
    report_.trace_digest = scheduler_.get_trace_digest();
  }

  std::uint64_t seed_;
  Workload workload_;
  SimulationReport report_;
  Scheduler scheduler_;
  SimulatedCluster cluster_;
  FaultInjector faults_;
  InvariantChecker checker_;
  std::map<std::string, Submission> submissions_;  // By idempotency key.
  std::vector<DoneJob> done_jobs_;
  EventCounts deletion_point_counts_;
  std::size_t client_count_ = 0;
  bool is_ingesting_ = false;
  bool is_ingested_ = false;
};

struct FaultFreeResult {
  std::vector<std::string> violations;
  FaultPointCounts point_counts;
  std::map<proto::JobKind, std::uint64_t> checksums;
};

const FaultFreeResult& get_fault_free_result(const Workload& workload, bool has_third_version) {
  static std::map<std::tuple<std::uint32_t, MomentFault, bool>, FaultFreeResult> cache;
  const auto [entry, is_new] = cache.try_emplace({workload.index, workload.moment_fault, has_third_version});
  if (is_new) {
    Run run(workload.index, workload, false);
    entry->second.point_counts = run.run_without_faults(has_third_version);
    entry->second.violations = run.get_report().violations;
    for (const Run::DoneJob& job : run.list_done_jobs()) entry->second.checksums[job.kind] = job.checksum;
  }
  return entry->second;
}

SimulationReport simulate_workload(std::uint64_t seed, const Workload& workload, bool prints_trace) {
  set_thread_count(1);
  spdlog::set_level(spdlog::level::off);
  const FaultFreeResult& fault_free = get_fault_free_result(workload, false);
  if (!fault_free.violations.empty()) return {.violations = fault_free.violations};
  Run run(seed, workload, prints_trace);
  run.run_with_faults(fault_free.point_counts);
  SimulationReport report = std::move(run.get_report());
  for (const Run::DoneJob& job : run.list_done_jobs()) {
    const FaultFreeResult& expected = get_fault_free_result(workload, job.has_third_version);
    for (const std::string& violation : expected.violations)
      report.violations.push_back("without faults: " + violation);
    const std::uint64_t expected_checksum = expected.checksums.contains(job.kind) ? expected.checksums.at(job.kind) : 0;
    if (job.checksum != expected_checksum) {
      report.violations.push_back(
          fmt::format("job_id={} has result_checksum={:016x}, expected {:016x} as without faults", job.job_id,
                      job.checksum, expected_checksum));
    }
  }
  return report;
}

}  // namespace

SimulationReport run_simulation(std::uint64_t seed, MomentFault moment_fault, bool prints_trace) {
  return simulate_workload(seed, make_workload(static_cast<std::uint32_t>(seed % kWorkloadCount), moment_fault),
                           prints_trace);
}

SimulationReport run_partitioned_simulation(std::uint64_t seed, bool prints_trace) {
  return simulate_workload(
      seed, make_partitioned_workload(static_cast<std::uint32_t>(seed % kPartitionedWorkloadCount)), prints_trace);
}

}  // namespace coreset
