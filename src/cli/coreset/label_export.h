#pragma once

#include <filesystem>
#include <stop_token>
#include <string>
#include <vector>

#include "coordinator/api/api_json.h"
#include "rpc/cluster_config.h"

namespace coreset {

// Streams the labels of `sites`, whose directories must be on this host, to one Parquet file that replaces `path`
// atomically. `report` is that of a done assign job.
void export_labels(const ClusterConfig& config, const Json& report, const std::vector<std::string>& sites,
                   const std::filesystem::path& path, const std::stop_token& stop_token);

}  // namespace coreset
