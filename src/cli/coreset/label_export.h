#pragma once

#include <filesystem>
#include <stop_token>
#include <string>
#include <vector>

#include "api/job_json.h"
#include "cli/coreset/client_options.h"
#include "cli/coreset/label_file_export.h"
#include "rpc/cluster_config.h"

namespace coreset {

struct ExportOptions {
  ClientOptions client;
  std::string job_id;
  std::string site;
  std::string replica_of;
  std::string first_partition;
  std::string last_partition;
  std::filesystem::path output_path;
  // Empty and 0 unless the export is part of an operation.
  std::string operation_id;
  std::uint64_t operation_index = 0;

  [[nodiscard]] const std::string& get_labeled_site() const { return replica_of.empty() ? site : replica_of; }
};

// Writes the labels of one site, whose directory must be on this host. Succeeds without replacing the output if an
// export that started later has written it.
LabelExportResult export_site_labels(const ExportOptions& options, const std::stop_token& stop_token);

// Streams the labels of `sites`, whose directories must be on this host, to one Parquet file that replaces `path`
// atomically. `report` is that of a done assign job.
void export_labels(const ClusterConfig& config, const Json& report, const std::vector<std::string>& sites,
                   const std::filesystem::path& path, const std::stop_token& stop_token);

}  // namespace coreset
