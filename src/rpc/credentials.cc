#include "rpc/credentials.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <openssl/rand.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/parallel.h"
#include "rpc/node_name.h"
#include "rpc/small_file.h"
#include "rpc/trust_store.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

fs::path get_authority_key_path(const ClusterConfig& config) { return config.credentials_directory / "ca.key"; }

PrivateKey load_authority_key(const ClusterConfig& config) {
  const fs::path path = get_authority_key_path(config);
  check_argument(fs::exists(path),
                 "cannot issue certificates: {} is missing; run `coreset init` on the host that has it", path.string());
  PrivateKey key = parse_private_key(read_small_file(path));
  check_argument(key != nullptr, "cannot issue certificates: {} does not hold a PEM private key", path.string());
  return key;
}

void store_trust_store(const ClusterConfig& config, const TrustStore& store) {
  replace_small_file(get_authority_certificate_path(config), store.format_file(),
                     {.is_private = false, .is_durable = true});
}

void add_authority(const ClusterConfig& config, TrustStore& store, bool needs_new_key) {
  if (needs_new_key || !fs::exists(get_authority_key_path(config))) {
    replace_small_file(get_authority_key_path(config), format_pem(*generate_private_key()), {.is_durable = true});
  }
  store.authorities.insert(store.authorities.begin(),
                           create_authority_certificate(*load_authority_key(config), config.coordinators));
  store_trust_store(config, store);
}

// The contents of a node's file; null where it is missing or damaged.
struct NodeCredentials {
  const NodeConfig* node = nullptr;
  Certificate certificate;
  PrivateKey key;
};

std::vector<NodeCredentials> load_node_credentials(const ClusterConfig& config) {
  const std::vector<const NodeConfig*> nodes = config.list_nodes();
  std::vector<NodeCredentials> credentials(nodes.size());
  run_parallel(nodes.size(), [&](std::size_t index) {
    const fs::path path = get_node_credentials_path(config, *nodes[index]);
    const std::string pem = fs::exists(path) ? read_small_file(path) : "";
    credentials[index] = {.node = nodes[index], .certificate = parse_certificate(pem), .key = parse_private_key(pem)};
  });
  return credentials;
}

// Returns a start of validity after that of every earlier certificate, also of one issued within the same second.
UnixTime select_start_time(const TrustStore& store, const std::vector<NodeCredentials>& credentials) {
  UnixTime time = get_default_start_time();
  for (const auto& [node, revocation_time] : store.revocation_times)
    time = std::max(time, revocation_time + std::chrono::seconds(1));
  for (const NodeCredentials& entry : credentials) {
    if (entry.certificate) time = std::max(time, get_start_time(*entry.certificate) + std::chrono::seconds(1));
  }
  return time;
}

void revoke_nodes(const ClusterConfig& config, TrustStore& store, const std::vector<std::string>& names,
                  UnixTime time) {
  for (const std::string& name : names) {
    check_argument(std::ranges::contains(config.list_nodes(), name, &NodeConfig::name) ||
                       fs::exists(get_node_credentials_path(config, {.name = name})),
                   "cannot revoke node={:?}: it has neither an entry in the configuration nor a file in {}", name,
                   (config.credentials_directory / "nodes").string());
    store.revocation_times[make_file_name(name)] = time;
  }
  store_trust_store(config, store);
}

void issue_certificates(const ClusterConfig& config, const TrustStore& store,
                        const std::vector<NodeCredentials*>& entries, UnixTime start_time) {
  const PrivateKey authority_key = load_authority_key(config);
  X509& authority = *store.authorities.front();
  check_argument(X509_check_private_key(&authority, authority_key.get()) == 1,
                 "cannot issue certificates: {} is not the key of the first CA in {}",
                 get_authority_key_path(config).string(), get_authority_certificate_path(config).string());
  run_parallel(entries.size(), [&](std::size_t index) {
    auto& [node, certificate, key] = *entries[index];
    key = generate_private_key();
    certificate = create_node_certificate(*node, *key, authority, *authority_key, start_time);
    const std::optional<std::string> defect = store.find_defect(*certificate);
    check_argument(
        !defect,
        "cannot issue a certificate to node={:?}: {}; run `coreset init --renew-ca`, and copy ca.crt to every host",
        node->name, defect.value_or(""));
    // Not synced: the next run replaces a file that a power loss has damaged.
    replace_small_file(get_node_credentials_path(config, *node), format_pem(*certificate) + format_pem(*key));
  });
}

void finish_rotation(const ClusterConfig& config, TrustStore& store, const std::vector<NodeCredentials>& credentials) {
  store.authorities.resize(1);
  UnixTime oldest_time = UnixTime::max();
  for (const NodeCredentials& entry : credentials) {
    check_argument(!store.find_defect(*entry.certificate),
                   "cannot finish the rotation: node={:?} has a certificate of the old CA; run `coreset init "
                   "--renew-certificates`, and copy each node's file to its host",
                   entry.node->name);
    oldest_time = std::min(oldest_time, get_start_time(*entry.certificate));
  }
  std::erase_if(store.revocation_times, [&](const auto& entry) { return entry.second <= oldest_time; });
  store.revocation_times[TrustStore::kAllNodes] = oldest_time;
  store_trust_store(config, store);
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
  const bool has_authority = fs::exists(authority_path);
  TrustStore store = has_authority ? TrustStore::load_file(authority_path) : TrustStore();
  // Only the administrator's copy of ca.crt may change.
  if (has_authority && (options.finish_rotation || !options.revoked_nodes.empty())) load_authority_key(config);
  IssueReport report{.is_authority_created = options.renew_authority || !has_authority};
  if (report.is_authority_created) add_authority(config, store, options.renew_authority);

  std::vector<NodeCredentials> credentials = load_node_credentials(config);
  const UnixTime start_time = select_start_time(store, credentials);
  if (!options.revoked_nodes.empty()) revoke_nodes(config, store, options.revoked_nodes, start_time);
  std::vector<NodeCredentials*> outdated(credentials.size());
  run_parallel(credentials.size(), [&](std::size_t index) {
    const auto& [node, certificate, key] = credentials[index];
    if (options.renew_certificates || store.find_defect(*node, certificate.get(), key.get()))
      outdated[index] = &credentials[index];
  });
  report.kept_certificate_count = std::erase(outdated, nullptr);
  report.issued_certificate_count = outdated.size();
  if (!outdated.empty()) issue_certificates(config, store, outdated, start_time);
  if (options.finish_rotation) finish_rotation(config, store, credentials);

  report.is_token_created = options.renew_token || !fs::exists(get_api_token_path(config));
  for (const fs::path& path : {get_api_token_path(config), get_read_token_path(config)}) {
    if (options.renew_token || !fs::exists(path)) replace_small_file(path, generate_token(), {.is_durable = true});
  }
  return report;
}

fs::path get_authority_certificate_path(const ClusterConfig& config) { return config.credentials_directory / "ca.crt"; }

fs::path get_api_token_path(const ClusterConfig& config) { return config.credentials_directory / "api_token"; }

fs::path get_read_token_path(const ClusterConfig& config) { return config.credentials_directory / "read_token"; }

fs::path get_node_credentials_path(const ClusterConfig& config, const NodeConfig& node) {
  return config.credentials_directory / "nodes" / (make_file_name(node.name) + ".pem");
}

std::string read_credentials_file(const fs::path& path) {
  if (!fs::exists(path)) {
    throw Error(ErrorCode::kNotFound, "{} is missing; run `coreset init`, or copy the file from where that ran",
                path.string());
  }
  return read_small_file(path);
}

}  // namespace coreset
