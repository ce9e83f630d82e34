#include "rpc/tls_stream.h"

#include <openssl/err.h>

#include "base/error.h"

namespace coreset {
namespace {

// A node that calls a coordinator sends this server name, and only then is asked for its certificate. Asking every
// client would make browsers prompt for one.
constexpr std::string_view kNodeServerName = "node.invalid";

}  // namespace

TlsStream::TlsStream(const TlsContext& context, Socket& socket)
    : context_(context),
      credentials_(context.get_credentials()),
      socket_(socket),
      session_(SSL_new(credentials_->context.get())) {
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
  const X509& certificate = *X509_STORE_CTX_get_current_cert(store);
  const NodeIdentity peer = get_identity(certificate);
  if (stream.credentials_->trust_store.is_revoked(certificate)) {
    stream.failure_ = fmt::format("the certificate of {} {:?} was revoked", peer.role, peer.name);
    X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REVOKED);
    return 0;
  }
  if (stream.allowed_peers_ == nullptr || stream.allowed_peers_->contains(peer)) return 1;
  stream.failure_ =
      fmt::format("the peer's certificate identifies {} {:?}, which the cluster configuration {}", peer.role, peer.name,
                  SSL_is_server(session) == 1 ? "does not allow to call this node" : "does not expect there");
  X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REJECTED);
  return 0;
}

void TlsStream::require_peer_certificate(SSL* session) {
  SSL_set_verify(session, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, &verify_peer);
}

NodeIdentity TlsStream::get_peer() const {
  const X509* certificate = SSL_get0_peer_certificate(session_.get());
  return certificate != nullptr ? get_identity(*certificate) : NodeIdentity();
}

void TlsStream::check_peer_after_reload() {
  std::shared_ptr<const TlsCredentials> credentials = context_.get_credentials();
  X509* certificate = SSL_get0_peer_certificate(session_.get());
  if (credentials == credentials_ || certificate == nullptr) return;
  if (const auto defect = credentials->trust_store.find_defect(*certificate)) {
    throw Error(ErrorCode::kUnavailable, "the peer's certificate is no longer valid: {}", *defect);
  }
  credentials_ = std::move(credentials);
}

void TlsStream::connect(const NodeIdentity& expected_server) {
  const std::set<NodeIdentity> allowed_servers{expected_server};
  SSL_set_connect_state(session_.get());
  if (credentials_->certificate && expected_server.role == get_role_name(NodeRole::kCoordinator)) {
    std::string name(kNodeServerName);
    SSL_ctrl(session_.get(), SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name, name.data());
  }
  perform_handshake(&allowed_servers);
}

void TlsStream::accept(const std::set<NodeIdentity>* allowed_clients) {
  SSL_set_accept_state(session_.get());
  const auto request_node_certificate = [](SSL* session, void* /*argument*/) {
    const char* name = SSL_get_servername(session, TLSEXT_NAMETYPE_host_name);
    if (name != nullptr && name == kNodeServerName) require_peer_certificate(session);
    return 1;
  };
  SSL_set_cert_cb(session_.get(), request_node_certificate, nullptr);
  perform_handshake(allowed_clients);
}

void TlsStream::perform_handshake(const std::set<NodeIdentity>* allowed_peers) {
  if (allowed_peers != nullptr) require_peer_certificate(session_.get());
  ERR_clear_error();
  allowed_peers_ = allowed_peers;
  const int result = SSL_do_handshake(session_.get());
  allowed_peers_ = nullptr;
  if (result != 1) throw Error(ErrorCode::kUnavailable, "TLS handshake failed: {}", take_failure());
}

std::size_t TlsStream::read(std::span<char> output) {
  std::size_t size = 0;
  if (SSL_read_ex(session_.get(), output.data(), output.size(), &size) == 1) {
    check_peer_after_reload();
    return size;
  }
  // HTTP framing detects truncation, so a peer may close without close_notify.
  if (!is_at_end_ && SSL_get_error(session_.get(), 0) != SSL_ERROR_ZERO_RETURN) {
    throw Error(ErrorCode::kUnavailable, "{}", take_failure());
  }
  ERR_clear_error();
  return 0;
}

void TlsStream::write(std::string_view bytes, bool has_more) {
  check_peer_after_reload();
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
      reason == SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED || reason == SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED ||
      reason == SSL_R_TLSV13_ALERT_CERTIFICATE_REQUIRED) {
    return fmt::format("the peer refused this node's certificate ({})", library_error);
  }
  return library_error;
}

}  // namespace coreset
