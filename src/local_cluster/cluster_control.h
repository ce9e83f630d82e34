#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "local_cluster/local_cluster.h"
#include "rpc/http.h"

namespace coreset {

// "up", "stalled" and "cut".
[[nodiscard]] const std::map<std::string, LinkState>& get_link_states_by_name();

// Returns the status object that docs/local-cluster.md specifies.
[[nodiscard]] nlohmann::ordered_json describe_local_cluster(const LocalCluster& cluster);

// Lets other processes inspect and control a LocalCluster, over HTTPS on loopback with the cluster's API token.
class ClusterControlServer {
 public:
  // Stores its address in the cluster's directory. `cluster` must outlive the server. `request_stop` must not block.
  ClusterControlServer(LocalCluster& cluster, std::function<void()> request_stop);
  ~ClusterControlServer();

 private:
  HttpResponse handle_request(const HttpRequest& request);

  LocalCluster& cluster_;
  const std::function<void()> request_stop_;
  const std::string token_;
  HttpServer server_;
};

// The client of ClusterControlServer. Not thread-safe.
class ClusterControlClient {
 public:
  // Waits for a cluster that is starting. Throws kUnavailable if none runs in `directory`.
  explicit ClusterControlClient(const std::filesystem::path& directory);

  [[nodiscard]] nlohmann::ordered_json get_status();
  // `state` is a key of get_link_states_by_name.
  void set_region_state(const std::string& region, const std::string& state);
  void set_node_state(const std::string& node, const std::string& state);
  // Returns once every node has ended.
  void stop_cluster();

 private:
  std::string send_request(const std::string& method, const std::string& target, const std::string& body = "");

  const std::filesystem::path directory_;
  const Address address_;
  const ClusterConfig config_;
  HttpClient client_;
};

}  // namespace coreset
