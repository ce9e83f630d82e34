#pragma once

#include <openssl/ssl.h>

#include <memory>

#include "base/guarded.h"
#include "rpc/trust_store.h"

namespace coreset {

// The credentials files at one time, and TLS 1.3 settings that trust only their CAs. No session tickets are sent, so an
// idle connection carries no bytes.
struct TlsCredentials {
  TrustStore trust_store;
  // Null for a client that is no node.
  Certificate certificate;
  OpenSslPointer<SSL_CTX, SSL_CTX_free> context;

  // Of `certificate`, or of the newest CA if that is earlier.
  [[nodiscard]] UnixTime get_expiry_time() const;
};

// A process's credentials, which follow their files. Thread-safe.
class TlsContext {
 public:
  // Presents the certificate of `node`, or none if it is null. Throws kNotFound if a credentials file is missing, and
  // kInvalidArgument if it is invalid for the node or readable by other users.
  TlsContext(const ClusterConfig& config, const NodeConfig* node);

  // Reflects a change of the files within a second. While they are invalid, returns the last valid credentials.
  [[nodiscard]] std::shared_ptr<const TlsCredentials> get_credentials() const;

 private:
  [[nodiscard]] std::string describe_file_versions() const;
  [[nodiscard]] std::shared_ptr<const TlsCredentials> load_credentials() const;

  struct State {
    std::shared_ptr<const TlsCredentials> credentials;
    std::string file_versions;
    std::chrono::steady_clock::time_point next_check_time;
  };

  std::optional<NodeConfig> node_;
  std::filesystem::path authority_path_;
  std::filesystem::path node_path_;
  mutable Guarded<State> state_;
};

}  // namespace coreset
