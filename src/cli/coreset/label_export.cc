#include "cli/coreset/label_export.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <memory>
#include <set>

#include "base/message.h"
#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/export_order.h"
#include "cli/coreset/fleet_options.h"
#include "cli/coreset/ingest.h"
#include "cli/coreset/interrupt.h"
#include "cli/coreset/label_file_export.h"
#include "cli/coreset/progress.h"
#include "cli/coreset/site_catalog.h"
#include "rpc/http.h"

namespace coreset {
namespace {

const Json& get_version(const Json& report, const std::string& site) {
  for (const Json& version : report.at("versions")) {
    if (version.at("site") == site) return version;
  }
  throw Error(ErrorCode::kNotFound,
              "site={} took no part in job_id={}, or this node has neither that site in replica_of nor the API token",
              site, report.at("job_id").get<std::string>());
}

std::uint64_t get_row_count(const Json& report, const std::string& site) {
  return get_version(report, site).at("row_count");
}

IdType get_id_type(const Json& report) {
  const Json name = report.value("id_type", Json());
  return name.is_null() ? IdType::kNone : name == "integer" ? IdType::kInteger : IdType::kString;
}

LabelExportRequest make_request(const Json& report, const std::filesystem::path& output_path) {
  return {.job_id = report.at("job_id"),
          .source_job_id = report.at("source_job_id"),
          .parameters = report.at("parameters").dump(),
          .dataset = report.at("parameters").at("dataset"),
          .id_type = get_id_type(report),
          .id_format = report.value("id_format", Json()).is_string() ? report["id_format"].get<std::string>() : "",
          .output_path = output_path};
}

LabelExportDependencies make_dependencies(ProgressLine& progress) {
  return {.report_progress = [&progress](double share) { progress.show_progress(share, "labels"); }};
}

// A registered file may be the only copy of its rows. Any site whose directory is readable here may have registered it.
void check_output_at_all_sites(const std::filesystem::path& output_path, const ClusterConfig& config) {
  std::set<std::filesystem::path> directories;
  for (const NodeConfig* node : config.list_nodes()) directories.insert(node->directory);
  for (const std::filesystem::path& directory : directories) {
    if (::access(directory.c_str(), R_OK | X_OK) == 0)
      check_output_is_not_registered(output_path, {get_system_file_system(), directory, "", get_system_runtime()});
  }
}

void run_export(const ExportOptions& options, const FleetOptions& fleet) {
  if (fleet.has_all_sites) {
    check_labels_path(options.output_path);
    run_operation(options.client, fleet, make_job_target(options.job_id) + "/export-labels",
                  {{"output", options.output_path},
                   {"first_partition", encode_name(options.first_partition)},
                   {"last_partition", encode_name(options.last_partition)}});
    return;
  }
  const auto [row_count, is_recomputed] = export_site_labels(options, watch_interrupts());
  const std::string& site = options.get_labeled_site();
  if (options.client.is_json) {
    fmt::print("{}\n", format_json({{"site", site}, {"row_count", row_count}, {"is_recomputed", is_recomputed}}, 2));
  } else {
    fmt::print("{} {} labels to {}\n", is_recomputed ? "recomputed and wrote" : "wrote", row_count,
               options.output_path.string());
  }
}

const CommandRegistration kExportLabels("export-labels", [](CLI::App& command) {
  command.description("Write a site's labels from an assign job to Parquet, on the site's host");
  const auto options = std::make_shared<ExportOptions>();
  command.add_option("JOB_ID", options->job_id, "As printed by assign")->required();
  add_client_options(command, options->client);
  command.add_option("--replica-of", options->replica_of, "Export that site's labels from this node's copy");
  command.add_option("--first-partition", options->first_partition, "Leave out the partitions before this name")
      ->check(make_name_validator("first_partition"));
  command.add_option("--last-partition", options->last_partition, "Leave out the partitions after this name")
      ->check(make_name_validator("last_partition"));
  command.add_option("--output", options->output_path, "Parquet file for site, id, label, distance and partition")
      ->required();
  const auto fleet = std::make_shared<FleetOptions>();
  add_site_options(command, options->site, *fleet, {"--replica-of"});
  command.callback([options, fleet] { run_export(*options, *fleet); });
});

}  // namespace

LabelExportResult export_site_labels(const ExportOptions& options, const std::stop_token& stop_token) {
  check_labels_path(options.output_path);
  const ClusterConfig config = load_cluster_config(options.client.config_path);
  ApiClient client(config,
                   {.retry_seconds = options.client.retry_seconds, .stop_token = stop_token, .site = options.site});
  const std::string& site = options.get_labeled_site();
  const Json report =
      client.send_request("GET", fmt::format("{}/report.json?site={}&partition_limit=0",
                                             make_job_target(options.job_id), encode_url_component(site)));
  check_argument(report.at("kind") == "assign",
                 "cannot export labels: job_id={0} has kind={1}, expected assign; run `coreset assign {0}` and export "
                 "the job that it prints",
                 options.job_id, report.at("kind").get<std::string>());
  SegmentStore store = open_holder_store(config, options.site, options.replica_of, &client);
  check_output_at_all_sites(options.output_path, config);
  LabelExportRequest request = make_request(report, options.output_path);
  request.first_partition = options.first_partition;
  request.last_partition = options.last_partition;
  ProgressLine progress;
  LabelExportDependencies dependencies = make_dependencies(progress);
  dependencies.open_catalog = make_catalog_factory(client, options.site);
  dependencies.fetch_labeling_input = [&] {
    return parse_message<proto::LabelingInput>(
        client.send_bytes("GET", fmt::format("{}/sites/{}/holders/{}/labeling", make_job_target(options.job_id),
                                             encode_url_component(site), encode_url_component(options.site))));
  };
  const auto catalog = dependencies.open_catalog(request.dataset, site);
  const ExportOrder order(*catalog, options.operation_index, options.output_path);
  request.metadata = order.encode_metadata();
  const std::string operation_target = fmt::format(
      "/v1/datasets/{}/sites/{}/holders/{}/operations/{}", encode_url_component(request.dataset),
      encode_url_component(site), encode_url_component(options.site), encode_url_component(options.operation_id));
  dependencies.should_replace = [&] {
    // Throws if the operation was cancelled, or has ended while this host was frozen.
    if (!options.operation_id.empty()) std::ignore = client.send_bytes("GET", operation_target);
    if (!order.has_later_export()) return true;
    spdlog::warn("keeping output={}, since an export that started later has written it", options.output_path.string());
    return false;
  };
  const LabelExportResult result =
      export_store_labels(store, get_row_count(report, site), request, dependencies, stop_token);
  if (!options.operation_id.empty()) client.send_request("POST", operation_target, {{"label_count", result.row_count}});
  return result;
}

void export_labels(const ClusterConfig& config, const Json& report, const std::vector<std::string>& sites,
                   const std::filesystem::path& path, const std::stop_token& stop_token) {
  std::vector<SiteLabels> labels;
  labels.reserve(sites.size());
  for (const std::string& site : sites)
    labels.push_back({site, get_row_count(report, site), open_site_store(config, site).locate_labels()});
  ProgressLine progress;
  export_label_files(labels, make_request(report, path), make_dependencies(progress), stop_token);
}

}  // namespace coreset
