#include "coordinator/admission/name_gaps.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <map>
#include <numeric>
#include <ranges>
#include <tuple>
#include <vector>

#include "base/partition_order.h"
#include "base/partition_tokens.h"

namespace coreset {
namespace {

constexpr std::size_t kYearDigitCount = 4;
constexpr std::size_t kCompactDateSize = 8;
// Longer numbers may be dates or times, which have gaps.
constexpr std::size_t kMaxCounterDigitCount = 3;
constexpr int kWeekDayCount = 7;
// A weekday is closed if another one has this many times as many partitions.
constexpr int kOpenWeekdayRatio = 4;
constexpr int kQuarterCount = 4;
constexpr int kMonthCount = 12;
// Only some years have a week 53.
constexpr int kWeekCount = 52;
// The periods on each side of a gap that give its step, if the whole sequence has none.
constexpr std::ptrdiff_t kNeighborCount = 7;

// The day or the counter in a name.
struct Period {
  std::string_view name;
  // Parts of `name`: the year, the month and the day; the year and the counter; or the counter.
  std::vector<std::string_view> fields;
  int number = 0;
  // Positive if `number` counts quarters, months or weeks across years.
  int count_per_year = 0;

  [[nodiscard]] bool is_day() const { return fields.size() > 2; }
  [[nodiscard]] std::string_view get_prefix() const { return {name.begin(), fields.front().begin()}; }
};

int parse_digits(std::string_view digits) { return std::stoi(std::string(digits)); }
std::chrono::sys_days get_day(int number) { return std::chrono::sys_days(std::chrono::days(number)); }
unsigned get_weekday(int number) { return std::chrono::weekday(get_day(number)).c_encoding(); }

std::optional<Period> parse_period(std::string_view name) {
  std::vector<std::string_view> numbers;
  for (NameTokenReader reader(name, may_have_fractions(name)); reader.has_token();) {
    const NameToken token = reader.read_token();
    if (token.is_number() && (token.integer.empty() || !token.fraction.empty())) break;
    if (token.is_number()) numbers.push_back(token.integer);
  }
  const std::span tail(std::ranges::find_if(numbers, is_compact_date), numbers.end());
  Period period{name};
  if (!tail.empty() && tail[0].size() >= kCompactDateSize) {
    period.fields = {tail[0].substr(0, kYearDigitCount), tail[0].substr(4, 2), tail[0].substr(6, 2)};
  } else if (tail.size() >= 3 && tail[0].size() == kYearDigitCount && tail[1].size() <= 2 && tail[2].size() <= 2) {
    period.fields.assign_range(tail.first(3));
  } else {
    // As in day7, 2030-07 or 2030-W07.
    const bool follows_year = numbers.size() == 2 && tail.size() == 2 && tail[0].size() == kYearDigitCount;
    if ((numbers.size() != 1 && !follows_year) || numbers.back().size() > kMaxCounterDigitCount ||
        numbers.back().end() != name.end()) {
      return std::nullopt;
    }
    return Period{name, {numbers.back()}, parse_digits(numbers.back())};
  }
  const std::chrono::year_month_day date = std::chrono::year(parse_digits(period.fields[0])) /
                                           parse_digits(period.fields[1]) / parse_digits(period.fields[2]);
  if (!date.ok()) return std::nullopt;
  period.number = static_cast<int>(std::chrono::sys_days(date).time_since_epoch().count());
  return period;
}

// Returns the counter of `period` as a period across years, if the name ends like 2030-Q3, 2030-07 or 2030-W07.
std::optional<Period> parse_period_of_year(const Period& period) {
  const std::string_view prefix = period.get_prefix();
  const std::size_t year_index = prefix.find_first_of(kDigits);
  if (period.is_day() || year_index == prefix.npos) return std::nullopt;
  const std::string_view year = prefix.substr(year_index, kYearDigitCount);
  std::string_view unit = prefix.substr(year_index + year.size());
  unit.remove_prefix(std::min(unit.find_first_not_of("-_."), unit.size()));
  const int count = unit == "Q" || unit == "q"                          ? kQuarterCount
                    : unit == "W" || unit == "w"                        ? kWeekCount
                    : unit.empty() && period.fields.front().size() == 2 ? kMonthCount
                                                                        : 0;
  if (period.number < 1 || period.number > count) return std::nullopt;
  return Period{period.name, {year, period.fields.front()}, parse_digits(year) * count + period.number - 1, count};
}

// Returns the name of `period` with another number.
std::string format_period(const Period& period, int number) {
  const std::chrono::year_month_day date(get_day(number));
  std::array values{period.is_day() ? static_cast<int>(date.year()) : number,
                    static_cast<int>(static_cast<unsigned>(date.month())),
                    static_cast<int>(static_cast<unsigned>(date.day()))};
  if (period.count_per_year > 0) values = {number / period.count_per_year, number % period.count_per_year + 1};
  std::string name;
  const char* copied_end = period.name.begin();
  for (const auto& [field, value] : std::views::zip(period.fields, values)) {
    name += fmt::format("{}{:0{}}", std::string_view(copied_end, field.begin()), value, field.size());
    copied_end = field.end();
  }
  return name.append(copied_end, period.name.end());
}

// Returns 0 if the periods are irregular, as monthly dates are. Closed days leave steps of two.
int find_step(std::span<const Period> periods) {
  std::vector<int> steps;
  for (const auto& [previous, next] : periods | std::views::pairwise) steps.push_back(next.number - previous.number);
  if (steps.empty()) return 0;
  std::ranges::sort(steps);
  const bool is_day = periods.front().is_day();
  const int step = is_day && steps.size() == 1 ? 1 : std::ranges::fold_left(steps, 0, std::gcd<int, int>);
  return steps[(steps.size() - 1) / 2] <= (is_day ? 2 * step : step) ? step : 0;
}

// `periods` have one prefix, and ascending numbers.
std::optional<std::string> find_skipped_period(std::span<const Period> periods, std::string_view first,
                                               std::string_view last) {
  const int overall_step = find_step(periods);
  std::array<int, kWeekDayCount> counts{};
  for (const Period& period : periods) ++counts[get_weekday(period.number)];
  const auto is_closed = [&](int number) {
    if (!periods.front().is_day()) return false;
    const unsigned weekday = get_weekday(number);
    const std::array weekend{std::chrono::Saturday.c_encoding(), std::chrono::Sunday.c_encoding()};
    if (std::ranges::contains(weekend, weekday) && counts[weekend[0]] + counts[weekend[1]] == 0) return true;
    const bool has_other_week =
        number - kWeekDayCount > periods.front().number || number + kWeekDayCount < periods.back().number;
    return has_other_week && kOpenWeekdayRatio * counts[weekday] < std::ranges::max(counts);
  };
  for (const auto& [index, pair] : periods | std::views::pairwise | std::views::enumerate) {
    const auto& [previous, next] = pair;
    // Days may follow a longer history of months.
    const std::span neighbors(periods.begin() + std::max(index - kNeighborCount, std::ptrdiff_t{0}),
                              periods.begin() + std::min(index + 2 + kNeighborCount, std::ssize(periods)));
    const int step = overall_step != 0 ? overall_step : find_step(neighbors);
    if (step == 0 || next.number - previous.number == step || !is_partition_in_range(next.name, first, {}) ||
        !is_partition_in_range(previous.name, {}, last)) {
      continue;
    }
    for (int number = previous.number + step; number < next.number; number += step) {
      if (is_closed(number)) continue;
      if (std::string name = format_period(previous, number); is_partition_in_range(name, first, last)) return name;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_skipped_name(std::span<const std::string_view> names, std::string_view first,
                                             std::string_view last) {
  std::map<std::tuple<std::string_view, bool, int>, std::vector<Period>> sequences;
  const auto add_period = [&](const Period& period) {
    sequences[{period.get_prefix(), period.is_day(), period.count_per_year}].push_back(period);
  };
  for (const std::string_view name : names) {
    const std::optional<Period> period = parse_period(name);
    if (!period) continue;
    add_period(*period);
    if (const std::optional<Period> period_of_year = parse_period_of_year(*period)) add_period(*period_of_year);
  }
  for (std::vector<Period>& periods : sequences | std::views::values) {
    std::ranges::stable_sort(periods, {}, &Period::number);
    periods.erase(std::ranges::unique(periods, {}, &Period::number).begin(), periods.end());
    if (std::optional<std::string> name = find_skipped_period(periods, first, last)) return name;
  }
  return std::nullopt;
}

}  // namespace coreset
