#include "rpc/cluster_config.h"

#include <fmt/ranges.h>

#include <toml++/toml.h>
#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <sstream>

#include "base/error.h"
#include "base/object_uri.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

constexpr int kMebibyteShift = 20;
constexpr std::int64_t kMaxMemoryMebibytes = std::int64_t{1} << 30;

// Reads the keys of one table. Every error names the file, the line and the key.
class TableReader {
 public:
  TableReader(const toml::table& table, const fs::path& path, std::initializer_list<std::string_view> known_keys)
      : table_(table), path_(path) {
    for (const auto& [key, value] : table) {
      if (!std::ranges::contains(known_keys, key.str())) {
        fail(key.str(), fmt::format("is unknown, expected one of: {}", fmt::join(known_keys, ", ")));
      }
    }
  }

  [[noreturn]] void fail(std::string_view key, std::string_view problem) const {
    const toml::node& node = contains(key) ? *table_.get(key) : table_;
    throw Error(ErrorCode::kInvalidArgument, "{}:{}: key {:?} {}", path_.string(), node.source().begin.line, key,
                problem);
  }

  [[nodiscard]] bool contains(std::string_view key) const { return table_.contains(key); }

  [[nodiscard]] std::string read_string(std::string_view key) const {
    if (!contains(key)) fail(key, "is missing");
    const std::string value = table_[key].value_exact<std::string>().value_or("");
    if (value.empty() || value.contains('\0')) fail(key, "must be a non-empty string without NUL characters");
    return value;
  }

  [[nodiscard]] std::string read_name() const {
    const std::string name = read_string("name");
    if (name.size() > kMaxNameSizeBytes || escape_name(name) != name) {
      fail("name", fmt::format("is {:?}, expected at most {} bytes and no control character", name, kMaxNameSizeBytes));
    }
    return name;
  }

  [[nodiscard]] fs::path read_path(std::string_view key) const {
    return (path_.parent_path() / read_string(key)).lexically_normal();
  }

  [[nodiscard]] Address read_address(std::string_view key) const {
    const std::string text = read_string(key);
    try {
      return parse_address(text);
    } catch (const Error& error) {
      fail(key, fmt::format("is invalid: {}", error.what()));
    }
  }

  // A missing array is empty.
  [[nodiscard]] std::vector<std::string> read_strings(std::string_view key) const {
    if (!contains(key)) return {};
    const toml::array* array = table_[key].as_array();
    if (array == nullptr || !(array->empty() || array->is_homogeneous<std::string>()))
      fail(key, "must be an array of strings");
    std::vector<std::string> values;
    for (const toml::node& element : *array) values.emplace_back(element.value_or(""));
    return values;
  }

  [[nodiscard]] std::vector<fs::path> read_paths(std::string_view key, std::vector<fs::path> default_paths = {}) const {
    if (!contains(key)) return default_paths;
    std::vector<fs::path> paths;
    for (const std::string& text : read_strings(key)) {
      if (text.empty() || text.contains('\0')) fail(key, "must have only non-empty strings without NUL characters");
      if (is_object_uri(text)) check_uri_has_no_credentials(text);
      paths.push_back(is_object_uri(text) ? fs::path(text) : (path_.parent_path() / text).lexically_normal());
    }
    return paths;
  }

  [[nodiscard]] std::vector<std::string> read_hosts(std::string_view key) const {
    std::vector<std::string> hosts = read_strings(key);
    for (const std::string& host : hosts) {
      try {
        std::ignore = parse_address(format_address({.host = host, .port = 1}));
      } catch (const Error&) {
        fail(key, fmt::format("has the entry {:?}, expected a host name or IP address without a port", host));
      }
    }
    return hosts;
  }

  [[nodiscard]] bool read_flag(std::string_view key) const {
    if (contains(key) && !table_[key].is_boolean()) fail(key, "must be true or false");
    return table_[key].value_or(false);
  }

