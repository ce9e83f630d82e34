#include <fmt/format.h>
#include <unistd.h>

#include <cmath>
#include <csignal>
#include <cstdio>
#include <memory>
#include <optional>
#include <ranges>
#include <set>

#include "api/api_client.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/object_uri.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/interrupt.h"
#include "cli/coreset/wait_for_stop.h"
#include "local_cluster/cluster_control.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr std::size_t kDefaultSiteCount = 4;
constexpr std::size_t kDefaultRegionCount = 4;

// An option that is absent keeps the value of an existing cluster.
struct ClusterOptions {
  fs::path directory = "coreset-cluster";
  std::optional<std::size_t> site_count;
  std::optional<std::size_t> region_count;
  fs::path layout_directory;
  std::optional<std::size_t> relays_per_region;
  std::optional<std::size_t> failure_domains_per_region;
  std::optional<std::size_t> coordinator_count;
  std::optional<std::string> postgresql_url;
  std::optional<double> progress_timeout_seconds;
  std::optional<double> log_heartbeat_seconds;
  std::optional<std::uint64_t> relay_memory_mib;
  std::optional<std::uint64_t> coordinator_memory_mib;
  std::vector<fs::path> input_roots;
  std::vector<fs::path> output_roots;
  LinkShape link;
  std::size_t thread_count = 0;
  bool prints_json = false;

  std::string region;
  std::string node;
  std::string state;
  std::vector<std::string> targets;
};

void print_line(std::string_view line) {
  fmt::print("{}\n", line);
  static_cast<void>(std::fflush(stdout));
}

std::vector<LocalRegion> make_numbered_regions(std::size_t site_count, std::size_t region_count) {
  std::vector<LocalRegion> regions(region_count);
  for (std::size_t index = 0; index < region_count; ++index) regions[index].name = fmt::format("region-{}", index);
  for (std::size_t index = 0; index < site_count; ++index) {
    LocalRegion& region = regions[index % region_count];
    region.sites.push_back(make_local_site_name(region.name, fmt::format("site-{}", index)));
  }
  return regions;
}

std::vector<std::string> list_subdirectories(const fs::path& directory) {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (entry.is_directory() && !name.starts_with('.')) names.push_back(name);
  }
  return names;
}

std::vector<LocalRegion> read_layout(const fs::path& directory) {
  std::vector<LocalRegion> regions;
  for (const std::string& name : list_subdirectories(directory)) {
    LocalRegion& region = regions.emplace_back(name);
    for (const std::string& site : list_subdirectories(directory / name)) {
      region.sites.push_back(make_local_site_name(name, site));
    }
  }
  return regions;
}

LocalClusterOptions load_existing_options(const fs::path& directory) {
  if (!fs::exists(get_local_config_path(directory))) return {};
  const ClusterConfig config = load_cluster_config(get_local_config_path(directory));
  LocalClusterOptions options{.relays_per_region = config.regions.front().relays.size(),
                              .coordinator_count = config.coordinators.size(),
                              .postgresql_url = config.job_store.postgresql_url,
                              .limits = config.limits};
  for (const RegionConfig& region : config.regions) {
    options.regions.push_back({.name = region.name});
    std::set<std::string> domains;
    for (const NodeConfig& site : region.sites) {
      if (!site.failure_domain.empty()) domains.insert(site.failure_domain);
      options.failure_domains_per_region = std::max(options.failure_domains_per_region, domains.size());
      options.regions.back().sites.push_back(site.name);
      options.input_roots = site.input_roots;
      options.output_roots = site.output_roots;
    }
  }
  return options;
}

// A job must never omit a site's rows unless its user has asked for that.
void check_sites_kept(const std::vector<LocalRegion>& existing_regions, const LocalClusterOptions& options) {
  std::set<std::string> sites;
  for (const LocalRegion& region : options.regions) sites.insert(region.sites.begin(), region.sites.end());
  for (const LocalRegion& region : existing_regions) {
    for (const std::string& site : region.sites) {
      check_argument(sites.contains(site),
                     "the cluster in {} has site {:?}, which the requested layout lacks; omit --sites, --regions and "
                     "--layout to reopen it, or choose another --directory",
                     options.directory.string(), site);
    }
  }
}

