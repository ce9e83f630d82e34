#pragma once

#include <openssl/ssl.h>

#include <cstddef>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "rpc/socket.h"
#include "rpc/tls_context.h"

namespace coreset {

// TLS over a Socket, which counts its bytes and enforces its timeouts. Every failure throws kUnavailable, as does any
// use after the peer's certificate has been revoked. Not thread-safe.
class TlsStream {
 public:
  // The largest plaintext of one record.
  static constexpr std::size_t kRecordSize = 16384;

  // `context` and `socket` must outlive the stream.
  TlsStream(const TlsContext& context, Socket& socket);
  TlsStream(const TlsContext&&, Socket&) = delete;
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  // Performs the client's handshake.
  void connect(const NodeIdentity& expected_server);
  // Performs the server's handshake. If `allowed_clients` is null, clients need no certificate.
  void accept(const std::set<NodeIdentity>* allowed_clients);

  // Empty if the peer has presented no certificate.
  [[nodiscard]] NodeIdentity get_peer() const;

  // Returns at least one byte, or zero at the end of the stream.
  std::size_t read(std::span<char> output);
  // `has_more` is as in Socket::send.
  void write(std::string_view bytes, bool has_more);

 private:
  static const BIO_METHOD* get_socket_method();
  static int verify_peer(int is_chain_valid, X509_STORE_CTX* store);

  static void require_peer_certificate(SSL* session);

  void check_peer_after_reload();
  void perform_handshake(const std::set<NodeIdentity>* allowed_peers);
  [[nodiscard]] std::string take_failure();

  const TlsContext& context_;
  // Those under which the peer was last verified.
  std::shared_ptr<const TlsCredentials> credentials_;
  Socket& socket_;
  OpenSslPointer<SSL, SSL_free> session_;
  // Set during the handshake only; null allows any node.
  const std::set<NodeIdentity>* allowed_peers_ = nullptr;
  bool has_more_ = false;
  bool is_at_end_ = false;
  // Set by callbacks, since an exception must not unwind through OpenSSL.
  std::string failure_;
};

}  // namespace coreset
