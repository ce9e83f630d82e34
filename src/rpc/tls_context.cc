#include "rpc/tls_context.h"

#include <openssl/err.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/error.h"
#include "rpc/credentials.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

// Reading several records per system call.
constexpr std::size_t kReadBufferSize = 5UZ * SSL3_RT_MAX_PLAIN_LENGTH;
constexpr std::chrono::milliseconds kFileCheckInterval{250};

void use_node_certificate(TlsCredentials& credentials, const NodeConfig& node, const fs::path& path) {
  const std::string pem = read_credentials_file(path);
  const fs::perms mode = fs::status(path).permissions();
  check_argument((mode & fs::perms::others_all) == fs::perms::none,
                 "private key file {} has mode {:04o}, which gives other users access; run `chmod 600` on it",
                 path.string(), static_cast<unsigned>(mode));
  const Certificate& certificate = credentials.certificate = parse_certificate(pem);
  const PrivateKey key = parse_private_key(pem);
  if (const auto defect = credentials.trust_store.find_defect(node, certificate.get(), key.get())) {
    throw Error(ErrorCode::kInvalidArgument, "{} is invalid for {} {:?}: {}; run `coreset init` to replace it",
                path.string(), get_role_name(node.role), node.name, *defect);
  }
  if (SSL_CTX_use_cert_and_key(credentials.context.get(), certificate.get(), key.get(), nullptr, 1) != 1) {
    throw Error(ErrorCode::kInvalidArgument, "cannot use {}: {}", path.string(), take_openssl_error());
  }
}

}  // namespace

UnixTime TlsCredentials::get_expiry_time() const {
  return std::min(coreset::get_expiry_time(*certificate), coreset::get_expiry_time(*trust_store.authorities.front()));
}

TlsContext::TlsContext(const ClusterConfig& config, const NodeConfig* node)
    : authority_path_(get_authority_certificate_path(config)) {
  if (node != nullptr) {
    node_ = *node;
    node_path_ = get_node_credentials_path(config, *node);
  }
  const auto state = state_.lock();
  state->file_versions = describe_file_versions();
  state->credentials = load_credentials();
}

std::string TlsContext::describe_file_versions() const {
  std::string versions;
  for (const fs::path& path : {authority_path_, node_path_}) {
    struct stat status{};
    stat(path.c_str(), &status);
    versions +=
        fmt::format("{} {} {}.{} ", status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  }
  return versions;
}

std::shared_ptr<const TlsCredentials> TlsContext::get_credentials() const {
  const auto now = std::chrono::steady_clock::now();
  const auto state = state_.lock();
  if (now < state->next_check_time) return state->credentials;
  state->next_check_time = now + kFileCheckInterval;
  const std::string versions = describe_file_versions();
  if (std::exchange(state->file_versions, versions) == versions) return state->credentials;
  try {
    state->credentials = load_credentials();
    spdlog::info("reloaded the TLS credentials");
  } catch (const std::exception& error) {
    spdlog::warn("keeping the previous TLS credentials: {}", error.what());
  }
  ERR_clear_error();
  return state->credentials;
}

std::shared_ptr<const TlsCredentials> TlsContext::load_credentials() const {
  const auto credentials = std::make_shared<TlsCredentials>(TrustStore::load_file(authority_path_));
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  credentials->context.reset(context);
  // The default groups add a post-quantum key share of over 1 KB to each direction of every handshake.
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384") != 1 ||
      SSL_CTX_set1_groups_list(context, "X25519:P-256") != 1 ||
      SSL_CTX_set1_sigalgs_list(context, "ecdsa_secp256r1_sha256") != 1 || SSL_CTX_set_num_tickets(context, 0) != 1) {
    throw Error(ErrorCode::kInternal, "cannot configure TLS: {}", take_openssl_error());
  }
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  // Every peer already has the CA's certificate.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kReadBufferSize);
  SSL_CTX_set_cert_store(context, credentials->trust_store.create_openssl_store().release());
  if (node_) use_node_certificate(*credentials, *node_, node_path_);
  return credentials;
}

}  // namespace coreset
