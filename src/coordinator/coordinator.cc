#include "coordinator/coordinator.h"

#include "coordinator/leadership/leader_election.h"
#include "coordinator/routes/api.h"
#include "coordinator/routes/status_page.h"

namespace coreset {
namespace {

std::unique_ptr<Database> open_database(const JobStoreConfig& config) {
  return config.postgresql_url.empty()
             ? open_sqlite_database(config.sqlite_path)
             : open_postgresql_database(config.postgresql_url, config.allows_asynchronous_replicas);
}

ClusterConfig select_local_region(ClusterConfig config, const std::string& coordinator_name) {
  const std::string& local_region = config.get_node(NodeRole::kCoordinator, coordinator_name).region;
  if (local_region.empty()) return config;
  for (RegionConfig& region : config.regions) region.is_local = region.name == local_region;
  return config;
}

}  // namespace

struct Coordinator::State {
  State(ClusterConfig cluster_config, const std::string& name, Transport& transport, Runtime& runtime)
      : config(select_local_region(std::move(cluster_config), name)),
        node_name(config.get_node(NodeRole::kCoordinator, name).name),
        authenticator(config),
        monitor(config, config.get_node(NodeRole::kCoordinator, name), transport, runtime),
        database(open_database(config.job_store)),
        election(config, node_name, *database, monitor, runtime) {}

  ClusterConfig config;
  std::string node_name;
  Authenticator authenticator;
  FleetMonitor monitor;
  std::unique_ptr<Database> database;
  LeaderElection election;
};

Coordinator::Coordinator(ClusterConfig config, const std::string& node_name, Transport& transport, Runtime& runtime)
    : state_(std::make_unique<State>(std::move(config), node_name, transport, runtime)) {}

Coordinator::~Coordinator() = default;

HttpResponse Coordinator::handle_request(const HttpRequest& request) {
  if (std::optional<HttpResponse> file = find_status_page_file(request)) return *std::move(file);
  return handle_api_request({.config = state_->config,
                             .node_name = state_->node_name,
                             .caller = state_->authenticator.identify_caller(request),
                             .monitor = state_->monitor,
                             .election = state_->election,
                             .leadership = state_->election.get_leadership()},
                            request);
}

bool Coordinator::is_authenticated(const HttpRequest& request) const {
  const Caller caller = state_->authenticator.identify_caller(request);
  return caller.is_operator || caller.site != nullptr;
}

void Coordinator::stop() { state_->election.stop(); }

}  // namespace coreset
