// Implements check_range_is_unambiguous. The names never change what a bound selects: they can only refuse it.
#include <algorithm>
#include <cctype>
#include <cstddef>
#include <optional>
#include <ranges>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/partition_digest.h"
#include "base/partition_fields.h"
#include "base/partition_order.h"
#include "base/partition_tokens.h"

namespace coreset {
namespace {

using Names = std::span<const std::string_view>;

constexpr std::size_t kYearDigitCount = 4;
constexpr double kMonthCount = 12;
constexpr std::string_view kHexadecimalDigits = "0123456789abcdefABCDEF";

bool has_digit(std::string_view text) { return text.find_first_of(kDigits) != text.npos; }
bool is_letter(const NameToken& token) { return std::isalpha(token.character) != 0; }

std::vector<NameToken> list_tokens(std::string_view name, bool has_fractions) {
  std::vector<NameToken> tokens;
  tokens.reserve(name.size());
  for (NameTokenReader reader(name, has_fractions); reader.has_token();) tokens.push_back(reader.read_token());
  return tokens;
}

// Whether the first token is a date without separators, or a year that another number follows.
bool starts_with_date(std::span<const NameToken> tokens) {
  return is_compact_date(tokens.front().integer) && (tokens.front().integer.size() > kYearDigitCount ||
                                                     std::ranges::any_of(tokens.subspan(1), &NameToken::is_number));
}

// Whether `bound` has the fields and separators of `name`, or of its start. A date's field has a fixed count of digits.
// With `has_varying_words`, a run of letters is a field too.
bool has_form_of(std::string_view bound, std::string_view name, bool has_varying_words) {
  const bool has_fractions = may_have_fractions(name) && may_have_fractions(bound);
  const auto list_fields = [&](std::string_view text) {
    std::vector<NameToken> tokens = list_tokens(text, has_fractions);
    if (!has_varying_words) return tokens;
    for (NameToken& token : tokens) token.character = is_letter(token) ? 'a' : token.character;
    const auto is_one_word = [](const NameToken& left, const NameToken& right) {
      return is_letter(left) && is_letter(right);
    };
    tokens.erase(std::ranges::unique(tokens, is_one_word).begin(), tokens.end());
    return tokens;
  };
  const std::vector<NameToken> bound_fields = list_fields(bound);
  const std::vector<NameToken> name_fields = list_fields(name);
  std::span<const NameToken> left = bound_fields;
  for (std::span<const NameToken> right = name_fields; !left.empty() && !right.empty();
       left = left.subspan(1), right = right.subspan(1)) {
    if (left.front().character != right.front().character) return false;
    const std::string_view digits = left.front().integer;
    const std::size_t expected_size = right.front().integer.size();
    if (digits.size() == expected_size || !(starts_with_date(left) || starts_with_date(right))) continue;
    // The bound may end with the start of a date, or with 0, which precedes all.
    return left.size() == 1 && digits.size() < expected_size && (is_compact_date(digits) || left.front().value == 0);
  }
  return std::ranges::none_of(left, &NameToken::is_number);
}

// A name's date and later fields without their separators, and the characters before them.
struct DateDigits {
  std::string prefix;
  std::string digits;
};

DateDigits find_date_digits(std::string_view name) {
  DateDigits date;
  const std::vector<NameToken> tokens = list_tokens(name, false);
  for (const auto& [index, token] : std::views::enumerate(tokens)) {
    if (date.digits.empty() && !starts_with_date(std::span(tokens).subspan(index))) {
      date.prefix +=
          token.is_number() ? std::string(token.integer) : std::string(1, static_cast<char>(token.character));
    } else if (token.is_number()) {
      date.digits += fmt::format("{:0>2}", token.integer);
    }
  }
  return date;
}

// Names without a digit have no form, and compare as bytes with every bound.
void check_bound_form(Names names, std::string_view bound) {
  const std::vector numbered_names(std::from_range, names | std::views::filter(has_digit));
  if (bound.empty() || bound == kNullPartitionName || numbered_names.empty() || std::ranges::contains(names, bound))
    return;
  const auto get_letters = [](std::string_view name) {
    std::string letters;
    for (NameTokenReader reader(name, false); reader.has_token();) {
      if (const NameToken token = reader.read_token(); is_letter(token)) letters += static_cast<char>(token.character);
    }
    return letters;
  };
  const std::string first_letters = get_letters(numbered_names.front());
  const bool has_varying_words =
      std::ranges::any_of(numbered_names, [&](std::string_view name) { return get_letters(name) != first_letters; });
  const auto has_bound_form = [&](std::string_view name) { return has_form_of(bound, name, has_varying_words); };
  // A few stray names must not admit a number that is no date, such as a Unix time, where the others have dates.
  const bool has_date = !find_date_digits(bound).digits.empty();
  const auto is_date_of_other_form = [&](std::string_view name) {
    if (has_date || has_bound_form(name)) return false;
    const DateDigits date = find_date_digits(name);
    return !date.digits.empty() && bound.substr(0, bound.find_first_of(kDigits)) == date.prefix;
  };
  const auto other_count = std::ranges::count_if(numbered_names, is_date_of_other_form);
  if (!(numbered_names | std::views::filter(has_bound_form) | std::views::drop(other_count)).empty()) return;
  throw Error(ErrorCode::kInvalidArgument,
              "bound={:?} has another form than the partitions' names, such as {:?}; write it with their fields and "
              "separators",
              bound, std::ranges::max(numbered_names, is_partition_before));
}

// Returns the first number of `name` for which `is_match` holds, or a token without digits.
NameToken find_number(std::string_view name, bool has_fractions, const auto& is_match) {
  for (NameTokenReader reader(name, has_fractions); reader.has_token();) {
    if (const NameToken token = reader.read_token(); !token.integer.empty() && is_match(token)) return token;
  }
  return {};
}

// Floats are written without trailing zeros, and decimals with a fixed count of digits, so 1.9 and 1.10 are neither.
bool have_consistent_fractions(Names names, bool (*has_fractions)(std::string_view)) {
  std::size_t min_size = std::string_view::npos;
  std::size_t max_padded_size = 0;
  for (const std::string_view name : names) {
    const std::string_view fraction =
        find_number(name, has_fractions(name), [](const NameToken& token) { return !token.fraction.empty(); }).fraction;
    if (!fraction.empty()) min_size = std::min(min_size, fraction.size());
    if (fraction.ends_with('0')) max_padded_size = std::max(max_padded_size, fraction.size());
  }
  return max_padded_size <= min_size;
}

// Whether each name with a number as long as a year has a date.
bool have_consistent_dates(Names names) {
  return std::ranges::all_of(names, [](std::string_view name) {
    const auto has_number = [&](const auto& is_match) {
      return !find_number(name, may_have_fractions(name), is_match).integer.empty();
    };
    return !has_number([](const NameToken& token) { return token.integer.size() >= kYearDigitCount; }) ||
           has_number([](const NameToken& token) { return is_compact_date(token.integer); });
  });
}

// Whether the names could be floats such as 2030.25, and the digits after one year's point are no month.
bool may_be_fractional_years(Names names) {
  const auto has_one_point = [](std::string_view name) { return std::ranges::count(name, '.') == 1; };
  const auto has_fractional_year = [&](std::string_view name) {
    const auto is_fractional_year = [](const NameToken& token) {
      if (token.integer.size() != kYearDigitCount || !is_compact_date(token.integer) || token.fraction.empty())
        return false;
      const double month = NameTokenReader(token.fraction, false).read_token().value;
      return month == 0 || month > kMonthCount;
    };
    return has_one_point(name) && !find_number(name, true, is_fractional_year).integer.empty();
  };
  return std::ranges::any_of(names, has_fractional_year) && have_consistent_fractions(names, has_one_point);
}

std::weak_ordering compare_dates_of_any_form(std::string_view name, std::string_view bound) {
  const DateDigits name_date = find_date_digits(name);
  const DateDigits bound_date = find_date_digits(bound);
  if (name_date.digits.empty() || bound_date.digits.empty() || name_date.prefix != bound_date.prefix ||
      has_form_of(bound, name, true)) {
    return compare_with_bound(name, bound);
  }
  return name_date.digits <=> bound_date.digits;
}

// Whether the two differ only in the values of digits, up to the end of `bound`.
bool starts_like(std::string_view name, std::string_view bound) {
  return std::ranges::equal(name.substr(0, bound.size()), bound, [](unsigned char left, unsigned char right) {
    return left == right || (std::isdigit(left) != 0 && std::isdigit(right) != 0);
  });
}

bool is_hexadecimal(std::string_view text, std::string_view prefix) {
  return text.size() > prefix.size() && text.starts_with(prefix) &&
         text.find_first_not_of(kHexadecimalDigits, prefix.size()) == text.npos;
}

// Returns the prefix after which all names are hexadecimal, unless all are integers, or letters before an integer.
std::optional<std::string_view> find_hexadecimal_prefix(Names names) {
  const std::string_view prefix = names.front().substr(0, names.front().find_last_not_of(kHexadecimalDigits) + 1);
  const auto is_integer = [&](std::string_view name) {
    return name.find_first_not_of(kDigits, prefix.size()) == name.npos;
  };
  const auto is_word_and_integer = [&](std::string_view name) {
    const std::size_t index = name.find_first_of(kDigits, prefix.size());
    return index > prefix.size() && name.find_first_not_of(kDigits, index) == name.npos;
  };
  if (!std::ranges::all_of(names, [&](std::string_view name) { return is_hexadecimal(name, prefix); }) ||
      std::ranges::all_of(names, is_integer) || std::ranges::all_of(names, is_word_and_integer)) {
    return std::nullopt;
  }
  return prefix;
}

}  // namespace

void check_range_is_unambiguous(Names all_names, std::string_view first, std::string_view last,
                                const IngestIndexGetter& get_ingest_index) {
  if (first.empty() && last.empty()) return;
  std::vector<std::string_view> names;
  for (const std::string_view name : all_names) {
    if (!is_unnamed_partition(name) && get_parent_partition(name) != kNullPartitionName)
      names.push_back(get_parent_partition(name));
  }
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  if (names.empty()) return;
  const auto make_error = [&](std::string_view name, std::string_view cause) {
    return Error(ErrorCode::kInvalidArgument,
                 "cannot tell whether partition={} is within --first-partition {:?} and --last-partition {:?}: {}",
                 name, first, last, cause);
  };
  // Refuses the range if it selects other names under `compare`.
  const auto check_reading = [&](Names checked_names, const BoundComparison& compare, std::string_view cause) {
    for (const std::string_view name : checked_names) {
      if (is_partition_in_range(name, first, last) != is_in_range(name, first, last, compare))
        throw make_error(name, cause);
    }
  };

  const std::optional<std::string_view> hexadecimal_prefix = find_hexadecimal_prefix(names);
  for (const std::string_view bound : {first, last}) {
    if (!hexadecimal_prefix || !is_hexadecimal(bound, *hexadecimal_prefix)) check_bound_form(names, bound);
  }
  // Saves the slowest reading for most names.
  std::vector other_names = names;
  std::erase_if(other_names,
                [&](std::string_view name) { return starts_like(name, first) && starts_like(name, last); });
  check_reading(other_names, compare_dates_of_any_form,
                "its date has another form than the bounds; ingest it under a name of their form, or drop it by name");
  if (hexadecimal_prefix) {
    const bool is_padded =
        std::ranges::all_of(names, [&](std::string_view name) { return name.size() == names.front().size(); });
    check_reading(
        names,
        [&](std::string_view name, std::string_view bound) -> std::weak_ordering {
          if (!is_hexadecimal(bound, *hexadecimal_prefix)) return compare_with_bound(name, bound);
          return is_padded || name.size() == bound.size() ? name <=> bound : name.size() <=> bound.size();
        },
        "the names could be hexadecimal numbers; ingest with decimal --partition names");
  }

  constexpr std::string_view kFractionCause =
      "the names' digits could be fractions or separate integers; ingest with --partition names such as v1.10 or 1-10, "
      "or with equally many digits after each point";
  const DigitReading supported{.has_fractions = have_consistent_fractions(names, may_have_fractions),
                               .has_dates = have_consistent_dates(names)};
  if (!supported.has_fractions || !supported.has_dates) {
    check_reading(
        names,
        [&](std::string_view name, std::string_view bound) { return compare_with_bound(name, bound, supported); },
        supported.has_dates
            ? kFractionCause
            : "the names' digits could be dates or integers; give the bounds as many digits as that name has");
  }
  if (may_be_fractional_years(names)) {
    check_reading(
        names,
        [](std::string_view name, std::string_view bound) { return compare_tokens({name, true}, {bound, true}, true); },
        kFractionCause);
  }
  if (const auto name = find_undecided_name(names, first, last, get_ingest_index)) {
    throw make_error(*name,
                     "the names could be dates that do not sort by time; ingest with --partition names such as "
                     "2030-01-04, or drop partitions by name");
  }
}

}  // namespace coreset
