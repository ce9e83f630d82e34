#include "rpc/certificate.h"

#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/error.h"

namespace coreset {
namespace {

using Bio = OpenSslPointer<BIO, BIO_free>;

constexpr std::chrono::days kAuthorityValidity{20 * 365};
constexpr std::chrono::days kNodeValidity{(2 * 365) + 1};

void check_openssl(bool is_successful) {
  if (!is_successful) throw Error(ErrorCode::kInternal, "cannot create a certificate: {}", take_openssl_error());
}

Bio open_memory(std::string_view bytes) { return Bio(BIO_new_mem_buf(bytes.data(), static_cast<int>(bytes.size()))); }

std::string copy_contents(BIO& memory) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(&memory, &data);
  return {data, static_cast<std::size_t>(size)};
}

std::string get_attribute(const X509& certificate, int attribute) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, attribute, -1);
  if (index < 0) return "";
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<std::size_t>(ASN1_STRING_length(value))};
}

void add_attribute(X509& certificate, int attribute, const std::string& value) {
  check_openssl(X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), attribute, MBSTRING_UTF8,
                                           reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1, 0) == 1);
}

void add_extension(X509& certificate, X509& issuer, int extension_id, const std::string& value) {
  X509V3_CTX context;
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, extension_id, value.c_str()));
  check_openssl(extension != nullptr && X509_add_ext(&certificate, extension.get(), -1) == 1);
}

Certificate create_unsigned_certificate(EVP_PKEY& key, UnixTime start_time, std::chrono::days validity) {
  Certificate certificate(X509_new());
  const OpenSslPointer<BIGNUM, BN_free> serial_number(BN_new());
  check_openssl(
      BN_rand(serial_number.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
      BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate.get())) != nullptr &&
      X509_set_version(certificate.get(), X509_VERSION_3) == 1 &&
      ASN1_TIME_set(X509_getm_notBefore(certificate.get()), start_time.time_since_epoch().count()) != nullptr &&
      ASN1_TIME_set(X509_getm_notAfter(certificate.get()), (start_time + validity).time_since_epoch().count()) !=
          nullptr &&
      X509_set_pubkey(certificate.get(), &key) == 1);
  return certificate;
}

void sign_certificate(X509& certificate, X509& issuer, EVP_PKEY& issuer_key) {
  check_openssl(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1 &&
                X509_sign(&certificate, &issuer_key, EVP_sha256()) > 0);
}

// Fills OpenSSL's lazy cache of extensions before threads share `certificate`.
void cache_extensions(X509& certificate) { X509_check_purpose(&certificate, -1, 0); }

bool is_ip_address(const std::string& host) {
  return OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free>(a2i_IPADDRESS(host.c_str())) != nullptr;
}

UnixTime convert_time(const ASN1_TIME* time) {
  std::tm fields{};
  ASN1_TIME_to_tm(time, &fields);
  return UnixTime(std::chrono::seconds(timegm(&fields)));
}

// A type of name without an entry would be unconstrained, so the list starts with one that no host has for each.
std::string format_name_constraints(const std::vector<NodeConfig>& coordinators) {
  std::string text = "critical,permitted;DNS:invalid,permitted;IP:0.0.0.0/255.255.255.255";
  for (const NodeConfig& coordinator : coordinators) {
    for (const std::string& host : list_host_names(coordinator)) {
      const char* mask = host.contains(':') ? "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff" : "255.255.255.255";
      text += is_ip_address(host) ? fmt::format(",permitted;IP:{}/{}", host, mask) : ",permitted;DNS:" + host;
    }
  }
  return text;
}

}  // namespace

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

NodeIdentity get_identity(const NodeConfig& node) {
  return {.role = std::string(get_role_name(node.role)), .name = node.name};
}

NodeIdentity get_identity(const X509& certificate) {
  return {.role = get_attribute(certificate, NID_organizationalUnitName), .name = get_attribute(certificate, NID_name)};
}

UnixTime get_start_time(const X509& certificate) { return convert_time(X509_get0_notBefore(&certificate)); }

