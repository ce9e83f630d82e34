#include "cli/coreset/ingest.h"

#include <map>
#include <ranges>
#include "api/job_parameters.h"
#include "base/error.h"
#include "base/object_uri.h"
#include "cli/coreset/site_catalog.h"
#include "formats/arrow/input_checks.h"
#include "formats/arrow/open_row_reader.h"
#include "formats/input_listing.h"
#include "formats/input_tree.h"
#include "site/directory_owner.h"
#include "synthetic/synthetic_source.h"

namespace coreset {
namespace {

constexpr std::size_t kConcurrentLookupCount = 16;
constexpr std::uintmax_t kMaxDescriptionSizeBytes = 1 << 20;

IngestInput make_input(const std::filesystem::path& path, const ReaderOptions& options) {
  const auto open_reader = [&path, &options] { return open_row_reader(path, options); };
  if (path == kStandardInputPath) return {.name = path.string(), .open_reader = open_reader};
  if (is_object_uri(path)) return {.name = path.string(), .path = path, .open_reader = open_reader};
  // Checked for every file before the first is read, so that a mistyped name does not cost a long ingest.
  std::error_code error;
  const std::uintmax_t size_bytes = std::filesystem::file_size(path, error);
  check_argument(!error, "cannot ingest {}: {}; expected a regular file", path.string(), error.message());
  if (path.extension() != kRowSourceExtension) {
    return {.name = path.string(), .path = path, .open_reader = open_reader};
  }
  check_argument(size_bytes <= kMaxDescriptionSizeBytes, "cannot ingest {}: size_bytes={}, expected at most {}",
                 path.string(), size_bytes, kMaxDescriptionSizeBytes);
  return {.name = path.string(), .generator = read_whole_file(get_system_file_system(), path)};
}

std::vector<IngestInput> make_inputs(const std::vector<std::filesystem::path>& files, const ReaderOptions& options) {
  std::vector<IngestInput> inputs;
  inputs.reserve(files.size());
  for (const std::filesystem::path& path : files) inputs.push_back(make_input(path, options));
  check_files_are_no_copies(files, options);
  return inputs;
}

std::uint64_t fetch_log_index(const ClusterConfig& config, ApiClient& client, const std::string& site,
                              const SiteIngestOptions& options) {
  const SegmentStore store = open_holder_store(config, site, options.replica_of, nullptr);
  check_daemon_marker(config, site);
  validate_name("dataset", options.dataset);
  return SiteCatalog(client, options.dataset, store.get_site(), site).send_request({}).position().index();
}

IngestReport run_request(const ClusterConfig& config, ApiClient& client, const std::string& site, IngestRequest request,
                         const SiteIngestOptions& options) {
  SegmentStore store = open_holder_store(config, site, options.replica_of, &client,
                                         options.is_temporary ? get_unsynced_file_system() : get_system_file_system());
  check_daemon_marker(config, site);
  request.options = static_cast<const IngestOptions&>(options);
  SiteCatalog catalog(client, options.dataset, store.get_site(), site);
  return store.ingest_rows(request, catalog);
}

}  // namespace

SegmentStore open_site_store(const ClusterConfig& config, const std::string& site, ApiClient* client,
                             FileSystem& file_system) {
  const NodeConfig& node = config.get_node(NodeRole::kSite, site);
  SegmentStoreOptions options{.open_row_source = open_synthetic_source,
                              .open_row_reader = open_row_reader,
                              .identify_disk = std::bind_front(identify_disk, std::ref(file_system), node.directory,
                                                               describe_owner(config, node)),
                              .retention = config.limits.get_retention()};
  if (client != nullptr) options.import_directory = std::bind_front(import_holder_directory, std::ref(*client), site);
  return {file_system, node.directory, site, get_system_runtime(), std::move(options)};
}

void check_daemon_marker(const ClusterConfig& config, const std::string& site) {
  const std::filesystem::path& directory = config.get_node(NodeRole::kSite, site).directory;
  check_argument(
      is_directory_opened(get_system_file_system(), directory),
      "the daemon of site={} has never opened directory={} on this host; run the command on the site's host, "
      "after `coresetd site` of this release has started there",
      site, directory.string());
  open_site_store(config, site).check_owner();
}

bool has_daemon_marker(const ClusterConfig& config, const std::string& site) {
  try {
    check_daemon_marker(config, site);
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidArgument && error.get_code() != ErrorCode::kDataLoss) throw;
    return false;
  }
}

