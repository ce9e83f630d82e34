#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <vector>

#include "rpc/api_token.h"
#include "rpc/cluster_config.h"

namespace coreset {

struct IssueOptions {
  // Replaces every node's key and certificate. The old ones stay valid until finish_rotation.
  bool renew_certificates = false;
  // Replaces both tokens.
  bool renew_token = false;
  // Adds a CA, which issues all later certificates. The old ones stay trusted until finish_rotation.
  bool renew_authority = false;
  // Revokes what the renewals have replaced.
  bool finish_rotation = false;
  // Revokes every certificate of these nodes, and issues a new one to those that are still configured.
  std::vector<std::string> revoked_nodes;
};

struct IssueReport {
  bool is_authority_created = false;
  bool is_token_created = false;
  std::size_t issued_certificate_count = 0;
  std::size_t kept_certificate_count = 0;
};

// Creates what `config.credentials_directory` lacks: the CA, the tokens, and a certificate for each node that has
// no valid one for its role, name and address. Keys and the tokens have mode 0600.
IssueReport issue_credentials(const ClusterConfig& config, const IssueOptions& options = {});

[[nodiscard]] std::filesystem::path get_authority_certificate_path(const ClusterConfig& config);
[[nodiscard]] std::filesystem::path get_api_token_path(const ClusterConfig& config);
// The token that permits only reading, and no rows.
[[nodiscard]] std::filesystem::path get_read_token_path(const ClusterConfig& config);
// The file holds the node's private key and its certificate.
[[nodiscard]] std::filesystem::path get_node_credentials_path(const ClusterConfig& config, const NodeConfig& node);

// Throws as load_token does.
[[nodiscard]] inline std::string load_api_token(const ClusterConfig& config) {
  return load_token(get_api_token_path(config));
}

// Throws kNotFound, with the remedy, if the file is missing.
[[nodiscard]] std::string read_credentials_file(const std::filesystem::path& path);

}  // namespace coreset
