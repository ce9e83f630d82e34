#include "rpc/tls_stream.h"

#include <openssl/err.h>

#include "base/error.h"
#include "rpc/credentials.h"
#include "rpc/small_file.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

// Reading several records per system call.
constexpr std::size_t kReadBufferSize = 5 * TlsStream::kRecordSize;

std::string read_credentials_file(const fs::path& path) {
  if (!fs::exists(path)) {
    throw Error(ErrorCode::kNotFound, "{} is missing; run `coreset init`, or copy the file from where that ran",
                path.string());
  }
  return read_small_file(path);
}

void use_node_certificate(SSL_CTX& context, const ClusterConfig& config, const NodeConfig& node, X509& authority) {
  const fs::path path = get_node_credentials_path(config, node);
  const std::string pem = read_credentials_file(path);
  const fs::perms mode = fs::status(path).permissions();
  check_argument((mode & fs::perms::others_all) == fs::perms::none,
                 "private key file {} has mode {:04o}, which gives other users access; run `chmod 600` on it",
                 path.string(), static_cast<unsigned>(mode));
  const Certificate certificate = parse_certificate(pem);
  const PrivateKey key = parse_private_key(pem);
  if (const auto defect = find_certificate_defect(node, certificate.get(), key.get(), authority)) {
    throw Error(ErrorCode::kInvalidArgument, "{} is invalid for {} {:?}: {}; run `coreset init` to replace it",
                path.string(), get_role_name(node.role), node.name, *defect);
  }
  if (SSL_CTX_use_cert_and_key(&context, certificate.get(), key.get(), nullptr, 1) != 1) {
    throw Error(ErrorCode::kInvalidArgument, "cannot use {}: {}", path.string(), take_openssl_error());
  }
}

}  // namespace

TlsContext::TlsContext(const ClusterConfig& config, const NodeConfig* node) : context_(SSL_CTX_new(TLS_method())) {
  const fs::path authority_path = get_authority_certificate_path(config);
  const Certificate authority = parse_certificate(read_credentials_file(authority_path));
  check_argument(authority != nullptr, "{} does not hold a PEM certificate", authority_path.string());

  SSL_CTX* context = context_.get();
  // The default groups add a post-quantum key share of over 1 KB to each direction of every handshake.
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384") != 1 ||
      SSL_CTX_set1_groups_list(context, "X25519:P-256") != 1 ||
      SSL_CTX_set1_sigalgs_list(context, "ecdsa_secp256r1_sha256") != 1 || SSL_CTX_set_num_tickets(context, 0) != 1 ||
      X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get()) != 1) {
    throw Error(ErrorCode::kInternal, "cannot configure TLS: {}", take_openssl_error());
  }
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  // Every peer already has the CA's certificate.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kReadBufferSize);
  if (node != nullptr) use_node_certificate(*context, config, *node, *authority);
}

TlsStream::TlsStream(const TlsContext& context, Socket& socket)
    : socket_(socket), session_(SSL_new(context.context_.get())) {
  BIO* bio = session_ != nullptr ? BIO_new(get_socket_method()) : nullptr;
  if (bio == nullptr) throw Error(ErrorCode::kUnavailable, "cannot start TLS: {}", take_openssl_error());
  BIO_set_data(bio, this);
  SSL_set_bio(session_.get(), bio, bio);
  SSL_set_app_data(session_.get(), this);
}

const BIO_METHOD* TlsStream::get_socket_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "coreset socket");
    BIO_meth_set_read(method, [](BIO* bio, char* data, int size) {
      auto& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
      try {
        const std::size_t received_size = stream.socket_.receive({data, static_cast<std::size_t>(size)});
        stream.is_at_end_ = received_size == 0;
        return static_cast<int>(received_size);
      } catch (const std::exception& error) {
        stream.failure_ = error.what();
        return -1;
      }
    });
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      auto& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
      try {
        stream.socket_.send({data, static_cast<std::size_t>(size)}, stream.has_more_);
        return size;
      } catch (const std::exception& error) {
        if (stream.failure_.empty()) stream.failure_ = error.what();
        return -1;
      }
    });
    BIO_meth_set_ctrl(method, [](BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
      return command == BIO_CTRL_FLUSH ? 1L : 0L;
    });
    return method;
  }();
  return kMethod;
}

