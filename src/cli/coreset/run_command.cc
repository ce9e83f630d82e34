#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <memory>
#include <mutex>

#include "base/parallel.h"
#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/fetch.h"
#include "cli/coreset/ingest.h"
#include "cli/coreset/interrupt.h"
#include "cli/coreset/label_export.h"
#include "cli/coreset/progress.h"
#include "cli/coreset/reader_options.h"
#include "cli/coreset/run_input.h"
#include "storage/file_system/temporary_directory.h"

namespace coreset {
namespace {

// Each ingest is parallel itself; several at once keep the cores busy when sites are small.
constexpr std::size_t kConcurrentIngestCount = 32;
// The local cluster restarts a crashed node at once, so a longer wait would not help.
constexpr std::uint32_t kLocalSiteTimeoutSeconds = 30;

struct RunOptions {
  std::vector<std::filesystem::path> input_paths;
  std::filesystem::path work_directory;
  JobOptions job{.allow_empty_sites = true, .site_timeout_seconds = kLocalSiteTimeoutSeconds};
  OutputOptions output;
  ReaderOptions reader;
  LinkShape link;
  std::size_t thread_count = 0;
  bool should_assign = false;
  bool is_json = false;
};

struct IngestTotals {
  std::uint64_t row_count = 0;
  std::uint64_t skipped_row_count = 0;
  std::string skipped_row_description;
};

// The first failure stops the other sites and is the one that is thrown.
IngestTotals ingest_sites(const ClusterConfig& config, const std::vector<SiteInput>& sites, const ReaderOptions& reader,
                          const std::stop_token& interrupt) {
  std::stop_source stop_source;
  const std::stop_callback forward_interrupt(interrupt, [&] { stop_source.request_stop(); });
  SiteIngestOptions options;
  options.should_register = true;
  options.is_temporary = true;
  options.reader = reader;
  options.stop_token = stop_source.get_token();

  ProgressLine progress;
  progress.show_progress(0, "ingest");
  std::mutex mutex;
  IngestTotals totals;
  std::size_t finished_site_count = 0;
  run_concurrently(get_system_runtime(), sites.size(), kConcurrentIngestCount, [&](std::size_t index) {
    if (stop_source.stop_requested()) return;
    const SiteInput& site = sites[index];
    try {
      ApiClient client(config, {.stop_token = interrupt, .site = site.site});
      const IngestReport report =
          site.files.empty() ? IngestReport() : ingest_site(config, client, site.site, site.files, options);
      const std::scoped_lock lock(mutex);
      totals.row_count += report.version.row_count();
      if (totals.skipped_row_count == 0) totals.skipped_row_description = report.skipped_row_description;
      totals.skipped_row_count += report.skipped_row_count;
      progress.show_progress(static_cast<double>(++finished_site_count) / static_cast<double>(sites.size()),
                             fmt::format("ingest, {} rows", totals.row_count));
    } catch (const Error& error) {
      if (!stop_source.request_stop()) return;
      // On a new cluster, a conflict means that the sites' dimensions or feature columns differ.
      if (error.get_code() != ErrorCode::kConflict) throw;
      throw Error(ErrorCode::kInvalidArgument, "file={}: {}", site.files.front().string(), error.what());
    }
  });
  if (stop_source.stop_requested()) throw Error(ErrorCode::kCancelled, "the ingest was interrupted");
  return totals;
}

Json measure_peak_memory(const LocalCluster& cluster) {
  std::map<std::string, std::uint64_t> peaks;
  for (const NodeConfig* node : cluster.get_config().list_nodes()) {
    std::uint64_t& peak = peaks[std::string(get_role_name(node->role))];
    peak = std::max(peak, cluster.get_node_status(node->name).peak_memory_bytes);
  }
  return peaks;
}

ClusterLimits make_local_limits() {
  const auto host_memory_bytes = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  // Nobody replaces a disk of this cluster, and the emulator's count should be the job's alone.
  return {.relay_memory_bytes = host_memory_bytes,
          .coordinator_memory_bytes = host_memory_bytes,
          .log_heartbeat_interval = std::chrono::hours(1)};
}

// Returns the report of the assign job.
Json assign_rows(ApiClient& client, const std::string& job_id, const JobOptions& options) {
  const std::string assign_job_id = client
                                        .send_request("POST", make_job_target(job_id) + "/assign",
                                                      {{"site_timeout_seconds", options.site_timeout_seconds},
                                                       {"idempotency_key", generate_idempotency_key()}})
                                        .at("job_id");
  throw_job_error(wait_for_job(client, assign_job_id));
  return client.send_request("GET", make_job_target(assign_job_id) + "/report.json");
}

void run_local_job(RunOptions options) {
  options.reader.names_reordered_columns = true;
  const auto print_features = record_features(options.reader);
  Json parameters = options.job.encode_parameters();
  check_argument(std::isfinite(options.link.bandwidth_mbit) && options.link.bandwidth_mbit >= 0,
                 "link_mbit={}, expected a finite value of at least 0", options.link.bandwidth_mbit);
  check_argument(std::isfinite(options.link.round_trip_ms) && options.link.round_trip_ms >= 0,
                 "link_rtt_ms={}, expected a finite value of at least 0", options.link.round_trip_ms);
  const RunInput input = scan_run_input(options.input_paths, options.output.directory, options.reader);
  print_ignored_files(input);
  const std::stop_token interrupt = watch_interrupts(kLocalClusterExit);
  check_output_directory(options.output);
  set_thread_count(options.thread_count);

  const TemporaryDirectory directory(
      options.work_directory.empty() ? std::filesystem::temp_directory_path() : options.work_directory, "coreset-run-");
  const LocalCluster cluster({.directory = directory.get_path(),
                              .regions = input.regions,
                              .link = options.link,
                              .thread_count = options.thread_count,
                              .limits = make_local_limits()});
  ApiClient client(cluster.get_config(), {.stop_token = interrupt});

  const auto ingest_start = std::chrono::steady_clock::now();
  const IngestTotals totals = ingest_sites(cluster.get_config(), input.sites, options.reader, interrupt);
  const std::chrono::duration<double> ingest_time = std::chrono::steady_clock::now() - ingest_start;
  if (totals.skipped_row_count > 0) {
    fmt::print(stderr, "warning: skipped {} invalid rows, such as {}\n", totals.skipped_row_count,
               totals.skipped_row_description);
  }
  check_argument(options.job.k <= totals.row_count, "k={} exceeds row_count={} of input={}", options.job.k,
                 totals.row_count, options.input_paths.front().string());

  // An ingest returns once a quorum has its entry. This request waits for the other replicas, whose bytes are not the
  // job's.
  client.send_request("GET", "/v1/nodes");
  const LocalByteTotals bytes_before = cluster.get_byte_totals();
  parameters["idempotency_key"] = generate_idempotency_key();
  const std::string job_id = client.send_request("POST", "/v1/jobs", parameters).at("job_id");
  const Json job = wait_for_job(client, job_id);
  // The release of the nodes, which the report does not include, begins kDoneReleaseDelay after the job is done.
  const LocalByteTotals bytes_after = cluster.get_byte_totals();
  throw_job_error(job);

  const Json assignment = options.should_assign ? assign_rows(client, job_id, options.job) : Json();
  const auto write_labels = [&](const std::filesystem::path& output_directory) -> std::vector<std::string> {
    if (!options.should_assign) return {};
    std::vector<std::string> sites;
    sites.reserve(input.sites.size());
    // In the order of the input, as in `predict`. The report orders the sites by their bytes.
    for (const SiteInput& site : input.sites) sites.push_back(site.site);
    export_labels(cluster.get_config(), assignment, sites, output_directory / kLabelsFile, interrupt);
    return {kLabelsFile};
  };
  const Json report = fetch_result(client, job_id, options.output,
                                   {{"ingest_seconds", ingest_time.count()},
                                    {"skipped_row_count", totals.skipped_row_count},
                                    {"emulator",
                                     {{"total", bytes_after.total - bytes_before.total},
                                      {"cross_region", bytes_after.cross_region - bytes_before.cross_region}}},
                                    {"peak_memory_bytes", measure_peak_memory(cluster)},
                                    {"assignment", assignment}},
                                   write_labels);
  print_job(options.is_json ? report : job, options.is_json);
  if (!options.is_json) print_features();
  if (options.should_assign && !options.is_json) {
    fmt::print("{:<16} {}, exact cost {}\n", "labels", (options.output.directory / kLabelsFile).string(),
               assignment.at("exact_cost").dump());
  }
}

const CommandRegistration kRun("run", [](CLI::App& command) {
  command.description("Start a local cluster over files, ingest them, run one job and write the result");
  const auto options = std::make_shared<RunOptions>();
  command
      .add_option("INPUT", options->input_paths,
                  "Files and directories, or one directory of the layout <region>/<site>/<files>")
      ->required();
  add_size_options(command, options->job);
  add_execution_options(command, options->job);
  add_initial_centers_option(command, options->job);
  add_output_options(command, options->output);
  command.add_option("--link-mbit", options->link.bandwidth_mbit,
                     "Bandwidth of each link between regions; unthrottled by default");
  command.add_option("--link-rtt-ms", options->link.round_trip_ms, "Round-trip time between regions");
  command.add_option("--threads", options->thread_count, "Compute threads per process; by default one per core")
      ->check(CLI::Range(0, 4096));
  command.add_option("--work-directory", options->work_directory,
                     "Parent of the temporary cluster directory; by default the system's temporary directory");
  command.add_flag("--assign", options->should_assign, "Also write each row's label and distance to labels.parquet");
  command.add_flag("--json", options->is_json, "Print the report");
  add_reader_options(command, options->reader);
  command.callback([options] { run_local_job(*options); });
});

}  // namespace
}  // namespace coreset
