// The options and the output of an operation, and the command operations.
#include "cli/coreset/fleet_options.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <memory>

#include "cli/coreset/commands.h"
#include "cli/coreset/progress.h"
#include "cli/coreset/reader_options.h"
#include "rpc/http.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

constexpr Milliseconds kPollInterval{1000};
// Without a terminal, the interval between progress lines starts here and doubles.
constexpr Milliseconds kFirstLogInterval{2000};

struct OperationsCommandOptions {
  ClientOptions client;
  std::string operation_id;
  bool should_wait = false;
  bool should_cancel = false;
  std::size_t limit = 20;
};

std::string get_text(const Json& object, const char* name) { return object.at(name).get<std::string>(); }
std::uint64_t get_count(const Json& object, const char* name) { return object.at(name).get<std::uint64_t>(); }

std::string make_operation_target(const std::string& operation_id) {
  return "/v1/operations/" + encode_url_component(operation_id);
}

std::string describe_site_error(const Json& site) {
  return fmt::format("{}: {}", get_text(site, "site"), escape_name(get_text(site.at("error"), "message")));
}

std::string describe_site_counts(const Json& operation) {
  return fmt::format("{} of {} sites done, {} failed", get_count(operation, "done_site_count"),
                     get_count(operation, "site_count"), get_count(operation, "failed_site_count"));
}

std::string describe_progress(const Json& operation) {
  const Json& sites = operation.at("sites");
  const auto is_blocked = [](const Json& site) { return site.at("state") == "blocked"; };
  const auto site = std::ranges::find_if(sites, is_blocked);
  if (site == sites.end()) return describe_site_counts(operation);
  return fmt::format("{}, {} blocked, such as {}", describe_site_counts(operation),
                     std::ranges::count_if(sites, is_blocked), describe_site_error(*site));
}

Json wait_for_operation(ApiClient& client, Json operation) {
  ProgressLine progress;
  Runtime& runtime = get_system_runtime();
  const Milliseconds start_time = runtime.get_monotonic_time();
  for (Milliseconds log_time = kFirstLogInterval; operation.at("state") == "running";) {
    const auto ended_count = get_count(operation, "done_site_count") + get_count(operation, "failed_site_count");
    progress.show_progress(static_cast<double>(ended_count) / operation.at("site_count").get<double>(),
                           describe_progress(operation));
    if (const Milliseconds time = runtime.get_monotonic_time() - start_time;
        !progress.is_visible() && time >= log_time) {
      fmt::print(stderr, "{}\n", describe_progress(operation));
      log_time = 2 * time;
    }
    operation = client.poll_resource(make_operation_target(operation.at("operation_id")), kPollInterval);
  }
  return operation;
}

void print_operation(const Json& operation) {
  fmt::print("{} {} {}: {}\n", get_text(operation, "kind"), get_text(operation, "operation_id"),
             get_text(operation, "state"), describe_site_counts(operation));
  if (const Json& names = operation.at("feature_columns"); !names.empty()) fmt::print("{}", describe_features(names));
  if (operation.at("kind") == "export-labels") {
    fmt::print("wrote {} labels\n", get_count(operation, "label_count"));
  } else {
    fmt::print("added {} rows, removed {} rows\n", get_count(operation, "added_row_count"),
               get_count(operation, "removed_row_count"));
  }
  if (const auto count = get_count(operation, "skipped_row_count")) fmt::print("skipped {} invalid rows\n", count);
  for (const Json& site : operation.at("sites")) {
    if (!site.at("error").is_null()) fmt::print("{:<7}  {}\n", get_text(site, "state"), describe_site_error(site));
    if (site.at("state") == "done" && site.contains("holder")) {
      fmt::print("{} ran at holder {}\n", get_text(site, "site"), get_text(site, "holder"));
    }
  }
}

void report_operation(ApiClient& client, Json operation, bool should_wait, bool is_json) {
  if (should_wait) operation = wait_for_operation(client, std::move(operation));
  if (is_json) {
    fmt::print("{}\n", format_json(operation, 2));
  } else {
    print_operation(operation);
  }
  const Json& error = operation.at("error");
  if (!should_wait || error.is_null()) return;
  throw Error(parse_error_name(get_text(error, "code")), "{}", escape_name(get_text(error, "message")));
}

