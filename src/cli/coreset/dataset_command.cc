// The commands that apply to a whole dataset.
#include <fmt/ranges.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <ranges>

#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "rpc/http.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxPrintedSiteCount = 20;
constexpr Milliseconds kPollInterval{500};

std::string make_dataset_target(const std::string& dataset) { return "/v1/datasets/" + encode_url_component(dataset); }

struct DatasetOptions {
  ClientOptions client;
  std::string dataset{kDefaultDataset};
  // For `show`, whose exit code permits replacing the next disk.
  bool covers_all_datasets = false;
  std::optional<std::uint32_t> copy_count;
  std::optional<double> copy_mib_per_second;
  std::optional<std::uint32_t> dead_node_seconds;
  std::optional<std::uint32_t> wait_seconds;
  bool should_delete_jobs = false;
  std::string key;

  [[nodiscard]] std::string get_target() const { return make_dataset_target(dataset); }
};

// Returns the copies of one dataset, or those of each in "datasets", with the total of missing_copy_count.
Json fetch_copies(const DatasetOptions& options, ApiClient& client) {
  if (!options.covers_all_datasets) return client.send_request("GET", options.get_target() + "/copies");
  Json datasets = Json::array();
  std::uint64_t missing_count = 0;
  for (const Json listing = client.send_request("GET", "/v1/datasets"); const Json& name : listing.at("datasets")) {
    datasets.push_back(client.send_request("GET", make_dataset_target(name) + "/copies"));
    missing_count += datasets.back().at("missing_copy_count").get<std::uint64_t>();
  }
  return {{"datasets", datasets}, {"missing_copy_count", missing_count}};
}

void print_copies(const Json& copies) {
  fmt::print("dataset {}: ", copies.at("dataset").get<std::string>());
  if (copies.at("copy_count") == 0) {
    fmt::print("copies are not maintained\n");
    return;
  }
  const Json& sites = copies.at("incomplete_sites");
  fmt::print("{} copies, at {} MiB/s per region; a node is replaced after {} s\n{} copies are missing at {} sites\n",
             copies.at("copy_count").dump(), copies.at("copy_mib_per_second").get<double>(),
             copies.at("dead_node_seconds").dump(), copies.at("missing_copy_count").dump(), sites.size());
  for (const Json& site : sites | std::views::take(kMaxPrintedSiteCount)) {
    const Json& error = site.at("last_error");
    fmt::print("{}: {} missing{}\n", site.at("site").get<std::string>(), site.at("missing_copy_count").dump(),
               error.is_null() ? "" : "; " + escape_name(error.get<std::string>()));
  }
}

void report_copies(const DatasetOptions& options, ApiClient& client, Json copies) {
  Runtime& runtime = get_system_runtime();
  const Milliseconds deadline = runtime.get_monotonic_time() + std::chrono::seconds(options.wait_seconds.value_or(0));
  while (copies.at("missing_copy_count") != 0 && runtime.get_monotonic_time() < deadline) {
    runtime.sleep_for(kPollInterval, {});
    copies = fetch_copies(options, client);
  }
  if (options.client.is_json) {
    fmt::print("{}\n", format_json(copies, 2));
  } else {
    for (const Json& dataset : copies.value("datasets", Json::array({copies}))) print_copies(dataset);
  }
  if (!options.wait_seconds || copies.at("missing_copy_count") == 0) return;
  throw Error(ErrorCode::kDeadlineExceeded, "missing_copy_count={} after wait_seconds={}; the repair continues",
              copies.at("missing_copy_count").dump(), *options.wait_seconds);
}

void show_dataset(const DatasetOptions& options) {
  ApiClient client = options.client.create_client();
  report_copies(options, client, fetch_copies(options, client));
}

void set_dataset(const DatasetOptions& options) {
  Json body = Json::object();
  if (options.copy_count) body["copy_count"] = *options.copy_count;
  if (options.copy_mib_per_second) body["copy_mib_per_second"] = *options.copy_mib_per_second;
  if (options.dead_node_seconds) body["dead_node_seconds"] = *options.dead_node_seconds;
  ApiClient client = options.client.create_client();
  report_copies(options, client, send_dataset_command(client, "PUT", options.get_target() + "/copies", body));
}

void delete_dataset(const DatasetOptions& options) {
  ApiClient client = options.client.create_client();
  const Json deletion = send_dataset_command(client, "POST", options.get_target() + "/delete",
                                             {{"delete_jobs", options.should_delete_jobs}}, options.key);
  if (options.client.is_json) {
    fmt::print("{}\n", format_json(deletion, 2));
    return;
  }
  fmt::print("deleted dataset {} and {} jobs\n", options.dataset, deletion.at("deleted_job_ids").size());
  if (const Json& job_ids = deletion.at("remaining_job_ids"); !job_ids.empty()) {
    fmt::print("these jobs remain, and may hold samples of its rows; `coreset delete` deletes them: {}\n",
               fmt::join(job_ids.get<std::vector<std::string>>(), " "));
  }
  if (const Json& holders = deletion.at("pending_holders"); !holders.empty()) {
    fmt::print("{} nodes are still erasing its rows; `coreset partitions` lists them\n", holders.size());
  }
}

CLI::App& add_action(CLI::App& parent, const char* name, const char* description,
                     const std::shared_ptr<DatasetOptions>& options, void (*run_action)(const DatasetOptions&)) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_client_options(command, options->client);
  command.add_option("--dataset", options->dataset, "Name of the dataset")
      ->check(make_name_validator("dataset"))
      ->capture_default_str();
  command.callback([options, run_action] { run_action(*options); });
  return command;
}

const CommandRegistration kDataset("dataset", [](CLI::App& command) {
  command.description("Show or set a dataset's copies, or delete it")->require_subcommand(1);
  const auto options = std::make_shared<DatasetOptions>();
  CLI::App& show = add_action(command, "show", "Show the settings and the missing copies", options, show_dataset);
  show.get_option("--dataset")->description("Name of the dataset (default: all)")->default_str("");
  show.parse_complete_callback([options, &show] { options->covers_all_datasets = show.count("--dataset") == 0; });
  CLI::App& set = add_action(command, "set", "Change the given settings, and keep the others", options, set_dataset);
  CLI::App& settings = *set.add_option_group("Settings")->require_option(1, 0);
  settings.add_option("--copy-count", options->copy_count,
                      "Holders of each site, including its own node; 0 stops the repair");
  settings.add_option("--copy-mib-per-second", options->copy_mib_per_second,
                      "Rate of each region's copying (default: 100)");
  settings.add_option("--dead-node-seconds", options->dead_node_seconds,
                      "Replace the copies of a node that has been down for this long (default: 600)");
  CLI::App& deletion = add_action(command, "delete", "Erase all of its rows and labels", options, delete_dataset);
  deletion.get_option("--dataset")->required()->default_str("");
  deletion.add_flag("--delete-jobs", options->should_delete_jobs,
                    "Also delete its jobs, which hold samples of the rows");
  add_command_key_option(deletion, options->key);
  for (CLI::App* action : {&show, &set}) {
    action->add_option("--wait-seconds", options->wait_seconds,
                       "Wait until no copy is missing, and fail after this long");
  }
});

}  // namespace
}  // namespace coreset
