#include <fmt/format.h>

#include <memory>

#include "cli/coreset/commands.h"
#include "rpc/credentials.h"

namespace coreset {
namespace {

struct InitOptions {
  std::filesystem::path config_path;
  IssueOptions issue;
};

void run_init(const InitOptions& options) {
  const ClusterConfig config = load_cluster_config(options.config_path);
  const IssueReport report = issue_credentials(config, options.issue);
  const auto describe_outcome = [](bool is_created) { return is_created ? "created" : "kept"; };
  fmt::print("CA: {} {}\n", describe_outcome(report.is_authority_created),
             get_authority_certificate_path(config).string());
  fmt::print("API token: {} {}\n", describe_outcome(report.is_token_created), get_api_token_path(config).string());
  fmt::print("Node certificates: issued {}, kept {}\n", report.issued_certificate_count, report.kept_certificate_count);
  if (options.issue.renew_authority || options.issue.finish_rotation || !options.issue.revoked_nodes.empty()) {
    fmt::print("ca.crt has changed: copy it to every node and client\n");
  }
}

const CommandRegistration kRegistration("init", [](CLI::App& command) {
  const auto options = std::make_shared<InitOptions>();
  command.description("Validate a cluster's configuration and create its missing certificates and API token");
  command.add_option("--config", options->config_path, "The cluster's TOML file")
      ->envname("CORESET_CONFIG")
      ->required();
  command.add_flag("--renew-certificates", options->issue.renew_certificates,
                   "Replace every node's key and certificate");
  command.add_flag("--renew-token", options->issue.renew_token, "Replace the API token and the read-only token");
  CLI::Option* renew_authority =
      command.add_flag("--renew-ca", options->issue.renew_authority, "Add a CA that issues all later certificates");
  command
      .add_flag("--finish-rotation", options->issue.finish_rotation,
                "Revoke the certificates and CAs that renewals have replaced")
      ->excludes(renew_authority);
  command.add_option("--revoke", options->issue.revoked_nodes,
                     "Revoke this node's certificates and issue it a new one; may be repeated");
  command.callback([options] { run_init(*options); });
});

}  // namespace
}  // namespace coreset
