#include "cli/coreset/label_export.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/scope/scope_exit.hpp>
#include <functional>
#include <memory>
#include <set>

#include "base/message.h"
#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/ingest.h"
#include "cli/coreset/interrupt.h"
#include "cli/coreset/progress.h"
#include "cli/coreset/run_input.h"
#include "cli/coreset/site_catalog.h"
#include "formats/arrow/parquet_writer.h"
#include "rpc/http.h"
#include "site/row_labeling.h"
#include "storage/partitions/object_files.h"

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

std::uint64_t write_labels(const Json& report, const std::vector<std::string>& sites, const std::filesystem::path& path,
                           const std::stop_token& stop_token,
                           const std::function<LabelReader(const std::string& site)>& open_labels) {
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
  if (sites_with_rows.empty()) id_type = get_id_type(report);

  AssignmentWriter writer(path, id_type,
                          {{"job_id", report.at("job_id")},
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

// Repeats the job on the rows of `store`, and writes their labels to `directory`.
void recompute_labels(const ExportOptions& options, ApiClient& client, SegmentStore& store,
                      const LabelDirectory& directory, const std::stop_token& stop_token) {
  const auto input = parse_message<proto::LabelingInput>(client.send_bytes(
      "GET", fmt::format("{}/sites/{}/holders/{}/labeling", make_job_target(options.job_id),
                         encode_url_component(store.get_site()), encode_url_component(options.site))));
  std::shared_ptr<const Snapshot> snapshot;
  try {
    snapshot =
        store.open_snapshot(input.setup().dataset(), input.version(), make_catalog_factory(client, options.site));
  } catch (const Error& error) {
    throw Error(error.get_code(),
                "holder={} has neither the labels nor the rows of job_id={}, which had holders={}: {}", options.site,
                options.job_id, fmt::join(input.version().holders(), ","), error.what());
  }
  std::ignore =
      label_rows(*snapshot, {options.job_id, input.setup(), input.transform(), input.centers()}, directory, stop_token);
}

// A holder keeps its label files until it has followed a purge at another one.
void check_labels_live(const ExportOptions& options, ApiClient& client, const Json& report, const std::string& site) {
  proto::CatalogRequest request;
  request.mutable_listing()->add_label_job_digests(compute_digest(options.job_id));
  SiteCatalog catalog(client, report.at("parameters").at("dataset"), site, options.site);
  if (catalog.send_request(request).dead_label_job_digests().empty()) return;
  throw Error(ErrorCode::kNotFound,
              "cannot export labels: a partition of job_id={} at site={} was purged or retired; submit a new job",
              options.job_id, site);
}

void check_output_is_not_in_store(const std::filesystem::path& output_path, const SegmentStore& store) {
  for (const DatasetDirectory& dataset : store.list_directories()) {
    for (const DatasetListing listing = dataset.list_files();
         const auto object_id : std::views::keys(listing.objects)) {
      proto::ObjectHeader header;
      try {
        header = read_object_header(dataset, object_id);
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kDataLoss) throw;  // A damaged object does not prevent another's export.
      }
      for (const proto::Extent& extent : header.entry().layout().extents())
        check_output_is_not_input(output_path, extent.registered().path());
    }
  }
}

// A registered file may be the only copy of its rows. Any site whose directory is readable here may have registered it.
void check_output_is_not_registered(const std::filesystem::path& output_path, const ClusterConfig& config) {
  if (!std::filesystem::exists(output_path)) return;
  std::set<std::filesystem::path> directories;
  for (const NodeConfig* node : config.list_nodes()) directories.insert(node->directory);
  for (const std::filesystem::path& directory : directories) {
    if (::access(directory.c_str(), R_OK | X_OK) == 0)
      check_output_is_not_in_store(output_path, {get_system_file_system(), directory, "", get_system_runtime()});
  }
}

void run_export(const ExportOptions& options) {
  check_labels_path(options.output_path);
  const std::stop_token interrupt = watch_interrupts();
  ApiClient client = options.client.create_site_client(options.site, interrupt);
  const Json report = client.send_request("GET", make_job_target(options.job_id) + "/report.json");
  check_argument(report.at("kind") == "assign",
                 "cannot export labels: job_id={0} has kind={1}, expected assign; run `coreset assign {0}` and export "
                 "the job that it prints",
                 options.job_id, report.at("kind").get<std::string>());
  const ClusterConfig config = load_cluster_config(options.client.config_path);
  SegmentStore store = open_holder_store(config, options.site, options.replica_of, &client);
  store.import_dataset(report.at("parameters").at("dataset"), interrupt);
  check_output_is_not_registered(options.output_path, config);
  const std::string& site = store.get_site();

  // Outside the store, so that an export never extends the retention of labels.
  Runtime& runtime = get_system_runtime();
  const std::string temporary_directory =
      fmt::format("{}.{:016x}.tmp", options.output_path.string(), runtime.generate_identifier());
  const boost::scope::scope_exit remove_temporary_directory([&] {
    std::error_code ignored_error;
    std::filesystem::remove_all(temporary_directory, ignored_error);
  });
  const LabelDirectory temporary_labels =
      SegmentStore(get_system_file_system(), temporary_directory, site, runtime).locate_labels();
  const bool is_recomputed = get_row_count(report, site) > 0 && !store.locate_labels().has_labels(options.job_id);
  // Refuses another site's disk, which a label file of format 1 does not reveal.
  std::ignore =
      store.check_selection(report.at("parameters").at("dataset"), {}, make_catalog_factory(client, options.site));
  if (is_recomputed) {
    recompute_labels(options, client, store, temporary_labels, interrupt);
  } else if (get_row_count(report, site) > 0) {
    check_labels_live(options, client, report, site);
  }

  const std::uint64_t row_count = write_labels(report, {site}, options.output_path, interrupt, [&](const std::string&) {
    return is_recomputed ? temporary_labels.open_labels(options.job_id)
                         : store.locate_labels().open_labels(options.job_id);
  });
  if (options.client.is_json) {
    fmt::print("{}\n", format_json({{"site", site}, {"row_count", row_count}, {"is_recomputed", is_recomputed}}, 2));
  } else {
    fmt::print("{} {} labels to {}\n", is_recomputed ? "recomputed and wrote" : "wrote", row_count,
               options.output_path.string());
  }
}

const CommandRegistration kExportLabels("export-labels", [](CLI::App& command) {
  command.description("Write a site's labels from an assign job to Parquet; run it on the site's host");
  const auto options = std::make_shared<ExportOptions>();
  command.add_option("JOB_ID", options->job_id, "As printed by assign")->required();
  add_client_options(command, options->client);
  command.add_option("--site", options->site, "Name of the site")->required();
  command.add_option("--replica-of", options->replica_of, "Export that site's labels from this node's copy");
  command.add_option("--output", options->output_path, "Parquet file for site, id, label and distance")->required();
  command.callback([options] { run_export(*options); });
});

}  // namespace

void check_labels_path(const std::filesystem::path& path) {
  constexpr std::array kOtherExtensions = {".csv", ".tsv", ".json", ".npy", ".xlsx"};
  check_argument(!std::ranges::contains(kOtherExtensions, path.extension()),
                 "output={} has the extension of another format, but is written as Parquet; use .parquet",
                 path.string());
}

void export_labels(const ClusterConfig& config, const Json& report, const std::vector<std::string>& sites,
                   const std::filesystem::path& path, const std::stop_token& stop_token) {
  write_labels(report, sites, path, stop_token, [&](const std::string& site) {
    return open_site_store(config, site).locate_labels().open_labels(report.at("job_id"));
  });
}

}  // namespace coreset
