#include "base/partition_tokens.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <cmath>
#include <cstddef>
#include <tuple>

#include "base/bytes.h"
#include "base/partition_order.h"

namespace coreset {
namespace {

// A double holds every integer with this many digits exactly.
constexpr std::size_t kExactDigitCount = 15;

// Orders the numbers whose `value` may be rounded.
auto get_exact_digits(const NameToken& token) {
  const std::string_view left =
      token.integer.substr(std::min(token.integer.find_first_not_of('0'), token.integer.size()));
  const std::string_view right = token.fraction.substr(0, token.fraction.find_last_not_of('0') + 1);
  const std::tuple digits(left.size(), left, right);
  return left.size() + right.size() > kExactDigitCount ? digits : decltype(digits)();
}

std::weak_ordering compare_values(const NameToken& left, const NameToken& right) {
  if (left.character != right.character) return left.character <=> right.character;
  if (left.value != right.value)
    return left.value < right.value ? std::weak_ordering::less : std::weak_ordering::greater;
  return get_exact_digits(left) <=> get_exact_digits(right);
}

std::optional<double> parse_number(std::string_view text) {
  double value = 0;
  const auto [end, status] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (status != std::errc() || end != text.data() + text.size() || !std::isfinite(value)) return std::nullopt;
  return value;
}

bool is_digit(char character) { return character >= '0' && character <= '9'; }
bool starts_with_digit(std::string_view text) { return !text.empty() && is_digit(text.front()); }

// Whether the name may be one number with a sign or an exponent. A date's hyphens are neither.
bool has_sign_or_exponent(std::string_view name) {
  return name.starts_with('-') ||
         std::ranges::any_of(name, [](char character) { return character == 'e' || character == 'E'; });
}

}  // namespace

NameTokenReader::NameTokenReader(std::string_view name, bool has_fractions)
    : remainder_(name),
      has_fractions_(has_fractions),
      number_(has_sign_or_exponent(name) ? parse_number(name) : std::nullopt) {}

NameToken NameTokenReader::read_token() {
  if (number_) {
    remainder_ = {};
    return {.value = *number_};
  }
  if (starts_with_digit(remainder_)) {
    const std::string_view text = remainder_;
    NameToken token{.integer = take_digits()};
    if (has_fractions_ && remainder_.starts_with('.') && starts_with_digit(remainder_.substr(1))) {
      take_prefix(1);
      token.fraction = take_digits();
    }
    const auto append_digit = [](double value, char digit) { return 10 * value + (digit - '0'); };
    token.value = token.fraction.empty() && token.integer.size() <= kExactDigitCount
                      ? std::ranges::fold_left(token.integer, 0.0, append_digit)
                      : parse_number(text.substr(0, text.size() - remainder_.size())).value_or(HUGE_VAL);
    return token;
  }
  if (remainder_.size() >= 3 && remainder_.front() == '%') {
    unsigned char character = 0;
    const char* end = remainder_.data() + 3;
    if (std::from_chars(remainder_.data() + 1, end, character, 16).ptr == end) {
      take_prefix(3);
      return {.character = character};
    }
  }
  return {.character = static_cast<unsigned char>(take_prefix(1).front())};
}

std::string_view NameTokenReader::take_prefix(std::size_t size) {
  const std::string_view prefix = remainder_.substr(0, size);
  remainder_.remove_prefix(prefix.size());
  return prefix;
}

std::string_view NameTokenReader::take_digits() {
  return take_prefix(std::ranges::find_if_not(remainder_, is_digit) - remainder_.begin());
}

bool is_compact_date(std::string_view digits) {
  if (digits.size() < 4 || digits.size() % 2 != 0 || digits < "1970" || digits >= "2100") return false;
  const auto is_in_range = [&](std::size_t offset, std::string_view max_field) {
    return digits.size() <= offset || (digits.substr(offset, 2) != "00" && digits.substr(offset, 2) <= max_field);
  };
  return is_in_range(4, "12") && is_in_range(6, "31");
}

bool may_have_fractions(std::string_view name) {
  for (std::size_t point = name.find('.'); point != name.npos; point = name.find('.', point + 1)) {
    const std::size_t begin = name.substr(0, point).find_last_not_of(kDigits) + 1;
    if (begin == point || !starts_with_digit(name.substr(point + 1))) continue;
    const bool is_year = point - begin == 4 && is_compact_date(name.substr(begin, 4));
    if (is_year || (begin > 0 && std::string_view("vV.").contains(name[begin - 1]))) return false;
  }
  return true;
}

std::weak_ordering compare_tokens(NameTokenReader left, NameTokenReader right, bool has_dates) {
  while (left.has_token() && right.has_token()) {
    const NameToken left_token = left.read_token();
    const NameToken right_token = right.read_token();
    const bool is_date_prefix = has_dates && left_token.integer.size() != right_token.integer.size() &&
                                is_compact_date(left_token.integer) && is_compact_date(right_token.integer);
    const std::weak_ordering order =
        is_date_prefix ? left_token.integer <=> right_token.integer : compare_values(left_token, right_token);
    if (std::is_neq(order)) return order;
  }
  return left.has_token() <=> right.has_token();
}

std::string make_partition_sort_key(std::string_view name) {
  std::string key;
  const auto append_integer = [&](std::uint64_t value) { append_value(key, std::byteswap(value)); };
  for (NameTokenReader reader(name, may_have_fractions(name)); reader.has_token();) {
    const NameToken token = reader.read_token();
    key += static_cast<char>(token.character);
    if (!token.is_number()) continue;
    // The addition turns -0 into 0.
    const auto bits = std::bit_cast<std::uint64_t>(token.value + 0.0);
    append_integer(token.value < 0 ? ~bits : bits | std::bit_cast<std::uint64_t>(-0.0));
    const auto [size, integer, fraction] = get_exact_digits(token);
    if (size > 0 || !fraction.empty()) {
      key += '\1';
      append_integer(size);
      key.append(integer).append(fraction);
    }
    key += '\0';
  }
  return key;
}

std::weak_ordering compare_with_bound(std::string_view name, std::string_view bound, DigitReading reading) {
  const bool has_fractions = reading.has_fractions && may_have_fractions(name) && may_have_fractions(bound);
  return compare_tokens({name, has_fractions}, {bound, has_fractions}, reading.has_dates);
}

bool is_in_range(std::string_view name, std::string_view first, std::string_view last, const BoundComparison& compare) {
  name = get_parent_partition(name);
  if (name == kNullPartitionName) return (first.empty() && last.empty()) || first == name || last == name;
  const auto compare_with = [&](std::string_view bound) {
    return bound == kNullPartitionName ? std::weak_ordering::less : compare(name, bound);
  };
  return (first.empty() || std::is_gteq(compare_with(first))) && (last.empty() || std::is_lteq(compare_with(last)));
}

}  // namespace coreset
