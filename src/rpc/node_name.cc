#include "rpc/node_name.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/utf.hpp>

#include "base/hash.h"

namespace coreset {

std::string escape_name(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::string name;
  while (!text.empty()) {
    std::string_view::iterator end = text.begin();
    const utf::code_point code_point = utf::utf_traits<char>::decode(end, text.end());
    const bool is_control = code_point < 0x20 || (code_point >= 0x7f && code_point < 0xa0);
    const bool is_valid = code_point != utf::illegal && code_point != utf::incomplete && !is_control;
    const std::string_view character(text.begin(), is_valid ? end : text.begin() + 1);
    name += is_valid ? std::string(character) : fmt::format("\\x{:02x}", static_cast<unsigned char>(character[0]));
    text.remove_prefix(character.size());
  }
  return name;
}

std::string make_file_name(std::string_view name) {
  constexpr std::size_t kMaxPrefixSize = 64;
  const auto is_reserved = [](char character) {
    return !std::string_view("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_").contains(character);
  };
  std::string prefix(name.substr(0, kMaxPrefixSize));
  std::ranges::replace_if(prefix, is_reserved, '_');
  // A plain name has no period, so it cannot equal the result for another name.
  return prefix == name ? prefix : fmt::format("{}.{:016x}", prefix, compute_checksum(name));
}

}  // namespace coreset
