#include "rpc/address.h"

#include <boost/algorithm/string/predicate.hpp>
#include <charconv>

#include "base/error.h"

namespace coreset {

Address parse_address(std::string_view text) {
  constexpr std::string_view kNameCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_";
  constexpr std::string_view kIpv6Characters = "abcdefABCDEF0123456789:.";
  const std::size_t separator = text.rfind(':');
  std::string_view host = text.substr(0, separator);
  const std::string_view port_text = text.substr(separator + 1);
  const bool is_ipv6 = host.starts_with('[') && host.ends_with(']');
  if (is_ipv6) host = host.substr(1, host.size() - 2);

  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(port_text.begin(), port_text.end(), port);
  check_argument(separator != std::string_view::npos && !host.empty() &&
                     host.find_first_not_of(is_ipv6 ? kIpv6Characters : kNameCharacters) == std::string_view::npos &&
                     error == std::errc() && end == port_text.end() && port != 0,
                 "address={:?}, expected HOST:PORT or [IPV6]:PORT with a port from 1 to 65535", text);
  return {.host = std::string(host), .port = port};
}

std::string format_address(const Address& address) {
  return address.host.contains(':') ? fmt::format("[{}]:{}", address.host, address.port)
                                    : fmt::format("{}:{}", address.host, address.port);
}

std::string select_listen_host(const std::string& host, const std::string& resolved_host) {
  const bool is_numeric = host.contains(':') || host.find_first_not_of("0123456789.") == std::string::npos;
  if (is_numeric || boost::algorithm::icontains(host, "localhost") || host == "ip6-loopback") return resolved_host;
  if (resolved_host.starts_with("127.")) return "0.0.0.0";
  return resolved_host == "::1" ? "::" : resolved_host;
}

}  // namespace coreset