void list_operations(ApiClient& client, const OperationsCommandOptions& options) {
  const Json listing = client.send_request("GET", fmt::format("/v1/operations?limit={}", options.limit));
  if (options.client.is_json) {
    fmt::print("{}\n", format_json(listing, 2));
    return;
  }
  constexpr std::string_view kRow = "{:<16}  {:<14}  {:<9}  {:<19}  {}\n";
  fmt::print(kRow, "OPERATION_ID", "KIND", "STATE", "SUBMITTED (UTC)", "SITES");
  for (const Json& operation : listing.at("operations")) {
    const std::chrono::sys_seconds time(std::chrono::seconds(get_count(operation, "submit_unix_ms") / 1000));
    fmt::print(kRow, get_text(operation, "operation_id"), get_text(operation, "kind"), get_text(operation, "state"),
               fmt::format("{:%F %T}", time), describe_site_counts(operation));
  }
}

const CommandRegistration kOperations("operations", [](CLI::App& command) {
  command.description("List the commands with --all-sites, or show, await or cancel one");
  const auto options = std::make_shared<OperationsCommandOptions>();
  add_client_options(command, options->client);
  auto* id = command.add_option("OPERATION_ID", options->operation_id, "As printed by the command")
                 ->check(make_name_validator("operation_id"));
  auto* wait =
      command.add_flag("--wait", options->should_wait, "Wait until it ends; exit with 0 if no site has failed");
  command.add_flag("--cancel", options->should_cancel, "Stop it at the sites that have no result")
      ->needs(id)
      ->excludes(wait->needs(id));
  command.add_option("--limit", options->limit, "Maximum number of operations")->capture_default_str()->excludes(id);
  command.callback([options] {
    ApiClient client = options->client.create_client();
    if (options->operation_id.empty()) {
      list_operations(client, *options);
      return;
    }
    const std::string target = make_operation_target(options->operation_id);
    report_operation(
        client,
        options->should_cancel ? client.send_request("POST", target + "/cancel") : client.send_request("GET", target),
        options->should_wait, options->client.is_json);
  });
});

}  // namespace

std::vector<CLI::Option*> add_region_options(CLI::App& command, std::vector<std::string>& regions,
                                             std::vector<std::string>& excluded_regions) {
  return {command.add_option("--region", regions, "Only this region's sites; may be repeated")->allow_extra_args(false),
          command.add_option("--exclude-region", excluded_regions, "Leave out this region's sites; may be repeated")
              ->allow_extra_args(false)};
}

CLI::Option* add_site_options(CLI::App& command, std::string& site, FleetOptions& options,
                              const std::vector<std::string>& local_options) {
  CLI::App& subject = *command.add_option_group("Sites")->require_option(1);
  subject.add_option("--site", site, "Name of the site, on whose host the command runs");
  CLI::Option* all_sites = subject.add_flag("--all-sites", options.has_all_sites,
                                            "Run at every site, from any host; {site} and {region} expand in paths");
  for (const std::string& name : local_options) all_sites->excludes(command.get_option(name));
  std::vector<CLI::Option*> fleet_options = add_region_options(command, options.regions, options.excluded_regions);
  fleet_options.insert(
      fleet_options.end(),
      {command.add_option("--exclude-site", options.excluded_sites, "Leave out this site; may be repeated")
           ->allow_extra_args(false),
       command
           .add_option("--site-timeout-seconds", options.site_timeout_seconds,
                       "Fail a site that has been unavailable for this long")
           ->check(CLI::PositiveNumber)
           ->capture_default_str(),
       command
           .add_option("--idempotency-key", options.idempotency_key,
                       "Repeating the command with this key returns the same operation, unless that has failed")
           ->check(make_name_validator("idempotency_key")),
       command.add_flag("--wait,!--no-wait", options.should_wait, "Wait until it ends, which is the default")});
  for (CLI::Option* option : fleet_options) option->needs(all_sites)->group("With --all-sites");
  return all_sites;
}

void run_operation(const ClientOptions& client_options, const FleetOptions& options, const std::string& target,
                   Json body) {
  body.update(
      {{"excluded_sites", options.excluded_sites},
       {"regions", options.regions.empty() ? Json() : Json(options.regions)},
       {"excluded_regions", options.excluded_regions},
       {"site_timeout_seconds", options.site_timeout_seconds},
       {"idempotency_key", options.idempotency_key.empty() ? generate_idempotency_key() : options.idempotency_key}});
  ApiClient client = client_options.create_client();
  Json operation = client.send_request("POST", target, body);
  // The operation continues if this process ends while it waits.
  if (options.should_wait) fmt::print(stderr, "submitted operation {}\n", get_text(operation, "operation_id"));
  report_operation(client, std::move(operation), options.should_wait, client_options.is_json);
}

}  // namespace coreset
