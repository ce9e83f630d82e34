#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "rpc/api_token.h"
#include "rpc/http.h"

namespace coreset {

// Who may call a route besides the holders of the API token (docs/security.md).
enum class Audience : std::uint8_t {
  kOperators,
  kAnyone,
  kReaders,
  // The site in the path parameter `holder`.
  kHolder,
  // That site, even without write permission for the path's `site`. The handler must restrict what it may do.
  kRestrictedHolder,
  // The handler must show a site only what concerns it.
  kReadersAndSites,
};

// What a request has proved about its sender.
struct Caller {
  bool is_operator = false;
  // True for an operator too.
  bool is_reader = false;
  // The configured site whose certificate was presented, or null.
  const NodeConfig* site = nullptr;

  [[nodiscard]] bool is_authenticated() const { return is_reader || site != nullptr; }
  // Whether this is the site `name`, or is configured to hold a replica of it.
  [[nodiscard]] bool can_hold_site(const std::string& name) const;
  // Throws kPermissionDenied unless the caller belongs to `audience`. `parameters` are those of the path.
  void check_permission(Audience audience, const std::map<std::string, std::string>& parameters) const;
};

// Thread-safe.
class Authenticator {
 public:
  // `config` must outlive the object. Throws as load_token does for the API token; the read-only token is optional.
  explicit Authenticator(const ClusterConfig& config);

  [[nodiscard]] Caller identify_caller(const HttpRequest& request) const;

 private:
  const ClusterConfig& config_;
  TokenVerifier api_token_;
  TokenVerifier read_token_;
};

}  // namespace coreset
