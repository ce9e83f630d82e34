#include <fmt/chrono.h>

#include <memory>

#include "cli/coreset/client_options.h"
#include "cli/coreset/commands.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

std::string format_time(const Json& unix_ms) {
  if (unix_ms.is_null()) return "-";
  return fmt::format("{:%F %T}", std::chrono::sys_seconds(std::chrono::seconds(unix_ms.get<std::int64_t>() / 1000)));
}

std::string describe_state(const Json& node) {
  if (!node.at("is_up")) return "down: " + escape_name(node.at("error").get<std::string>());
  return node.at("has_other_configuration") ? "up, but its configuration lists other nodes than the leader's" : "up";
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
}

const CommandRegistration kRegistration("nodes", [](CLI::App& command) {
  command.description("Probe every relay and site, and list their health");
  const auto options = std::make_shared<ClientOptions>();
  add_client_options(command, *options);
  command.callback([options] { list_nodes(*options); });
});

}  // namespace
}  // namespace coreset
