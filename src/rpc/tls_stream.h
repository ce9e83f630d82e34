#pragma once

#include <openssl/ssl.h>

#include <cstddef>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "rpc/certificate.h"
#include "rpc/cluster_config.h"
#include "rpc/socket.h"

namespace coreset {

// TLS 1.3 settings that trust only the cluster's CA. No session tickets are sent, so an idle connection carries no
// bytes. Thread-safe.
class TlsContext {
 public:
  // Presents the certificate of `node`, or none if it is null. Throws kNotFound if a credentials file is missing, and
  // kInvalidArgument if it is invalid for the node or readable by other users.
  TlsContext(const ClusterConfig& config, const NodeConfig* node);

 private:
  friend class TlsStream;
  OpenSslPointer<SSL_CTX, SSL_CTX_free> context_;
};

// TLS over a Socket, which counts its bytes and enforces its timeouts. Every failure throws kUnavailable.
// Not thread-safe.
class TlsStream {
 public:
  // The largest plaintext of one record.
  static constexpr std::size_t kRecordSize = 16384;

  // `socket` must outlive the stream.
  TlsStream(const TlsContext& context, Socket& socket);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  // Performs the client's handshake.
  void connect(const NodeIdentity& expected_server);
  // Performs the server's handshake. If `allowed_clients` is null, clients need no certificate.
  void accept(const std::set<NodeIdentity>* allowed_clients);

  // Returns at least one byte, or zero at the end of the stream.
  std::size_t read(std::span<char> output);
  // `has_more` is as in Socket::send.
  void write(std::string_view bytes, bool has_more);

 private:
  static const BIO_METHOD* get_socket_method();
  static int verify_peer(int is_chain_valid, X509_STORE_CTX* store);

  void perform_handshake(const std::set<NodeIdentity>* allowed_peers);
  [[nodiscard]] std::string take_failure();

  Socket& socket_;
  OpenSslPointer<SSL, SSL_free> session_;
  // Set during the handshake only.
  const std::set<NodeIdentity>* allowed_peers_ = nullptr;
  bool has_more_ = false;
  bool is_at_end_ = false;
  // Set by callbacks, since an exception must not unwind through OpenSSL.
  std::string failure_;
};

}  // namespace coreset
