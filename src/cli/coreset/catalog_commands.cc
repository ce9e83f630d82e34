// The commands that read or change the catalog from any host: partitions and site-retire.
#include <fmt/ranges.h>

#include <memory>
#include <set>

#include "base/partition_order.h"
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
  bool should_undo = false;
  std::string key;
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
  using NameSet = std::set<std::string, decltype(&is_partition_before)>;
  NameSet all_names(is_partition_before);
  for (const Json& site : sites) {
    for (const Json& partition : site.at("partitions")) all_names.emplace(partition.at("name"));
  }
  // Appends are numbered at each site, and only some sites have null values.
  std::erase_if(all_names, [](const std::string& name) { return is_append_name(name) || name == kNullPartitionName; });
  constexpr std::string_view kRow = "{:<24}  {:>7}  {:>13}  {:>10}  {:<16}  {:<16}  {}\n";
  fmt::print(kRow, "SITE", "VERSION", "ROWS", "PARTITIONS", "FIRST", "LAST", "MISSING");
  for (const Json& site : sites) {
    const Json& partitions = site.at("partitions");
    NameSet missing_names = all_names;
    for (const Json& partition : partitions) missing_names.erase(partition.at("name").get<std::string>());
    fmt::print(
        kRow, site.at("site").get<std::string>(), site.at("version").dump(), site.at("row_count").dump(),
        partitions.size(), partitions.empty() ? "-" : partitions.front().at("name").get<std::string>(),
        partitions.empty() ? "-" : std::string(get_parent_partition(partitions.back().at("name").get<std::string>())),
        site.at("region").is_null() ? "(not in the configuration)" : fmt::to_string(fmt::join(missing_names, " ")));
  }
}

void print_partition_table(const Json& sites) {
  constexpr std::string_view kRow = "{:<24}  {:>13}  {}\n";
  fmt::print(kRow, "PARTITION", "ROWS", "HOLDERS");
  for (const Json& site : sites) {
    for (const Json& partition : site.at("partitions")) {
      auto words = partition.at("holders").get<std::vector<std::string>>();
      if (const Json& count = partition.at("missing_copy_count"); count != 0) {
        words.push_back(fmt::format("({} missing)", count.dump()));
      }
      fmt::print(kRow, partition.at("name").get<std::string>(), partition.at("row_count").dump(),
                 fmt::join(words, " "));
    }
  }
}

// Includes the partitions that only a job pins, which the listing lacks. An empty `site_name` selects every site.
void print_missing_copies(const Json& copies, const std::string& site_name) {
  std::size_t total_count = 0;
  for (const Json& site : copies.at("incomplete_sites")) {
    if (!site_name.empty() && site.at("site") != site_name) continue;
    const auto count = site.at("missing_copy_count").get<std::size_t>();
    fmt::print("site {} lacks {} copies\n", site.at("site").get<std::string>(), count);
    total_count += count;
  }
  fmt::print("copy count {}: {} copies are missing\n", copies.at("copy_count").dump(), total_count);
}

void print_pending_purges(const Json& purges) {
  for (const Json& purge : purges) {
    fmt::print("holder {} has not yet erased the purged rows of site {}\n", purge.at("holder").get<std::string>(),
               purge.at("site").get<std::string>());
  }
}

// Includes the deleted datasets whose rows a node still has.
std::set<std::string> fetch_dataset_names(ApiClient& client) {
  const Json listing = client.send_request("GET", "/v1/datasets");
  auto names = listing.at("datasets").get<std::set<std::string>>();
  names.merge(listing.at("erasing_datasets").get<std::set<std::string>>());
  return names;
}

void list_partitions(const CatalogCommandOptions& options) {
  ApiClient client = options.client.create_client();
  Json datasets = Json::array();
  bool is_site_listed = false;
  for (const std::string& name : options.dataset.empty() ? fetch_dataset_names(client) : std::set{options.dataset}) {
    const std::string target = "/v1/datasets/" + encode_url_component(name);
    Json listing = client.send_request("GET", target + "/partitions");
    for (const char* member : {"sites", "pending_purges"}) {
      std::erase_if(listing.at(member).get_ref<Json::array_t&>(),
                    [&](const Json& entry) { return !options.site.empty() && entry.at("site") != options.site; });
      is_site_listed |= !listing.at(member).empty();
    }
    listing["dataset"] = name;
    datasets.push_back(listing);
    if (options.client.is_json) continue;
    fmt::print("{}dataset {}\n", datasets.size() > 1 ? "\n" : "", name);
    (options.site.empty() ? print_site_table : print_partition_table)(listing.at("sites"));
    if (listing.at("copy_count") != 0)
      print_missing_copies(client.send_request("GET", target + "/copies"), options.site);
    print_pending_purges(listing.at("pending_purges"));
    for (const Json& site : listing.value("pending_caches", Json::array())) {
      fmt::print("site {} may still have a plan from purged rows in memory\n", site.get<std::string>());
    }
  }
  // The empty listing of a misspelled name would pass for that of a site whose rows all have holders.
  if (!options.site.empty() && !is_site_listed) {
    std::ignore = load_cluster_config(options.client.config_path).get_node(NodeRole::kSite, options.site);
  }
  if (options.client.is_json) fmt::print("{}\n", format_json({{"datasets", datasets}}, 2));
}

void retire_site(const CatalogCommandOptions& options) {
  ApiClient client = options.client.create_client();
  const Json response =
      send_dataset_command(client, "POST", fmt::format("/v1/sites/{}/retire", encode_url_component(options.site)),
                           {{"dataset", options.dataset.empty() ? Json() : Json(options.dataset)},
                            {"purge", options.should_purge},
                            {"undo", options.should_undo}},
                           options.key);
  if (options.client.is_json) {
    fmt::print("{}\n", format_json(response, 2));
    return;
  }
  const auto datasets = response.at("datasets").get<std::vector<std::string>>();
  if (options.should_undo) {
    fmt::print("returned site {} to {}, without rows\n", options.site, fmt::join(datasets, ", "));
    return;
  }
  fmt::print("retired site {} from {}; each holder applies that as soon as it is reachable\n", options.site,
             fmt::join(datasets, ", "));
  const auto job_ids = response.at("affected_job_ids").get<std::vector<std::string>>();
  if (!job_ids.empty()) fmt::print("delete these jobs, which may hold purged rows: {}\n", fmt::join(job_ids, " "));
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
  command.add_flag("--undo", options->should_undo, "Let a retired site ingest again; it starts without rows")
      ->excludes("--purge");
  add_command_key_option(command, options->key);
});

}  // namespace
}  // namespace coreset
