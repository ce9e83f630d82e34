#include "base/partition_order.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstddef>
#include <optional>
#include <tuple>

#include "base/error.h"

namespace coreset {
namespace {

constexpr std::string_view kDigits = "0123456789";
// A double holds every integer with this many digits exactly.
constexpr std::size_t kExactDigitCount = 15;

// How a comparison reads digits. By default each run of them is an integer.
struct Reading {
  bool has_fractions = false;  // A point between digits is a decimal point.
  bool has_dates = false;      // Two dates such as 203002 and 20300201 compare from the left.
};

// One character or one number.
struct Token {
  // A number ranks among the characters as its digits do.
  unsigned char character = '0';
  double value = 0;
  // As written. Both are empty for a number with a sign or an exponent.
  std::string_view integer;
  std::string_view fraction;

  // Orders the numbers whose `value` may be rounded.
  [[nodiscard]] auto get_exact_digits() const {
    const std::string_view left = integer.substr(std::min(integer.find_first_not_of('0'), integer.size()));
    const std::string_view right = fraction.substr(0, fraction.find_last_not_of('0') + 1);
    const std::tuple digits(left.size(), left, right);
    return left.size() + right.size() > kExactDigitCount ? digits : decltype(digits)();
  }

  [[nodiscard]] std::weak_ordering compare(const Token& other) const {
    if (character != other.character) return character <=> other.character;
    if (value != other.value) return value < other.value ? std::weak_ordering::less : std::weak_ordering::greater;
    return get_exact_digits() <=> other.get_exact_digits();
  }
};

std::optional<double> parse_number(std::string_view text) {
  double value = 0;
  const auto [end, status] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (status != std::errc() || end != text.data() + text.size() || !std::isfinite(value)) return std::nullopt;
  return value;
}

bool starts_with_digit(std::string_view text) { return !text.empty() && text.front() >= '0' && text.front() <= '9'; }

// Whether `digits` is YYYY, YYYYMM, or YYYYMMDD with any time of day, from 1970 to 2099.
bool is_compact_date(std::string_view digits) {
  if (digits.size() < 4 || digits.size() % 2 != 0 || digits < "1970" || digits >= "2100") return false;
  const auto is_in_range = [&](std::size_t offset, std::string_view max_field) {
    return digits.size() <= offset || (digits.substr(offset, 2) != "00" && digits.substr(offset, 2) <= max_field);
  };
  return is_in_range(4, "12") && is_in_range(6, "31");
}

// Splits a name into tokens.
class TokenReader {
 public:
  TokenReader(std::string_view name, bool has_fractions)
      : remainder_(name),
        has_fractions_(has_fractions),
        number_(name.find_first_of("-eE") == name.npos ? std::nullopt : parse_number(name)) {}

  [[nodiscard]] bool has_token() const { return !remainder_.empty(); }

