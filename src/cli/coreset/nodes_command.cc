// The commands that show the nodes and manage the catalog log's replicas: nodes, catalog-replicas and catalog-recover.
#include <fmt/chrono.h>

#include <memory>

#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

// The coordinator answers once the new members have the log. This allows for 1.5 GB at 20 Mbit/s.
constexpr std::chrono::minutes kLogTransferTimeout{10};

std::string format_time(const Json& unix_ms) {
  if (unix_ms.is_null()) return "-";
  return fmt::format("{:%F %T}", std::chrono::sys_seconds(std::chrono::seconds(unix_ms.get<std::int64_t>() / 1000)));
}

std::string describe_state(const Json& node) {
  if (!node.at("is_up")) return "down: " + escape_name(node.at("error").get<std::string>());
  if (node.at("has_other_configuration")) return "up, but its configuration lists other nodes than the leader's";
  return node.at("error").is_null() ? "up" : "up, but " + escape_name(node.at("error").get<std::string>());
}

std::string describe_member(const Json& member) {
  if (member.at("state") == "failing") return "failing: " + escape_name(member.at("error").get<std::string>());
  if (member.at("state") == "current") return "current";
  return fmt::format("catching up on {} entries", member.at("missing_entry_count").get<std::uint64_t>());
}

std::string_view describe_log(const Json& log) {
  if (!log.at("can_commit")) return "cannot commit, so ingests and new jobs wait";
  if (!log.at("can_recover")) return "commits, but no coordinator could take over or restart";
  if (log.at("members").size() == 1) return "has no other copy: do not restore the job store from a backup";
  return log.at("is_repaired") ? "is repaired" : "commits, but is not repaired yet: restore no member from a backup";
}

void print_log(const Json& log) {
  constexpr std::string_view kRow = "{:<24}  {}\n";
  fmt::print(kRow, "CATALOG REPLICA", "STATE");
  for (const Json& member : log.at("members")) {
    const Json& relay = member.at("relay");
    fmt::print(kRow, relay.is_null() ? "(job store)" : relay.get<std::string>(), describe_member(member));
  }
  fmt::print("A commit needs {} members, and a takeover {}. The log {}.\n", log.at("write_quorum").get<int>(),
             log.at("recovery_quorum").get<int>(), describe_log(log));
  for (const Json& warning : log.at("warnings")) fmt::print(stderr, "warning: {}\n", warning.get<std::string>());
}

void change_log(const ClientOptions& options, const std::string& method, const std::string& target, const Json& body) {
  ClusterConfig config = load_cluster_config(options.config_path);
  config.limits.progress_timeout = kLogTransferTimeout;
  const Json log = ApiClient(config, {.retry_seconds = options.retry_seconds}).send_request(method, target, body);
  if (options.is_json) return fmt::print("{}\n", format_json(log, 2));
  print_log(log);
}

void list_nodes(const ClientOptions& options) {
  const Json response = options.create_client().send_request("GET", "/v1/nodes");
  if (options.is_json) {
    fmt::print("{}\n", format_json(response, 2));
    return;
  }
  constexpr std::string_view kRow = "{:<24}  {:<11}  {:<19}  {:<19}  {}\n";
  fmt::print(kRow, "NODE", "ROLE", "LAST ANSWER (UTC)", "CERTIFICATE EXPIRY", "STATE");
  for (const Json& node : response.at("nodes")) {
    fmt::print(kRow, node.at("name").get<std::string>(), node.at("role").get<std::string>(),
               format_time(node.at("last_success_unix_ms")), format_time(node.at("certificate_expiry_unix_ms")),
               describe_state(node));
  }
  fmt::print("\n");
  print_log(response.at("catalog_log"));
}

const CommandRegistration kRegistration("nodes", [](CLI::App& command) {
  command.description("Probe every relay and site, and list their health");
  const auto options = std::make_shared<ClientOptions>();
  add_client_options(command, *options);
  command.callback([options] { list_nodes(*options); });
});

struct LogOptions {
  ClientOptions client;
  std::vector<std::string> relays;
  bool accepts_data_loss = false;
  bool discards_successor = false;
};

const CommandRegistration kReplicas("catalog-replicas", [](CLI::App& command) {
  command.description("Set the relays that hold the catalog log");
  const auto options = std::make_shared<LogOptions>();
  add_client_options(command, options->client);
  command.add_option("relays", options->relays, "Names of the relays; by default up to five, spread over the regions");
  command.callback(
      [options] { change_log(options->client, "PUT", "/v1/catalog/replicas", {{"relays", options->relays}}); });
});

const CommandRegistration kRecover("catalog-recover", [](CLI::App& command) {
  command.description("Recover the catalog log after members are lost for good, or return to a replaced job store");
  const auto options = std::make_shared<LogOptions>();
  add_client_options(command, options->client);
  command.add_option("--lost", options->relays, "Relays that will not return; omit those that run on an empty disk");
  command.add_flag("--accept-data-loss", options->accepts_data_loss,
                   "Continue even if only lost members may have the last commits");
  command.add_flag("--discard-successor", options->discards_successor,
                   "Lead on a replaced or empty job store, and lose the jobs that only the last one has");
  command.callback([options] {
    change_log(options->client, "POST", "/v1/catalog/recover",
               {{"lost_relays", options->relays},
                {"accept_data_loss", options->accepts_data_loss},
                {"discard_successor", options->discards_successor}});
  });
});

}  // namespace
}  // namespace coreset