int TlsStream::verify_peer(int is_chain_valid, X509_STORE_CTX* store) {
  const auto* session = static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  auto& stream = *static_cast<TlsStream*>(SSL_get_app_data(session));
  if (is_chain_valid == 0) {
    stream.failure_ = fmt::format("the peer's certificate is not valid under this cluster's CA: {}",
                                  X509_verify_cert_error_string(X509_STORE_CTX_get_error(store)));
    return 0;
  }
  if (X509_STORE_CTX_get_error_depth(store) > 0) return 1;
  const NodeIdentity peer = get_identity(*X509_STORE_CTX_get_current_cert(store));
  if (stream.allowed_peers_ != nullptr && stream.allowed_peers_->contains(peer)) return 1;
  stream.failure_ =
      fmt::format("the peer's certificate identifies {} {:?}, which the cluster configuration {}", peer.role, peer.name,
                  SSL_is_server(session) == 1 ? "does not allow to call this node" : "does not expect there");
  X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REJECTED);
  return 0;
}

void TlsStream::connect(const NodeIdentity& expected_server) {
  const std::set<NodeIdentity> allowed_servers{expected_server};
  SSL_set_connect_state(session_.get());
  perform_handshake(&allowed_servers);
}

void TlsStream::accept(const std::set<NodeIdentity>* allowed_clients) {
  SSL_set_accept_state(session_.get());
  perform_handshake(allowed_clients);
}

void TlsStream::perform_handshake(const std::set<NodeIdentity>* allowed_peers) {
  if (allowed_peers != nullptr) {
    SSL_set_verify(session_.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, &verify_peer);
  }
  ERR_clear_error();
  allowed_peers_ = allowed_peers;
  const int result = SSL_do_handshake(session_.get());
  allowed_peers_ = nullptr;
  if (result != 1) throw Error(ErrorCode::kUnavailable, "TLS handshake failed: {}", take_failure());
}

std::size_t TlsStream::read(std::span<char> output) {
  std::size_t size = 0;
  if (SSL_read_ex(session_.get(), output.data(), output.size(), &size) == 1) return size;
  // HTTP framing detects truncation, so a peer may close without close_notify.
  if (!is_at_end_ && SSL_get_error(session_.get(), 0) != SSL_ERROR_ZERO_RETURN) {
    throw Error(ErrorCode::kUnavailable, "{}", take_failure());
  }
  ERR_clear_error();
  return 0;
}

void TlsStream::write(std::string_view bytes, bool has_more) {
  while (!bytes.empty()) {
    const std::string_view record = bytes.substr(0, kRecordSize);
    bytes.remove_prefix(record.size());
    has_more_ = has_more || !bytes.empty();
    if (SSL_write(session_.get(), record.data(), static_cast<int>(record.size())) <= 0) {
      throw Error(ErrorCode::kUnavailable, "{}", take_failure());
    }
  }
}

std::string TlsStream::take_failure() {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  std::string library_error = take_openssl_error();
  if (!failure_.empty()) return std::exchange(failure_, "");
  if (is_at_end_) return "the peer closed the connection";
  if (reason == SSL_R_SSLV3_ALERT_BAD_CERTIFICATE || reason == SSL_R_TLSV1_ALERT_UNKNOWN_CA ||
      reason == SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED || reason == SSL_R_TLSV13_ALERT_CERTIFICATE_REQUIRED) {
    return fmt::format("the peer refused this node's certificate ({})", library_error);
  }
  return library_error;
}

}  // namespace coreset
