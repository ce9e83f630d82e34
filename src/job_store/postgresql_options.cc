#include "job_store/postgresql_options.h"

#include <libpq-fe.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <ranges>

#include "base/error.h"

namespace coreset {
namespace {

// The trust stores of Debian, Red Hat, SUSE and Alpine. The bundled OpenSSL knows only that of its build directory.
constexpr std::array kSystemTrustStores{"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt",
                                        "/etc/ssl/ca-bundle.pem", "/etc/ssl/cert.pem"};

// NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
const char* find_variable(const char* name) { return std::getenv(name); }

// libpq reads what follows an unescaped @ or / in a password as a host or database name, which its errors quote.
bool has_ambiguous_user_information(std::string_view url) {
  if (!url.starts_with("postgresql://") && !url.starts_with("postgres://")) return false;
  url.remove_prefix(url.find("//") + 2);
  const std::size_t separator_index = url.find_first_of("@/");
  if (separator_index == std::string_view::npos) return false;
  url.remove_prefix(separator_index + 1);
  return url.substr(0, url.find('?')).contains('@');
}

void add_defaults(PostgresqlOptions& options) {
  const auto set_default = [&](const char* keyword, const char* variable, const char* value) -> std::string& {
    return options.try_emplace(keyword, find_variable(variable) ? find_variable(variable) : value).first->second;
  };
  set_default("connect_timeout", "PGCONNECT_TIMEOUT", "3");
  options.try_emplace("keepalives_idle", "30");
  options["target_session_attrs"] = "read-write";
  options["client_encoding"] = "UTF8";

  const bool is_local = are_local_hosts(set_default("host", "PGHOST", "")) &&
                        are_local_hosts(set_default("hostaddr", "PGHOSTADDR", "")) &&
                        set_default("service", "PGSERVICE", "").empty();
  std::string& root_certificates = set_default("sslrootcert", "PGSSLROOTCERT", "");
  const bool uses_system_roots = root_certificates == "system";
  const std::string& mode =
      set_default("sslmode", "PGSSLMODE", is_local && !uses_system_roots ? "prefer" : "verify-full");
  // In any other mode, libpq rejects `system`.
  if (uses_system_roots && mode == "verify-full" && !find_variable("SSL_CERT_FILE")) {
    const auto* path =
        std::ranges::find_if(kSystemTrustStores, [](const char* file) { return std::filesystem::exists(file); });
    if (path != kSystemTrustStores.end()) root_certificates = *path;
  }
}

}  // namespace

bool are_local_hosts(std::string_view hosts) {
  return std::ranges::all_of(std::views::split(hosts, ','), [](const auto& part) {
    const std::string_view host(part);
    return host.empty() || host.starts_with('/') || host == "localhost" || host == "::1" ||
           (host.starts_with("127.") && host.find_first_not_of("0123456789.") == std::string_view::npos);
  });
}

PostgresqlOptions parse_postgresql_options(const std::string& connection_string) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> parsed(
      PQconninfoParse(connection_string.c_str(), nullptr), PQconninfoFree);
  check_argument(parsed && !has_ambiguous_user_information(connection_string),
                 "postgresql_url is not a valid libpq connection string; check its parameter names, and in a URL's "
                 "password write % as %25, @ as %40 and / as %2F");
  PostgresqlOptions options;
  for (const PQconninfoOption* option = parsed.get(); option->keyword != nullptr; ++option) {
    if (option->val != nullptr) options[option->keyword] = option->val;
  }
  add_defaults(options);
  return options;
}

}  // namespace coreset
