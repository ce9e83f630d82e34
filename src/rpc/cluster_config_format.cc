// Writes a ClusterConfig as TOML.
#include <toml++/toml.h>

#include <sstream>

#include "rpc/cluster_config.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMebibyte = 1 << 20;

std::string format_path(const fs::path& path, const fs::path& base_directory) {
  const fs::path relative_path = path.lexically_relative(base_directory);
  return (relative_path.empty() || *relative_path.begin() == ".." ? path : relative_path).string();
}

toml::array format_nodes(const std::vector<NodeConfig>& nodes, const fs::path& base_directory) {
  toml::array array;
  for (const NodeConfig& node : nodes) {
    toml::table table{{"name", node.name}, {"address", format_address(node.address)}};
    if (node.listen_address != node.address) table.insert("listen_address", format_address(node.listen_address));
    if (node.thread_count != 0) table.insert("thread_count", static_cast<std::int64_t>(node.thread_count));
    if (!node.directory.empty()) table.insert("directory", format_path(node.directory, base_directory));
    if (!node.failure_domain.empty()) table.insert("failure_domain", node.failure_domain);
    if (node.role == NodeRole::kCoordinator && !node.region.empty()) table.insert("region", node.region);
    for (const auto& [key, values] :
         {std::pair("host_aliases", node.host_aliases), {"replica_of", node.replicated_sites}}) {
      toml::array elements;
      elements.insert(elements.end(), values.begin(), values.end());
      if (!values.empty()) table.insert(key, std::move(elements));
    }
    for (const auto& [key, roots] : {std::pair("input_roots", node.input_roots), {"output_roots", node.output_roots}}) {
      toml::array elements;
      for (const fs::path& root : roots) elements.push_back(format_path(root, base_directory));
      if (!roots.empty()) table.insert(key, std::move(elements));
    }
    array.push_back(std::move(table));
  }
  return array;
}

std::string format_document(const toml::table& document) {
  std::ostringstream text;
  text << toml::toml_formatter(document, toml::format_flags::allow_unicode_strings) << '\n';
  return text.str();
}

}  // namespace

std::string format_cluster_config(const ClusterConfig& config, const fs::path& path) {
  const fs::path base_directory = fs::weakly_canonical(fs::absolute(path).parent_path());
  toml::array regions;
  for (const RegionConfig& region : config.regions) {
    regions.push_back(toml::table{{"name", region.name},
                                  {"is_local", region.is_local},
                                  {"relays", format_nodes(region.relays, base_directory)},
                                  {"sites", format_nodes(region.sites, base_directory)}});
  }
  const ClusterLimits& limits = config.limits;
  const toml::table document{
      {"credentials_directory", format_path(config.credentials_directory, base_directory)},
      {"job_store", config.job_store.postgresql_url.empty()
                        ? toml::table{{"sqlite_path", format_path(config.job_store.sqlite_path, base_directory)}}
                        : toml::table{{"postgresql_url", config.job_store.postgresql_url},
                                      {"allow_asynchronous_replicas", config.job_store.allows_asynchronous_replicas}}},
      {"limits",
       toml::table{{"max_concurrent_jobs", static_cast<std::int64_t>(limits.max_concurrent_jobs)},
                   {"max_queued_jobs", static_cast<std::int64_t>(limits.max_queued_jobs)},
                   {"relay_memory_mib", static_cast<std::int64_t>(limits.relay_memory_bytes / kMebibyte)},
                   {"coordinator_memory_mib", static_cast<std::int64_t>(limits.coordinator_memory_bytes / kMebibyte)},
                   {"relay_store_mib", static_cast<std::int64_t>(limits.relay_store_bytes / kMebibyte)},
                   {"retention_days", limits.retention_days},
                   {"file_history_count", static_cast<std::int64_t>(limits.file_history_count)},
                   {"progress_timeout_seconds", std::chrono::duration<double>(limits.progress_timeout).count()},
                   {"log_heartbeat_seconds", std::chrono::duration<double>(limits.log_heartbeat_interval).count()}}},
      {"coordinators", format_nodes(config.coordinators, base_directory)},
      {"regions", std::move(regions)},
  };
  return format_document(document);
}

std::string format_emulated_routes(const std::vector<EmulatedRoute>& routes) {
  toml::array array;
  for (const auto& [region, target, address] : routes) {
    array.push_back(
        toml::table{{"region", region}, {"target", format_address(target)}, {"address", format_address(address)}});
  }
  return format_document(toml::table{{"routes", std::move(array)}});
}

}  // namespace coreset
