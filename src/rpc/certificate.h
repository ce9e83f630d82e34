#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <chrono>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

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
using UnixTime = std::chrono::sys_seconds;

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

[[nodiscard]] UnixTime get_start_time(const X509& certificate);
[[nodiscard]] UnixTime get_expiry_time(const X509& certificate);
// The start of validity of a certificate that is issued now. It tolerates hosts whose clocks are behind.
[[nodiscard]] UnixTime get_default_start_time();

// Returns the names and IP addresses under which HTTPS clients reach a coordinator; other nodes have none.
[[nodiscard]] std::vector<std::string> list_host_names(const NodeConfig& node);
[[nodiscard]] bool covers_host(X509& certificate, const std::string& host);

// Both return null unless `pem` holds such an object.
[[nodiscard]] Certificate parse_certificate(std::string_view pem);
[[nodiscard]] PrivateKey parse_private_key(std::string_view pem);

[[nodiscard]] std::string format_pem(const X509& certificate);
[[nodiscard]] std::string format_pem(const EVP_PKEY& key);

[[nodiscard]] PrivateKey generate_private_key();
// The CA is constrained to the hosts of `coordinators`, so a browser that trusts it trusts it for nothing else.
[[nodiscard]] Certificate create_authority_certificate(EVP_PKEY& key, const std::vector<NodeConfig>& coordinators);
// A coordinator's certificate also names its hosts, so that any HTTPS client can verify it.
[[nodiscard]] Certificate create_node_certificate(const NodeConfig& node, EVP_PKEY& key, X509& authority,
                                                  EVP_PKEY& authority_key, UnixTime start_time);

}  // namespace coreset
