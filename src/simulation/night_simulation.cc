// Sequences of nights: partitions, purges, warm starts, the row cache and replicas under faults.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "api/job_json.h"
#include "base/bytes.h"
#include "base/parallel.h"
#include "simulation/relay_stores.h"

namespace coreset {
namespace {

struct Schedule {
  int night_count = 0;
  int window_day_count = 0;
  int purge_night = 0;
  // See run_chain_simulation.
  bool is_chain = false;
};

constexpr Schedule kNightSchedule{.night_count = 3, .window_day_count = 3, .purge_night = 2};
// Two nights add a sixth of the window, which a plan outlasts. The last purged job is deleted on the last night.
constexpr Schedule kChainSchedule{.night_count = 7, .window_day_count = 12, .purge_night = 3, .is_chain = true};
constexpr Schedule kLongChainSchedule{.night_count = 7, .window_day_count = 20, .purge_night = 3, .is_chain = true};
constexpr int kChainRerunNight = 2;
constexpr std::uint64_t kMaxSwitchCount = 6'000'000;
constexpr Milliseconds kPollInterval{500};
// Longer than all outages that end by themselves.
constexpr Milliseconds kIngestTimeout{200'000};
constexpr Milliseconds kDrainTime{120'000};

std::string get_partition_name(int day) { return fmt::format("day-{}", day); }

// What a run without faults, replicas or cached rows gives.
struct Reference {
  std::vector<std::string> violations;
  EventCounts point_counts;                        // Of one night.
  std::map<std::string, std::uint64_t> checksums;  // By idempotency key.
};

// Each night, every site adds one day to a sliding window, and a job starts from the previous night's centers.
class NightRun {
 public:
  // Injects faults unless `reference` is null.
  NightRun(std::uint64_t seed, const Schedule& schedule, Workload workload, const Reference* reference,
           bool prints_trace)
      : seed_(seed),
        schedule_(schedule),
        workload_(std::move(workload)),
        reference_(reference),
        scheduler_(seed, prints_trace),
        cluster_(scheduler_, workload_),
        faults_(scheduler_, cluster_, report_.events),
        checker_(cluster_, faults_, report_),
        stores_(scheduler_, cluster_, checker_, faults_),
        has_replicas_(draw_fault(0.6)) {
    cluster_.get_network().set_hooks(
        {.choose_fault = std::bind_front(&FaultInjector::choose_message_fault, &faults_),
         .observe_reply = std::bind_front(&InvariantChecker::observe_reply, &checker_),
         .observe_payload = std::bind_front(&InvariantChecker::check_payload, &checker_),
         .choose_log_fault = std::bind_front(&FaultInjector::choose_message_fault, &faults_)});
  }

  void run_nights() {
    scheduler_.start_task([this] {
      try {
        for (int day = 0; day + 1 < schedule_.window_day_count; ++day) update_partitions(day, false);
        cluster_.set_fault_hook(std::bind_front(&FaultInjector::handle_fault_point, &faults_));
        for (int night = 0; night < schedule_.night_count && report_.violations.empty(); ++night) run_night(night);
        if (schedule_.is_chain && report_.violations.empty()) finish_chain();
      } catch (const Error& error) {
        checker_.check_condition(false, "a client got an error: {}", error.what());
      }
      faults_.restore_nodes();
      cluster_.kill_all_processes();
    });
    scheduler_.run_tasks_or_exit(kMaxSwitchCount, seed_);
    report_.trace_digest = scheduler_.get_trace_digest();
    outcome_.violations = report_.violations;
  }

  [[nodiscard]] const SimulationReport& get_report() const { return report_; }
  [[nodiscard]] const Reference& get_outcome() const { return outcome_; }

 private:
  bool draw_fault(double probability) {
    return reference_ != nullptr && scheduler_.get_random().draw_uniform() < probability;
  }

  // The next site of the region holds the replica.
  [[nodiscard]] std::vector<std::string> list_holders(const std::string& site) const {
    const auto& sites = workload_.config.get_region(workload_.config.get_node(NodeRole::kSite, site).region).sites;
    if (!has_replicas_ || sites.size() == 1) return {site};
    const std::size_t index = std::ranges::find(sites, site, &NodeConfig::name) - sites.begin();
    return {site, sites[(index + 1) % sites.size()].name};
  }

  void update_partitions(int day, bool should_purge) {
    for (const auto& [site, row_count] : workload_.row_counts) {
      if (row_count == 0) continue;
      IngestRequest request;
      request.partitions = {
          {get_partition_name(day),
           {{.name = "rows",
             .generator = workload_.describe_rows(site, day, row_count / schedule_.window_day_count)}}}};
      for (const std::string& holder : list_holders(site)) {
        cluster_.update_store(site, holder, [&](SegmentStore& store, CatalogClient& catalog) {
          store.ingest_rows(request, catalog);
          if (day < schedule_.window_day_count) return;
          store.drop_partitions(
              {.names = {get_partition_name(day - schedule_.window_day_count)}, .should_purge = should_purge}, catalog);
        });
      }
    }
  }

  // Ends the faults if they block `operation`.
  void run_under_faults(const std::function<void()>& operation) {
    std::optional<std::string> error;
    scheduler_.start_task([&] {
      try {
        operation();
        error.emplace();
      } catch (const Error& failure) {
        error = failure.what();
      }
    });
    const auto has_ended = [&] { return error.has_value(); };
    scheduler_.wait_until(has_ended, scheduler_.get_time() + kIngestTimeout);
    if (!has_ended()) faults_.restore_nodes();
    scheduler_.wait_until(has_ended);
    checker_.check_condition(error == "", "a command failed: {}", error.value_or(""));
  }

  // Removes or damages blobs of earlier jobs that serve as the row cache.
  void damage_row_cache() {
    const bool is_complete = reference_ == nullptr;
    if (!is_complete && !draw_fault(0.4)) return;
    Scheduler::run_atomically([&] {
      cluster_.get_database().sqlite->run_transaction(Access::kWrite, [&](Transaction& transaction) {
        const std::string pattern = fmt::format("{}%", kCachedBlobPrefix);
        for (const SqlRow& blob :
             transaction.execute("SELECT job_id, key FROM blobs WHERE key LIKE $1 ORDER BY job_id, key", {pattern})) {
          if (!is_complete && !draw_fault(0.3)) continue;
          const bool is_damaged = draw_fault(0.5);
          ++report_.events[is_damaged ? "fault: damaged cache blob" : "fault: lost cache blob"];
          const auto alter_blob = [&](const std::string& statement) {
            transaction.execute(statement + " WHERE job_id = $1 AND key = $2",
                                {blob.get_string(0), blob.get_string(1)});
          };
          alter_blob(is_damaged ? "UPDATE chunks SET value = zeroblob(length(value))" : "DELETE FROM chunks");
          if (!is_damaged) alter_blob("DELETE FROM blobs");
        }
      });
    });
  }

  std::string submit_job(const std::string& key, const std::string& source_job_id) {
    proto::JobParameters parameters = workload_.parameters;
    parameters.set_source_job_id(source_job_id);
    std::string job_id;
    cluster_.call_leader([&](CoordinatorProcess& leader) {
      job_id = leader.get_jobs().submitter.submit_job(parameters, key).specification().job_id();
    });
    return job_id;
  }

  void wait_for_jobs(const std::map<std::string, std::string>& job_ids) {
    for (const auto& [key, job_id] : job_ids) {
      while (!is_final_state(checker_.load_job(job_id).state())) scheduler_.sleep_for(kPollInterval);
    }
    faults_.restore_nodes();
    for (const auto& [key, job_id] : job_ids) {
      while (!checker_.load_job(job_id).is_released()) scheduler_.sleep_for(kPollInterval);
    }
    scheduler_.sleep_for(kDrainTime);
  }

  // Returns whether the job is done.
  bool check_job(const std::string& key, const std::string& job_id) {
    const proto::JobRecord job = checker_.load_job(job_id);
    ++report_.events[fmt::format("job: {}", get_state_name(job.state()))];
    checker_.check_outcome(job);
    checker_.check_bytes(job);
    const std::string& lost_site = faults_.get_lost_site();
    if (job.state() != proto::JOB_STATE_DONE) {
      checker_.check_condition(lost_site.empty() || list_holders(lost_site).size() == 1,
                               "job_id={} is not done although site={} has a replica: {}", job_id, lost_site,
                               job.error_message());
      return false;
    }
    if (job.result().plan().is_inherited()) ++report_.events["path: inherited plan"];
    if (job.result().reuse().row_count() > 0) ++report_.events["path: reused rows"];
    if (!job.progress().serving_holders().empty()) ++report_.events["path: served by a replica"];
    std::uint64_t row_count = 0;
    for (const auto& [site, count] : workload_.row_counts)
      row_count += count / schedule_.window_day_count * schedule_.window_day_count;
    const std::uint64_t checksum = outcome_.checksums[key] = checker_.check_result(job, row_count);
    const std::uint64_t expected_checksum =
        reference_ == nullptr || has_left_reference_ ? checksum : reference_->checksums.at(key);
    checker_.check_condition(checksum == expected_checksum,
                             "job_id={} ({}) has result_checksum={:016x}, expected {:016x}", job_id, key, checksum,
                             expected_checksum);
    return true;
  }

  void check_purged_job_is_not_rerun(const std::string& job_id) {
    std::string rerun_job_id;
    try {
      cluster_.call_leader([&](CoordinatorProcess& leader) {
        rerun_job_id = leader.get_jobs().submitter.rerun_job(job_id, "rerun").specification().job_id();
      });
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
      return;
    }
    wait_for_jobs({{"rerun", rerun_job_id}});
    const proto::JobRecord rerun = checker_.load_job(rerun_job_id);
    checker_.check_condition(rerun.error_code() == std::to_underlying(ErrorCode::kNotFound),
                             "the rerun of purged job_id={} has state={}, expected a refusal with not_found: {}",
                             job_id, get_state_name(rerun.state()), rerun.error_message());
  }

  // The first rows of the partition that a chain purges, without the outlier, which a later center may equal.
  [[nodiscard]] std::vector<std::string> list_purged_rows() const {
    const std::vector<std::uint64_t> row_indexes{0, 1, 2, 4, 5, 6};
    Matrix values(row_indexes.size(), workload_.dimension);
    open_workload_rows(workload_.describe_rows(workload_.ingest_site, 0, 7))
        ->read_rows(row_indexes, values.get_mutable_view());
    std::vector<std::string> rows(row_indexes.size());
    for (std::size_t index = 0; index < rows.size(); ++index) rows[index] = view_bytes(values.get_row(index));
    return rows;
  }

  // Every job so far has read the first day, or inherited from one that has.
  void purge_first_day(const std::string& job_id) {
    while (checker_.load_job(job_id).state() == proto::JOB_STATE_PINNING) scheduler_.sleep_for(Milliseconds(10));
    scheduler_.sleep_for(scheduler_.draw_delay(Milliseconds(300)));
    const std::string& site = workload_.ingest_site;
    cluster_.update_store(site, site, [&](SegmentStore& store, CatalogClient& catalog) {
      store.drop_partitions({.names = {get_partition_name(0)}, .should_purge = true}, catalog);
    });
    for (bool is_pending = true; is_pending; scheduler_.sleep_for(Milliseconds(10))) {
      cluster_.call_leader([&](CoordinatorProcess& leader) {
        const std::uint64_t index =
            get_purge_index(*leader.get_catalog().read_state()->find_site(workload_.parameters.dataset(), site));
        is_pending = !leader.get_jobs().cache_notifier.list_pending_relays(index).empty();
      });
    }
    const proto::JobRecord job = checker_.load_job(job_id);
    if (!is_final_state(job.state()) && !job.plan_source_job_id().empty()) {
      ++report_.events["path: purge during an inheriting job"];
    }
    stores_.check_empty("after every relay has confirmed the purge");
  }

  // Returns false while too many of the log's members have a full disk.
  bool try_delete_job(const std::string& job_id) {
    try {
      cluster_.call_leader([&](CoordinatorProcess& leader) { leader.get_jobs().deleter.delete_job(job_id); });
      return true;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kResourceExhausted) throw;
      return false;
    }
  }

  void delete_jobs(int night) {
    for (const std::string& job_id : job_ids_[night]) {
      while (!try_delete_job(job_id)) scheduler_.sleep_for(kPollInterval);
    }
  }

  // Runs beside the night's job, and adds the jobs that it submits to `job_ids`.
  void run_chain_commands(int night, std::map<std::string, std::string>& job_ids) {
    if (night == 1) had_purged_rows_ = stores_.count_stored_rows(list_purged_rows()) > 0;
    delete_jobs(night - 2);
    if (night == kChainRerunNight) {
      cluster_.call_leader([&](CoordinatorProcess& leader) {
        job_ids["rerun"] = leader.get_jobs().submitter.rerun_job(previous_job_id_, "rerun").specification().job_id();
      });
    }
    if (night == schedule_.purge_night) purge_first_day(job_ids.at(fmt::format("night {}", night)));
  }

  // The lifecycle fails a rerun whose digest differs.
  void check_rerun(const std::string& job_id) {
    const proto::JobRecord rerun = checker_.load_job(job_id);
    checker_.check_outcome(rerun);
    checker_.check_bytes(rerun);
    if (rerun.result().plan().is_inherited()) ++report_.events["path: rerun of an inheriting job"];
  }

  void finish_chain() {
    const std::size_t row_count = stores_.count_stored_rows(list_purged_rows());
    checker_.check_condition(row_count == 0, "row_count={} purged rows remain after their jobs' deletion", row_count);
    if (had_purged_rows_) ++report_.events["path: erased exact rows"];
    for (int night = 0; night < schedule_.night_count; ++night) delete_jobs(night);
    scheduler_.sleep_for(kDrainTime);
    stores_.check_empty("after the deletion of every job");
    checker_.check_condition(stores_.count_stored_rows({""}) == 0, "a blob remains after the deletion of every job");
  }

  void run_night(int night) {
    if (!schedule_.is_chain) damage_row_cache();
    if (schedule_.is_chain && reference_ != nullptr) stores_.damage_stores();
    faults_.resume_faults();
    if (reference_ != nullptr) faults_.schedule_faults(reference_->point_counts);
    if (schedule_.is_chain && draw_fault(0.2)) {
      faults_.schedule_action(reference_->point_counts, [this] { stores_.fill_disk(); });
    }
    run_under_faults([&] {
      update_partitions(night + schedule_.window_day_count - 1, !schedule_.is_chain && night == schedule_.purge_night);
    });
    const std::string key = fmt::format("night {}", night);
    std::map<std::string, std::string> job_ids{{key, submit_job(key, previous_job_id_)}};
    if (night == 1 && (reference_ == nullptr || draw_fault(0.5))) {
      ++report_.events["client: concurrent job"];
      job_ids["cold"] = submit_job("cold", "");
    }
    if (schedule_.is_chain) run_under_faults([&] { run_chain_commands(night, job_ids); });
    wait_for_jobs(job_ids);
    for (const auto& [name, job_id] : job_ids) job_ids_[night].push_back(job_id);
    if (job_ids.contains("rerun")) check_rerun(job_ids["rerun"]);
    const bool is_chain_purged = schedule_.is_chain && night == schedule_.purge_night;
    if (is_chain_purged) stores_.check_empty("after the job that ran during the purge");
    outcome_.point_counts = faults_.take_point_counts();
    if (job_ids.contains("cold")) check_job("cold", job_ids["cold"]);
    if (!check_job(key, job_ids[key])) {
      // The lost site is back, and the refused job's parts are in the cache.
      job_ids[key] = submit_job(key + " again", previous_job_id_);
      job_ids_[night].push_back(job_ids[key]);
      has_left_reference_ |= is_chain_purged;
      wait_for_jobs({{key, job_ids[key]}});
      checker_.check_condition(check_job(key, job_ids[key]), "job_id={} is not done without faults", job_ids[key]);
    }
    if (!schedule_.is_chain && night == schedule_.purge_night) check_purged_job_is_not_rerun(previous_job_id_);
    if (schedule_.is_chain && night == schedule_.purge_night + 1 && !has_left_reference_) {
      checker_.check_condition(!checker_.load_job(job_ids[key]).result().plan().is_inherited(),
                               "job_id={} has inherited a plan from purged rows", job_ids[key]);
    }
    checker_.check_sessions_freed();
    previous_job_id_ = job_ids[key];
  }

  std::uint64_t seed_;
  Schedule schedule_;
  Workload workload_;
  const Reference* reference_;
  SimulationReport report_;
  Scheduler scheduler_;
  SimulatedCluster cluster_;
  FaultInjector faults_;
  InvariantChecker checker_;
  RelayStores stores_;
  bool has_replicas_;
  Reference outcome_;
  std::string previous_job_id_;
  // By night, including those that did not end done.
  std::map<int, std::vector<std::string>> job_ids_;
  // Set once a job that should have inherited has been submitted again after the purge.
  bool has_left_reference_ = false;
  bool had_purged_rows_ = false;
};

SimulationReport run_schedule(const Schedule& schedule, std::uint64_t seed, bool prints_trace) {
  set_thread_count(1);
  spdlog::set_level(spdlog::level::off);
  const Workload workload = make_workload(static_cast<std::uint32_t>(seed % kNightWorkloadCount));
  static std::map<std::pair<int, std::uint32_t>, Reference> references;
  const auto [entry, is_new] = references.try_emplace({schedule.window_day_count, workload.index});
  if (is_new) {
    NightRun run(workload.index, schedule, workload, nullptr, false);
    run.run_nights();
    entry->second = run.get_outcome();
  }
  if (!entry->second.violations.empty()) return {.violations = entry->second.violations};
  NightRun run(seed, schedule, workload, &entry->second, prints_trace);
  run.run_nights();
  return run.get_report();
}

}  // namespace

SimulationReport run_night_simulation(std::uint64_t seed, bool prints_trace) {
  return run_schedule(kNightSchedule, seed, prints_trace);
}

SimulationReport run_chain_simulation(std::uint64_t seed, bool prints_trace) {
  return run_schedule(seed % 3 == 2 ? kLongChainSchedule : kChainSchedule, seed, prints_trace);
}

}  // namespace coreset
