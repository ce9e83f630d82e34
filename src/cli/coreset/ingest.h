#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "api/api_client.h"
#include "cli/coreset/partition_listing.h"
#include "rpc/cluster_config.h"
#include "storage/store/segment_store.h"

namespace coreset {

struct SiteIngestOptions : IngestOptions {
  // The site whose rows the node stores. Empty for its own.
  std::string replica_of;
  // Skips every fsync. Only for a cluster that is deleted when this process ends.
  bool is_temporary = false;
};

// Opens the site's directory on this host. Throws kNotFound if `config` has no such site. A store
// that synchronizes needs `client`, which must outlive it.
SegmentStore open_site_store(const ClusterConfig& config, const std::string& site, ApiClient* client = nullptr,
                             FileSystem& file_system = get_system_file_system());

// Throws kInvalidArgument unless a daemon uses the site's directory on this host, since rows in any other would block
// jobs, and as identify_disk does if that is another node's or cluster's.
void check_daemon_marker(const ClusterConfig& config, const std::string& site);
// Returns false where that throws.
bool has_daemon_marker(const ClusterConfig& config, const std::string& site);

// Opens the copy of `replica_of` at `site`, or the site's own store if that is empty. Throws kInvalidArgument unless
// the two are in one region.
SegmentStore open_holder_store(const ClusterConfig& config, const std::string& site, const std::string& replica_of,
                               ApiClient* client = nullptr, FileSystem& file_system = get_system_file_system());

// Ingests `files`, in order, as one unnamed partition of the site's dataset, and commits it through `client`.
// The site's directory must be on this host. Thread-safe, and parallel internally. Throws as SegmentStore::ingest_rows
// does.
IngestReport ingest_site(const ClusterConfig& config, ApiClient& client, const std::string& site,
                         const std::vector<std::filesystem::path>& files, const SiteIngestOptions& options);
// The same for files and directories. They become `partition`, or else one partition per KEY=VALUE directory, or else
// an unnamed one.
IngestReport ingest_paths(const ClusterConfig& config, ApiClient& client, const std::string& site,
                          std::vector<std::filesystem::path> paths, const std::optional<std::string>& partition,
                          SiteIngestOptions options);

struct TableFile {
  std::string partition;
  std::filesystem::path path;
  std::uint64_t size_bytes = 0;
};

// Makes the site's dataset equal to `files` and `empty_partitions`, its part of a snapshot of options.table. Reads only
// the partitions that have changed. Refuses to remove rows from elsewhere, unless options.should_replace is set.
IngestReport ingest_table(const ClusterConfig& config, ApiClient& client, const std::string& site,
                          const std::vector<TableFile>& files, const std::vector<std::string>& empty_partitions,
                          SiteIngestOptions options);

}  // namespace coreset
