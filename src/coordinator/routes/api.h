#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "coordinator/leadership/leader_election.h"
#include "coordinator/routes/authorization.h"
#include "rpc/http.h"

namespace coreset {

struct ApiContext {
  const ClusterConfig& config;
  std::string_view node_name;
  Caller caller;
  FleetMonitor& monitor;
  LeaderElection& election;
  Leadership leadership;
};

// Authorizes, routes and answers one request of the API (docs/api.md). Reports every error as a response.
[[nodiscard]] HttpResponse handle_api_request(const ApiContext& context, const HttpRequest& request);

// Returns "METHOD PATH" for each route, with path parameters in braces.
[[nodiscard]] std::vector<std::string> list_api_routes();

}  // namespace coreset
