#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace coreset {

struct Address {
  // A DNS name, or an IPv4 or IPv6 address without brackets.
  std::string host;
  std::uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

// Parses "HOST:PORT" or "[IPV6]:PORT". Throws kInvalidArgument.
[[nodiscard]] Address parse_address(std::string_view text);
[[nodiscard]] std::string format_address(const Address& address);

// Returns the numeric host on which a node named `host` listens, if that resolves to `resolved_host` here. Debian maps
// a machine's own name to 127.0.1.1, where no peer reaches it, so such a name stands for every interface.
[[nodiscard]] std::string select_listen_host(const std::string& host, const std::string& resolved_host);

}  // namespace coreset
