#include "simulation/cluster.h"

#include <algorithm>

#include "base/task_context.h"

namespace coreset {
namespace {

constexpr Milliseconds kClientRetryDelay{500};
constexpr Milliseconds kClientTimeout{30'000};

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

class SimulatedCluster::Client final : public CatalogClient {
 public:
  Client(SimulatedCluster& cluster, Process& holder, std::string dataset, std::string site)
      : cluster_(cluster), holder_(holder), dataset_(std::move(dataset)), site_(std::move(site)) {}

  proto::CatalogReply send_request(const proto::CatalogRequest& request) override {
    proto::CatalogReply reply;
    cluster_.call_leader_from(holder_, [&](CoordinatorProcess& leader) {
      reply = leader.get_operations().handle_request(dataset_, site_, holder_.get_node().name, request);
    });
    return reply;
  }

 private:
  SimulatedCluster& cluster_;
  Process& holder_;
  std::string dataset_;
  std::string site_;
};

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

DiskProcess& SimulatedCluster::get_server(const std::string& node) const {
  return dynamic_cast<DiskProcess&>(network_.get_server(node));
}

Process& SimulatedCluster::get_process(const NodeConfig& node) const {
  if (node.role == NodeRole::kCoordinator) return *coordinators_.back();
  return network_.get_server(node.name);
}

void SimulatedCluster::start_process(const NodeConfig& node, const MemoryFileSystem* disk) {
  // The caller may be a task of the process that has crashed, whose stop token the new one must not inherit.
  const TaskScope scope({});
  scheduler_.record_event(fmt::format("{} starts", node.name));
  const auto hook = [this](Process& process, std::string_view fault_point) {
    if (fault_hook_) fault_hook_(process, fault_point);
  };
  if (disk == nullptr && node.role != NodeRole::kCoordinator) disk = &get_server(node.name).get_disk();
  if (node.role == NodeRole::kSite) {
    const auto site = std::make_shared<SiteProcess>(scheduler_, node, hook, *disk,
                                                    std::bind_front(&SimulatedCluster::open_catalog, this));
    network_.attach_server(site);
    std::ignore = site->start_task(
        [this, &process = *site] { process.synchronize_store([&] { return list_held_datasets(process); }); });
  } else if (node.role == NodeRole::kRelay) {
    network_.attach_server(std::make_shared<RelayProcess>(scheduler_, node, hook, *disk, network_));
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

bool SimulatedCluster::try_call_leader(const std::function<void(CoordinatorProcess&)>& operation) {
  CoordinatorProcess& leader = get_coordinator();
  const auto run_operation = [&] {
    try {
      operation(leader);
    } catch (const Error& error) {
      // In production, the next renewal of the lease ends the term.
      if (error.get_code() == ErrorCode::kFenced) leader.get_jobs().lifecycle.stop();
      throw;
    }
  };
  return leader.is_serving() && try_operation(leader, {ErrorCode::kUnavailable, ErrorCode::kFenced}, run_operation);
}

void SimulatedCluster::call_leader(const std::function<void(CoordinatorProcess&)>& operation) {
  for (;; scheduler_.sleep_for(kClientRetryDelay)) {
    scheduler_.wait_until([this] { return get_coordinator().is_serving(); });
    if (try_call_leader(operation)) return;
  }
}

void SimulatedCluster::call_leader_from(Process& caller, const std::function<void(CoordinatorProcess&)>& operation) {
  caller.pass_fault_point("call");
  for (const Milliseconds deadline = scheduler_.get_time() + kClientTimeout;; caller.sleep_for(kClientRetryDelay, {})) {
    caller.wait_until([this] { return get_coordinator().is_serving(); }, deadline);
    if (try_call_leader(operation)) break;
    if (scheduler_.get_time() >= deadline) throw Error(ErrorCode::kUnavailable, "no coordinator has answered");
  }
  caller.pass_fault_point("return");
}

void SimulatedCluster::ingest_version(const std::string& site, std::uint64_t version, const std::string& holder) {
  IngestRequest request;
  const std::uint64_t row_count = workload_.get_added_row_count(site, version);
  const std::uint64_t partition_count = workload_.partition_count;
  if (partition_count == 0)
    request.inputs = {{.name = "rows", .generator = workload_.describe_rows(site, version, row_count)}};
  for (std::uint64_t index = 0; index < partition_count; ++index) {
    const std::uint64_t number = version * partition_count + index;
    request.partitions.push_back(
        {fmt::format("part-{}", number),
         {{.name = "rows",
           .generator = workload_.describe_rows(site, number, (row_count + index) / partition_count)}}});
  }
  update_store(site, holder.empty() ? site : holder,
               [&](SegmentStore& store, CatalogClient& catalog) { store.ingest_rows(request, catalog); });
}

std::unique_ptr<CatalogClient> SimulatedCluster::open_catalog(Process& holder, const std::string& dataset,
                                                              const std::string& site) {
  return std::make_unique<Client>(*this, holder, dataset, site);
}

std::set<HeldDataset> SimulatedCluster::list_held_datasets(Process& holder) {
  std::set<HeldDataset> datasets;
  call_leader_from(holder, [&](CoordinatorProcess& leader) {
    const std::string& dataset = workload_.parameters.dataset();
    for (const auto state = leader.get_catalog().read_state();
         const auto& [name, site] : state->get_dataset(dataset).sites) {
      if (site.holders.contains(holder.get_node().name)) datasets.emplace(dataset, name);
    }
  });
  return datasets;
}

void SimulatedCluster::update_store(const std::string& site, const std::string& holder,
                                    const std::function<void(SegmentStore&, CatalogClient&)>& operation) {
  while (true) {
    scheduler_.wait_until([&] { return !temporary_disk_sites_.contains(holder); });
    SiteProcess& process = get_site(holder);
    if (try_operation(process, {ErrorCode::kUnavailable, ErrorCode::kResourceExhausted}, [&] {
          SegmentStore store = process.get_store().locate_site(site);
          operation(store, *open_catalog(process, workload_.parameters.dataset(), site));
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

void SimulatedCluster::execute_for_tables(std::initializer_list<const char*> statements) {
  const auto execute_statements = [&](Transaction& transaction) {
    for (const SqlRow& table :
         transaction.execute("SELECT name FROM sqlite_master WHERE type = 'table' AND name NOT LIKE 'backup_%'")) {
      for (const char* statement : statements) {
        transaction.execute(fmt::format(fmt::runtime(statement), table.get_string(0)));
      }
    }
  };
  Scheduler::run_atomically([&] { database_.sqlite->run_transaction(Access::kWrite, execute_statements); });
}

void SimulatedCluster::take_backups() {
  for (const NodeConfig* node : workload_.config.list_nodes()) {
    if (node->role != NodeRole::kCoordinator) old_disks_[node->name] = get_server(node->name).get_disk();
  }
  execute_for_tables({"DROP TABLE IF EXISTS backup_{0}", "CREATE TABLE backup_{0} AS SELECT * FROM {0}"});
}

void SimulatedCluster::restore_job_store() {
  for (const auto& coordinator : coordinators_) coordinator->kill_process();
  execute_for_tables({"DELETE FROM {0}", "INSERT INTO {0} SELECT * FROM backup_{0}"});
  start_process(get_coordinator().get_node());
}

}  // namespace coreset
