#include "local_cluster/local_cluster.h"

#include <fcntl.h>
#include <tbb/info.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <optional>
#include <thread>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/object_uri.h"
#include "local_cluster/process_supervisor.h"
#include "rpc/credentials.h"
#include "rpc/node_name.h"
#include "rpc/small_file.h"
#include "rpc/socket.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLoopbackHost = "127.0.0.1";
constexpr std::size_t kMaxNodeCount = 4096;
// A port reservation, a listener, a process descriptor, and the two sockets of one proxied connection.
constexpr std::size_t kDescriptorsPerNode = 5;
constexpr std::size_t kBaseDescriptorCount = 256;
// Sites are uneven, so together they get more threads than there are cores.
constexpr std::size_t kSiteThreadsPerCore = 4;
constexpr std::chrono::seconds kStartTimeout{120};
constexpr Milliseconds kStartPollInterval{2};

fs::path get_lock_path(const fs::path& directory) { return directory / "cluster.lock"; }

FileDescriptor lock_directory(const fs::path& directory) {
  FileDescriptor file(::open(get_lock_path(directory).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    throw Error(ErrorCode::kUnavailable, "cannot open {}: {}", get_lock_path(directory).string(), describe_errno());
  }
  struct flock lock{.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_OFD_SETLK, &lock) != 0) {
    throw Error(ErrorCode::kConflict, "a cluster is already running in {}; stop it with `coreset cluster down`",
                directory.string());
  }
  return file;
}

std::size_t count_sites(const LocalClusterOptions& options) {
  std::size_t site_count = 0;
  for (const LocalRegion& region : options.regions) site_count += region.sites.size();
  return site_count;
}

void check_feasibility(const LocalClusterOptions& options) {
  check_argument(!options.directory.empty(), "cannot start a local cluster: its directory is an empty path");
  check_argument(!options.regions.empty() && options.relays_per_region > 0 && options.coordinator_count > 0,
                 "cannot start a local cluster: region_count={}, relays_per_region={} and coordinator_count={} must "
                 "each be at least 1",
                 options.regions.size(), options.relays_per_region, options.coordinator_count);
  check_argument(options.coordinator_count == 1 || !options.postgresql_url.empty(),
                 "cannot start a local cluster: coordinator_count={} requires a PostgreSQL URL",
                 options.coordinator_count);
  const std::size_t node_count =
      options.coordinator_count + options.regions.size() * options.relays_per_region + count_sites(options);
  check_argument(node_count <= kMaxNodeCount, "cannot start a local cluster: node_count={}, expected at most {}",
                 node_count, kMaxNodeCount);
  const std::uint64_t required_count = kBaseDescriptorCount + kDescriptorsPerNode * node_count;
  if (const std::uint64_t limit = raise_descriptor_limit(); limit < required_count) {
    throw Error(ErrorCode::kResourceExhausted,
                "cannot start a local cluster: node_count={} needs {} descriptors, but the hard limit is {}; raise "
                "`ulimit -Hn`",
                node_count, required_count, limit);
  }
}

fs::path find_daemon(const LocalClusterOptions& options) {
  const fs::path path =
      options.daemon_path.empty() ? fs::read_symlink("/proc/self/exe").parent_path() / "coresetd" : options.daemon_path;
  if (::access(path.c_str(), X_OK) != 0) {
    throw Error(ErrorCode::kNotFound, "cannot start a local cluster: {}: {}", path.string(), describe_errno());
  }
  return path;
}

bool accepts_connections(const Address& address) {
  try {
    return Socket::connect(address, Milliseconds(1000), {}).get_descriptor().is_open();
  } catch (const Error&) {
    return false;
  }
}

std::string read_last_line(const fs::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

std::uint64_t read_peak_memory_bytes(int process_id) {
  std::ifstream file(fmt::format("/proc/{}/status", process_id));
  std::uint64_t kibibytes = 0;
  for (std::string word; file >> word;) {
    if (word == "VmHWM:") file >> kibibytes;
  }
  return kibibytes << 10;
}

}  // namespace

struct LocalCluster::State {
  struct Node {
    // Keeps the node's port from other programs while the node restarts.
    FileDescriptor port_reservation;
    fs::path log_path;
    std::optional<std::size_t> route_index;
    std::size_t process_index = 0;
  };

  struct CountedRoute {
    std::size_t index = 0;
    bool is_cross_region = false;
  };

  // Coordinators have no `link_index`.
  NodeConfig add_node(NodeConfig node, std::optional<std::size_t> link_index, bool is_cross_region = false) {
    const fs::path node_directory = directory / "nodes" / make_file_name(node.name);
    Node& entry = nodes[node.name];
    entry.log_path = node_directory / "log.jsonl";
    entry.port_reservation = bind_socket({.host = kLoopbackHost});
    node.listen_address = {.host = kLoopbackHost, .port = get_bound_port(entry.port_reservation)};
    if (link_index) {
      entry.route_index = emulator.add_route(*link_index, node.listen_address);
      node_routes.push_back({*entry.route_index, is_cross_region});
    }
    node.address = entry.route_index ? emulator.get_route_address(*entry.route_index) : node.listen_address;
    if (node.role != NodeRole::kCoordinator) node.directory = node_directory / "store";
    return node;
  }

