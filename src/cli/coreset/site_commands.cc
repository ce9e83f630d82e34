// The operator's commands on a site's host: site-versions, site-accept and site-collect.
#include <fmt/chrono.h>

#include <memory>

#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "cli/coreset/ingest.h"
#include "cli/coreset/site_registry.h"

namespace coreset {
namespace {

struct SiteCommandOptions {
  ClientOptions client;
  std::string site;
  std::string replica_of;
  std::string dataset{kDefaultDataset};

  [[nodiscard]] SegmentStore open_store() const {
    return open_holder_store(load_cluster_config(client.config_path), site, replica_of);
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
  SegmentStore store = options.open_store();
  if (!options.client.is_json)
    fmt::print(kRow, "VERSION", "COMMITTED (UTC)", "MODE", "ROWS", "PINS", "STATE", "DATASET");
  Json entries = Json::array();
  for (const std::string& dataset : store.list_datasets()) {
    for (VersionStatus& status : store.list_versions(dataset)) {
      const std::string_view mode = status.is_replacement ? "replace" : "append";
      const std::string_view state = status.is_collected ? "collected" : "stored";
      Json& entry = entries.emplace_back(encode_site_version(status.version));
      entry.update({{"dataset", dataset}, {"mode", mode}, {"state", state}, {"pin_count", status.pin_count}});
      if (options.client.is_json) continue;
      const std::chrono::sys_seconds commit_time(std::chrono::seconds(status.version.commit_unix_ms() / 1000));
      fmt::print(kRow, status.version.version(), fmt::format("{:%F %T}", commit_time), mode, status.version.row_count(),
                 status.pin_count, state, dataset);
    }
  }
  if (options.client.is_json) fmt::print("{}\n", Json{{"versions", entries}}.dump(2));
}

void accept_state(const SiteCommandOptions& options) {
  validate_name("dataset", options.dataset);
  SegmentStore store = options.open_store();
  ApiClient client = options.client.create_site_client(options.site);
  SiteRegistry registry(client, options.dataset, store.get_site(), options.site);
  proto::SiteVersion previous = registry.get_recorded_version().value_or(proto::SiteVersion());
  const proto::SiteVersion accepted = store.accept_state(options.dataset, registry);
  previous.set_site(store.get_site());
  const proto::SiteRetention retention = registry.get_retention();
  std::uint64_t site_row_count = 0;
  for (const proto::Partition& partition : retention.current()) site_row_count += partition.row_count();
  if (options.client.is_json) {
    const Json document{{"previous", encode_site_version(previous)},
                        {"accepted", encode_site_version(accepted)},
                        {"site_row_count", site_row_count}};
    fmt::print("{}\n", document.dump(2));
    return;
  }
  fmt::print("site {}, dataset {}: accepted version {} with {} rows; the record was version {} with {} rows\n",
             store.get_site(), options.dataset, accepted.version(), accepted.row_count(), previous.version(),
             previous.row_count());
  if (site_row_count != accepted.row_count()) {
    fmt::print("the site now has {} rows across its holders; `coreset partitions` lists them\n", site_row_count);
  }
}

void collect_garbage(const SiteCommandOptions& options) {
  SegmentStore store = options.open_store();
  ApiClient client = options.client.create_site_client(options.site);
  const CollectionReport report = store.collect_garbage([&](const std::string& site, const std::string& dataset) {
    return std::make_unique<SiteRegistry>(client, dataset, site, options.site);
  });
  if (options.client.is_json) {
    const Json document{{"expired_pin_count", report.expired_pin_count},
                        {"collected_version_count", report.collected_version_count},
                        {"removed_file_count", report.removed_file_count}};
    fmt::print("{}\n", document.dump(2));
    return;
  }
  fmt::print("expired {} pins, collected {} versions, removed {} files\n", report.expired_pin_count,
             report.collected_version_count, report.removed_file_count);
}

const CommandRegistration kVersionsRegistration("site-versions", [](CLI::App& command) {
  const auto options =
      define_site_command(command, "List the versions on a site's disk; run it on the site's host", list_versions);
  add_replica_option(command, *options);
});

const CommandRegistration kAcceptRegistration("site-accept", [](CLI::App& command) {
  const auto options = define_site_command(
      command, "Accept the loss of data on a site's empty or older disk; run it on the site's host", accept_state);
  command.add_option("--dataset", options->dataset, "Name of the dataset")->capture_default_str();
  add_replica_option(command, *options);
});

const CommandRegistration kCollectRegistration("site-collect", [](CLI::App& command) {
  define_site_command(command, "Remove a site's expired pins and unneeded rows; run it on the site's host",
                      collect_garbage);
});

}  // namespace
}  // namespace coreset
