#include "rpc/trust_store.h"

#include <algorithm>
#include <sstream>

#include "base/error.h"
#include "rpc/credentials.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

constexpr std::string_view kCertificateHeader = "-----BEGIN CERTIFICATE-----";
constexpr std::string_view kRevocationKeyword = "revoked-before";

}  // namespace

TrustStore TrustStore::load_file(const std::filesystem::path& path) {
  const std::string text = read_credentials_file(path);
  TrustStore store;
  for (auto offset = text.find(kCertificateHeader); offset != std::string::npos;
       offset = text.find(kCertificateHeader, offset + 1)) {
    store.authorities.push_back(parse_certificate(std::string_view(text).substr(offset)));
  }
  check_argument(!store.authorities.empty() && std::ranges::all_of(store.authorities, &Certificate::get),
                 "{} does not hold a PEM certificate, or holds a damaged one", path.string());
  std::istringstream words(text);
  for (std::string word; words >> word;) {
    if (word != kRevocationKeyword) continue;
    std::int64_t seconds = 0;
    std::string node;
    check_argument(!(words >> seconds >> node).fail(), "{} has a malformed line, expected `{} UNIX_SECONDS NODE`",
                   path.string(), kRevocationKeyword);
    store.revocation_times[node] = std::max(store.revocation_times[node], UnixTime(std::chrono::seconds(seconds)));
  }
  return store;
}

std::string TrustStore::format_file() const {
  // The revocations come first, so that a partly copied file never trusts more than the whole one.
  std::string text;
  for (const auto& [node, time] : revocation_times) {
    text += fmt::format("{} {} {}\n", kRevocationKeyword, time.time_since_epoch().count(), node);
  }
  for (const Certificate& authority : authorities) text += format_pem(*authority);
  return text;
}

OpenSslPointer<X509_STORE, X509_STORE_free> TrustStore::create_openssl_store() const {
  OpenSslPointer<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  for (const Certificate& authority : authorities) {
    if (store == nullptr || X509_STORE_add_cert(store.get(), authority.get()) != 1) {
      throw Error(ErrorCode::kInternal, "cannot create a certificate store: {}", take_openssl_error());
    }
  }
  return store;
}

bool TrustStore::is_revoked(const X509& certificate) const {
  const auto is_revoked_by = [&](const std::string& node) {
    return revocation_times.contains(node) && get_start_time(certificate) < revocation_times.at(node);
  };
  return is_revoked_by(kAllNodes) || is_revoked_by(make_file_name(get_identity(certificate).name));
}

std::optional<std::string> TrustStore::find_defect(X509& certificate) const {
  if (is_revoked(certificate)) return "it was revoked";
  const auto store = create_openssl_store();
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  if (X509_STORE_CTX_init(context.get(), store.get(), &certificate, nullptr) == 1 &&
      X509_verify_cert(context.get()) == 1) {
    return std::nullopt;
  }
  std::ignore = take_openssl_error();
  switch (const int error = X509_STORE_CTX_get_error(context.get())) {
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY:
      return "another CA issued it";
    case X509_V_ERR_CERT_HAS_EXPIRED:
      return "it has expired";
    case X509_V_ERR_PERMITTED_VIOLATION:
      return "the CA is constrained to other host names";
    default:
      return X509_verify_cert_error_string(error);
  }
}

std::optional<std::string> TrustStore::find_defect(const NodeConfig& node, X509* certificate,
                                                   const EVP_PKEY* key) const {
  if (certificate == nullptr || key == nullptr) return "it does not hold a PEM certificate and private key";
  if (X509_check_private_key(certificate, key) != 1) return "its private key does not match its certificate";
  if (auto defect = find_defect(*certificate)) return defect;
  if (const NodeIdentity identity = get_identity(*certificate); identity != get_identity(node)) {
    return fmt::format("it identifies {} {:?}", identity.role, identity.name);
  }
  for (const std::string& host : list_host_names(node)) {
    if (!covers_host(*certificate, host)) return fmt::format("it does not cover host {}", host);
  }
  return std::nullopt;
}

}  // namespace coreset
