#include "local_cluster/cluster_control.h"

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "rpc/credentials.h"
#include "rpc/small_file.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr Milliseconds kPollInterval{10};
constexpr std::chrono::seconds kWaitTimeout{120};
// A `cluster up` that was started in the background is invisible until it has locked its directory.
constexpr std::chrono::seconds kLockTimeout{10};

const std::string& get_state_name(LinkState state) {
  return std::ranges::find_if(get_link_states_by_name(), [&](const auto& entry) { return entry.second == state; })
      ->first;
}

// The control server presents the first coordinator's certificate.
NodeConfig make_control_node(const ClusterConfig& config, const Address& address) {
  NodeConfig node = config.coordinators.front();
  node.address = node.listen_address = address;
  return node;
}

void wait_until(const std::function<bool()>& condition, std::string_view description) {
  const auto deadline = std::chrono::steady_clock::now() + kWaitTimeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw Error(ErrorCode::kDeadlineExceeded, "timed out after {} s waiting for {}", kWaitTimeout.count(),
                  description);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Address wait_for_control_address(const fs::path& directory) {
  const fs::path path = get_local_control_path(directory);
  const auto lock_deadline = std::chrono::steady_clock::now() + kLockTimeout;
  wait_until(
      [&] {
        if (is_local_cluster_running(directory)) return fs::exists(path);
        if (std::chrono::steady_clock::now() < lock_deadline) return false;
        throw Error(ErrorCode::kUnavailable,
                    "no cluster is running in {} after {} s; start one with `coreset cluster up`", directory.string(),
                    kLockTimeout.count());
      },
      "the cluster to start");
  return parse_address(read_small_file(path));
}

}  // namespace

const std::map<std::string, LinkState>& get_link_states_by_name() {
  static const std::map<std::string, LinkState> kStates{
      {"up", LinkState::kUp}, {"stalled", LinkState::kStalled}, {"cut", LinkState::kCut}};
  return kStates;
}

Json describe_local_cluster(const LocalCluster& cluster) {
  Json regions = Json::array();
  for (const RegionConfig& region : cluster.get_config().regions) {
    regions.push_back({{"name", region.name},
                       {"is_local", region.is_local},
                       {"state", get_state_name(cluster.get_region_state(region.name))}});
  }
  Json nodes = Json::array();
  for (const NodeConfig* node : cluster.get_config().list_nodes()) {
    const LocalNodeStatus status = cluster.get_node_status(node->name);
    nodes.push_back({{"name", node->name},
                     {"role", get_role_name(node->role)},
                     {"region", node->region},
                     {"process_id", status.process_id != 0 ? Json(status.process_id) : Json()},
                     {"restart_count", status.restart_count},
                     {"last_exit", status.last_exit},
                     {"peak_memory_bytes", status.peak_memory_bytes},
                     {"address", format_address(node->address)},
                     {"directory", node->directory.empty() ? status.log_path.parent_path() : node->directory},
                     {"log", status.log_path},
                     {"state", get_state_name(status.state)},
                     {"downstream_bytes", status.bytes.downstream},
                     {"upstream_bytes", status.bytes.upstream}});
  }
  const auto encode_totals = [](const LocalByteTotals& bytes) {
    return Json{{"total", bytes.total}, {"cross_region", bytes.cross_region}};
  };
  return {{"config", cluster.get_config_path()},
          {"process_id", ::getpid()},
          {"bytes", encode_totals(cluster.get_byte_totals())},
          {"site_api_bytes", encode_totals(cluster.get_site_api_byte_totals())},
          {"regions", std::move(regions)},
          {"nodes", std::move(nodes)}};
}

ClusterControlServer::ClusterControlServer(LocalCluster& cluster, std::function<void()> request_stop)
    : cluster_(cluster),
      request_stop_(std::move(request_stop)),
      token_(load_api_token(cluster.get_config())),
      server_(cluster.get_config(), make_control_node(cluster.get_config(), {.host = "127.0.0.1"}),
              [this](const HttpRequest& request) { return handle_request(request); }) {
  replace_small_file(get_local_control_path(cluster_.get_config_path().parent_path()),
                     format_address({.host = "127.0.0.1", .port = server_.get_port()}));
}

ClusterControlServer::~ClusterControlServer() {
  std::error_code ignored;
  fs::remove(get_local_control_path(cluster_.get_config_path().parent_path()), ignored);
}

HttpResponse ClusterControlServer::handle_request(const HttpRequest& request) {
  const auto authorization = request.headers.find("authorization");
  if (authorization == request.headers.end() || !matches_bearer_token(authorization->second, token_)) {
    return {.status = 401, .body = "the API token differs from the one that the cluster started with"};
  }
  try {
    const std::vector<std::string> path = parse_target(request.target).segments;
    if (request.method == "GET" && path.empty()) return {.body = describe_local_cluster(cluster_).dump()};
    if (request.method == "DELETE" && path.empty()) {
      // Runs after the header has been sent, which completes this response before the server closes its connections.
      return {.write_body = [this](const BodySink& /*sink*/) { request_stop_(); }, .content_length = 0};
    }
    check_argument(request.method == "PUT" && path.size() == 2 && (path[0] == "regions" || path[0] == "nodes") &&
                       get_link_states_by_name().contains(request.body),
                   "unknown control request {} {:?}", request.method, request.target);
    const LinkState state = get_link_states_by_name().at(request.body);
    if (path[0] == "regions") {
      cluster_.set_region_state(path[1], state);
    } else {
      cluster_.set_node_state(path[1], state);
    }
    return {};
  } catch (const Error& error) {
    return {.status = 400, .body = error.what()};
  }
}

ClusterControlClient::ClusterControlClient(const fs::path& directory)
    : directory_(directory),
      address_(wait_for_control_address(directory)),
      config_(load_cluster_config(get_local_config_path(directory))),
      client_(config_) {}

Json ClusterControlClient::get_status() { return Json::parse(send_request("GET", "/")); }

void ClusterControlClient::set_region_state(const std::string& region, const std::string& state) {
  send_request("PUT", "/regions/" + encode_url_component(region), state);
}

void ClusterControlClient::set_node_state(const std::string& node, const std::string& state) {
  send_request("PUT", "/nodes/" + encode_url_component(node), state);
}

void ClusterControlClient::stop_cluster() {
  send_request("DELETE", "/");
  wait_until([&] { return !is_local_cluster_running(directory_); }, "the cluster to stop");
}

std::string ClusterControlClient::send_request(const std::string& method, const std::string& target,
                                               const std::string& body) {
  HttpResponse response = client_.send_request(make_control_node(config_, address_),
                                               {.method = method,
                                                .target = target,
                                                .headers = {{"authorization", "Bearer " + load_api_token(config_)}},
                                                .body = body});
  check_argument(response.status == 200, "{}", response.body);
  return std::move(response.body);
}

}  // namespace coreset