UnixTime get_expiry_time(const X509& certificate) { return convert_time(X509_get0_notAfter(&certificate)); }

UnixTime get_default_start_time() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) - std::chrono::days(1);
}

std::vector<std::string> list_host_names(const NodeConfig& node) {
  if (node.role != NodeRole::kCoordinator) return {};
  std::vector<std::string> hosts = node.host_aliases;
  hosts.insert(hosts.begin(), node.address.host);
  return hosts;
}

bool covers_host(X509& certificate, const std::string& host) {
  return (is_ip_address(host) ? X509_check_ip_asc(&certificate, host.c_str(), 0)
                              : X509_check_host(&certificate, host.data(), host.size(), 0, nullptr)) == 1;
}

Certificate parse_certificate(std::string_view pem) {
  Certificate certificate(PEM_read_bio_X509(open_memory(pem).get(), nullptr, nullptr, nullptr));
  if (certificate != nullptr) cache_extensions(*certificate);
  return certificate;
}

PrivateKey parse_private_key(std::string_view pem) {
  // An empty passphrase keeps OpenSSL from prompting on the terminal for an encrypted key.
  std::string passphrase;
  return PrivateKey(PEM_read_bio_PrivateKey(open_memory(pem).get(), nullptr, nullptr, passphrase.data()));
}

std::string format_pem(const X509& certificate) {
  const Bio memory(BIO_new(BIO_s_mem()));
  check_openssl(PEM_write_bio_X509(memory.get(), &certificate) == 1);
  return copy_contents(*memory);
}

std::string format_pem(const EVP_PKEY& key) {
  const Bio memory(BIO_new(BIO_s_mem()));
  check_openssl(PEM_write_bio_PrivateKey(memory.get(), &key, nullptr, nullptr, 0, nullptr, nullptr) == 1);
  return copy_contents(*memory);
}

PrivateKey generate_private_key() {
  // Browsers, which open the status page, do not accept Ed25519 certificates.
  PrivateKey key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  check_openssl(key != nullptr);
  return key;
}

Certificate create_authority_certificate(EVP_PKEY& key, const std::vector<NodeConfig>& coordinators) {
  Certificate certificate = create_unsigned_certificate(key, get_default_start_time(), kAuthorityValidity);
  add_attribute(*certificate, NID_commonName, "coreset CA");
  add_extension(*certificate, *certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(*certificate, *certificate, NID_key_usage, "critical,keyCertSign");
  add_extension(*certificate, *certificate, NID_name_constraints, format_name_constraints(coordinators));
  add_extension(*certificate, *certificate, NID_subject_key_identifier, "hash");
  sign_certificate(*certificate, *certificate, key);
  cache_extensions(*certificate);
  return certificate;
}

Certificate create_node_certificate(const NodeConfig& node, EVP_PKEY& key, X509& authority, EVP_PKEY& authority_key,
                                    UnixTime start_time) {
  Certificate certificate = create_unsigned_certificate(key, start_time, kNodeValidity);
  // The subject has no commonName: HTTPS clients fall back to it as a host name, and only coordinators may have one.
  const NodeIdentity identity = get_identity(node);
  add_attribute(*certificate, NID_organizationalUnitName, identity.role);
  add_attribute(*certificate, NID_name, identity.name);
  add_extension(*certificate, authority, NID_key_usage, "critical,digitalSignature");
  add_extension(*certificate, authority, NID_ext_key_usage, "serverAuth,clientAuth");
  add_extension(*certificate, authority, NID_authority_key_identifier, "keyid");
  std::vector<std::string> hosts = list_host_names(node);
  for (std::string& host : hosts) host.insert(0, is_ip_address(host) ? "IP:" : "DNS:");
  if (!hosts.empty())
    add_extension(*certificate, authority, NID_subject_alt_name, fmt::to_string(fmt::join(hosts, ",")));
  sign_certificate(*certificate, authority, authority_key);
  return certificate;
}

}  // namespace coreset
