#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "rpc/cluster_config.h"

namespace coreset {

template <auto free_object>
struct OpenSslDeleter {
  void operator()(auto* object) const { free_object(object); }
};

template <typename T, auto free_object>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<free_object>>;

using Certificate = OpenSslPointer<X509, X509_free>;
using PrivateKey = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

// Returns the reason of this thread's oldest OpenSSL error, and clears the others.
[[nodiscard]] std::string take_openssl_error();

// What a node's certificate states: the subject's organizationalUnitName and name attributes.
struct NodeIdentity {
  std::string role;
  std::string name;

  auto operator<=>(const NodeIdentity&) const = default;
};

[[nodiscard]] NodeIdentity get_identity(const NodeConfig& node);
// A missing attribute is empty.
[[nodiscard]] NodeIdentity get_identity(const X509& certificate);

// Both return null unless `pem` holds such an object.
[[nodiscard]] Certificate parse_certificate(std::string_view pem);
[[nodiscard]] PrivateKey parse_private_key(std::string_view pem);

[[nodiscard]] std::string format_pem(const X509& certificate);
[[nodiscard]] std::string format_pem(const EVP_PKEY& key);

[[nodiscard]] PrivateKey generate_private_key();
[[nodiscard]] Certificate create_authority_certificate(EVP_PKEY& key);
// A coordinator's certificate also names its host, so that any HTTPS client can verify it.
[[nodiscard]] Certificate create_node_certificate(const NodeConfig& node, EVP_PKEY& key, X509& authority,
                                                  EVP_PKEY& authority_key);

// Returns why `certificate` and `key` do not identify `node` under `authority`, or nothing if they do. Either may be
// null.
[[nodiscard]] std::optional<std::string> find_certificate_defect(const NodeConfig& node, X509* certificate,
                                                                 const EVP_PKEY* key, X509& authority);

}  // namespace coreset
