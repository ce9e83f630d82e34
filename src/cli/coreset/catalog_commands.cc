// The commands that read or change the catalog from any host: partitions, site-retire and confirm-restore.
#include <fmt/ranges.h>

#include <memory>
#include <set>

#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "rpc/http.h"

namespace coreset {
namespace {

struct CatalogCommandOptions {
  ClientOptions client;
  std::string dataset;
  std::string site;
  bool should_purge = false;
};

std::shared_ptr<CatalogCommandOptions> define_command(CLI::App& command, const std::string& description,
                                                      void (*run_command)(const CatalogCommandOptions&)) {
  command.description(description);
  auto options = std::make_shared<CatalogCommandOptions>();
  add_client_options(command, options->client);
  command.callback([options, run_command] { run_command(*options); });
  return options;
}

void print_site_table(const Json& sites) {
  std::set<std::string> all_names;
  for (const Json& site : sites) {
    for (const Json& partition : site.at("partitions")) all_names.emplace(partition.at("name"));
  }
  // Unnamed ingests are numbered at each site.
  std::erase_if(all_names, [](const std::string& name) { return name.starts_with('+'); });
  constexpr std::string_view kRow = "{:<24}  {:>7}  {:>13}  {:>10}  {:<16}  {:<16}  {}\n";
  fmt::print(kRow, "SITE", "VERSION", "ROWS", "PARTITIONS", "FIRST", "LAST", "MISSING");
  for (const Json& site : sites) {
    const Json& partitions = site.at("partitions");
    std::set<std::string> missing_names = all_names;
    for (const Json& partition : partitions) missing_names.erase(partition.at("name").get<std::string>());
    fmt::print(
        kRow, site.at("site").get<std::string>(), site.at("version").dump(), site.at("row_count").dump(),
        partitions.size(), partitions.empty() ? "-" : partitions.front().at("name").get<std::string>(),
        partitions.empty() ? "-" : partitions.back().at("name").get<std::string>(),
        site.at("region").is_null() ? "(not in the configuration)" : fmt::to_string(fmt::join(missing_names, " ")));
  }
}

void print_partition_table(const Json& sites) {
  constexpr std::string_view kRow = "{:<24}  {:>13}  {}\n";
  fmt::print(kRow, "PARTITION", "ROWS", "HOLDERS");
  for (const Json& site : sites) {
    for (const Json& partition : site.at("partitions")) {
      fmt::print(kRow, partition.at("name").get<std::string>(), partition.at("row_count").dump(),
                 fmt::join(partition.at("holders").get<std::vector<std::string>>(), " "));
    }
  }
}

void list_partitions(const CatalogCommandOptions& options) {
  ApiClient client = options.client.create_client();
  const Json names = options.dataset.empty() ? client.send_request("GET", "/v1/datasets").at("datasets")
                                             : Json::array({options.dataset});
  Json datasets = Json::array();
  for (const std::string& name : names.get<std::vector<std::string>>()) {
    auto sites = client.send_request("GET", fmt::format("/v1/datasets/{}/partitions", encode_url_component(name)))
                     .at("sites")
                     .get<Json::array_t>();
    std::erase_if(sites, [&](const Json& site) { return !options.site.empty() && site.at("site") != options.site; });
    datasets.push_back({{"dataset", name}, {"sites", sites}});
    if (options.client.is_json) continue;
    fmt::print("{}dataset {}\n", datasets.size() > 1 ? "\n" : "", name);
    (options.site.empty() ? print_site_table : print_partition_table)(sites);
  }
  if (options.client.is_json) fmt::print("{}\n", format_json({{"datasets", datasets}}, 2));
}

void retire_site(const CatalogCommandOptions& options) {
  const Json response = options.client.create_client().send_request(
      "POST", fmt::format("/v1/sites/{}/retire", encode_url_component(options.site)),
      {{"dataset", options.dataset.empty() ? Json() : Json(options.dataset)}, {"purge", options.should_purge}});
  if (options.client.is_json) {
    fmt::print("{}\n", format_json(response, 2));
    return;
  }
  fmt::print("retired site {} from {}; each holder applies that as soon as it is reachable\n", options.site,
             fmt::join(response.at("datasets").get<std::vector<std::string>>(), ", "));
  const auto job_ids = response.at("affected_job_ids").get<std::vector<std::string>>();
  if (!job_ids.empty()) fmt::print("delete these jobs, which may hold purged rows: {}\n", fmt::join(job_ids, " "));
}

void confirm_restore(const CatalogCommandOptions& options) {
  const Json response = options.client.create_client().send_request("POST", "/v1/restore/confirm");
  fmt::print("{}\n", options.client.is_json ? format_json(response) : "jobs now use the recorded versions");
}

const CommandRegistration kPartitions("partitions", [](CLI::App& command) {
  const auto options = define_command(command, "List each dataset's partitions by site", list_partitions);
  command.add_option("--dataset", options->dataset, "Only this dataset")->check(make_name_validator("dataset"));
  command.add_option("--site", options->site, "Only this site, with each partition's holders");
});

const CommandRegistration kRetire("site-retire", [](CLI::App& command) {
  const auto options = define_command(command, "Remove a site and its rows from the catalog", retire_site);
  command.add_option("--site", options->site, "Name of the site")->required()->check(make_name_validator("site"));
  command.add_option("--dataset", options->dataset, "Only from this dataset")->check(make_name_validator("dataset"));
  command.add_flag("--purge", options->should_purge, "Also erase its rows, and list the jobs that may hold samples");
});

const CommandRegistration kConfirmRestore("confirm-restore", [](CLI::App& command) {
  define_command(command, "Confirm that a restored job store's versions are complete", confirm_restore);
});

}  // namespace
}  // namespace coreset