  Token read_token() {
    if (number_) {
      remainder_ = {};
      return {.value = *number_};
    }
    if (starts_with_digit(remainder_)) {
      const std::string_view text = remainder_;
      Token token{.integer = take_digits()};
      if (has_fractions_ && remainder_.starts_with('.') && starts_with_digit(remainder_.substr(1))) {
        take_prefix(1);
        token.fraction = take_digits();
      }
      token.value = parse_number(text.substr(0, text.size() - remainder_.size())).value_or(HUGE_VAL);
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

 private:
  std::string_view take_prefix(std::size_t size) {
    const std::string_view prefix = remainder_.substr(0, size);
    remainder_.remove_prefix(prefix.size());
    return prefix;
  }

  std::string_view take_digits() { return take_prefix(remainder_.find_first_not_of(kDigits)); }

  std::string_view remainder_;
  bool has_fractions_;
  // Set if the whole name is a number with a sign or an exponent.
  std::optional<double> number_;
};

// Returns false if a point separates fields: after a year, as in 2030.10, in a version, as in v1.10, or in 1.2.3.
bool may_have_fractions(std::string_view name) {
  for (std::size_t point = name.find('.'); point != name.npos; point = name.find('.', point + 1)) {
    const std::size_t begin = name.substr(0, point).find_last_not_of(kDigits) + 1;
    if (begin == point || !starts_with_digit(name.substr(point + 1))) continue;
    const bool is_year = point - begin == 4 && is_compact_date(name.substr(begin, 4));
    if (is_year || (begin > 0 && std::string_view("vV.").contains(name[begin - 1]))) return false;
  }
  return true;
}

std::weak_ordering compare_tokens(TokenReader left, TokenReader right, bool has_dates) {
  while (left.has_token() && right.has_token()) {
    const Token left_token = left.read_token();
    const Token right_token = right.read_token();
    const bool is_date_prefix = has_dates && left_token.integer.size() != right_token.integer.size() &&
                                is_compact_date(left_token.integer) && is_compact_date(right_token.integer);
    const std::weak_ordering order =
        is_date_prefix ? left_token.integer <=> right_token.integer : left_token.compare(right_token);
    if (std::is_neq(order)) return order;
  }
  return left.has_token() <=> right.has_token();
}

// A name and a bound have one reading, so that a bound may be a prefix of the names.
bool is_in_range(std::string_view name, std::string_view first, std::string_view last, Reading reading) {
  name = get_parent_partition(name);
  if (name == kNullPartitionName) return (first.empty() && last.empty()) || first == name || last == name;
  const auto compare_with = [&](std::string_view bound) {
    if (bound == kNullPartitionName) return std::weak_ordering::less;
    const bool has_fractions = reading.has_fractions && may_have_fractions(name) && may_have_fractions(bound);
    return compare_tokens({name, has_fractions}, {bound, has_fractions}, reading.has_dates);
  };
  return (first.empty() || std::is_gteq(compare_with(first))) && (last.empty() || std::is_lteq(compare_with(last)));
}

// Returns the first number of `name` for which `is_match` holds, or a token without digits.
Token find_number(std::string_view name, const auto& is_match) {
  for (TokenReader reader(get_parent_partition(name), may_have_fractions(name)); reader.has_token();) {
    if (const Token token = reader.read_token(); !token.integer.empty() && is_match(token)) return token;
  }
  return {};
}

// Floats are written without trailing zeros, and decimals with a fixed count of digits, so 1.9 and 1.10 are neither.
bool have_consistent_fractions(std::span<const std::string_view> names) {
  std::size_t min_size = std::string_view::npos;
  std::size_t max_padded_size = 0;
  for (const std::string_view name : names) {
    const std::string_view fraction =
        find_number(name, [](const Token& token) { return !token.fraction.empty(); }).fraction;
    if (!fraction.empty()) min_size = std::min(min_size, fraction.size());
    if (fraction.ends_with('0')) max_padded_size = std::max(max_padded_size, fraction.size());
  }
  return max_padded_size <= min_size;
}

// Whether each name with a number as long as a year has a date.
bool have_consistent_dates(std::span<const std::string_view> names) {
  return std::ranges::all_of(names, [](std::string_view name) {
    return find_number(name, [](const Token& token) { return token.integer.size() >= 4; }).integer.empty() ||
           !find_number(name, [](const Token& token) { return is_compact_date(token.integer); }).integer.empty();
  });
}

}  // namespace

std::string_view get_parent_partition(std::string_view name) {
  // The leading zero tells a number from a date, as in "eu+20300131".
  constexpr std::string_view kSuffix = "+00000000";
  if (name.size() <= kSuffix.size()) return name;
  const std::string_view suffix = name.substr(name.size() - kSuffix.size());
  const bool is_append = suffix.starts_with("+0") && suffix.find_first_not_of(kDigits, 1) == suffix.npos;
  return is_append ? name.substr(0, name.size() - kSuffix.size()) : name;
}

std::weak_ordering compare_partition_values(std::string_view left, std::string_view right) {
  left = get_parent_partition(left);
  right = get_parent_partition(right);
  if (left == kNullPartitionName || right == kNullPartitionName) {
    return (left == kNullPartitionName) <=> (right == kNullPartitionName);
  }
  return compare_tokens({left, may_have_fractions(left)}, {right, may_have_fractions(right)}, /*has_dates=*/false);
}

bool is_partition_before(std::string_view left, std::string_view right) {
  const std::weak_ordering order = compare_partition_values(left, right);
  return std::is_eq(order) ? left < right : std::is_lt(order);
}

bool is_partition_in_range(std::string_view name, std::string_view first, std::string_view last) {
  return is_in_range(name, first, last, {.has_fractions = true, .has_dates = true});
}

void check_range_is_unambiguous(std::span<const std::string_view> names, std::string_view first,
                                std::string_view last) {
  if (first.empty() && last.empty()) return;
  const Reading supported{.has_fractions = have_consistent_fractions(names), .has_dates = have_consistent_dates(names)};
  if (supported.has_fractions && supported.has_dates) return;
  for (const std::string_view name : names) {
    check_argument(is_partition_in_range(name, first, last) == is_in_range(name, first, last, supported),
                   "cannot tell whether partition={} is within --first-partition {:?} and --last-partition {:?}: the "
                   "names' digits could be {}",
                   name, first, last,
                   supported.has_dates ? "fractions or separate integers; ingest with --partition names such as v1.10 "
                                         "or 1-10, or with equally many digits after each point"
                                       : "dates or integers; give the bounds as many digits as that name has");
  }
}

}  // namespace coreset
