#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "rpc/certificate.h"

namespace coreset {

// The contents of ca.crt: PEM certificates of CAs, and lines "revoked-before UNIX_SECONDS NODE", which other TLS
// clients ignore. Revoking by the start of validity covers every earlier certificate without a record of their serial
// numbers.
struct TrustStore {
  // The key of `revocation_times` that applies to every node.
  static constexpr const char* kAllNodes = "*";

  // At least one, newest first. The first issues certificates.
  std::vector<Certificate> authorities;
  // By make_file_name of the node's name.
  std::map<std::string, UnixTime> revocation_times;

  // Throws kNotFound if the file is missing, and kInvalidArgument if it is malformed.
  [[nodiscard]] static TrustStore load_file(const std::filesystem::path& path);
  [[nodiscard]] std::string format_file() const;

  [[nodiscard]] OpenSslPointer<X509_STORE, X509_STORE_free> create_openssl_store() const;
  [[nodiscard]] bool is_revoked(const X509& certificate) const;
  // Returns why `certificate` is not valid now, or nothing if it is.
  [[nodiscard]] std::optional<std::string> find_defect(X509& certificate) const;
  // Also checks that `certificate` and `key` identify `node`. Either may be null.
  [[nodiscard]] std::optional<std::string> find_defect(const NodeConfig& node, X509* certificate,
                                                       const EVP_PKEY* key) const;
};

}  // namespace coreset
