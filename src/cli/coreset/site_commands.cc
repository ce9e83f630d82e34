// The operator's commands on a site's host: site-versions, site-accept and site-collect.
#include <fmt/chrono.h>

#include <memory>

#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/commit_output.h"
#include "cli/coreset/ingest.h"
#include "cli/coreset/interrupt.h"
#include "cli/coreset/site_catalog.h"

namespace coreset {
namespace {

constexpr std::string_view kAllObjects = "all";

struct SiteCommandOptions {
  ClientOptions client;
  std::string site;
  std::string replica_of;
  std::string dataset{kDefaultDataset};
  // Hexadecimal object IDs, or kAllObjects.
  std::vector<std::string> adopted_objects;
  std::vector<std::string> discarded_objects;
  std::optional<std::uint64_t> if_version;
  bool forgets_former_disks = false;

  [[nodiscard]] SegmentStore open_store(ApiClient& api_client) const {
    const ClusterConfig config = load_cluster_config(client.config_path);
    check_daemon_marker(config, site);
    return open_holder_store(config, site, replica_of, &api_client);
  }
};

std::shared_ptr<SiteCommandOptions> define_site_command(CLI::App& command, const std::string& description,
                                                        void (*run_command)(const SiteCommandOptions&)) {
  command.description(description);
  auto options = std::make_shared<SiteCommandOptions>();
  add_client_options(command, options->client);
  command.add_option("--site", options->site, "Name of the site")->required();
  command.callback([options, run_command] { run_command(*options); });
  return options;
}

void add_replica_option(CLI::App& command, SiteCommandOptions& options) {
  command.add_option("--replica-of", options.replica_of, "Use this node's copy of that site");
}

void list_versions(const SiteCommandOptions& options) {
  constexpr std::string_view kRow = "{:>7}  {:<19}  {:<7}  {:>13}  {:>4}  {:<9}  {}\n";
  ApiClient client = options.client.create_site_client(options.site);
  Json entries = Json::array();
  for (const auto& [dataset, site] : fetch_held_datasets(client, options.site)) {
    if (site != (options.replica_of.empty() ? options.site : options.replica_of)) continue;
    const Json reply = client.send_request("GET", make_holder_target(dataset, site, options.site) + "/versions");
    for (const Json& version : reply.at("versions")) {
      entries.emplace_back(version).update({{"site", site}, {"dataset", dataset}});
    }
  }
  if (options.client.is_json) {
    fmt::print("{}\n", Json{{"versions", entries}}.dump(2));
    return;
  }
  fmt::print(kRow, "VERSION", "COMMITTED (UTC)", "MODE", "ROWS", "PINS", "STATE", "DATASET");
  for (const Json& entry : entries) {
    const auto get_number = [&](const char* name) { return entry.at(name).get<std::int64_t>(); };
    const auto get_text = [&](const char* name) { return entry.at(name).get<std::string>(); };
    const std::chrono::sys_seconds commit_time(std::chrono::seconds(get_number("commit_unix_ms") / 1000));
    fmt::print(kRow, get_number("version"),
               get_number("commit_unix_ms") == 0 ? "-" : fmt::format("{:%F %T}", commit_time), get_text("mode"),
               get_number("row_count"), get_number("pin_count"), get_text("state"), get_text("dataset"));
  }
}

void parse_decisions(const std::vector<std::string>& objects, ObjectDecision decision, AcceptanceRequest& request) {
  for (const std::string& object : objects) {
    if (object == kAllObjects) {
      check_argument(request.default_decision == ObjectDecision::kNone, "only one of --adopt and --discard may be {}",
                     kAllObjects);
      request.default_decision = decision;
      continue;
    }
    std::string_view text = object;
    std::uint64_t object_id = 0;
    check_argument(consume_number(text, "", object_id, 16) && text.empty(),
                   "object={:?}, expected {} or an ID that `coreset site-accept` lists", object, kAllObjects);
    (decision == ObjectDecision::kAdopt ? request.adopted_object_ids : request.discarded_object_ids).insert(object_id);
  }
}

std::string_view describe_state(const UnlistedObject& object, bool is_accepted) {
  if (!object.is_unknown) return "removed";
  if (!is_accepted && object.is_obsolete) return "obsolete";
  if (!is_accepted) return object.is_intact ? "unknown" : "incomplete";
  return object.decision == ObjectDecision::kAdopt ? "adopted" : "discarded";
}

Json encode_acceptance(const AcceptanceReport& report, const std::string& dataset) {
  Json document = encode_commit({report.version, report.outcome}, dataset);
  document.update({{"was_diverged", report.was_diverged},
                   {"previous", encode_site_version(report.previous_version)},
                   {"accepted", report.is_accepted ? encode_site_version(report.version) : Json()},
                   {"site_row_count", report.version.row_count()},
                   {"objects", Json::array()}});
  for (const UnlistedObject& object : report.objects) {
    document["objects"].push_back({{"id", fmt::format("{:016x}", object.object_id)},
                                   {"partition", object.partition},
                                   {"row_count", object.row_count},
                                   {"state", describe_state(object, report.is_accepted)}});
  }
  return document;
}

void print_acceptance(const AcceptanceReport& report, const std::string& dataset) {
  constexpr std::string_view kRow = "{:<16}  {:<10}  {:>13}  {}\n";
  if (!report.objects.empty()) fmt::print(kRow, "OBJECT", "STATE", "ROWS", "PARTITION");
  for (const UnlistedObject& object : report.objects) {
    fmt::print(kRow, fmt::format("{:016x}", object.object_id), describe_state(object, report.is_accepted),
               object.row_count, object.partition.empty() ? "-" : object.partition);
  }
  if (!report.is_accepted) return;
  fmt::print("{}\n",
             report.was_diverged
                 ? "accepted the disk; repeat any drop, purge or job deletion that the catalog has lost"
                 : "nothing to accept: the disk has not diverged. Ingest again or drop any partition that it has lost");
  print_commit({report.version, report.outcome}, dataset, false);
}

void accept_disk(const SiteCommandOptions& options) {
  validate_name("dataset", options.dataset);
  AcceptanceRequest request{
      .dataset = options.dataset, .if_version = options.if_version, .stop_token = watch_interrupts()};
  parse_decisions(options.adopted_objects, ObjectDecision::kAdopt, request);
  parse_decisions(options.discarded_objects, ObjectDecision::kDiscard, request);
  ApiClient client = options.client.create_site_client(options.site, request.stop_token);
  SegmentStore store = options.open_store(client);
  SiteCatalog catalog(client, options.dataset, store.get_site(), options.site);
  const AcceptanceReport report = store.accept_disk(request, catalog);
  if (options.client.is_json) {
    fmt::print("{}\n", encode_acceptance(report, options.dataset).dump(2));
  } else {
    print_acceptance(report, options.dataset);
  }
  if (report.is_accepted) return;
  throw Error(
      ErrorCode::kConflict,
      "nothing was changed: pass each unknown object to --adopt or --discard, or pass `{}` for the remaining ones",
      kAllObjects);
}

void collect_garbage(const SiteCommandOptions& options) {
  const std::stop_token interrupt = watch_interrupts();
  ApiClient client = options.client.create_site_client(options.site, interrupt);
  SegmentStore store = options.open_store(client);
  proto::CatalogRequest additions;
  additions.mutable_listing()->set_forgets_former_disks(options.forgets_former_disks);
  const CollectionReport report = store.synchronize_all(
      fetch_held_datasets(client, options.site), make_catalog_factory(client, options.site), interrupt, additions);
  if (report.has_unerased_disk) {
    throw Error(ErrorCode::kUnavailable,
                "this disk is collected, but purged rows remain on another that site={} has had; mount that disk, or "
                "pass --forget-former-disks if it is erased or destroyed",
                options.site);
  }
  if (options.client.is_json) {
    const Json document{{"removed_object_count", report.removed_object_count},
                        {"removed_file_count", report.removed_file_count}};
    fmt::print("{}\n", document.dump(2));
    return;
  }
  fmt::print("collected {} objects, removed {} files\n", report.removed_object_count, report.removed_file_count);
}

const CommandRegistration kVersionsRegistration("site-versions", [](CLI::App& command) {
  const auto options = define_site_command(command, "List a site's versions in the catalog", list_versions);
  add_replica_option(command, *options);
});

const CommandRegistration kAcceptRegistration("site-accept", [](CLI::App& command) {
  const auto options = define_site_command(
      command, "Adopt or discard the rows that a disk has and the catalog has lost; run it on the site's host",
      accept_disk);
  command.add_option("--dataset", options->dataset, "Name of the dataset")->capture_default_str();
  add_replica_option(command, *options);
  add_if_version_option(command, options->if_version);
  command.add_option("--adopt", options->adopted_objects, "Commit these unknown objects, or `all` others");
  command.add_option("--discard", options->discarded_objects, "Delete these unknown objects, or `all` others");
});

const CommandRegistration kCollectRegistration("site-collect", [](CLI::App& command) {
  const auto options = define_site_command(
      command, "Remove a site's unneeded rows and labels; run it on the site's host", collect_garbage);
  command.add_flag("--forget-former-disks", options->forgets_former_disks,
                   "Purges no longer wait for the disks that this one has replaced");
});

}  // namespace
}  // namespace coreset
