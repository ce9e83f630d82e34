// The commands that change a site's partitions: ingest and drop-partition.
#include <fmt/ranges.h>

#include <atomic>
#include <memory>
#include <optional>

#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/ingest.h"
#include "cli/coreset/interrupt.h"
#include "cli/coreset/progress.h"
#include "cli/coreset/reader_options.h"
#include "cli/coreset/site_registry.h"
#include "formats/arrow/input_checks.h"
#include "formats/input_listing.h"

namespace coreset {
namespace {

constexpr Milliseconds kProgressInterval{100};

struct IngestCommandOptions {
  ClientOptions client;
  SiteIngestOptions ingest;
  std::string site;
  std::optional<std::string> partition;
  std::vector<std::filesystem::path> paths;
};

struct DropCommandOptions {
  ClientOptions client;
  std::string site;
  std::string replica_of;
  std::string dataset{kDefaultDataset};
  std::vector<std::string> names;
  bool should_purge = false;
};

IngestReport ingest_with_progress(const IngestCommandOptions& options) {
  SiteIngestOptions ingest = options.ingest;
  std::vector<PartitionFiles> partitions;
  if (options.partition) {
    partitions.push_back({*options.partition, list_input_files(options.paths)});
  } else {
    partitions = list_partition_directories(options.paths);
  }
  for (const PartitionFiles& partition : partitions) validate_name("partition", partition.name);
  const auto unnamed_files =
      partitions.empty() ? list_input_files(options.paths) : std::vector<std::filesystem::path>();
  ingest.skips_unchanged_files = !options.partition && !partitions.empty();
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
  // Every site may ingest at once, and a cluster may have more sites than the coordinator has connections.
  ApiClient client(config, {.retry_seconds = options.client.retry_seconds,
                            .stop_token = ingest.stop_token,
                            .keeps_connections = false,
                            .site = options.site});
  return partitions.empty() ? ingest_site(config, client, options.site, unnamed_files, ingest)
                            : ingest_partitions(config, client, options.site, partitions, ingest);
}

Json encode_commit(const CommitReport& report, const std::string& dataset) {
  Json document = encode_site_version(report.version);
  document.update({{"dataset", dataset},
                   {"dropped_partitions", report.dropped_partitions},
                   {"affected_job_ids", report.affected_job_ids}});
  return document;
}

void print_commit(const CommitReport& report, const std::string& dataset, bool is_purge) {
  if (is_purge) fmt::print("purged the earlier rows from this store; input files are never deleted\n");
  if (!report.affected_job_ids.empty()) {
    fmt::print("these jobs may hold samples of purged rows; erasure is complete once they are deleted:\n  {}\n",
               fmt::join(report.affected_job_ids, "\n  "));
  }
  fmt::print("site {}, dataset {}: version {}, {} rows of dimension {}\n", report.version.site(), dataset,
             report.version.version(), report.version.row_count(), report.version.dimension());
}

// Omits unnamed partitions.
void print_partitions(std::string_view action, std::vector<std::string> names) {
  std::erase_if(names, [](const std::string& name) { return name.starts_with(kUnnamedPrefix); });
  if (!names.empty()) fmt::print("{} partitions: {}\n", action, fmt::join(names, " "));
}

void print_summary(const IngestReport& report, const IngestOptions& options) {
  if (!report.duplicate_version) {
    fmt::print("ingested {} rows\n", report.added_row_count);
    print_partitions("new or changed", report.added_partitions);
    print_partitions("dropped", report.dropped_partitions);
    if (report.registered_row_count > 0) {
      fmt::print("{} of them were registered, not copied: keep their files unchanged\n", report.registered_row_count);
    }
  } else if (report.is_repeated_append) {
    fmt::print("nothing added: version {} already holds these {} rows; to append them again, pass a new --key\n",
               *report.duplicate_version, report.input_row_count);
  } else {
    fmt::print("nothing changed: this ingest was already committed as version {}\n", *report.duplicate_version);
  }
  if (report.skipped_row_count > 0) {
    fmt::print("skipped {} invalid rows, such as {}\n", report.skipped_row_count, report.skipped_row_description);
  }
  print_commit(report, options.dataset, options.should_purge);
}

void run_ingest(IngestCommandOptions options) {
  validate_name("dataset", options.ingest.dataset);
  check_parquet_summaries(options.paths);
  const auto print_features = record_features(options.ingest.reader);
  const IngestReport report = ingest_with_progress(options);
  if (!options.client.is_json) {
    print_features();
    print_summary(report, options.ingest);
    return;
  }
  Json document = encode_commit(report, options.ingest.dataset);
  document["added_partitions"] = report.added_partitions;
  document["added_row_count"] = report.added_row_count;
  document["registered_row_count"] = report.registered_row_count;
  document["skipped_row_count"] = report.skipped_row_count;
  document["duplicate_version"] = report.duplicate_version ? Json(*report.duplicate_version) : Json();
  fmt::print("{}\n", document.dump(2));
}

void drop_partitions(const DropCommandOptions& options) {
  validate_name("dataset", options.dataset);
  const std::stop_token interrupt = watch_interrupts();
  SegmentStore store =
      open_holder_store(load_cluster_config(options.client.config_path), options.site, options.replica_of);
  ApiClient client = options.client.create_site_client(options.site, interrupt);
  SiteRegistry registry(client, options.dataset, store.get_site(), options.site);
  const CommitReport report =
      store.drop_partitions(options.dataset, options.names, options.should_purge, registry, interrupt);
  if (options.client.is_json) {
    fmt::print("{}\n", encode_commit(report, options.dataset).dump(2));
    return;
  }
  fmt::print("dropped {} partitions\n", report.dropped_partitions.size());
  print_commit(report, options.dataset, options.should_purge);
}

void add_store_options(CLI::App& command, std::string& site, std::string& replica_of, std::string& dataset) {
  command.add_option("--site", site, "Name of the site")->required();
  command.add_option("--replica-of", replica_of, "Change this node's copy of that site, which is in the same region")
      ->check([](const std::string& name) { return name.empty() ? "expected a site's name" : ""; });
  command.add_option("--dataset", dataset, "Name of the dataset")->capture_default_str();
}

void define_drop(CLI::App& command) {
  command.description("Remove partitions from a site's dataset as one new version; run it on the site's host");
  auto options = std::make_shared<DropCommandOptions>();
  add_client_options(command, options->client);
  add_store_options(command, options->site, options->replica_of, options->dataset);
  command.add_option("NAMES", options->names, "The partitions")->required();
  command.add_flag("--purge", options->should_purge,
                   "Erase their rows, IDs and labels now, even if jobs have pinned them");
  command.callback([options] { drop_partitions(*options); });
}

void define_ingest(CLI::App& command) {
  command.description("Add files to a site's dataset as one new version; run it on the site's host");
  auto options = std::make_shared<IngestCommandOptions>();
  SiteIngestOptions& ingest = options->ingest;
  add_client_options(command, options->client);
  add_store_options(command, options->site, ingest.replica_of, ingest.dataset);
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
  command.add_flag("--allow-empty", ingest.allows_empty_replacement,
                   "Allow an input without rows to replace the rows of the site or of a partition");
  command.add_flag("--purge", ingest.should_purge,
                   "Erase the replaced rows, IDs and labels now, even if jobs have pinned them");
  command.add_flag("--register", ingest.should_register,
                   "Use Parquet, .npy and .fvecs files in place instead of copying them; they must then not change");
  command.add_option("--key", ingest.key, "Identifies this ingest for retries; by default its content does")
      ->check([](const std::string& key) { return key.empty() ? "expected a non-empty key" : ""; });
  add_reader_options(command, ingest.reader);
  command.callback([options] { run_ingest(*options); });
}

const CommandRegistration kRegistration("ingest", define_ingest);
const CommandRegistration kDropRegistration("drop-partition", define_drop);

}  // namespace
}  // namespace coreset
