#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "api/json.h"
#include "base/matrix.h"

namespace coreset {

// Reads the members of a request body. Every method throws kInvalidArgument, naming the member, for a value of the
// wrong type or range. A member without a default is required.
class JsonRequest {
 public:
  // An empty `body` is the empty object. Throws kInvalidArgument if it has a member that is not in `known_members`.
  JsonRequest(std::string_view body, const std::set<std::string>& known_members);

  [[nodiscard]] bool has_member(const std::string& name) const;
  [[nodiscard]] std::uint64_t get_uint64(const std::string& name, std::optional<std::uint64_t> default_value = {},
                                         std::uint64_t max_value = std::numeric_limits<std::uint64_t>::max()) const;
  [[nodiscard]] std::uint32_t get_uint32(const std::string& name,
                                         std::optional<std::uint32_t> default_value = {}) const;
  [[nodiscard]] double get_number(const std::string& name, std::optional<double> default_value = {}) const;
  [[nodiscard]] std::string get_string(const std::string& name, std::optional<std::string> default_value = {}) const;
  // Returns a valid name, or the empty string if the member is absent.
  [[nodiscard]] std::string get_name(const std::string& name) const;
  // False by default.
  [[nodiscard]] bool get_boolean(const std::string& name) const;
  [[nodiscard]] std::vector<std::string> get_strings(const std::string& name) const;
  // Reads an array of rows of equal length. Null by default.
  [[nodiscard]] std::unique_ptr<Float64Matrix> get_matrix(const std::string& name) const;

 private:
  [[nodiscard]] const Json& get_member(const std::string& name) const;

  Json members_;
};

}  // namespace coreset
