#pragma once

#include <map>
#include <string>

namespace coreset {

// libpq's connection keywords and their values.
using PostgresqlOptions = std::map<std::string, std::string>;

// Parses a libpq URL or keyword list, and adds defaults for what neither it nor libpq's environment variables set:
// verified TLS unless every host is this one, a connect timeout, and the selection of the primary among several hosts.
// Throws kInvalidArgument with a message that quotes no part of the string, since any part may be the password.
[[nodiscard]] PostgresqlOptions parse_postgresql_options(const std::string& connection_string);

// Whether each of the comma-separated `hosts` is a socket directory or a loopback address.
[[nodiscard]] bool are_local_hosts(std::string_view hosts);

}  // namespace coreset
