#include "rpc/api_token.h"

#include <openssl/crypto.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <boost/algorithm/string/predicate.hpp>

#include "base/error.h"
#include "rpc/credentials.h"

namespace coreset {

std::string load_token(const std::filesystem::path& path) {
  constexpr std::size_t kMinTokenSize = 16;
  std::string token = read_credentials_file(path);
  token.erase(token.find_last_not_of(" \t\r\n") + 1);
  check_argument(token.size() >= kMinTokenSize,
                 "the token in {} has {} characters, expected at least {}; run `coreset init --renew-token`",
                 path.string(), token.size(), kMinTokenSize);
  return token;
}

bool matches_bearer_token(std::string_view authorization, std::string_view token) {
  constexpr std::string_view kScheme = "Bearer ";
  return !token.empty() && authorization.size() == kScheme.size() + token.size() &&
         boost::algorithm::istarts_with(authorization, kScheme) &&
         CRYPTO_memcmp(authorization.data() + kScheme.size(), token.data(), token.size()) == 0;
}

TokenVerifier::TokenVerifier(std::filesystem::path path, std::chrono::seconds grace_period)
    : path_(std::move(path)), grace_period_(grace_period) {
  reload_tokens(*tokens_.lock());
}

bool TokenVerifier::reload_tokens(Tokens& tokens) const {
  struct stat status{};
  if (stat(path_.c_str(), &status) != 0) return false;
  try {
    const std::string token = load_token(path_);
    if (token == tokens.current) return true;
    tokens = {.current = token,
              .previous = tokens.current,
              .previous_expiry_time = std::chrono::system_clock::from_time_t(status.st_ctime) + grace_period_};
  } catch (const Error& error) {
    spdlog::warn("keeping the previous token: {}", error.what());
  }
  return true;
}

bool TokenVerifier::matches_authorization(std::string_view authorization) const {
  const auto tokens = tokens_.lock();
  return reload_tokens(*tokens) && (matches_bearer_token(authorization, tokens->current) ||
                                    (std::chrono::system_clock::now() < tokens->previous_expiry_time &&
                                     matches_bearer_token(authorization, tokens->previous)));
}

}  // namespace coreset
