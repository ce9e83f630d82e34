#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "local_cluster/link_emulator.h"
#include "rpc/cluster_config.h"

namespace coreset {

struct LocalRegion {
  std::string name;
  // Node names, unique in the whole cluster: see make_local_site_name.
  std::vector<std::string> sites;
};

// Returns "REGION/SITE" for two directory names, escaped with escape_name.
[[nodiscard]] std::string make_local_site_name(std::string_view region, std::string_view site);

struct LocalClusterOptions {
  // Holds cluster.toml, credentials, the SQLite job store, and each node's data and log. Created if missing. The data
  // of an earlier cluster in it is kept.
  std::filesystem::path directory;
  // The first region in ascending order of name is the coordinators'. Each of the others is behind its own link.
  // Names pass through escape_name.
  std::vector<LocalRegion> regions;
  LinkShape link;
  std::size_t relays_per_region = 1;
  // Unless 0, each region's sites are assigned to rack-0, rack-1 and so on in turn, in ascending order of name.
  std::size_t failure_domains_per_region = 0;
  // More than one requires `postgresql_url`.
  std::size_t coordinator_count = 1;
  // Empty selects SQLite.
  std::string postgresql_url;
  // Compute threads of every node. Zero gives relays and coordinators all cores, and sites a share of them.
  std::size_t thread_count = 0;
  ClusterLimits limits;
  // Of every site. Absolute.
  std::vector<std::filesystem::path> input_roots;
  std::vector<std::filesystem::path> output_roots;
  // Empty selects the coresetd beside the running program.
  std::filesystem::path daemon_path;
};

struct LocalNodeStatus {
  // Zero between an exit and the restart.
  int process_id = 0;
  std::size_t restart_count = 0;
  // How the node last ended, such as "signal 9 (Killed)". Empty if it never has.
  std::string last_exit;
  // The peak resident size of the current process, including mapped files.
  std::uint64_t peak_memory_bytes = 0;
  std::filesystem::path log_path;
  // The state of the route to this node, and the bytes that it carried. Coordinators have no route.
  LinkState state = LinkState::kUp;
  RouteBytes bytes;
};

// What the emulator has carried in both directions.
struct LocalByteTotals {
  std::uint64_t total = 0;
  std::uint64_t cross_region = 0;
};

[[nodiscard]] std::filesystem::path get_local_config_path(const std::filesystem::path& directory);
// Where ClusterControlServer stores its address. A starting cluster removes a stale file.
[[nodiscard]] std::filesystem::path get_local_control_path(const std::filesystem::path& directory);
[[nodiscard]] bool is_local_cluster_running(const std::filesystem::path& directory);

// Runs a cluster of coresetd processes on loopback, behind a link emulator, and restarts those that exit. The
// processes end with this object, or with this process however it dies. Thread-safe.
class LocalCluster {
 public:
  // Returns when every node accepts connections. Throws kConflict if the directory's cluster is already running, and
  // kUnavailable with the end of its log if a node fails to start.
  explicit LocalCluster(const LocalClusterOptions& options);
  ~LocalCluster();

  [[nodiscard]] const ClusterConfig& get_config() const;
  [[nodiscard]] const std::filesystem::path& get_config_path() const;
  // Of the calls to relays and sites.
  [[nodiscard]] LocalByteTotals get_byte_totals() const;
  // Of the sites' and their commands' requests to the coordinators. Other clients bypass the emulator.
  [[nodiscard]] LocalByteTotals get_site_api_byte_totals() const;

  // These throw kNotFound for an unknown name.
  [[nodiscard]] LocalNodeStatus get_node_status(const std::string& node) const;
  // Affects the connections to one relay or site.
  void set_node_state(const std::string& node, LinkState state);
  // Affects the link between the coordinators and a region's relays and sites.
  void set_region_state(const std::string& region, LinkState state);
  [[nodiscard]] LinkState get_region_state(const std::string& region) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace coreset