  ClusterConfig create_topology(const LocalClusterOptions& options) {
    ClusterConfig topology{
        .credentials_directory = directory / "credentials",
        .job_store = {.sqlite_path = directory / "jobs.sqlite", .postgresql_url = options.postgresql_url},
        .limits = options.limits};
    for (std::size_t index = 0; index < options.coordinator_count; ++index) {
      topology.coordinators.push_back(add_node({.name = fmt::format("coordinator-{}", index),
                                                .role = NodeRole::kCoordinator,
                                                .thread_count = options.thread_count},
                                               std::nullopt));
    }
    const std::size_t core_count = tbb::info::default_concurrency();
    const std::size_t site_thread_count =
        options.thread_count != 0
            ? options.thread_count
            : std::clamp<std::size_t>(kSiteThreadsPerCore * core_count / std::max<std::size_t>(count_sites(options), 1),
                                      1, core_count);

    std::vector<LocalRegion> regions = options.regions;
    for (LocalRegion& region : regions) region.name = escape_name(region.name);
    std::ranges::sort(regions, {}, &LocalRegion::name);
    const std::size_t site_link = emulator.add_link({});
    for (const auto& [name, sites] : regions) {
      RegionConfig region{.name = name, .is_local = topology.regions.empty()};
      // Validates the shape even in a cluster of one region.
      const std::size_t remote_link = emulator.add_link(options.link);
      region_links[name] = region.is_local ? emulator.add_link({}) : remote_link;
      for (std::size_t index = 0; index < options.relays_per_region; ++index) {
        region.relays.push_back(add_node({.name = fmt::format("{}-relay-{}", name, index),
                                          .role = NodeRole::kRelay,
                                          .thread_count = options.thread_count},
                                         region_links[name], !region.is_local));
      }
      for (const NodeConfig& coordinator : topology.coordinators) {
        const std::size_t route_index =
            emulator.add_route(region_links[name], coordinator.address, /*is_reversed=*/true);
        site_api_routes.push_back({route_index, !region.is_local});
        topology.emulated_routes.push_back({name, coordinator.address, emulator.get_route_address(route_index)});
      }
      for (const std::string& site : sites) {
        region.sites.push_back(add_node({.name = escape_name(site),
                                         .role = NodeRole::kSite,
                                         .thread_count = site_thread_count,
                                         .input_roots = options.input_roots,
                                         .output_roots = options.output_roots},
                                        site_link));
      }
      std::ranges::sort(region.sites, {}, &NodeConfig::name);
      for (std::size_t index = 0; options.failure_domains_per_region > 0 && index < region.sites.size(); ++index) {
        region.sites[index].failure_domain = fmt::format("rack-{}", index % options.failure_domains_per_region);
      }
      topology.regions.push_back(std::move(region));
    }
    return topology;
  }

  // Leaves an earlier file in place if `topology` is invalid.
  void store_config(const ClusterConfig& topology) {
    replace_small_file(get_emulated_routes_path(config_path), format_emulated_routes(topology.emulated_routes));
    const fs::path pending_path = config_path.string() + ".pending";
    replace_small_file(pending_path, format_cluster_config(topology, config_path));
    config = load_cluster_config(pending_path);
    fs::rename(pending_path, config_path);
  }

  void start_processes(const fs::path& daemon_path) {
    std::vector<ProcessCommand> commands;
    std::vector<const NodeConfig*> ordered_nodes = config.list_nodes();
    // A coordinator leads once the relays answer.
    std::ranges::stable_partition(ordered_nodes, [](const NodeConfig* node) { return node->role == NodeRole::kRelay; });
    for (const NodeConfig* node : ordered_nodes) {
      Node& entry = nodes.at(node->name);
      entry.process_index = commands.size();
      fs::create_directories(entry.log_path.parent_path());
      commands.push_back({.arguments = {daemon_path, std::string(get_role_name(node->role)), "--config", config_path,
                                        "--name=" + node->name},
                          .log_path = entry.log_path});
    }
    supervisor.emplace(std::move(commands));
  }

  void wait_until_ready(const NodeConfig& node) const {
    const Node& entry = nodes.at(node.name);
    const auto deadline = std::chrono::steady_clock::now() + kStartTimeout;
    while (!accepts_connections(node.listen_address)) {
      const ProcessStatus status = supervisor->get_status(entry.process_index);
      if (status.exit_count > 0 || std::chrono::steady_clock::now() > deadline) {
        throw Error(ErrorCode::kUnavailable, "cannot start {} {}: {}; the last line of {} is: {}",
                    get_role_name(node.role), node.name,
                    status.exit_count > 0 ? "it ended with " + status.last_exit
                                          : fmt::format("it does not listen after {} s", kStartTimeout.count()),
                    entry.log_path.string(), read_last_line(entry.log_path));
      }
      std::this_thread::sleep_for(kStartPollInterval);
    }
  }

