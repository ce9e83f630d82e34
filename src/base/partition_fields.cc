#include "base/partition_fields.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <cstddef>
#include <functional>
#include <ranges>
#include <string>
#include <vector>

#include "base/partition_tokens.h"

namespace coreset {
namespace {

using Names = std::span<const std::string_view>;

constexpr std::size_t kFieldDigitCount = 2;
constexpr std::size_t kYearDigitCount = 4;
constexpr std::ptrdiff_t kDateFieldCount = 3;
// Other numbers, such as serial ones, are valid dates by chance, but less often.
constexpr int kDatesPerStrayNumber = 3;
constexpr int kMaxMonth = 12;
constexpr int kMaxDay = 31;
constexpr int kMaxMinute = 59;
// The smallest number with the eight digits of YYYYMMDD.
constexpr double kMinCompactDay = 1e7;
constexpr std::size_t kMinAbbreviationSize = 3;
constexpr std::array<std::string_view, 19> kCalendarNames = {
    "january",  "february", "march",  "april",   "may",       "june",     "july",   "august",   "september", "october",
    "november", "december", "monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"};

// A word or a number.
struct NameField {
  std::string word;
  double value = 0;
  // A year, or a date that starts with one.
  bool is_year = false;
  bool has_one_digit = false;

  [[nodiscard]] bool is_number() const { return word.empty(); }
  bool operator==(const NameField& other) const { return word == other.word && value == other.value; }
};
using Fields = std::vector<NameField>;

bool is_year(std::string_view digits) { return digits.size() == kYearDigitCount && is_compact_date(digits); }

// The first field may have lost its leading zero.
std::vector<int> split_digits(std::string_view digits) {
  std::vector<int> values;
  while (!digits.empty()) {
    const std::size_t size = kFieldDigitCount - digits.size() % kFieldDigitCount;
    values.push_back(std::stoi(std::string(digits.substr(0, size))));
    digits.remove_prefix(size);
  }
  return values;
}

bool has_inner_year(std::string_view digits) {
  for (std::size_t index = kFieldDigitCount - digits.size() % kFieldDigitCount; index <= kYearDigitCount;
       index += kFieldDigitCount) {
    if (index < digits.size() && is_year(digits.substr(index, kYearDigitCount))) return true;
  }
  return false;
}

// Whether the digits could be a day and a month in either order, or a week, before a year and a time of day.
bool may_be_date(std::string_view digits) {
  const std::vector<int> values = split_digits(digits);
  const bool has_year = has_inner_year(digits);
  const auto [smaller, larger] = std::minmax(values[0], values[1]);
  return (has_year ? values[0] <= kMaxMinute : smaller >= 1 && smaller <= kMaxMonth && larger <= kMaxDay) &&
         std::ranges::all_of(values | std::views::drop(kDateFieldCount + (has_year ? 1 : 0)),
                             [](int value) { return value <= kMaxMinute; });
}

bool is_long_number(const NameToken& token) {
  return token.integer.size() >= kYearDigitCount && token.fraction.empty() && !is_compact_date(token.integer);
}

// How all names are divided into fields.
struct FieldReading {
  // False if the digits after each point are a year.
  bool has_fractions = false;
  // Whether most names' first long number may be a date, and whether all of those may have a year of four digits.
  bool splits_numbers = true;
  bool has_inner_years = true;
};

FieldReading choose_reading(Names names) {
  FieldReading reading;
  std::ptrdiff_t date_margin = 0;
  for (const std::string_view name : names) {
    for (NameTokenReader reader(name, may_have_fractions(name)); reader.has_token();) {
      const NameToken token = reader.read_token();
      reading.has_fractions |= !token.fraction.empty() && !is_year(token.fraction);
      if (!is_long_number(token)) continue;
      const bool is_date = may_be_date(token.integer);
      date_margin += is_date ? 1 : -kDatesPerStrayNumber;
      reading.has_inner_years &= !is_date || has_inner_year(token.integer);
      break;
    }
  }
  reading.splits_numbers = date_margin > 0;
  reading.has_inner_years &= reading.splits_numbers;
  return reading;
}

Fields list_fields(std::string_view name, const FieldReading& reading) {
  Fields fields;
  bool is_in_word = false;
  for (NameTokenReader reader(name, reading.has_fractions && may_have_fractions(name)); reader.has_token();) {
    const NameToken token = reader.read_token();
    const bool is_letter = std::isalpha(token.character) != 0 || isascii(token.character) == 0;
    if (is_letter) {
      if (!is_in_word) fields.emplace_back();
      fields.back().word += static_cast<char>(token.character);
    } else if (reading.splits_numbers && is_long_number(token)) {
      for (const int value : split_digits(token.integer)) fields.push_back({.value = static_cast<double>(value)});
    } else if (token.is_number()) {
      fields.push_back({.value = token.value,
                        .is_year = is_compact_date(token.integer),
                        .has_one_digit = token.integer.size() == 1});
    }
    is_in_word = is_letter;
  }
  return fields;
}

bool has_year(std::span<const NameField> fields) { return std::ranges::any_of(fields, &NameField::is_year); }

// As in v1.10 or 1.10.0. A year has at least two digits.
bool is_version(const Fields& fields) {
  return !fields.empty() &&
         (fields.front().word == "v" || fields.front().word == "V" ||
          (std::ssize(fields) == kDateFieldCount && fields.front().is_number() && fields.back().has_one_digit));
}

// Whether the significance of the fields from `index` on is known to fall from left to right.
bool is_ranked(const Fields& fields, std::size_t index) {
  return is_version(fields) || has_year(std::span(fields).first(index + 1));
}

bool is_calendar_name(const NameField& field) {
  const auto is_abbreviated = [&](std::string_view name) {
    return std::ranges::equal(field.word, name.substr(0, field.word.size()),
                              [](unsigned char left, char right) { return std::tolower(left) == right; });
  };
  return field.word.size() >= kMinAbbreviationSize && std::ranges::any_of(kCalendarNames, is_abbreviated);
}

// Whether the fields have a year that a month and a day follow, with or without separators.
bool has_whole_date(std::span<const NameField> fields) {
  const std::span date(std::ranges::find_if(fields, &NameField::is_year), fields.end());
  return !date.empty() && (date.front().value >= kMinCompactDay ||
                           (std::ssize(date) >= kDateFieldCount &&
                            std::ranges::all_of(date.first(kDateFieldCount), &NameField::is_number)));
}

// Whether the word at `index` could name a month or a weekday, in any language.
bool may_be_calendar_word(const Fields& fields, std::size_t index) {
  if (has_whole_date(std::span(fields).first(index))) return is_calendar_name(fields[index]);
  const auto neighbors = std::span(fields).subspan(index == 0 ? 0 : index - 1);
  return is_calendar_name(fields[index]) || has_year(neighbors) ||
         std::ranges::count_if(neighbors, &NameField::is_number) > 1;
}

std::size_t find_first_difference(const Fields& left, const Fields& right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

// The fields of all names and of one bound.
class FieldComparator {
 public:
  FieldComparator(const std::vector<Fields>& names, const Fields& bound, bool has_inner_years)
      : name_count_(names.size()), has_inner_years_(has_inner_years) {
    for (const Fields& fields : names) add_values(fields);
    add_values(bound);
    for (std::vector<double>& values : values_) {
      std::ranges::sort(values);
      values.erase(std::ranges::unique(values).begin(), values.end());
    }
  }

  // Whether `lower`, which precedes `upper` by name, does so in time. `compare_ingests` orders the last ingest below
  // the bound and the first one above it.
  [[nodiscard]] bool is_order_certain(const Fields& lower, const Fields& upper,
                                      const std::function<std::strong_ordering()>& compare_ingests) const {
    const std::size_t size = std::min(lower.size(), upper.size());
    const std::size_t first = find_first_difference(lower, upper);
    if (first == size || lower[first].is_number() != upper[first].is_number()) return true;
    if (!lower[first].is_number()) return !may_be_calendar_word(lower, first) && !may_be_calendar_word(upper, first);
    if (is_ranked(lower, first) || is_ranked(upper, first)) return true;
    for (std::size_t index = first + 1; index < size; ++index) {
      if (lower[index] == upper[index]) continue;
      if (!lower[index].is_number() && may_be_calendar_word(lower, index)) return false;
      if (!lower[index].is_number() || !upper[index].is_number() || lower[index].value < upper[index].value) continue;
      if (!has_no_gap(lower, upper, first) || !is_carry(lower, first, index, compare_ingests())) return false;
    }
    return true;
  }

  // Whether the names may have started again between the two, as weeks do in a new year.
  [[nodiscard]] bool may_wrap_around(const Fields& lower, const Fields& upper) const {
    const std::size_t first = find_first_difference(lower, upper);
    if (first == std::min(lower.size(), upper.size()) || !lower[first].is_number() || !upper[first].is_number() ||
        has_year(lower) || is_version(lower)) {
      return false;
    }
    return first + 1 < lower.size() || !has_no_gap(lower, upper, first);
  }

  // Whether the two could be a month and a day, of which `lower` is just after the end of a year and `upper` just
  // before it. The names then lack most months in between.
  [[nodiscard]] bool may_cross_year_end(const Fields& lower, const Fields& upper) const {
    if (std::ranges::count_if(lower, &NameField::is_number) != 2 ||
        find_first_difference(lower, upper) + 1 >= lower.size()) {
      return false;
    }
    for (std::size_t index = 0; index < std::min(lower.size(), upper.size()); ++index) {
      const std::vector<double>& months = values_[index];
      if (lower[index].is_number() && upper[index].is_number() && months.front() == 1 && months.back() == kMaxMonth &&
          2 * std::ssize(months) <= kMaxMonth && !has_no_gap(lower, upper, index)) {
        return true;
      }
    }
    return false;
  }

 private:
  void add_values(const Fields& fields) {
    values_.resize(std::max(values_.size(), fields.size()));
    for (const auto& [values, field] : std::views::zip(values_, fields)) {
      if (field.is_number()) values.push_back(field.value);
    }
  }

  // Whether the field at `index` takes every integer between its values in the two names.
  [[nodiscard]] bool has_no_gap(const Fields& lower, const Fields& upper, std::size_t index) const {
    const auto find_value = [&](const Fields& fields) {
      return std::ranges::lower_bound(values_[index], fields[index].value);
    };
    return static_cast<double>(find_value(upper) - find_value(lower)) >= upper[index].value - lower[index].value;
  }

  // Whether the field at `later`, which disagrees with that at `first`, is shown to be less significant.
  [[nodiscard]] bool is_carry(const Fields& name, std::size_t first, std::size_t later,
                              std::strong_ordering ingest_order) const {
    if (name[later].is_year || std::is_gt(ingest_order)) return false;
    // A time of day follows the date.
    const auto get_position = [&](std::size_t index) {
      return std::ranges::count_if(std::span(name).first(index + 1), &NameField::is_number) -
             (has_inner_years_ ? 1 : 0);
    };
    if (get_position(first) >= kDateFieldCount && get_position(later) > kDateFieldCount) {
      return !has_year(std::span(name).subspan(later));
    }
    // Before a year, only a month is more significant than another field.
    if (has_year(name) && (values_[first].back() > kMaxMonth || values_[later].back() <= kMaxMonth)) return false;
    // A more significant field changes less often, or at least stays for several names.
    const bool has_fewer_values = values_[first].size() <= values_[later].size();
    return std::is_lt(ingest_order) ? has_fewer_values || 2 * values_[first].size() <= name_count_
                                    : has_fewer_values && !has_inner_years_;
  }

  std::size_t name_count_;
  bool has_inner_years_;
  // The distinct values of each field, in ascending order.
  std::vector<std::vector<double>> values_;
};

// Whether both bounds have one label before their dates, as in eu-2030-01-04, and the name has another one.
bool has_other_label(const Fields& name, const Fields& first, const Fields& last) {
  const std::span label(first.begin(), std::ranges::find_if(first, &NameField::is_year));
  return !label.empty() && label.size() < first.size() && !label.front().is_number() &&
         find_first_difference(first, last) >= label.size() && find_first_difference(name, first) < label.size() &&
         std::ranges::none_of(label, is_calendar_name);
}

// Whether the name is no period, as `test` beside a bound with a number.
bool is_stray_word(const Fields& name, const Fields& bound) {
  return std::ranges::any_of(bound, &NameField::is_number) && std::ranges::none_of(name, &NameField::is_number) &&
         std::ranges::none_of(name, is_calendar_name);
}

}  // namespace

std::optional<std::string_view> find_undecided_name(Names names, std::string_view first, std::string_view last,
                                                    const IngestIndexGetter& get_ingest_index) {
  const FieldReading reading = choose_reading(names);
  const auto divide_name = [&](std::string_view name) { return list_fields(name, reading); };
  const std::vector fields(std::from_range, names | std::views::transform(divide_name));
  const std::array bound_fields{divide_name(first), divide_name(last)};
  const auto get_name = [&](std::size_t index) { return names[index]; };
  const auto get_index = [&](std::size_t index) { return get_ingest_index(names[index]); };
  for (const bool is_first : {true, false}) {
    const std::string_view bound = is_first ? first : last;
    if (bound.empty() || bound == kNullPartitionName) continue;
    const Fields& limit = bound_fields[is_first ? 0 : 1];
    std::vector<std::size_t> lower;
    std::vector<std::size_t> upper;
    for (const auto& [index, name] : std::views::enumerate(names)) {
      if (has_other_label(fields[index], bound_fields[0], bound_fields[1])) continue;
      const std::weak_ordering order = compare_with_bound(name, bound);
      // Below the bound, a word such as `latest` may have the newest rows, which a drop would remove.
      if (std::is_gt(order) && is_stray_word(fields[index], limit)) continue;
      (std::is_lt(order) || (std::is_eq(order) && !is_first) ? lower : upper).push_back(index);
    }
    const bool has_both_sides = !lower.empty() && !upper.empty();
    const bool has_ingest_order = has_both_sides && get_ingest_index;
    std::optional<std::strong_ordering> ingest_order;
    const auto compare_ingests = [&] {
      if (!has_ingest_order) return std::strong_ordering::equal;
      if (!ingest_order) {
        ingest_order =
            get_index(std::ranges::max(lower, {}, get_index)) <=> get_index(std::ranges::min(upper, {}, get_index));
      }
      return *ingest_order;
    };
    const FieldComparator comparator(fields, limit, reading.has_inner_years);
    // A bound may lack the fields that disagree, so the nearest name beyond it completes it.
    const auto complete_bound = [&](const std::vector<std::size_t>& side, auto find_nearest) -> const Fields& {
      return has_both_sides && limit.size() < fields[side.front()].size()
                 ? fields[find_nearest(side, is_partition_before, get_name)]
                 : limit;
    };
    const Fields& upper_limit = complete_bound(upper, std::ranges::min);
    const Fields& lower_limit = complete_bound(lower, std::ranges::max);
    for (const std::size_t index : lower) {
      if (!comparator.is_order_certain(fields[index], limit, compare_ingests) ||
          !comparator.is_order_certain(fields[index], upper_limit, compare_ingests)) {
        return names[index];
      }
    }
    for (const std::size_t index : upper) {
      if (!comparator.is_order_certain(limit, fields[index], compare_ingests) ||
          !comparator.is_order_certain(lower_limit, fields[index], compare_ingests)) {
        return names[index];
      }
    }
    // Without a year, only the ingests show which name is the newest.
    std::erase_if(lower, [&](std::size_t index) { return !comparator.may_wrap_around(fields[index], upper_limit); });
    if (!is_first || !has_ingest_order || lower.empty()) continue;
    const std::size_t newest = std::ranges::max(lower, {}, get_index);
    const std::strong_ordering order = get_index(newest) <=> get_index(std::ranges::max(upper, {}, get_index));
    if (std::is_gt(order)) return names[newest];
    // The names of one command have no order of ingest.
    const Fields& highest = fields[std::ranges::max(upper, is_partition_before, get_name)];
    const Fields& lowest = fields[std::ranges::min(lower, is_partition_before, get_name)];
    if (std::is_eq(order) && comparator.may_cross_year_end(lowest, highest)) return names[newest];
  }
  return std::nullopt;
}

}  // namespace coreset