LocalClusterOptions resolve_options(const ClusterOptions& given) {
  LocalClusterOptions options = load_existing_options(given.directory);
  const std::vector<LocalRegion> existing_regions = options.regions;
  options.directory = given.directory;
  if (!given.layout_directory.empty()) {
    options.regions = read_layout(given.layout_directory);
  } else if (given.site_count || given.region_count || options.regions.empty()) {
    const std::size_t site_count =
        given.site_count.value_or(std::max(kDefaultSiteCount, given.region_count.value_or(0)));
    options.regions =
        make_numbered_regions(site_count, given.region_count.value_or(std::min(site_count, kDefaultRegionCount)));
  }
  check_sites_kept(existing_regions, options);
  const auto make_absolute =
      std::views::transform([](const fs::path& path) { return make_absolute_location(normalize_location(path)); });
  if (!given.input_roots.empty()) options.input_roots.assign_range(given.input_roots | make_absolute);
  if (!given.output_roots.empty()) options.output_roots.assign_range(given.output_roots | make_absolute);
  options.link = given.link;
  options.thread_count = given.thread_count;
  options.relays_per_region = given.relays_per_region.value_or(options.relays_per_region);
  options.failure_domains_per_region = given.failure_domains_per_region.value_or(options.failure_domains_per_region);
  options.coordinator_count = given.coordinator_count.value_or(options.coordinator_count);
  options.postgresql_url = given.postgresql_url.value_or(options.postgresql_url);
  const auto set_duration = [](Milliseconds& duration, std::optional<double> seconds) {
    if (seconds) duration = Milliseconds(std::llround(*seconds * 1000));
  };
  set_duration(options.limits.progress_timeout, given.progress_timeout_seconds);
  set_duration(options.limits.log_heartbeat_interval, given.log_heartbeat_seconds);
  if (given.relay_memory_mib) options.limits.relay_memory_bytes = *given.relay_memory_mib << 20;
  if (given.coordinator_memory_mib) options.limits.coordinator_memory_bytes = *given.coordinator_memory_mib << 20;
  return options;
}

std::set<std::string> list_relays(const fs::path& directory) {
  std::set<std::string> relays;
  if (!fs::exists(get_local_config_path(directory))) return relays;
  const ClusterConfig config = load_cluster_config(get_local_config_path(directory));
  for (const NodeConfig* node : config.list_nodes()) {
    if (node->role == NodeRole::kRelay) relays.insert(node->name);
  }
  return relays;
}

// A relay that the new layout lacks never runs again, so the catalog log must not wait for it.
void remove_log_members(const ClusterConfig& config, std::set<std::string> earlier_relays) {
  for (const NodeConfig* node : config.list_nodes()) earlier_relays.erase(node->name);
  if (earlier_relays.empty()) return;
  try {
    ApiClient(config).send_request("POST", "/v1/catalog/recover", {{"lost_relays", earlier_relays}});
  } catch (const Error& error) {
    fmt::print(stderr, "warning: {}\n", error.what());
  }
}

void run_up(const ClusterOptions& options) {
  const std::stop_token interrupt = watch_interrupts(kLocalClusterExit);
  const std::set<std::string> earlier_relays = list_relays(options.directory);
  LocalCluster cluster(resolve_options(options));
  remove_log_members(cluster.get_config(), earlier_relays);
  const ClusterControlServer control(cluster, [] { ::kill(::getpid(), SIGTERM); });
  print_line(options.prints_json
                 ? describe_local_cluster(cluster).dump()
                 : fmt::format("{} nodes are running; pass --config {} to other commands. Ctrl-C stops the cluster.",
                               cluster.get_config().list_nodes().size(), cluster.get_config_path().string()));
  wait_for_stop(interrupt);
}

void run_status(const ClusterOptions& options) {
  const Json status = ClusterControlClient(options.directory).get_status();
  if (options.prints_json) {
    print_line(status.dump());
    return;
  }
  const auto format_cell = [](const Json& value) {
    return value.is_string() ? value.get<std::string>() : value.dump();
  };
  constexpr std::string_view kRowFormat = "{:<11}  {:>8}  {:>8}  {:<7}  {:>14}  {:>14}  {}\n";
  fmt::print(kRowFormat, "ROLE", "PID", "RESTARTS", "LINK", "BYTES IN", "BYTES OUT", "NAME");
  for (const Json& node : status["nodes"]) {
    fmt::print(kRowFormat, format_cell(node["role"]), format_cell(node["process_id"]),
               format_cell(node["restart_count"]), format_cell(node["state"]), format_cell(node["downstream_bytes"]),
               format_cell(node["upstream_bytes"]), format_cell(node["name"]));
  }
  fmt::print("\n");
  for (const Json& region : status["regions"]) {
    fmt::print("Link to {} ({}): {}\n", format_cell(region["name"]),
               region["is_local"].get<bool>() ? "local" : "remote", format_cell(region["state"]));
  }
  for (const auto& [title, key] : {std::pair("Bytes", "bytes"), {"Sites' API bytes", "site_api_bytes"}}) {
    fmt::print("{}: {} in total, {} between regions\n", title, format_cell(status[key]["total"]),
               format_cell(status[key]["cross_region"]));
  }
  fmt::print("Configuration: {}\n", format_cell(status["config"]));
}

void run_down(const ClusterOptions& options) {
  if (is_local_cluster_running(options.directory)) {
    ClusterControlClient(options.directory).stop_cluster();
  } else {
    fmt::print(stderr, "No cluster is running in {}.\n", options.directory.string());
  }
}

void run_link(const ClusterOptions& options) {
  ClusterControlClient client(options.directory);
  if (options.node.empty()) {
    client.set_region_state(options.region, options.state);
  } else {
    client.set_node_state(options.node, options.state);
  }
}

