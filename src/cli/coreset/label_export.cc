#include "cli/coreset/label_export.h"

#include <algorithm>
#include <array>
#include <memory>

#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/ingest.h"
#include "cli/coreset/interrupt.h"
#include "cli/coreset/progress.h"
#include "formats/arrow/parquet_writer.h"

namespace coreset {
namespace {

struct ExportOptions {
  ClientOptions client;
  std::string job_id;
  std::string site;
  std::string replica_of;
  std::filesystem::path output_path;
};

const Json& get_version(const Json& report, const std::string& site) {
  for (const Json& version : report.at("versions")) {
    if (version.at("site") == site) return version;
  }
  throw Error(ErrorCode::kNotFound, "site={} took no part in job_id={}", site, report.at("job_id").get<std::string>());
}

std::uint64_t get_row_count(const Json& report, const std::string& site) {
  return get_version(report, site).at("row_count");
}

LabelReader open_site_labels(SegmentStore& store, const Json& report) {
  const Json& version = get_version(report, store.get_site());
  try {
    LabelReader reader = store.locate_labels().open_labels(report.at("job_id"));
    // A file of format 1 does not name its site, but then the job's version names the store.
    if (reader.get_header()) return reader;
    const proto::SiteRecord record = store.describe_dataset(report.at("parameters").at("dataset"));
    const std::string store_id = fmt::format("{:016x}", record.version().store_id());
    if (version.at("store_id") == store_id) return reader;
    throw Error(ErrorCode::kDataLoss,
                "cannot export labels: store_id={}, expected {}; restore the directory of site={}", store_id,
                version.at("store_id").get<std::string>(), store.get_site());
  } catch (const Error& error) {
    for (const Json& entry : report.at("serving_holders")) {
      if (error.get_code() != ErrorCode::kNotFound || entry.at("site") != store.get_site()) continue;
      throw Error(ErrorCode::kNotFound,
                  "{}, or export them on the host of holder={}, with --replica-of if it has a replica", error.what(),
                  entry.at("holders").back().get<std::string>());
    }
    throw;
  }
}

void run_export(const ExportOptions& options) {
  check_labels_path(options.output_path);
  const std::stop_token interrupt = watch_interrupts();
  const Json report = options.client.create_site_client(options.site, interrupt)
                          .send_request("GET", make_job_target(options.job_id) + "/report.json");
  const std::string& site = options.replica_of.empty() ? options.site : options.replica_of;
  const std::uint64_t row_count = export_labels(load_cluster_config(options.client.config_path), report, {site},
                                                options.output_path, interrupt, options.site);
  if (options.client.is_json) {
    fmt::print("{}\n", format_json({{"site", site}, {"row_count", row_count}}, 2));
  } else {
    fmt::print("wrote {} labels to {}\n", row_count, options.output_path.string());
  }
}

const CommandRegistration kExportLabels("export-labels", [](CLI::App& command) {
  command.description("Write a site's labels from an assign job to Parquet; run it on the site's host");
  const auto options = std::make_shared<ExportOptions>();
  command.add_option("JOB_ID", options->job_id, "As printed by assign")->required();
  add_client_options(command, options->client);
  command.add_option("--site", options->site, "Name of the site")->required();
  command.add_option("--replica-of", options->replica_of,
                     "Export that site's labels, if this node's copy served the job");
  command.add_option("--output", options->output_path, "Parquet file for site, id, label and distance")->required();
  command.callback([options] { run_export(*options); });
});

}  // namespace

void check_labels_path(const std::filesystem::path& path) {
  constexpr std::array kOtherExtensions = {".csv", ".tsv", ".json", ".npy", ".xlsx"};
  check_argument(!std::ranges::contains(kOtherExtensions, path.extension()),
                 "output={} has the extension of another format, but labels are written as Parquet; use .parquet",
                 path.string());
}

std::uint64_t export_labels(const ClusterConfig& config, const Json& report, const std::vector<std::string>& sites,
                            const std::filesystem::path& path, const std::stop_token& stop_token,
                            const std::string& holder) {
  const std::string job_id = report.at("job_id");
  check_argument(report.at("kind") == "assign",
                 "cannot export labels: job_id={0} has kind={1}, expected assign; run `coreset assign {0}` and export "
                 "the job that it prints",
                 job_id, report.at("kind").get<std::string>());
  const auto open_labels = [&](const std::string& site) {
    SegmentStore store = open_site_store(config, holder.empty() ? site : holder).locate_site(site);
    return open_site_labels(store, report);
  };
  std::vector<std::string> sites_with_rows;
  std::uint64_t total_row_count = 0;
  IdType id_type = IdType::kNone;
  for (const std::string& site : sites) {
    const std::uint64_t row_count = get_row_count(report, site);
    if (row_count == 0) continue;
    sites_with_rows.push_back(site);
    total_row_count += row_count;
    id_type = std::max(id_type, open_labels(site).get_id_type());
  }

  AssignmentWriter writer(path, id_type,
                          {{"job_id", job_id},
                           {"source_job_id", report.at("source_job_id")},
                           {"parameters", report.at("parameters").dump()}});
  ProgressLine progress;
  std::uint64_t written_row_count = 0;
  for (const std::string& site : sites_with_rows) {
    LabelReader reader = open_labels(site);
    std::uint64_t row_index = 0;
    for (LabelBatch batch; reader.read_batch(batch); row_index += batch.labels.size()) {
      if (stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the export was interrupted");
      writer.append_rows({.site = site,
                          .first_row_index = row_index,
                          .ids = batch.ids,
                          .labels = batch.labels,
                          .distances = batch.distances,
                          .file = batch.file,
                          .file_row_indexes = batch.file_row_indexes});
      written_row_count += batch.labels.size();
      progress.show_progress(static_cast<double>(written_row_count) / static_cast<double>(total_row_count), "labels");
    }
    if (row_index != get_row_count(report, site)) {
      throw Error(ErrorCode::kDataLoss,
                  "cannot export labels: site={} has label_count={}, expected {}; run assign again", site, row_index,
                  get_row_count(report, site));
    }
  }
  writer.commit();
  return written_row_count;
}

}  // namespace coreset