  [[nodiscard]] const Node& get_node(const std::string& name) const {
    const auto entry = nodes.find(name);
    if (entry == nodes.end()) throw Error(ErrorCode::kNotFound, "the local cluster has no node named {:?}", name);
    return entry->second;
  }

  [[nodiscard]] std::size_t get_region_link(const std::string& name) const {
    return region_links.at(config.get_region(name).name);
  }

  [[nodiscard]] LocalByteTotals sum_route_bytes(const std::vector<CountedRoute>& routes) const {
    LocalByteTotals totals;
    for (const auto& [index, is_cross_region] : routes) {
      const RouteBytes bytes = emulator.get_route_bytes(index);
      totals.total += bytes.downstream + bytes.upstream;
      if (is_cross_region) totals.cross_region += bytes.downstream + bytes.upstream;
    }
    return totals;
  }

  fs::path directory;
  fs::path config_path;
  // Released after the processes have ended.
  FileDescriptor lock;
  ClusterConfig config;
  std::map<std::string, Node> nodes;
  std::map<std::string, std::size_t> region_links;
  std::vector<CountedRoute> node_routes;
  std::vector<CountedRoute> site_api_routes;
  LinkEmulator emulator;
  std::optional<ProcessSupervisor> supervisor;
};

std::string make_local_site_name(std::string_view region, std::string_view site) {
  return escape_name(fmt::format("{}/{}", region, site));
}

fs::path get_local_config_path(const fs::path& directory) { return directory / "cluster.toml"; }

fs::path get_local_control_path(const fs::path& directory) { return directory / "control_address"; }

bool is_local_cluster_running(const fs::path& directory) {
  const FileDescriptor file(::open(get_lock_path(directory).c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock{.l_type = F_RDLCK};
  return file.is_open() && ::fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

LocalCluster::LocalCluster(const LocalClusterOptions& options) : state_(std::make_unique<State>()) {
  check_feasibility(options);
  const fs::path daemon_path = find_daemon(options);
  check_output_is_local(options.directory);
  fs::create_directories(options.directory);
  state_->directory = fs::canonical(options.directory);
  state_->config_path = get_local_config_path(state_->directory);
  // A cluster.toml without a lock file was written by a user, not by an earlier local cluster.
  check_argument(!fs::exists(state_->config_path) || fs::exists(get_lock_path(state_->directory)),
                 "cannot start a local cluster: it would overwrite {}; choose another directory",
                 state_->config_path.string());
  state_->lock = lock_directory(state_->directory);
  fs::remove(get_local_control_path(state_->directory));
  state_->store_config(state_->create_topology(options));
  issue_credentials(state_->config);
  state_->start_processes(daemon_path);
  for (const NodeConfig* node : state_->config.list_nodes()) state_->wait_until_ready(*node);
}

LocalCluster::~LocalCluster() {
  state_->supervisor.reset();
  std::error_code ignored;
  fs::remove(get_emulated_routes_path(state_->config_path), ignored);
}

const ClusterConfig& LocalCluster::get_config() const { return state_->config; }

const fs::path& LocalCluster::get_config_path() const { return state_->config_path; }

LocalByteTotals LocalCluster::get_byte_totals() const { return state_->sum_route_bytes(state_->node_routes); }

LocalByteTotals LocalCluster::get_site_api_byte_totals() const {
  return state_->sum_route_bytes(state_->site_api_routes);
}

LocalNodeStatus LocalCluster::get_node_status(const std::string& node) const {
  const State::Node& entry = state_->get_node(node);
  const ProcessStatus process = state_->supervisor->get_status(entry.process_index);
  LocalNodeStatus status{.process_id = process.process_id,
                         .restart_count = process.exit_count,
                         .last_exit = process.last_exit,
                         .peak_memory_bytes = read_peak_memory_bytes(process.process_id),
                         .log_path = entry.log_path};
  if (entry.route_index) {
    status.state = state_->emulator.get_route_state(*entry.route_index);
    status.bytes = state_->emulator.get_route_bytes(*entry.route_index);
  }
  return status;
}

void LocalCluster::set_node_state(const std::string& node, LinkState state) {
  const std::optional<std::size_t> route_index = state_->get_node(node).route_index;
  if (!route_index) {
    throw Error(ErrorCode::kInvalidArgument, "{} is a coordinator, which is not behind the link emulator", node);
  }
  state_->emulator.set_route_state(*route_index, state);
}

void LocalCluster::set_region_state(const std::string& region, LinkState state) {
  state_->emulator.set_link_state(state_->get_region_link(region), state);
}

LinkState LocalCluster::get_region_state(const std::string& region) const {
  return state_->emulator.get_link_state(state_->get_region_link(region));
}

}  // namespace coreset
