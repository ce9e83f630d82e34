#include "rpc/credentials.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>
#include <sys/file.h>

#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <vector>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/parallel.h"
#include "rpc/certificate.h"
#include "rpc/node_name.h"
#include "rpc/small_file.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMinTokenSize = 16;

fs::path get_authority_key_path(const ClusterConfig& config) { return config.credentials_directory / "ca.key"; }

PrivateKey load_authority_key(const ClusterConfig& config) {
  const fs::path path = get_authority_key_path(config);
  check_argument(fs::exists(path),
                 "cannot issue certificates: {} is missing; run `coreset init` on the host that has it", path.string());
  PrivateKey key = parse_private_key(read_small_file(path));
  check_argument(key != nullptr, "cannot issue certificates: {} does not hold a PEM private key", path.string());
  return key;
}

void create_authority(const ClusterConfig& config) {
  if (!fs::exists(get_authority_key_path(config))) {
    replace_small_file(get_authority_key_path(config), format_pem(*generate_private_key()), {.is_durable = true});
  }
  replace_small_file(get_authority_certificate_path(config),
                     format_pem(*create_authority_certificate(*load_authority_key(config))),
                     {.is_private = false, .is_durable = true});
}

bool has_valid_credentials(const ClusterConfig& config, const NodeConfig& node, X509& authority) {
  const fs::path path = get_node_credentials_path(config, node);
  if (!fs::exists(path)) return false;
  const std::string pem = read_small_file(path);
  return !find_certificate_defect(node, parse_certificate(pem).get(), parse_private_key(pem).get(), authority);
}

std::string generate_token() {
  std::array<unsigned char, 32> bytes{};
  if (RAND_priv_bytes(bytes.data(), bytes.size()) != 1) {
    throw Error(ErrorCode::kInternal, "cannot generate the API token: {}", take_openssl_error());
  }
  return fmt::format("{:02x}\n", fmt::join(bytes, ""));
}

}  // namespace

IssueReport issue_credentials(const ClusterConfig& config, const IssueOptions& options) {
  fs::create_directories(config.credentials_directory / "nodes");
  // Two concurrent runs must not create two CAs.
  const FileDescriptor lock(::open(config.credentials_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  check_system_call(::flock(lock.get(), LOCK_EX), "lock", config.credentials_directory);

  const fs::path authority_path = get_authority_certificate_path(config);
  IssueReport report{.is_authority_created = !fs::exists(authority_path),
                     .is_token_created = options.renew_token || !fs::exists(get_api_token_path(config))};
  if (report.is_authority_created) create_authority(config);
  const Certificate authority = parse_certificate(read_small_file(authority_path));
  check_argument(authority != nullptr, "cannot issue certificates: {} does not hold a PEM certificate",
                 authority_path.string());

  std::vector<const NodeConfig*> nodes = config.list_nodes();
  run_parallel(nodes.size(), [&](std::size_t index) {
    if (!options.renew_certificates && has_valid_credentials(config, *nodes[index], *authority)) nodes[index] = nullptr;
  });
  report.kept_certificate_count = std::erase(nodes, nullptr);
  report.issued_certificate_count = nodes.size();
  if (!nodes.empty()) {
    const PrivateKey authority_key = load_authority_key(config);
    check_argument(X509_check_private_key(authority.get(), authority_key.get()) == 1,
                   "cannot issue certificates: {} is not the key of {}", get_authority_key_path(config).string(),
                   authority_path.string());
    run_parallel(nodes.size(), [&](std::size_t index) {
      const PrivateKey key = generate_private_key();
      const Certificate certificate = create_node_certificate(*nodes[index], *key, *authority, *authority_key);
      // Not synced: the next run replaces a file that a power loss has damaged.
      replace_small_file(get_node_credentials_path(config, *nodes[index]), format_pem(*certificate) + format_pem(*key));
    });
  }
  if (report.is_token_created) replace_small_file(get_api_token_path(config), generate_token(), {.is_durable = true});
  return report;
}

fs::path get_authority_certificate_path(const ClusterConfig& config) { return config.credentials_directory / "ca.crt"; }

fs::path get_api_token_path(const ClusterConfig& config) { return config.credentials_directory / "api_token"; }

fs::path get_node_credentials_path(const ClusterConfig& config, const NodeConfig& node) {
  return config.credentials_directory / "nodes" / (make_file_name(node.name) + ".pem");
}

std::string load_api_token(const ClusterConfig& config) {
  const fs::path path = get_api_token_path(config);
  if (!fs::exists(path)) {
    throw Error(ErrorCode::kNotFound, "the API token {} is missing; run `coreset init`, or copy it from where that ran",
                path.string());
  }
  std::string token = read_small_file(path);
  token.erase(token.find_last_not_of(" \t\r\n") + 1);
  check_argument(token.size() >= kMinTokenSize,
                 "the API token in {} has {} characters, expected at least {}; run `coreset init --renew-token`",
                 path.string(), token.size(), kMinTokenSize);
  return token;
}

bool matches_bearer_token(std::string_view authorization, std::string_view token) {
  constexpr std::string_view kScheme = "Bearer ";
  return !token.empty() && authorization.size() == kScheme.size() + token.size() &&
         boost::algorithm::istarts_with(authorization, kScheme) &&
         CRYPTO_memcmp(authorization.data() + kScheme.size(), token.data(), token.size()) == 0;
}

}  // namespace coreset
