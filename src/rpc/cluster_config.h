#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/runtime.h"
#include "rpc/address.h"

namespace coreset {

enum class NodeRole : std::uint8_t { kCoordinator, kRelay, kSite };

// Returns "coordinator", "relay" or "site".
std::string_view get_role_name(NodeRole role);

struct NodeConfig {
  // Unique among all nodes of the cluster. Any UTF-8 text without control characters, so never use it as a path.
  std::string name;
  NodeRole role = NodeRole::kSite;
  // Optional for a coordinator: the region that is local, in place of RegionConfig::is_local, while it leads.
  std::string region;
  // What peers dial. A coordinator's address serves the HTTPS API.
  Address address;
  // What the node binds. Equals `address` unless the file says otherwise.
  Address listen_address;
  // An absolute path: a site's segment store, or a relay's replica of the catalog log and slice store, for which
  // empty selects a default.
  std::filesystem::path directory;
  // Compute threads. Zero means one per available core.
  std::size_t thread_count = 0;
  // Further names or IP addresses for a coordinator's certificate, such as a load balancer's.
  std::vector<std::string> host_aliases;
  // The other sites whose records a site may write with its certificate.
  std::vector<std::string> replicated_sites;
  // Sites with the same one, such as a rack, may fail together. Empty if the site shares it with no other.
  std::string failure_domain;
  // The directories below which a site reads and writes for an operation. They may contain {site} and {region}.
  std::vector<std::filesystem::path> input_roots;
  std::vector<std::filesystem::path> output_roots;

  bool operator==(const NodeConfig&) const = default;
};

struct RegionConfig {
  std::string name;
  // Whether the coordinators reach this region without a thin link.
  bool is_local = false;
  // At least one, in the file's order, which is the order of preference.
  std::vector<NodeConfig> relays;
  // In ascending order of name. May be empty.
  std::vector<NodeConfig> sites;

  bool operator==(const RegionConfig&) const = default;
};

// Exactly one field is set.
struct JobStoreConfig {
  std::filesystem::path sqlite_path;
  std::string postgresql_url;
  bool allows_asynchronous_replicas = false;

  bool operator==(const JobStoreConfig&) const = default;
};

struct ClusterLimits {
  std::size_t max_concurrent_jobs = 4;
  std::size_t max_queued_jobs = 64;
  std::uint64_t relay_memory_bytes = std::uint64_t{32} << 30;
  std::uint64_t coordinator_memory_bytes = std::uint64_t{32} << 30;
  // The disk space in which a relay keeps slices between jobs.
  std::uint64_t relay_store_bytes = std::uint64_t{32} << 30;
  // How long a site keeps a superseded version that a job has pinned.
  double retention_days = 30;
  // How many input files of dead partitions the catalog remembers beyond retention_days; see file_list_expiry.h.
  std::uint64_t file_history_count = 1'000'000;
  // A call fails after this long without a byte or a heartbeat from its peer.
  Milliseconds progress_timeout{10'000};
  // The longest time between the leader's calls to a member of the catalog log.
  Milliseconds log_heartbeat_interval{20'000};
  // Unless 0, limits the rows of a sample page and of a coreset part, so that a small job has several. It changes
  // results and gains nothing, so the file has no such key; the simulation sets it (journal 0065).
  std::uint32_t max_message_row_count = 0;

  [[nodiscard]] Milliseconds get_retention() const {
    return std::chrono::duration_cast<Milliseconds>(retention_days * std::chrono::days(1));
  }
  bool operator==(const ClusterLimits&) const = default;
};

// A local cluster's link emulator forwards `address` to the coordinator at `target`, for the sites of `region`.
struct EmulatedRoute {
  std::string region;
  Address target;
  Address address;

  bool operator==(const EmulatedRoute&) const = default;
};

// The cluster's membership and limits, as specified in docs/configuration.md. All paths are absolute.
struct ClusterConfig {
  std::filesystem::path credentials_directory;
  JobStoreConfig job_store;
  ClusterLimits limits;
  // At least one, in the file's order.
  std::vector<NodeConfig> coordinators;
  // At least one, in ascending order of name.
  std::vector<RegionConfig> regions;
  // From the file at get_emulated_routes_path, which exists only while a local cluster runs.
  std::vector<EmulatedRoute> emulated_routes;

  // Returns coordinators, then each region's relays and sites. The pointers refer to this object.
  [[nodiscard]] std::vector<const NodeConfig*> list_nodes() const;
  // Both throw kNotFound. They take time linear in the size of the cluster.
  [[nodiscard]] const NodeConfig& get_node(NodeRole role, std::string_view name) const;
  [[nodiscard]] const RegionConfig& get_region(std::string_view name) const;

  bool operator==(const ClusterConfig&) const = default;
};

// Reads and validates the file at `path`. Throws kInvalidArgument, naming the file, line and key.
[[nodiscard]] ClusterConfig load_cluster_config(const std::filesystem::path& path);

// Returns the text of a file at `path` that loads as `config`. Paths below the file's directory are written relative
// to it, so that the directory can be moved.
[[nodiscard]] std::string format_cluster_config(const ClusterConfig& config, const std::filesystem::path& path);

[[nodiscard]] std::filesystem::path get_emulated_routes_path(const std::filesystem::path& config_path);
[[nodiscard]] std::string format_emulated_routes(const std::vector<EmulatedRoute>& routes);

}  // namespace coreset