  // T is std::int64_t or double.
  template <typename T>
  [[nodiscard]] T read_number(std::string_view key, T default_value, T min_value, T max_value) const {
    if (!contains(key)) return default_value;
    const std::optional<T> value = table_[key].is_number() ? table_[key].value<T>() : std::nullopt;
    if (!value || !(*value >= min_value && *value <= max_value)) {
      fail(key, fmt::format("is {}, expected {} from {} to {}", (std::ostringstream() << table_[key]).str(),
                            std::is_integral_v<T> ? "an integer" : "a number", min_value, max_value));
    }
    return *value;
  }

  [[nodiscard]] std::size_t read_count(std::string_view key, std::size_t default_value, std::int64_t min_value,
                                       std::int64_t max_value) const {
    return read_number<std::int64_t>(key, static_cast<std::int64_t>(default_value), min_value, max_value);
  }

  // A missing table is empty.
  [[nodiscard]] TableReader read_table(std::string_view key, std::initializer_list<std::string_view> known_keys) const {
    static const toml::table kEmptyTable;
    if (contains(key) && !table_[key].is_table()) fail(key, "must be a table");
    return {contains(key) ? *table_[key].as_table() : kEmptyTable, path_, known_keys};
  }

  [[nodiscard]] std::vector<TableReader> read_tables(std::string_view key,
                                                     std::initializer_list<std::string_view> known_keys) const {
    if (!contains(key)) return {};
    const toml::array* array = table_[key].as_array();
    if (array == nullptr || !(array->empty() || array->is_array_of_tables())) fail(key, "must be an array of tables");
    std::vector<TableReader> readers;
    for (const toml::node& element : *array) readers.emplace_back(*element.as_table(), path_, known_keys);
    return readers;
  }

 private:
  const toml::table& table_;
  const fs::path& path_;
};

// Reads nodes and refuses a name, address or directory that an earlier node has.
class NodeReader {
 public:
  explicit NodeReader(const TableReader& root)
      : input_roots_(root.read_paths("input_roots")), output_roots_(root.read_paths("output_roots")) {}

  std::vector<NodeConfig> read_nodes(const TableReader& parent, NodeRole role, const std::string& region) {
    const std::string key = fmt::format("{}s", get_role_name(role));
    std::vector<NodeConfig> nodes;
    for (const TableReader& table :
         role == NodeRole::kSite
             ? parent.read_tables(key, {"name", "address", "listen_address", "thread_count", "directory", "replica_of",
                                        "failure_domain", "input_roots", "output_roots"})
         : role == NodeRole::kCoordinator
             ? parent.read_tables(key, {"name", "address", "listen_address", "thread_count", "region", "host_aliases"})
             : parent.read_tables(key, {"name", "address", "listen_address", "thread_count", "directory"})) {
      nodes.push_back(read_node(table, role, region));
    }
    if (nodes.empty() && role != NodeRole::kSite) parent.fail(key, "is missing or empty, expected at least one entry");
    return nodes;
  }

 private:
  NodeConfig read_node(const TableReader& table, NodeRole role, const std::string& region) {
    NodeConfig node{
        .name = table.read_name(), .role = role, .region = region, .address = table.read_address("address")};
    node.listen_address = table.contains("listen_address") ? table.read_address("listen_address") : node.address;
    node.thread_count = table.read_count("thread_count", 0, 0, 4096);
    node.replicated_sites = table.read_strings("replica_of");
    if (table.contains("failure_domain")) node.failure_domain = table.read_string("failure_domain");
    if (role == NodeRole::kSite) {
      node.input_roots = table.read_paths("input_roots", input_roots_);
      node.output_roots = table.read_paths("output_roots", output_roots_);
    }
    node.host_aliases = table.read_hosts("host_aliases");
    if (table.contains("region")) node.region = table.read_string("region");
    const auto check_unique = [&](std::string_view key, const std::string& value) {
      const auto [entry, is_new] = owners_.try_emplace({key, value}, node.name);
      if (!is_new) table.fail(key, fmt::format("is {:?}, which node {:?} already uses", value, entry->second));
    };
    check_unique("name", node.name);
    check_unique("address", format_address(node.address));
    if (role == NodeRole::kSite || table.contains("directory")) {
      node.directory = table.read_path("directory");
      check_unique("directory", fmt::format("{}:{}", node.address.host, (node.directory / "").string()));
    }
    return node;
  }

