#include "testbed/simulation/nodes.h"

#include "coordinator/lifecycle/holder_notifier.h"
#include "job_store/lease.h"
#include "testbed/simulation/workload.h"

namespace coreset {
namespace {

constexpr Milliseconds kMaxWriteLatency{4};
constexpr Milliseconds kPollInterval{250};

}  // namespace

SiteProcess::SiteProcess(Scheduler& scheduler, const NodeConfig& node, FaultHook fault_hook,
                         const MemoryFileSystem& disk, const RegistryOpener& open_registry)
    : ServerProcess(scheduler, node, std::move(fault_hook)),
      disk_(disk),
      store_(disk_, kSiteDirectory, node.name, *this, {.open_row_source = open_workload_rows}),
      service_(store_, *this, std::bind_front(open_registry, std::ref<Process>(*this))) {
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

void CoordinatorProcess::run_term() {
  const std::stop_source notifier_stop_source;
  while (!lifecycle_ || !lifecycle_->is_stopped()) {
    has_changed_ = false;
    try {
      if (!lifecycle_) {
        store_.emplace(static_cast<Database&>(*this), *acquire_lease(*this, get_node().name, {}).epoch);
        lifecycle_.emplace(config_, *store_, transport_, *this, [this] { has_changed_ = true; });
        std::ignore = start_task([this, stop_token = notifier_stop_source.get_token()] {
          HolderNotifier(config_, *store_, *lifecycle_, transport_, *this).notify_holders(stop_token);
        });
      }
      lifecycle_->load_jobs();
      is_loaded_ = true;
      for (const std::string& job_id : lifecycle_->list_ready_jobs()) {
        std::ignore = start_task([this, job_id] { lifecycle_->advance_job(job_id); });
      }
    } catch (const Error& error) {
      scheduler_.record_event(error.what());
    }
    wait_until([this] { return has_changed_; }, scheduler_.get_time() + kPollInterval);
  }
  notifier_stop_source.request_stop();
}

}  // namespace coreset
