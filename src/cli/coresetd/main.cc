#include <malloc.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <tuple>

#include "base/free_memory.h"
#include "base/input_text.h"
#include "base/memory_limit.h"
#include "base/parallel.h"
#include "cli/coreset/interrupt.h"
#include "cli/coresetd/json_log.h"
#include "cli/coresetd/node_catalog.h"
#include "cli/exit_process.h"
#include "cli/literal_arguments.h"
#include "coordinator/coordinator.h"
#include "formats/arrow/arrow_functions.h"
#include "formats/arrow/open_row_reader.h"
#include "relay/log_file.h"
#include "relay/relay_service.h"
#include "relay/session_marks.h"
#include "relay/slice_store.h"
#include "rpc/health_probe.h"
#include "rpc/node_name.h"
#include "rpc/rpc_server.h"
#include "rpc/tls_transport.h"
#include "site/operation_runner.h"
#include "site/site_service.h"
#include "storage/store/scrubber.h"
#include "storage/store/segment_store.h"
#include "synthetic/synthetic_source.h"

namespace coreset {
namespace {

constexpr std::chrono::seconds kMaintenanceInterval{5};
// A process that used less CPU time in one interval is idle.
constexpr std::clock_t kMaxIdleCpuTime = CLOCKS_PER_SEC / 10;
// Hundreds of threads receive sample pages, and each arena fragments separately.
constexpr std::size_t kMaxRelayArenaCount = 8;
constexpr int kMmapThresholdBytes = 4 << 20;

struct DaemonOptions {
  NodeRole role = NodeRole::kSite;
  std::filesystem::path config_path;
  std::string node_name;
};

// Returns when the process is asked to stop.
void wait_for_shutdown(const NodeConfig& node, const std::function<void()>& expire_sessions = [] {}) {
  spdlog::info("listening on {} with protocol_version={}", format_address(resolve_listen_address(node.listen_address)),
               kProtocolVersion);
  for (const std::stop_token stop_token = watch_interrupts(); !stop_token.stop_requested();) {
    const std::clock_t start_cpu_time = std::clock();
    get_system_runtime().sleep_for(kMaintenanceInterval, stop_token);
    expire_sessions();
    if (std::clock() - start_cpu_time < kMaxIdleCpuTime) release_free_memory();
  }
  spdlog::info("stopping");
}

void run_site(ClusterConfig config, const std::filesystem::path& config_path, const NodeConfig& node) {
  set_object_store_provider(load_s3_object_store);
  DirectoryLock directory_lock(get_system_file_system(), node.directory);
  SegmentStore store(get_system_file_system(), node.directory, node.name, get_system_runtime(),
                     {.open_row_source = &open_synthetic_source,
                      .open_row_reader = &open_row_reader,
                      .import_directory = std::bind_front(import_node_directory, config_path, node.name),
                      .identify_disk = [&directory_lock] { return directory_lock.identify_disk(); },
                      .retention = config.limits.get_retention()});
  OperationRunner operations({std::filesystem::read_symlink("/proc/self/exe").replace_filename("coreset"),
                              "site-operation", "--config=" + config_path.string(), "--site=" + node.name},
                             config.limits.progress_timeout,
                             [&store, directory = node.directory] { check_store_writable(store, directory); });
  const CatalogClientFactory open_catalog = make_node_catalog_factory(config_path, node.name);
  Scrubber scrubber(store, get_system_runtime(), open_catalog);
  SiteService service(store, get_system_runtime(), open_catalog, &operations, &scrubber);
  StoreSynchronizer synchronizer(store, directory_lock, config, config_path);
  const auto get_store_error = [&] {
    const std::string error = synchronizer.get_error();
    return error.empty() ? scrubber.get_error() : error;
  };
  const RpcServer server(config, node,
                         add_probe_handler(config, node, nullptr,
                                           std::bind_front(&SiteService::handle_request, &service), get_store_error));
  // Parsing a large cluster's configuration takes more memory than the rest of an idle site.
  config = {};
  release_free_memory();
  const std::jthread synchronization_thread(
      [&](const std::stop_token& stop_token) { synchronizer.run_synchronizations(stop_token); });
  const std::jthread scanner([&](const std::stop_token& stop_token) { scrubber.run_scans(stop_token); });
  wait_for_shutdown(node, [&] {
    service.expire_sessions();
    operations.expire_operations();
  });
}

std::filesystem::path get_relay_directory(const std::filesystem::path& config_path, const NodeConfig& node) {
  if (!node.directory.empty()) return node.directory;
  // systemd names the one directory that the unit can write.
  const char* state_directory = std::getenv("STATE_DIRECTORY");
  const std::filesystem::path base_directory = state_directory != nullptr
                                                   ? std::string(state_directory, std::strcspn(state_directory, ":"))
                                                   : std::filesystem::absolute(config_path).parent_path().string();
  return base_directory / "relays" / make_file_name(node.name);
}

LogFile open_log_file(const std::filesystem::path& config_path, const NodeConfig& node) {
  try {
    return {get_system_file_system(), get_relay_directory(config_path, node)};
  } catch (const Error& error) {
    throw Error(error.get_code(), "relay={} cannot store the catalog log: {}; set its key `directory` in {}", node.name,
                error.what(), config_path.string());
  }
}

void run_relay(const ClusterConfig& config, const std::filesystem::path& config_path, const NodeConfig& node) {
  set_memory_limit(config.limits.relay_memory_bytes, get_relay_directory(config_path, node));
  TlsTransport transport(config, node);
  LogFile log_file = open_log_file(config_path, node);
  SliceStore slice_store(
      get_system_file_system(), get_relay_directory(config_path, node) / "slices",
      {.max_size_bytes = config.limits.relay_store_bytes, .max_memory_bytes = config.limits.relay_memory_bytes});
  SessionMarks session_marks(get_system_file_system(), get_relay_directory(config_path, node));
  RelayService service(transport, get_system_runtime(), &log_file, &slice_store, &session_marks);
  const RpcServer server(
      config, node,
      add_probe_handler(config, node, &transport, std::bind_front(&RelayService::handle_request, &service)));
  wait_for_shutdown(node, [&] { service.expire_sessions(); });
}

void run_coordinator(const ClusterConfig& config, const NodeConfig& node) {
  const std::filesystem::path& sqlite_path = config.job_store.sqlite_path;
  set_memory_limit(config.limits.coordinator_memory_bytes,
                   sqlite_path.empty() ? "/var/tmp" : std::filesystem::absolute(sqlite_path).parent_path());
  // A second instance of a running coordinator must fail before it competes for the lease.
  const FileDescriptor port_reservation = bind_socket(node.listen_address);
  TlsTransport transport(config, node);
  Coordinator coordinator(config, node.name, transport, get_system_runtime());
  HttpServerOptions options{.is_authenticated = std::bind_front(&Coordinator::is_authenticated, &coordinator)};
  // Every site may have an idle connection and a request at once.
  options.max_connection_count += 2 * std::ranges::count(config.list_nodes(), NodeRole::kSite, &NodeConfig::role);
  const HttpServer server(config, node, std::bind_front(&Coordinator::handle_request, &coordinator), options);
  wait_for_shutdown(node);
  coordinator.stop();
}

// By default malloc gives each connection's thread an arena, and lets each arena keep up to 64 MiB of free memory.
void configure_allocator(NodeRole role) {
  const std::size_t arena_count =
      role == NodeRole::kRelay ? std::min(get_thread_count(), kMaxRelayArenaCount) : get_thread_count();
  ::mallopt(M_ARENA_MAX, static_cast<int>(arena_count));
  ::mallopt(M_MMAP_THRESHOLD, kMmapThresholdBytes);
  ::mallopt(M_TRIM_THRESHOLD, 2 * kMmapThresholdBytes);
}

void run_node(const DaemonOptions& options) {
  // Every node tolerates a crash at any instruction, so abandoning its work is no failure.
  std::ignore = watch_interrupts({.exit_status = 0});
  // A closed log pipe must not end the node.
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
  enable_json_log(std::string(get_role_name(options.role)), options.node_name);
  spdlog::cfg::load_env_levels();
  raise_descriptor_limit();
  ClusterConfig config = load_cluster_config(options.config_path);
  const NodeConfig node = config.get_node(options.role, options.node_name);
  set_thread_count(node.thread_count);
  configure_allocator(node.role);
  switch (node.role) {
    case NodeRole::kSite:
      run_site(std::move(config), options.config_path, node);
      break;
    case NodeRole::kRelay:
      run_relay(config, options.config_path, node);
      break;
    case NodeRole::kCoordinator:
      run_coordinator(config, node);
      break;
  }
}

void add_role_command(CLI::App& app, NodeRole role, const std::string& description, DaemonOptions& options) {
  CLI::App& command = *app.add_subcommand(std::string(get_role_name(role)), description);
  command.add_option("--config", options.config_path, "The cluster's TOML file")->required();
  command.add_option("--name", options.node_name, "The node's name in that file")->required();
  command.callback([role, &options] { options.role = role; });
}

}  // namespace
}  // namespace coreset

int main(int argument_count, char** arguments) {
  using coreset::NodeRole;
  try {
    CLI::App app{"Runs one node of a coreset cluster until SIGTERM or SIGINT", "coresetd"};
    app.set_version_flag("--version",
                         fmt::format("coresetd {} (protocol_version={})", CORESET_VERSION, coreset::kProtocolVersion));
    app.require_subcommand(1);
    coreset::DaemonOptions options;
    add_role_command(app, NodeRole::kSite, "Serve the rows of one storage node", options);
    add_role_command(app, NodeRole::kRelay, "Serve one region to the coordinators", options);
    add_role_command(app, NodeRole::kCoordinator, "Run jobs and serve the API", options);
    try {
      coreset::parse_literal_arguments(app, argument_count, arguments);
    } catch (const CLI::ParseError& error) {
      return app.exit(error);
    }
    coreset::withhold_input_text();
    coreset::run_node(options);
    coreset::exit_process(0);
  } catch (const std::exception& error) {
    spdlog::critical("{}", error.what());
    coreset::exit_process(1);
  }
}