  // The defaults of every site.
  std::vector<fs::path> input_roots_;
  std::vector<fs::path> output_roots_;
  std::map<std::pair<std::string_view, std::string>, std::string> owners_;
};

JobStoreConfig read_job_store(const TableReader& root) {
  const TableReader table =
      root.read_table("job_store", {"sqlite_path", "postgresql_url", "allow_asynchronous_replicas"});
  if (table.contains("sqlite_path") == table.contains("postgresql_url")) {
    root.fail("job_store", "must be a table with exactly one of sqlite_path and postgresql_url");
  }
  if (table.contains("sqlite_path")) return {.sqlite_path = table.read_path("sqlite_path")};
  return {.postgresql_url = table.read_string("postgresql_url"),
          .allows_asynchronous_replicas = table.read_flag("allow_asynchronous_replicas")};
}

double convert_to_seconds(Milliseconds duration) { return std::chrono::duration<double>(duration).count(); }

ClusterLimits read_limits(const TableReader& root) {
  const TableReader table =
      root.read_table("limits", {"max_concurrent_jobs", "max_queued_jobs", "relay_memory_mib", "coordinator_memory_mib",
                                 "relay_store_mib", "retention_days", "file_history_count", "progress_timeout_seconds",
                                 "log_heartbeat_seconds"});
  const auto read_memory = [&](std::string_view key, std::uint64_t default_bytes) {
    return table.read_count(key, default_bytes >> kMebibyteShift, 1, kMaxMemoryMebibytes) << kMebibyteShift;
  };
  const ClusterLimits defaults;
  const auto read_duration = [&](std::string_view key, Milliseconds default_duration) {
    return Milliseconds(std::llround(table.read_number(key, convert_to_seconds(default_duration), 0.1, 3600.0) * 1000));
  };
  return {
      .max_concurrent_jobs = table.read_count("max_concurrent_jobs", defaults.max_concurrent_jobs, 1, 64),
      .max_queued_jobs = table.read_count("max_queued_jobs", defaults.max_queued_jobs, 0, 100'000),
      .relay_memory_bytes = read_memory("relay_memory_mib", defaults.relay_memory_bytes),
      .coordinator_memory_bytes = read_memory("coordinator_memory_mib", defaults.coordinator_memory_bytes),
      .relay_store_bytes = read_memory("relay_store_mib", defaults.relay_store_bytes),
      .retention_days = table.read_number("retention_days", defaults.retention_days, 0.0, 36'500.0),
      .file_history_count = table.read_count("file_history_count", defaults.file_history_count, 0, 1'000'000'000),
      .progress_timeout = read_duration("progress_timeout_seconds", defaults.progress_timeout),
      .log_heartbeat_interval = read_duration("log_heartbeat_seconds", defaults.log_heartbeat_interval),
  };
}

toml::table parse_toml_file(const fs::path& path) {
  check_argument(fs::is_regular_file(path), "cannot read the cluster configuration: {} is not a file", path.string());
  try {
    return toml::parse_file(path.string());
  } catch (const toml::parse_error& error) {
    throw Error(ErrorCode::kInvalidArgument, "{}:{}: {}", path.string(), error.source().begin.line,
                error.description());
  }
}

std::vector<EmulatedRoute> load_emulated_routes(const fs::path& path) {
  if (!fs::exists(path)) return {};
  const toml::table document = parse_toml_file(path);
  std::vector<EmulatedRoute> routes;
  for (const TableReader& table :
       TableReader(document, path, {"routes"}).read_tables("routes", {"region", "target", "address"})) {
    routes.push_back({table.read_string("region"), table.read_address("target"), table.read_address("address")});
  }
  return routes;
}

}  // namespace

fs::path get_emulated_routes_path(const fs::path& config_path) {
  return config_path.parent_path() / "emulated_routes.toml";
}

std::string_view get_role_name(NodeRole role) {
  if (role == NodeRole::kCoordinator) return "coordinator";
  return role == NodeRole::kRelay ? "relay" : "site";
}

std::vector<const NodeConfig*> ClusterConfig::list_nodes() const {
  std::vector<const NodeConfig*> nodes;
  nodes.reserve(coordinators.size());
  for (const NodeConfig& node : coordinators) nodes.push_back(&node);
  for (const RegionConfig& region : regions) {
    for (const NodeConfig& node : region.relays) nodes.push_back(&node);
    for (const NodeConfig& node : region.sites) nodes.push_back(&node);
  }
  return nodes;
}

const NodeConfig& ClusterConfig::get_node(NodeRole role, std::string_view name) const {
  std::string example;
  for (const NodeConfig* node : list_nodes()) {
    if (node->role != role) continue;
    if (node->name == name) return *node;
    if (example.empty()) example = fmt::format("; the first is named {:?}", node->name);
  }
  throw Error(ErrorCode::kNotFound, "the cluster configuration has no {} named {:?}{}", get_role_name(role), name,
              example);
}

const RegionConfig& ClusterConfig::get_region(std::string_view name) const {
  const auto region = std::ranges::find(regions, name, &RegionConfig::name);
  if (region == regions.end()) {
    throw Error(ErrorCode::kNotFound, "the cluster configuration has no region named {:?}", name);
  }
  return *region;
}

ClusterConfig load_cluster_config(const fs::path& path) {
  check_argument(!path.empty(), "cannot read the cluster configuration: its path is empty");
  const fs::path absolute_path = fs::weakly_canonical(fs::absolute(path).parent_path()) / path.filename();
  const toml::table document = parse_toml_file(absolute_path);
  const TableReader root(
      document, absolute_path,
      {"credentials_directory", "job_store", "limits", "input_roots", "output_roots", "coordinators", "regions"});
  NodeReader node_reader(root);
  ClusterConfig config{
      .credentials_directory = root.contains("credentials_directory") ? root.read_path("credentials_directory")
                                                                      : absolute_path.parent_path() / "credentials",
      .job_store = read_job_store(root),
      .limits = read_limits(root),
      .coordinators = node_reader.read_nodes(root, NodeRole::kCoordinator, ""),
      .emulated_routes = load_emulated_routes(get_emulated_routes_path(absolute_path)),
  };
  if (config.coordinators.size() > 1 && config.job_store.postgresql_url.empty()) {
    root.fail("coordinators", fmt::format("has {} entries, but standby coordinators require job_store.postgresql_url",
                                          config.coordinators.size()));
  }

  std::set<std::string> region_names;
  for (const TableReader& table : root.read_tables("regions", {"name", "is_local", "relays", "sites"})) {
    RegionConfig region{.name = table.read_name(), .is_local = table.read_flag("is_local")};
    if (!region_names.insert(region.name).second) {
      table.fail("name", fmt::format("is {:?}, which another region already uses", region.name));
    }
    region.relays = node_reader.read_nodes(table, NodeRole::kRelay, region.name);
    region.sites = node_reader.read_nodes(table, NodeRole::kSite, region.name);
    std::ranges::sort(region.sites, {}, &NodeConfig::name);
    config.regions.push_back(std::move(region));
  }
  if (config.regions.empty()) root.fail("regions", "is missing or empty, expected at least one entry");
  std::ranges::sort(config.regions, {}, &RegionConfig::name);
  for (const NodeConfig& node : config.coordinators) {
    if (node.region.empty() || region_names.contains(node.region)) continue;
    root.fail("coordinators", fmt::format("has region={:?} for {:?}, expected one of: {}", node.region, node.name,
                                          fmt::join(region_names, ", ")));
  }
  return config;
}

}  // namespace coreset
