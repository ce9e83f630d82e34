#include "base/partition_order.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstddef>
#include <optional>
#include <tuple>

namespace coreset {
namespace {

constexpr std::string_view kDigits = "0123456789";
// A double holds every integer with this many digits exactly.
constexpr std::size_t kExactDigitCount = 15;

// One character or one number.
struct Token {
  // A number ranks among the characters as its digits do.
  unsigned char character = '0';
  double value = 0;
  // Without leading zeros. Set only if `value` may be rounded.
  std::string_view digits;

  [[nodiscard]] std::weak_ordering compare(const Token& other) const {
    if (character != other.character) return character <=> other.character;
    if (value != other.value) return value < other.value ? std::weak_ordering::less : std::weak_ordering::greater;
    return std::tuple(digits.size(), digits) <=> std::tuple(other.digits.size(), other.digits);
  }
};

std::optional<double> parse_number(std::string_view text) {
  double value = 0;
  const auto [end, status] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (status != std::errc() || end != text.data() + text.size() || !std::isfinite(value)) return std::nullopt;
  return value;
}

// Splits a name into tokens.
class TokenReader {
 public:
  explicit TokenReader(std::string_view name)
      : remainder_(name), number_(name.find_first_not_of(kDigits) == name.npos ? std::nullopt : parse_number(name)) {}

  [[nodiscard]] bool has_token() const { return !remainder_.empty(); }

  Token read_token() {
    if (number_) {
      remainder_ = {};
      return {.value = *number_};
    }
    if (std::string_view digits = take_prefix(remainder_.find_first_not_of(kDigits)); !digits.empty()) {
      digits.remove_prefix(std::min(digits.find_first_not_of('0'), digits.size() - 1));
      return {.value = parse_number(digits).value_or(HUGE_VAL),
              .digits = digits.size() > kExactDigitCount ? digits : std::string_view()};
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

 private:
  std::string_view take_prefix(std::size_t size) {
    const std::string_view prefix = remainder_.substr(0, size);
    remainder_.remove_prefix(prefix.size());
    return prefix;
  }

  std::string_view remainder_;
  // Set if the whole name is a number with a sign, a fraction or an exponent.
  std::optional<double> number_;
};

}  // namespace

std::weak_ordering compare_partition_values(std::string_view left, std::string_view right) {
  if (left == kNullPartitionName || right == kNullPartitionName) {
    return (left == kNullPartitionName) <=> (right == kNullPartitionName);
  }
  TokenReader left_reader(left);
  TokenReader right_reader(right);
  while (left_reader.has_token() && right_reader.has_token()) {
    const std::weak_ordering order = left_reader.read_token().compare(right_reader.read_token());
    if (std::is_neq(order)) return order;
  }
  return left_reader.has_token() <=> right_reader.has_token();
}

bool is_partition_before(std::string_view left, std::string_view right) {
  const std::weak_ordering order = compare_partition_values(left, right);
  return std::is_eq(order) ? left < right : std::is_lt(order);
}

bool is_partition_in_range(std::string_view name, std::string_view first, std::string_view last) {
  if (name == kNullPartitionName) return (first.empty() && last.empty()) || first == name || last == name;
  return (first.empty() || std::is_gteq(compare_partition_values(name, first))) &&
         (last.empty() || std::is_lteq(compare_partition_values(name, last)));
}

}  // namespace coreset
