#include <atomic>
#include <memory>
#include <set>

#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/ingest.h"
#include "cli/coreset/interrupt.h"
#include "cli/coreset/progress.h"
#include "cli/coreset/reader_options.h"

namespace coreset {
namespace {

constexpr Milliseconds kProgressInterval{100};

struct IngestCommandOptions {
  ClientOptions client;
  SiteIngestOptions ingest;
  std::string site;
  std::vector<std::filesystem::path> files;
};

IngestReport ingest_with_progress(const IngestCommandOptions& options) {
  SiteIngestOptions ingest = options.ingest;
  ingest.stop_token = watch_interrupts();
  ProgressLine progress;
  std::atomic<Milliseconds> next_draw_time{};
  ingest.report_progress = [&](std::uint64_t row_count, std::uint64_t total_row_count) {
    const Milliseconds now = get_system_runtime().get_monotonic_time();
    if (now < next_draw_time.load()) return;
    next_draw_time = now + kProgressInterval;
    if (total_row_count == 0) {
      progress.show_progress(0, fmt::format("converting, {} rows", row_count));
    } else {
      progress.show_progress(static_cast<double>(row_count) / static_cast<double>(total_row_count),
                             fmt::format("sketching, {} of {} rows", row_count, total_row_count));
    }
  };
  const ClusterConfig config = load_cluster_config(options.client.config_path);
  // Every site may ingest at once, and a cluster may have more sites than the coordinator has connections.
  ApiClient client(
      config,
      {.retry_seconds = options.client.retry_seconds, .stop_token = ingest.stop_token, .keeps_connections = false});
  return ingest_site(config, client, options.site, options.files, ingest);
}

void print_summary(const IngestReport& report, const IngestOptions& options) {
  if (!report.duplicate_version) {
    fmt::print("ingested {} rows\n", report.input_row_count);
    if (report.registered_row_count > 0) {
      fmt::print("{} of them were registered, not copied: keep their files unchanged\n", report.registered_row_count);
    }
  } else if (options.key.empty() && !options.should_replace) {
    fmt::print("nothing added: version {} already holds these {} rows; to append them again, pass a new --key\n",
               *report.duplicate_version, report.input_row_count);
  } else {
    fmt::print("nothing changed: this ingest was already committed as version {}\n", *report.duplicate_version);
  }
  if (report.skipped_row_count > 0) {
    fmt::print("skipped {} invalid rows, such as {}\n", report.skipped_row_count, report.skipped_row_description);
  }
  fmt::print("site {}, dataset {}: version {}, {} rows of dimension {}\n", report.version.site(), options.dataset,
             report.version.version(), report.version.row_count(), report.version.dimension());
}

// Overlapping shell patterns must not count a file's rows twice.
void check_files_are_distinct(const std::vector<std::filesystem::path>& files) {
  std::set<std::filesystem::path> resolved_paths;
  for (const std::filesystem::path& path : files) {
    std::error_code error;
    const std::filesystem::path resolved_path = std::filesystem::canonical(path, error);
    check_argument(error || resolved_paths.insert(resolved_path).second,
                   "cannot ingest {}: the file is named twice; to add its rows twice, run a second ingest with --key",
                   path.string());
  }
}

void run_ingest(const IngestCommandOptions& options) {
  validate_name("dataset", options.ingest.dataset);
  check_files_are_distinct(options.files);
  const IngestReport report = ingest_with_progress(options);
  if (!options.client.is_json) {
    print_summary(report, options.ingest);
    return;
  }
  Json document = encode_site_version(report.version);
  document["dataset"] = options.ingest.dataset;
  document["added_row_count"] = report.duplicate_version ? 0 : report.input_row_count;
  document["registered_row_count"] = report.duplicate_version ? 0 : report.registered_row_count;
  document["skipped_row_count"] = report.skipped_row_count;
  document["duplicate_version"] = report.duplicate_version ? Json(*report.duplicate_version) : Json();
  fmt::print("{}\n", document.dump(2));
}

void define_ingest(CLI::App& command) {
  command.description("Add files to a site's dataset as one new version; run it on the site's host");
  auto options = std::make_shared<IngestCommandOptions>();
  SiteIngestOptions& ingest = options->ingest;
  add_client_options(command, options->client);
  command.add_option("--site", options->site, "Name of the site")->required();
  command.add_option("FILES", options->files, "The input files, in row order")->required();
  command.add_option("--dataset", ingest.dataset, "Name of the dataset")->capture_default_str();
  command.add_flag("--replace", ingest.should_replace, "Replace the site's rows instead of appending");
  command.add_flag("--register", ingest.should_register,
                   "Use flat float32 files in place instead of copying them; they must then never change");
  command.add_option("--key", ingest.key, "Identifies this ingest for retries; by default its content does")
      ->check([](const std::string& key) { return key.empty() ? "expected a non-empty key" : ""; });
  command
      .add_option("--projection-seed", ingest.projection_seed,
                  "Seed of a new dataset's sketches, the same at every site; default 0")
      ->transform(make_decimal_validator());
  add_reader_options(command, ingest.reader);
  command.callback([options] { run_ingest(*options); });
}

const CommandRegistration kRegistration("ingest", define_ingest);

}  // namespace
}  // namespace coreset
