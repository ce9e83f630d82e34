#include "coordinator/leadership/leader_term.h"

#include <spdlog/spdlog.h>

#include <vector>

#include "coordinator/lifecycle/holder_notifier.h"
#include "migration/job_store_import.h"

namespace coreset {
namespace {

using Clock = std::chrono::steady_clock;

// Only releases become ready by the passage of time; every other change wakes the scheduler at once.
constexpr Milliseconds kReleaseCheckInterval{250};
constexpr Milliseconds kIdleInterval = std::chrono::hours(1);

}  // namespace

LeaderTerm::LeaderTerm(const ClusterConfig& config, Database& database, std::uint64_t epoch,
                       std::shared_ptr<CatalogLog> log, Transport& transport, Runtime& runtime,
                       EntryLinkSource list_entry_links)
    : log_(std::move(log)),
      runtime_(runtime),
      store_(database, epoch),
      catalog_(*log_),
      jobs_(
          config, store_, catalog_, transport, runtime, [this] { notify_change(); }, std::move(list_entry_links)),
      catalog_operations_(config, catalog_, store_, jobs_, runtime),
      operations_(config, {database, epoch}, catalog_, transport, runtime),
      copy_manager_(
          config, epoch,
          {catalog_, transport, runtime, [&config, &transport] { return probe_nodes(config, transport, true); },
           [this] { return jobs_.lifecycle.list_unreleased_job_ids(); }}) {
  import_job_store({database, epoch}, catalog_, log_->get_first_epoch(), config.job_store.sqlite_path);
  catalog_operations_.recover_jobs();
  operations_.resume_operations();
  scheduler_ = std::jthread([this] { run_scheduler(); });
  notifier_ = std::jthread([this, &config, epoch, &transport](const std::stop_token& stop_token) {
    HolderNotifier(config, catalog_, epoch, transport, runtime_).notify_holders(stop_token);
  });
  maintainer_ =
      std::jthread([this](const std::stop_token& stop_token) { catalog_operations_.maintain_jobs(stop_token); });
  copier_ = std::jthread([this](const std::stop_token& stop_token) { copy_manager_.maintain_copies(stop_token); });
}

LeaderTerm::~LeaderTerm() { stop(); }

void LeaderTerm::notify_change() {
  const std::scoped_lock lock(mutex_);
  ++change_count_;
  changed_.notify_all();
}

std::uint64_t LeaderTerm::get_change_count() {
  const std::scoped_lock lock(mutex_);
  return change_count_;
}

bool LeaderTerm::wait_for_change(std::uint64_t change_count, Clock::time_point deadline) {
  std::unique_lock lock(mutex_);
  return changed_.wait_until(lock, deadline, [&] { return change_count_ != change_count; });
}

proto::JobRecord LeaderTerm::wait_for_job(const std::string& job_id, Milliseconds timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  while (true) {
    const std::uint64_t change_count = get_change_count();
    proto::JobRecord record = jobs_.lifecycle.get_job(job_id);
    if (is_final_state(record.state()) || jobs_.lifecycle.is_stopped() || Clock::now() >= deadline) return record;
    wait_for_change(change_count, deadline);
  }
}

void LeaderTerm::run_scheduler() {
  std::vector<std::shared_future<void>> stages;
  for (std::uint64_t change_count = get_change_count(); !jobs_.lifecycle.is_stopped();
       change_count = get_change_count()) {
    std::erase_if(stages,
                  [](const auto& stage) { return stage.wait_for(Milliseconds(0)) == std::future_status::ready; });
    try {
      // A job that is listed again before its task has claimed it gets a second task, which returns at once.
      for (const std::string& job_id : jobs_.scheduler.list_ready_jobs()) {
        stages.push_back(runtime_.start_task([this, job_id] { jobs_.scheduler.advance_job(job_id); }));
      }
    } catch (const std::exception& error) {
      spdlog::error("cannot start a thread for a job: {}", error.what());
    }
    wait_for_change(change_count,
                    Clock::now() + (jobs_.lifecycle.has_unreleased_jobs() ? kReleaseCheckInterval : kIdleInterval));
  }
  for (const auto& stage : stages) stage.wait();
}

}  // namespace coreset
