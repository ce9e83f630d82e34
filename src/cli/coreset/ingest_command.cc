// The commands that change a site's partitions: ingest and drop-partition.
#include <atomic>
#include <memory>
#include <optional>

#include "base/parallel.h"
#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/commit_output.h"
#include "cli/coreset/fleet_options.h"
#include "cli/coreset/ingest.h"
#include "cli/coreset/interrupt.h"
#include "cli/coreset/progress.h"
#include "cli/coreset/reader_options.h"
#include "cli/coreset/site_catalog.h"

namespace coreset {
namespace {

constexpr Milliseconds kProgressInterval{100};

struct IngestCommandOptions {
  ClientOptions client;
  FleetOptions fleet;
  SiteIngestOptions ingest;
  std::string site;
  std::optional<std::string> partition;
  std::vector<std::filesystem::path> paths;
};

struct DropCommandOptions {
  ClientOptions client;
  std::string site;
  std::string replica_of;
  DropRequest drop;
  FleetOptions fleet;
  std::string before;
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
      progress.show_progress(0, fmt::format("indexing, {} rows", row_count));
    } else {
      progress.show_progress(static_cast<double>(row_count) / static_cast<double>(total_row_count),
                             fmt::format("indexing, {} of {} rows", row_count, total_row_count));
    }
  };
  const ClusterConfig config = load_cluster_config(options.client.config_path);
  set_thread_count(config.get_node(NodeRole::kSite, options.site).thread_count);
  ApiClient client(
      config, {.retry_seconds = options.client.retry_seconds, .stop_token = ingest.stop_token, .site = options.site});
  return ingest_paths(config, client, options.site, options.paths, options.partition, ingest);
}

bool is_repetition(const IngestReport& report) {
  return !has_changes(report.outcome) && !report.renames_columns && !report.outcome.repeated_partitions().empty();
}

void print_summary(const IngestReport& report, const IngestOptions& options) {
  if (report.stored_row_count > 0 || report.outcome.repeated_partitions().empty()) {
    fmt::print("ingested {} rows\n", report.stored_row_count);
  }
  if (report.registered_row_count > 0) {
    fmt::print("{} of them were registered, not copied: keep their files unchanged\n", report.registered_row_count);
  }
  if (is_repetition(report)) {
    if (report.is_append && options.key.empty()) {
      fmt::print("nothing added: version {} already holds these {} rows; to append them again, pass a new --key\n",
                 report.outcome.version(), report.input_row_count);
    } else {
      fmt::print("nothing changed: version {} already holds these rows\n", report.outcome.version());
    }
  }
  if (report.skipped_row_count > 0) {
    fmt::print("skipped {} invalid rows, such as {}\n", report.skipped_row_count, report.skipped_row_description);
  }
  print_commit(report, options.dataset, options.should_purge);
}

Json encode_ingest(const IngestCommandOptions& options) {
  const SiteIngestOptions& ingest = options.ingest;
  const ReaderOptions& reader = ingest.reader;
  return {{"dataset", ingest.dataset},
          {"key", encode_name(ingest.key)},
          {"paths", options.paths},
          {"partition", options.partition ? Json(*options.partition) : Json()},
          {"register", ingest.should_register},
          {"replace", ingest.should_replace},
          {"append", ingest.should_append},
          {"allow_empty", ingest.allows_empty_replacement},
          {"feature_columns", reader.feature_columns},
          {"ignore_columns", reader.ignored_columns},
          {"id_column", reader.id_column},
          {"weight_column", reader.weight_column},
          {"delimiter", reader.delimiter ? Json(std::string(1, *reader.delimiter)) : Json()},
          {"decimal_comma", reader.has_decimal_comma},
          {"decimal_point", reader.has_decimal_point},
          {"allow_multiline_fields", reader.allow_multiline_fields},
          {"header", reader.has_header ? Json(*reader.has_header) : Json()},
          {"skip_invalid_rows", reader.skip_invalid_rows},
          {"allow_precision_loss", reader.allow_precision_loss}};
}

void run_ingest(IngestCommandOptions options) {
  validate_name("dataset", options.ingest.dataset);
  if (options.fleet.has_all_sites) {
    run_operation(options.client, options.fleet, "/v1/operations/ingest", encode_ingest(options));
    return;
  }
  const auto print_features = record_features(options.ingest.reader);
  const IngestReport report = ingest_with_progress(options);
  if (!options.client.is_json) {
    print_features();
    print_summary(report, options.ingest);
    return;
  }
  Json document = encode_commit(report, options.ingest.dataset);
  document["stored_row_count"] = report.stored_row_count;
  document["registered_row_count"] = report.registered_row_count;
  document["skipped_row_count"] = report.skipped_row_count;
  document["duplicate_version"] = is_repetition(report) ? Json(report.outcome.version()) : Json();
  fmt::print("{}\n", document.dump(2));
}

// A drop fails with kNotFound only for a partition that the site has never had, which a nightly script may ignore.
template <typename Operation>
auto refuse_unknown_site(const Operation& operation) {
  try {
    return operation();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    throw Error(ErrorCode::kInvalidArgument, "{}", error.what());
  }
}

