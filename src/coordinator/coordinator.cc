#include "coordinator/coordinator.h"

#include "coordinator/api/api.h"
#include "coordinator/api/status_page.h"
#include "coordinator/leadership/leader_election.h"
#include "rpc/credentials.h"

namespace coreset {
namespace {

std::unique_ptr<Database> open_database(const JobStoreConfig& config) {
  return config.postgresql_url.empty()
             ? open_sqlite_database(config.sqlite_path)
             : open_postgresql_database(config.postgresql_url, config.allows_asynchronous_replicas);
}

}  // namespace

struct Coordinator::State {
  State(ClusterConfig cluster_config, const std::string& name, Transport& transport, Runtime& runtime)
      : config(std::move(cluster_config)),
        node_name(config.get_node(NodeRole::kCoordinator, name).name),
        token(load_api_token(config)),
        database(open_database(config.job_store)),
        election(config, node_name, *database, transport, runtime) {}

  ClusterConfig config;
  std::string node_name;
  std::string token;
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
                             .token = state_->token,
                             .leadership = state_->election.get_leadership()},
                            request);
}

bool Coordinator::is_authenticated(const HttpRequest& request) const {
  const auto authorization = request.headers.find("authorization");
  return authorization != request.headers.end() && matches_bearer_token(authorization->second, state_->token);
}

void Coordinator::stop() { state_->election.stop(); }

}  // namespace coreset