void run_proxy(const ClusterOptions& options) {
  const std::stop_token interrupt = watch_interrupts();
  raise_descriptor_limit();
  LinkEmulator emulator;
  const std::size_t link_index = emulator.add_link(options.link);
  Json addresses = Json::array();
  for (const std::string& target : options.targets) {
    addresses.push_back(
        format_address(emulator.get_route_address(emulator.add_route(link_index, parse_address(target)))));
  }
  print_line(Json{{"addresses", addresses}}.dump());
  wait_for_stop(interrupt);
  RouteBytes total;
  for (std::size_t route_index = 0; route_index < options.targets.size(); ++route_index) {
    total.downstream += emulator.get_route_bytes(route_index).downstream;
    total.upstream += emulator.get_route_bytes(route_index).upstream;
  }
  print_line(Json{{"downstream_bytes", total.downstream}, {"upstream_bytes", total.upstream}}.dump());
}

void add_link_options(CLI::App& command, LinkShape& link) {
  command.add_option("--link-mbit", link.bandwidth_mbit,
                     "Bandwidth of a link in each direction (default: unthrottled)");
  command.add_option("--link-rtt-ms", link.round_trip_ms, "Round-trip time of a link (default: 0)");
}

void add_up_options(CLI::App& command, ClusterOptions& options) {
  const CLI::Range count_range(1, 4096);
  auto* sites = command.add_option("--sites", options.site_count, "Number of sites (default: 4)")->check(count_range);
  auto* regions =
      command.add_option("--regions", options.region_count, "Number of regions (default: up to 4)")->check(count_range);
  command.add_option("--layout", options.layout_directory, "Start one site per directory LAYOUT/<region>/<site>")
      ->check(CLI::ExistingDirectory)
      ->excludes(sites, regions);
  command.add_option("--relays-per-region", options.relays_per_region, "Relays in each region (default: 1)")
      ->check(count_range);
  command
      .add_option("--failure-domains", options.failure_domains_per_region,
                  "Racks in each region (default: one per site)")
      ->check(count_range);
  command.add_option("--coordinators", options.coordinator_count, "More than 1 requires --postgresql-url")
      ->check(count_range);
  command.add_option("--postgresql-url", options.postgresql_url, "Job store (default: SQLite in the directory)");
  command.add_option("--threads", options.thread_count, "Compute threads of each node (default: by role)")
      ->check(count_range);
  command
      .add_option("--progress-timeout-seconds", options.progress_timeout_seconds,
                  "Time without progress that fails a call (default: 10)")
      ->check(CLI::Range(0.1, 3600.0));
  command
      .add_option("--log-heartbeat-seconds", options.log_heartbeat_seconds,
                  "Interval of an idle leader's calls to the catalog log's members (default: 20)")
      ->check(CLI::Range(0.1, 3600.0));
  const CLI::Range memory_range(1, 1 << 30);
  command.add_option("--relay-memory-mib", options.relay_memory_mib, "Memory for jobs on each relay")
      ->check(memory_range);
  command.add_option("--coordinator-memory-mib", options.coordinator_memory_mib, "Memory for jobs on the coordinator")
      ->check(memory_range);
  command.add_option("--input-root", options.input_roots, "`ingest --all-sites` may read below it; may be repeated");
  command.add_option("--output-root", options.output_roots,
                     "`export-labels --all-sites` may write below it; may be repeated");
  add_link_options(command, options.link);
  command.add_flag("--json", options.prints_json, "Print the status as one line of JSON when the cluster is ready");
}

const CommandRegistration kRegistration("cluster", [](CLI::App& command) {
  const auto options = std::make_shared<ClusterOptions>();
  command.description("Run a cluster on this host, behind a link emulator");
  command.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description, void (*run)(const ClusterOptions&)) {
    return command.add_subcommand(name, description)->callback([options, run] { run(*options); });
  };
  CLI::App* up = add_command("up", "Start or reopen a cluster and run it until Ctrl-C", &run_up);
  CLI::App* status = add_command("status", "Show the processes and the bytes on each link", &run_status);
  CLI::App* down = add_command("down", "Stop the cluster and keep its data", &run_down);
  CLI::App* link = add_command("link", "Cut, stall or restore the link to a region or node", &run_link);
  CLI::App* proxy =
      add_command("proxy", "Put other programs' loopback TCP traffic through one emulated link", &run_proxy);
  for (CLI::App* subcommand : {up, status, down, link}) {
    subcommand->add_option("--directory", options->directory, "The cluster's directory")->capture_default_str();
  }
  add_up_options(*up, *options);
  status->add_flag("--json", options->prints_json, "Print one line of JSON");

  CLI::App* subject = link->add_option_group("subject")->require_option(1);
  subject->add_option("--region", options->region, "The link between the coordinators and this region");
  subject->add_option("--node", options->node, "The connections to this relay or site");
  link->add_option("--state", options->state, "The new state")
      ->required()
      ->check(CLI::IsMember(get_link_states_by_name()));

  proxy->add_option("--target", options->targets, "A loopback IP:PORT to forward to; may be repeated")->required();
  add_link_options(*proxy, options->link);
});

}  // namespace
}  // namespace coreset
