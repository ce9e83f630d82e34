#include "coordinator/routes/authorization.h"

#include <algorithm>

#include "base/error.h"
#include "rpc/credentials.h"

namespace coreset {

bool Caller::can_hold_site(const std::string& name) const {
  return site != nullptr && (site->name == name || std::ranges::contains(site->replicated_sites, name));
}

void Caller::check_permission(Audience audience, const std::map<std::string, std::string>& parameters) const {
  if (is_operator || audience == Audience::kAnyone) return;
  if (!is_authenticated()) {
    throw Error(ErrorCode::kPermissionDenied, "the Authorization header does not hold the cluster's bearer token");
  }
  if (audience == Audience::kReadersAndSites || (audience == Audience::kReaders && is_reader)) return;
  const bool is_holder_route = audience == Audience::kHolder || audience == Audience::kRestrictedHolder;
  if (!is_holder_route || site == nullptr || site->name != parameters.at("holder")) {
    throw Error(ErrorCode::kPermissionDenied, "this request needs the API token, but has only {}",
                site != nullptr ? "the certificate of site=" + site->name : "the read-only token");
  }
  if (audience == Audience::kRestrictedHolder || can_hold_site(parameters.at("site"))) return;
  throw Error(ErrorCode::kPermissionDenied,
              "holder={} may not use the records of site={} without the API token; list that site in the holder's "
              "replica_of key in the coordinators' configuration",
              site->name, parameters.at("site"));
}

Authenticator::Authenticator(const ClusterConfig& config)
    : config_(config), api_token_(get_api_token_path(config)), read_token_(get_read_token_path(config)) {
  std::ignore = load_api_token(config);
}

Caller Authenticator::identify_caller(const HttpRequest& request) const {
  Caller caller;
  if (const auto header = request.headers.find("authorization"); header != request.headers.end()) {
    caller.is_operator = api_token_.matches_authorization(header->second);
    caller.is_reader = caller.is_operator || read_token_.matches_authorization(header->second);
  }
  if (request.client_site.empty()) return caller;
  for (const RegionConfig& region : config_.regions) {
    const auto site = std::ranges::find(region.sites, request.client_site, &NodeConfig::name);
    if (site != region.sites.end()) caller.site = &*site;
  }
  return caller;
}

}  // namespace coreset