SegmentStore open_holder_store(const ClusterConfig& config, const std::string& site, const std::string& replica_of,
                               ApiClient* client, FileSystem& file_system) {
  const NodeConfig& holder = config.get_node(NodeRole::kSite, site);
  // Only the coordinator knows the sites whose own node has left the configuration.
  for (const RegionConfig& region : config.regions) {
    if (!std::ranges::contains(region.sites, replica_of, &NodeConfig::name)) continue;
    check_argument(holder.region == region.name, "site={} cannot hold a replica of site={}: region={}, expected {}",
                   site, replica_of, holder.region, region.name);
  }
  return open_site_store(config, site, client, file_system).locate_site(replica_of.empty() ? site : replica_of);
}

IngestReport ingest_site(const ClusterConfig& config, ApiClient& client, const std::string& site,
                         const std::vector<std::filesystem::path>& files, const SiteIngestOptions& options) {
  return run_request(config, client, site, {.inputs = make_inputs(files, options.reader)}, options);
}

IngestReport ingest_paths(const ClusterConfig& config, ApiClient& client, const std::string& site,
                          std::vector<std::filesystem::path> paths, const std::optional<std::string>& partition,
                          SiteIngestOptions options) {
  for (std::filesystem::path& path : paths) path = normalize_location(path);
  // An operation has its base from its start.
  if (options.operation_id.empty()) options.listing_index = fetch_log_index(config, client, site, options);
  check_parquet_summaries(paths);
  const RowPredicate has_rows = make_row_predicate(options.reader);
  std::vector<PartitionFiles> partitions;
  if (partition) {
    partitions.push_back({*partition, list_input_files(paths, {}, has_rows)});
  } else {
    partitions = list_partition_directories(paths, has_rows);
  }
  if (partitions.empty()) return ingest_site(config, client, site, list_input_files(paths, {}, has_rows), options);
  for (const PartitionFiles& files : partitions) validate_name("partition", files.name);
  options.skips_unchanged_files = !partition;
  IngestRequest request;
  for (const auto& [name, files, directory] : partitions)
    request.partitions.push_back({name, make_inputs(files, options.reader), directory});
  return run_request(config, client, site, std::move(request), options);
}

IngestReport ingest_table(const ClusterConfig& config, ApiClient& client, const std::string& site,
                          const std::vector<TableFile>& files, const std::vector<std::string>& empty_partitions,
                          SiteIngestOptions options) {
  const std::vector paths(std::from_range, files | std::views::transform(&TableFile::path));
  run_concurrently(get_system_runtime(), files.size(), kConcurrentLookupCount, [&](std::size_t index) {
    const auto& [partition, path, size_bytes] = files[index];
    check_files_are_distinct({&path, 1});
    check_argument(get_input_size_bytes(path) == size_bytes,
                   "cannot ingest {}: it has size_bytes={}, but the table lists {}, so the file has changed",
                   path.string(), get_input_size_bytes(path), size_bytes);
  });
  check_files_are_distinct(paths);
  // A table may hold equal files, and their names need not end with .parquet.
  std::map<std::string, std::vector<IngestInput>> inputs;
  for (const TableFile& file : files) {
    const auto open_reader = [&] { return open_row_reader(file.path, options.reader); };
    inputs[file.partition].push_back({.name = file.path.string(), .path = file.path, .open_reader = open_reader});
  }
  for (const std::string& name : empty_partitions) inputs.try_emplace(name);
  IngestRequest request;
  for (auto& [name, partition_inputs] : inputs) request.partitions.push_back({name, std::move(partition_inputs)});
  options.replaces_other_rows = std::exchange(options.should_replace, true);
  options.skips_unchanged_files = true;
  options.allows_empty_replacement = true;
  return run_request(config, client, site, std::move(request), options);
}

}  // namespace coreset
