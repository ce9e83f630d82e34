#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>

#include "rpc/cluster_config.h"

namespace coreset {

struct IssueOptions {
  // Replaces every node's key and certificate. The CA and the API token stay.
  bool renew_certificates = false;
  bool renew_token = false;
};

struct IssueReport {
  bool is_authority_created = false;
  bool is_token_created = false;
  std::size_t issued_certificate_count = 0;
  std::size_t kept_certificate_count = 0;
};

// Creates what `config.credentials_directory` lacks: the CA, the API token, and a certificate for each node that has
// no valid one for its role, name and address. Keys and the token have mode 0600.
IssueReport issue_credentials(const ClusterConfig& config, const IssueOptions& options = {});

[[nodiscard]] std::filesystem::path get_authority_certificate_path(const ClusterConfig& config);
[[nodiscard]] std::filesystem::path get_api_token_path(const ClusterConfig& config);
// The file holds the node's private key and its certificate.
[[nodiscard]] std::filesystem::path get_node_credentials_path(const ClusterConfig& config, const NodeConfig& node);

// Throws kNotFound if the token has not been issued.
[[nodiscard]] std::string load_api_token(const ClusterConfig& config);

// Returns whether `authorization`, the value of an Authorization header, is "Bearer " followed by `token`. The time
// taken does not depend on where they differ.
[[nodiscard]] bool matches_bearer_token(std::string_view authorization, std::string_view token);

}  // namespace coreset
