#include "base/partition_dates.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <cstddef>
#include <functional>
#include <iterator>
#include <vector>

#include "base/partition_tokens.h"

namespace coreset {
namespace {

constexpr std::size_t kYearDigitCount = 4;
constexpr std::size_t kFieldDigitCount = 2;
constexpr std::size_t kMinMonthNameSize = 3;
constexpr int kMaxDay = 31;
constexpr int kMaxWeek = 53;
constexpr std::array<std::string_view, 12> kMonthNames = {"january",   "february", "march",    "april",
                                                          "may",       "june",     "july",     "august",
                                                          "september", "october",  "november", "december"};

// A word or a number.
struct NameField {
  std::string text;
  bool is_month_name = false;

  [[nodiscard]] bool is_number() const { return kDigits.contains(text.front()); }
  [[nodiscard]] bool is_short_number() const { return is_number() && text.size() <= kFieldDigitCount; }
  [[nodiscard]] bool is_year() const { return is_number() && text.size() == kYearDigitCount && is_compact_date(text); }
  [[nodiscard]] bool is_within(int max_value) const { return std::stoi(text) >= 1 && std::stoi(text) <= max_value; }
};

NameField parse_word(const std::string& word) {
  const auto is_same_letter = [](unsigned char left, char right) { return std::tolower(left) == right; };
  for (std::size_t index = 0; word.size() >= kMinMonthNameSize && index < kMonthNames.size(); ++index) {
    if (std::ranges::equal(word, kMonthNames[index].substr(0, word.size()), is_same_letter))
      return {std::to_string(index + 1), true};
  }
  return {word};
}

// Splits MMYYYY, DDMMYYYY and MMDDYYYY. The last two may have lost their leading zero.
void append_number(std::string_view digits, std::vector<NameField>& fields) {
  if (digits.size() >= kYearDigitCount + kFieldDigitCount && digits.size() <= kYearDigitCount + 2 * kFieldDigitCount &&
      !is_compact_date(digits) && is_compact_date(digits.substr(digits.size() - kYearDigitCount))) {
    while (digits.size() > kYearDigitCount) {
      fields.push_back({std::string(digits.substr(0, kFieldDigitCount - digits.size() % kFieldDigitCount))});
      digits.remove_prefix(fields.back().text.size());
    }
  }
  fields.push_back({std::string(digits)});
}

std::vector<NameField> list_fields(std::string_view name) {
  std::vector<NameField> fields;
  std::string word;
  for (NameTokenReader reader(name, false); reader.has_token();) {
    const NameToken token = reader.read_token();
    const bool is_letter = std::isalpha(token.character) != 0;
    if (is_letter) word += static_cast<char>(token.character);
    if (!word.empty() && (!is_letter || !reader.has_token())) {
      fields.push_back(parse_word(word));
      word.clear();
    }
    if (!token.integer.empty()) append_number(token.integer, fields);
  }
  return fields;
}

}  // namespace

std::optional<NormalizedDate> normalize_date(std::string_view name, DateFieldOrder order) {
  std::vector<NameField> fields = list_fields(name);
  NormalizedDate date;
  const auto year = std::ranges::find_if(fields, &NameField::is_year);
  auto first = year;
  while (year != fields.end() && first != fields.begin() && year - first < 2 && std::prev(first)->is_short_number())
    --first;
  if (year - first == 2) {
    if (first[1].is_month_name || (order == DateFieldOrder::kDayFirst && !first[0].is_month_name))
      std::swap(first[0], first[1]);
    date.is_valid = first[0].is_within(kMonthNames.size()) && first[1].is_within(kMaxDay);
  } else if (year - first == 1 && std::none_of(std::next(year), fields.end(), std::mem_fn(&NameField::is_number))) {
    date.is_valid = first->is_within(kMaxWeek);
  } else {
    first = year;  // In shard1-2030-01-04, the date starts with the year.
  }
  if (first != year) {
    date.trailing_year = year->text;
    std::rotate(first, year, std::next(year));
  } else if (std::ranges::none_of(fields, &NameField::is_month_name)) {
    return std::nullopt;
  }
  for (const NameField& field : fields) date.name += field.text + '/';
  return date;
}

}  // namespace coreset
