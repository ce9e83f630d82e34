#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/guarded.h"

namespace coreset {

// Throws kNotFound if the token has not been issued, and kInvalidArgument if it is too short.
[[nodiscard]] std::string load_token(const std::filesystem::path& path);

// Returns whether `authorization`, the value of an Authorization header, is "Bearer " followed by `token`. The time
// taken does not depend on where they differ.
[[nodiscard]] bool matches_bearer_token(std::string_view authorization, std::string_view token);

// A server's view of a token file. So that clients have time to receive a new token, the one that it replaced stays
// valid for `grace_period`, unless the server restarts. A missing file matches nothing. Thread-safe.
class TokenVerifier {
 public:
  explicit TokenVerifier(std::filesystem::path path, std::chrono::seconds grace_period = std::chrono::minutes(10));

  [[nodiscard]] bool matches_authorization(std::string_view authorization) const;

 private:
  struct Tokens {
    std::string current;
    std::string previous;
    std::chrono::system_clock::time_point previous_expiry_time;
  };

  // Returns false if the file is missing.
  bool reload_tokens(Tokens& tokens) const;

  std::filesystem::path path_;
  std::chrono::seconds grace_period_;
  mutable Guarded<Tokens> tokens_;
};

}  // namespace coreset