void drop_partitions(const DropCommandOptions& options) {
  DropRequest request = options.drop;
  validate_name("dataset", request.dataset);
  if (options.fleet.has_all_sites) {
    run_operation(options.client, options.fleet, "/v1/operations/drop-partition",
                  {{"dataset", request.dataset},
                   {"key", encode_name(request.key)},
                   {"names", request.names},
                   {"before", encode_name(options.before)}});
    return;
  }
  request.stop_token = watch_interrupts();
  const ClusterConfig config = load_cluster_config(options.client.config_path);
  refuse_unknown_site([&] { return config.get_node(NodeRole::kSite, options.site); });
  ApiClient client = options.client.create_site_client(options.site, request.stop_token);
  SegmentStore store = open_holder_store(config, options.site, options.replica_of, &client);
  SiteCatalog catalog(client, request.dataset, store.get_site(), options.site);
  // Only the coordinator knows the sites whose own node has left the configuration.
  if (!options.replica_of.empty()) refuse_unknown_site([&] { return catalog.send_request({}); });
  const bool has_disk = has_daemon_marker(config, options.site);
  CommitReport report = store.drop_partitions(request, catalog, has_disk);
  if (request.should_purge && !has_disk) report.outcome.add_pending_holders(options.site);
  if (options.client.is_json) {
    fmt::print("{}\n", encode_commit(report, request.dataset).dump(2));
    return;
  }
  fmt::print("dropped {} partitions\n", report.outcome.removed_partitions_size());
  print_commit(report, request.dataset, request.should_purge);
}

void add_retry_options(CLI::App& command, std::string& key, std::optional<std::uint64_t>& if_version) {
  command.add_option("--key", key, "Identifies this command for retries; by default its content does")
      ->check([](const std::string& value) { return value.empty() ? "expected a non-empty key" : ""; });
  add_if_version_option(command, if_version);
}

void add_store_options(CLI::App& command, std::string& replica_of, std::string& dataset) {
  command.add_option("--replica-of", replica_of, "Change this node's copy of that site, which is in the same region")
      ->check([](const std::string& name) { return name.empty() ? "expected a site's name" : ""; });
  command.add_option("--dataset", dataset, "Name of the dataset")->capture_default_str();
}

void define_drop(CLI::App& command) {
  command.description("Remove partitions from a site's dataset as one new version");
  auto options = std::make_shared<DropCommandOptions>();
  add_client_options(command, options->client);
  add_store_options(command, options->replica_of, options->drop.dataset);
  command.add_option("NAMES", options->drop.names, "The partitions");
  command.add_flag("--purge", options->drop.should_purge,
                   "Erase their rows, IDs and labels now, even if jobs have pinned them");
  add_retry_options(command, options->drop.key, options->drop.if_version);
  CLI::Option* all_sites =
      add_site_options(command, options->site, options->fleet, {"--replica-of", "--purge", "--if-version"});
  command.add_option("--before", options->before, "With --all-sites: every named partition that precedes this name")
      ->check(make_name_validator("before"))
      ->needs(all_sites);
  command.callback([options] { drop_partitions(*options); });
}

void define_ingest(CLI::App& command) {
  command.description("Add files to a site's dataset as one new version");
  auto options = std::make_shared<IngestCommandOptions>();
  SiteIngestOptions& ingest = options->ingest;
  add_client_options(command, options->client);
  add_store_options(command, ingest.replica_of, ingest.dataset);
  command
      .add_option(
          "PATHS", options->paths,
          "Files and directories, in row order. KEY=VALUE directories become partitions named VALUE, and only new "
          "and changed ones are read")
      ->required();
  command.add_option_function<std::string>(
      "--partition", [options](const std::string& name) { options->partition = name; },
      "Add the rows as the partition of this name, or replace that partition");
  command.add_flag("--replace", ingest.should_replace, "Drop all of the site's other rows");
  command.add_flag("--append", ingest.should_append, "Add the rows to that partition, instead of replacing it")
      ->needs("--partition")
      ->excludes("--replace");
  command.add_flag("--allow-empty", ingest.allows_empty_replacement,
                   "Allow an input without rows to replace the rows of the site or of a partition");
  command.add_flag("--purge", ingest.should_purge,
                   "Erase the replaced rows, IDs and labels now, even if jobs have pinned them");
  command.add_flag("--register", ingest.should_register,
                   "Use Parquet, .npy and vector files in place instead of copying them; they must then not change");
  add_retry_options(command, ingest.key, ingest.if_version);
  add_site_options(command, options->site, options->fleet, {"--replica-of", "--purge", "--if-version"});
  add_reader_options(command, ingest.reader);
  command.callback([options] { run_ingest(*options); });
}

const CommandRegistration kRegistration("ingest", define_ingest);
const CommandRegistration kDropRegistration("drop-partition", define_drop);

}  // namespace
}  // namespace coreset
