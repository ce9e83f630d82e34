#include "testbed/simulation/cluster.h"

#include <algorithm>

#include "coordinator/lifecycle/lifecycle_registry.h"

namespace coreset {
namespace {

constexpr Milliseconds kClientRetryDelay{500};

// Runs `operation` in `process`. Returns false if the process is killed or the error's code is in `retried_codes`.
bool try_operation(Process& process, std::initializer_list<ErrorCode> retried_codes,
                   const std::function<void()>& operation) {
  try {
    process.start_task(operation).get();
    return true;
  } catch (const ProcessKilled&) {
    return false;
  } catch (const Error& error) {
    if (!std::ranges::contains(retried_codes, error.get_code())) throw;
    return false;
  }
}

}  // namespace

SimulatedCluster::SimulatedCluster(Scheduler& scheduler, const Workload& workload)
    : scheduler_(scheduler),
      workload_(workload),
      directory_(std::filesystem::temp_directory_path(), "coreset-simulation-"),
      database_{open_sqlite_database(directory_.get_path() / "jobs", "memdb")},
      network_(scheduler, workload.config) {
  const MemoryFileSystem empty_disk;
  for (const NodeConfig* node : workload.config.list_nodes()) start_process(*node, &empty_disk);
}

SiteProcess& SimulatedCluster::get_site(const std::string& site) const {
  return dynamic_cast<SiteProcess&>(network_.get_server(site));
}

Process& SimulatedCluster::get_process(const NodeConfig& node) const {
  if (node.role == NodeRole::kCoordinator) return *coordinators_.back();
  return network_.get_server(node.name);
}

void SimulatedCluster::start_process(const NodeConfig& node, const MemoryFileSystem* disk) {
  scheduler_.record_event(fmt::format("{} starts", node.name));
  const auto hook = [this](Process& process, std::string_view fault_point) {
    if (fault_hook_) fault_hook_(process, fault_point);
  };
  if (node.role == NodeRole::kSite) {
    network_.attach_server(std::make_shared<SiteProcess>(scheduler_, node, hook,
                                                         disk != nullptr ? *disk : get_site(node.name).get_disk(),
                                                         std::bind_front(&SimulatedCluster::open_registry, this)));
  } else if (node.role == NodeRole::kRelay) {
    network_.attach_server(std::make_shared<RelayProcess>(scheduler_, node, hook, network_));
  } else {
    CoordinatorProcess& coordinator = *coordinators_.emplace_back(
        std::make_shared<CoordinatorProcess>(scheduler_, workload_.config, hook, network_, database_));
    std::ignore = coordinator.start_task([this, &coordinator] {
      coordinator.run_term();
      // An earlier process took the lease after this one, and has since been superseded by nobody.
      if (&coordinator == coordinators_.back().get()) start_process(coordinator.get_node());
    });
  }
}

void SimulatedCluster::kill_all_processes() {
  for (const NodeConfig* node : workload_.config.list_nodes()) get_process(*node).kill_process();
  for (const auto& coordinator : coordinators_) coordinator->kill_process();
}

void SimulatedCluster::call_leader(const std::function<void(CoordinatorProcess&)>& operation) {
  while (true) {
    scheduler_.wait_until([this] { return coordinators_.back()->is_serving(); });
    CoordinatorProcess& leader = *coordinators_.back();
    const auto run_operation = [&] {
      try {
        operation(leader);
      } catch (const Error& error) {
        // In production, the next renewal of the lease ends the term.
        if (error.get_code() == ErrorCode::kFenced) leader.get_lifecycle().stop();
        throw;
      }
    };
    if (leader.is_serving() && try_operation(leader, {ErrorCode::kUnavailable, ErrorCode::kFenced}, run_operation)) {
      return;
    }
    scheduler_.sleep_for(kClientRetryDelay);
  }
}

void SimulatedCluster::ingest_version(const std::string& site, std::uint64_t version, const std::string& holder) {
  IngestRequest request;
  request.inputs = {
      {.name = "rows",
       .generator = workload_.describe_rows(site, version, workload_.get_added_row_count(site, version))}};
  update_store(site, holder.empty() ? site : holder,
               [&](SegmentStore& store, VersionRegistry& registry) { store.ingest_rows(request, registry); });
}

std::unique_ptr<VersionRegistry> SimulatedCluster::open_registry(Process& holder, const std::string& site,
                                                                 const std::string& dataset) {
  const auto call_lifecycle = [this, &holder](const LifecycleRegistry::Operation& operation) {
    holder.pass_fault_point("call");
    call_leader([&](CoordinatorProcess& leader) { operation(leader.get_lifecycle()); });
    holder.pass_fault_point("return");
  };
  return std::make_unique<LifecycleRegistry>(call_lifecycle, dataset, site, holder.get_node().name);
}

void SimulatedCluster::update_store(const std::string& site, const std::string& holder,
                                    const std::function<void(SegmentStore&, VersionRegistry&)>& operation) {
  while (true) {
    SiteProcess& process = get_site(holder);
    if (try_operation(process, {ErrorCode::kUnavailable, ErrorCode::kResourceExhausted, ErrorCode::kDataLoss}, [&] {
          SegmentStore store = process.get_store().locate_site(site);
          operation(store, *open_registry(process, site, workload_.parameters.dataset()));
        })) {
      return;
    }
    scheduler_.sleep_for(kClientRetryDelay);
  }
}

void SimulatedCluster::ingest_initial_rows() {
  for (const auto& [site, row_count] : workload_.row_counts) {
    if (row_count == 0) continue;
    ingest_version(site, 1);
    old_disks_[site] = get_site(site).get_disk();
    ingest_version(site, 2);
  }
}

}  // namespace coreset
