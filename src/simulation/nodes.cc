#include "simulation/nodes.h"

#include "coordinator/lifecycle/holder_notifier.h"
#include "job_store/lease.h"
#include "simulation/workload.h"

namespace coreset {
namespace {

constexpr Milliseconds kMaxWriteLatency{4};
constexpr Milliseconds kPollInterval{250};

}  // namespace

void DiskProcess::enable_disk_faults() {
  disk_.set_fault_hook([this](FileOperation operation, const std::filesystem::path& path) {
    // Destructors remove files and handle only Error. The disk of a killed process is discarded in any case.
    try {
      sleep_for(scheduler_.draw_delay(kMaxWriteLatency), {});
      pass_fault_point("write");
    } catch (const ProcessKilled&) {
      throw Error(ErrorCode::kUnavailable, "cannot write {}: the process was killed", path.string());
    }
    if (is_disk_full_ && (operation == FileOperation::kCreate || operation == FileOperation::kWrite)) {
      throw Error(ErrorCode::kResourceExhausted, "cannot write {}: the disk is full", path.string());
    }
  });
}

SiteProcess::SiteProcess(Scheduler& scheduler, const NodeConfig& node, FaultHook fault_hook,
                         const MemoryFileSystem& disk, const CatalogOpener& open_catalog)
    : DiskProcess(scheduler, node, std::move(fault_hook), disk),
      open_catalog_(std::bind_front(open_catalog, std::ref<Process>(*this))),
      store_(get_disk(), kSiteDirectory, node.name, *this, {.open_row_source = open_workload_rows}),
      service_(store_, *this, open_catalog_) {
  enable_disk_faults();
}

void SiteProcess::synchronize_store(const std::function<std::set<HeldDataset>()>& list_datasets) {
  for (;; sleep_for(kPollInterval, {})) {
    try {
      store_.synchronize_all(list_datasets(), open_catalog_);
      return;
    } catch (const Error& error) {
      scheduler_.record_event(error.what());
    }
  }
}

CoordinatorProcess::CoordinatorProcess(Scheduler& scheduler, const ClusterConfig& config, FaultHook fault_hook,
                                       Network& network, SharedDatabase& database)
    : Process(scheduler, config.coordinators.front(), std::move(fault_hook)),
      config_(config),
      database_(database),
      transport_(network, *this) {}

SqlDialect CoordinatorProcess::get_dialect() const {
  SqlDialect dialect = database_.sqlite->get_dialect();
  dialect.unix_time_ms = "0";
  return dialect;
}

void CoordinatorProcess::run_transaction(Access access, const std::function<void(Transaction&)>& body) {
  pass_fault_point(is_write(access) ? "write" : "read");
  const bool is_available = database_.outage_count == 0;
  if (is_available || scheduler_.get_random().draw_index(4) == 0) {
    Scheduler::run_atomically([&] { database_.sqlite->run_transaction(access, body); });
  }
  if (!is_available) throw Error(ErrorCode::kUnavailable, "cannot use the job store: the connection was lost");
  if (is_write(access)) {
    sleep_for(scheduler_.draw_delay(kMaxWriteLatency), {});
    pass_fault_point("commit");
  }
}

void CoordinatorProcess::start_term(const std::stop_token& stop_token) {
  Database& database = *this;
  if (!replicas_) {
    epoch_ = *acquire_lease(database, get_node().name, {}).epoch;
    replicas_ = std::make_shared<ClusterLog>(config_, database, epoch_, transport_, *this);
  }
  if (!log_) {
    log_ = replicas_->open_log(
        history_, [&](std::uint64_t min_epoch) { return epoch_ = raise_lease_epoch(database, epoch_, min_epoch); });
  }
  if (!catalog_) {
    catalog_.emplace(*log_);
    store_.emplace(database, epoch_);
    jobs_.emplace(config_, *store_, *catalog_, transport_, *this, [this] { has_changed_ = true; });
    operations_.emplace(config_, *catalog_, *store_, *jobs_, *this);
  }
  operations_->recover_jobs();
  std::ignore = start_task(
      [this, stop_token] { HolderNotifier(config_, *catalog_, epoch_, transport_, *this).notify_holders(stop_token); });
  std::ignore = start_task([this, stop_token] { operations_->maintain_jobs(stop_token); });
  is_loaded_ = true;
}

void CoordinatorProcess::run_term() {
  const std::stop_source stop_source;
  while (!is_fenced()) {
    has_changed_ = false;
    try {
      if (!is_loaded_) start_term(stop_source.get_token());
      jobs_->lifecycle.load_jobs();
      jobs_->deleter.purge_deleted_jobs();
      for (const std::string& job_id : jobs_->scheduler.list_ready_jobs()) {
        std::ignore = start_task([this, job_id] { jobs_->scheduler.advance_job(job_id); });
      }
    } catch (const Error& error) {
      scheduler_.record_event(error.what());
      is_fenced_ = error.get_code() == ErrorCode::kFenced;
    }
    wait_until([this] { return has_changed_; }, scheduler_.get_time() + kPollInterval);
    is_fenced_ |= log_ && log_->is_fenced();
  }
  stop_source.request_stop();
  if (jobs_) jobs_->lifecycle.stop();
  if (log_) log_->stop();
}

}  // namespace coreset
