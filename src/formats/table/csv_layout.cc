#include "formats/table/csv_layout.h"

#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/erase.hpp>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <limits>
#include <ranges>
#include <span>

#include "base/error.h"
#include "base/input_text.h"

namespace coreset {
namespace {

using Row = std::vector<std::string_view>;

// The layout does not depend on the decimal separator.
std::optional<double> parse_any_number(std::string_view field) {
  return parse_number(field).or_else([&] { return parse_decimal_comma_number(field); });
}

bool is_number(std::string_view field) { return parse_any_number(field).has_value(); }

// Whether `field` is neither a number nor a usual spelling of a missing value.
bool is_text(std::string_view field) {
  constexpr std::array kNullValues = {"", "na", "n/a", "#n/a", "<na>", "null", "none", "\\n"};
  return !is_number(field) && !std::ranges::contains(kNullValues, boost::algorithm::to_lower_copy(std::string(field)));
}

bool is_fractional(std::string_view field) {
  return is_number(field) && field.find_first_of(".,") != std::string_view::npos;
}

// Whether the fields count up from `first_value`. The default column names of pandas do so from 0.
bool is_index_sequence(std::span<const std::string_view> fields, std::size_t first_value = 0) {
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (fields[index] != std::to_string(first_value + index)) return false;
  }
  return !fields.empty();
}

bool is_ascending(const Row& row) {
  return std::ranges::all_of(row, is_number) &&
         std::ranges::adjacent_find(row, std::greater_equal(), parse_any_number) == row.end();
}

// Whether every field is a year, a month such as 203001, or a day such as 20300131.
bool has_only_dates(const Row& row) {
  return std::ranges::all_of(row, [](std::string_view field) {
    return ::fnmatch("@(19|20)[0-9][0-9]?([01][0-9]?([0-3][0-9]))", std::string(field).c_str(), FNM_EXTMATCH) == 0;
  });
}

// Whether the first row has a usual form of numeric column names, which the rows below it lack.
bool has_numeric_names(const std::vector<Row>& rows) {
  // Shorter rows often ascend by chance.
  constexpr std::size_t kMinIntegerCount = 3;
  constexpr std::size_t kMinNumberCount = 10;
  constexpr std::size_t kMinItemNumber = 100;  // Small counts are often consecutive by chance.
  const Row& first = rows.front();
  if (rows.size() == 1 || first.size() == 1) return false;
  if (has_only_dates(first) && !has_only_dates(rows[1])) return true;
  if (first.size() < kMinIntegerCount || !is_ascending(first)) return false;
  std::size_t first_value = 0;
  std::from_chars(first.front().begin(), first.front().end(), first_value);
  const bool is_numbering =
      (first_value == 1 || first_value >= kMinItemNumber) && is_index_sequence(first, first_value);
  if (is_numbering && !std::ranges::all_of(rows, is_ascending)) return true;
  if (std::ranges::none_of(first, is_fractional) && std::ranges::any_of(rows[1], is_fractional)) return true;
  return first.size() >= kMinNumberCount && std::ranges::none_of(rows | std::views::drop(1), is_ascending);
}

// Returns nothing if the first row is ambiguous.
std::optional<bool> detect_header(const std::vector<Row>& rows, const ReaderOptions& options) {
  constexpr std::size_t kMinSequenceLength = 3;
  const Row& first = rows.front();
  const auto is_named_in_options = [&](std::string_view field) {
    return is_text(field) && (field == options.id_column || field == options.weight_column ||
                              std::ranges::contains(options.feature_columns, field) ||
                              std::ranges::contains(options.ignored_columns, field));
  };
  if (std::ranges::any_of(first, is_named_in_options)) return true;
  const auto first_name = std::ranges::find_if_not(first, &std::string_view::empty);
  if (first_name == first.begin() + 1 && is_index_sequence({first_name, first.end()})) return true;
  if (first_name != first.begin() && is_index_sequence({first_name, first.end()})) return std::nullopt;
  if (is_index_sequence(first)) {
    const bool precedes_fractions = rows.size() > 1 && std::ranges::any_of(rows[1], is_fractional);
    if (precedes_fractions && first.size() >= kMinSequenceLength) return true;
    if (precedes_fractions || first.size() > 1) return std::nullopt;
  }
  const auto is_in_first_row = [&](const std::string& name) { return std::ranges::contains(first, name); };
  const bool has_model_names =
      !options.default_feature_columns.empty() && std::ranges::all_of(options.default_feature_columns, is_in_first_row);
  if (has_numeric_names(rows)) return has_model_names ? std::optional(true) : std::nullopt;
  if (std::ranges::none_of(first, is_text) && !has_model_names) return false;
  if (std::ranges::none_of(first, is_number)) return true;
  return std::nullopt;
}

// Returns nothing if the quoted first row may be data. Names with fractions, such as wavelengths, are in order.
std::optional<bool> detect_quoted_header(const std::vector<Row>& rows, const ReaderOptions& options) {
  Row numbers(std::from_range, rows.front() | std::views::filter(is_number));
  if (std::ranges::none_of(numbers, is_fractional) || is_ascending(numbers)) return true;
  std::ranges::reverse(numbers);
  if (is_ascending(numbers) || detect_header(rows, options).value_or(false)) return true;
  return std::nullopt;
}

ColumnDescription describe_column(std::span<const Row> rows, std::size_t index, bool has_header) {
  ColumnDescription column{.name = fmt::format("f{}", index), .kind = ColumnKind::kNumber};
  if (has_header) {
    std::string_view name = rows.front()[index];
    if (index == 0 && name.starts_with("# ")) name.remove_prefix(2);  // numpy.savetxt writes this prefix.
    column.name = name;
    // pandas writes an empty name for each level of an unnamed index.
    column.is_index =
        name.empty() && std::ranges::all_of(std::span(rows.front()).first(index), &std::string_view::empty);
    rows = rows.subspan(1);
  }
  const auto fields = rows | std::views::transform([index](const Row& row) { return row[index]; });
  const auto text = std::ranges::find_if(fields, is_text);
  if (text != fields.end() && std::ranges::none_of(fields, is_number) && !is_formatted_number(*text)) {
    column.kind = ColumnKind::kOther;
    column.content = fmt::format("text such as {}", quote_input(*text));
  }
  return column;
}

// Whether a later line that equals the header cannot be a row: it has text or an integer above a column of fractions.
bool is_header_recognizable(const std::vector<Row>& rows) {
  const Row& header = rows.front();
  for (std::size_t index = 0; index < header.size(); ++index) {
    const auto has_fraction = [&](const Row& row) { return row == header || is_fractional(row[index]); };
    if (!is_number(header[index]) || (!is_fractional(header[index]) && std::ranges::all_of(rows, has_fraction)))
      return true;
  }
  return false;
}

// A spreadsheet pads a title, or a row of group names, to the width of its table.
void check_header_is_first(const std::vector<Row>& rows, std::size_t column_count, const std::filesystem::path& path) {
  const auto names = std::span(rows.front()).first(column_count);
  if (rows.size() == 1 || std::ranges::none_of(names.subspan(1), &std::string_view::empty)) return;
  check_argument(std::ranges::any_of(rows[1], is_number),
                 "cannot read {}: the first line, which starts with {}, has empty names, and the next has no number; "
                 "the file must start with one line of column names, not a title or a second header",
                 path.string(), quote_input(names.front()));
}

}  // namespace

std::string_view trim_field(std::string_view field) {
  const auto is_blank = [](char character) { return character == ' ' || character == '\t'; };
  while (!field.empty() && is_blank(field.front())) field.remove_prefix(1);
  while (!field.empty() && is_blank(field.back())) field.remove_suffix(1);
  return field;
}

std::optional<double> parse_number(std::string_view field) {
  if (field.starts_with('+') && !field.starts_with("+-")) field.remove_prefix(1);
  double value = 0;
  const auto [end, error] = std::from_chars(field.begin(), field.end(), value);
  if (end == field.end() && error == std::errc{}) [[likely]] {
    return value;
  }
  if (end == field.end() && error == std::errc::result_out_of_range) {
    // Zero on underflow. On overflow the result stays finite, so that it is reported as an overflow.
    constexpr double kLimit = std::numeric_limits<double>::max();
    return std::clamp(std::strtod(std::string(field).c_str(), nullptr), -kLimit, kLimit);
  }
  const std::string lowercase = boost::algorithm::to_lower_copy(std::string(field));
  if (lowercase == "true" || lowercase == "false") return lowercase == "true" ? 1 : 0;
  return std::nullopt;
}

std::optional<double> parse_decimal_comma_number(std::string_view field) {
  if (field.contains('.')) return std::nullopt;  // A thousands separator.
  std::string text(field);
  std::ranges::replace(text, ',', '.');
  return parse_number(text);
}

long double restore_integer_digits(std::string_view field, double value) {
  if (std::abs(value) < 0x1p53) return value;
  const std::string_view digits = field.substr(field.starts_with('-') || field.starts_with('+') ? 1 : 0);
  std::uint64_t magnitude = 0;
  if (std::from_chars(digits.begin(), digits.end(), magnitude) != std::from_chars_result{digits.end(), std::errc{}})
    return value;
  return std::copysign(static_cast<long double>(magnitude), value);
}

bool is_formatted_number(std::string_view field) {
  // Dates, versions and IP addresses have several points too, but not before groups of three digits.
  const std::size_t first_point = field.find('.');
  if (first_point != field.rfind('.') && field.find('.', first_point + 1) != first_point + 4) return false;
  std::string digits(field);
  // Locales have many separators, signs and currency symbols outside ASCII, in UTF-8 and in other encodings.
  std::erase_if(digits, [](unsigned char byte) {
    return byte >= 0x80 || std::string_view(",.'`_ ()%$<>").contains(static_cast<char>(byte));
  });
  // A trailing sign, or a unit of thousands, millions or billions.
  if (!digits.empty() && std::string_view("-kKMB").contains(digits.back())) digits.pop_back();
  const std::optional<double> value = parse_number(digits);
  return value && std::isfinite(*value);
}

CsvLayout infer_csv_layout(const std::vector<Row>& rows, bool has_quoted_names, const ReaderOptions& options,
                           const std::filesystem::path& path) {
  const std::optional<bool> has_header = options.has_header.or_else(
      [&] { return has_quoted_names ? detect_quoted_header(rows, options) : detect_header(rows, options); });
  if (!has_header) {
    throw Error(ErrorCode::kInvalidArgument,
                "cannot read {}: line 1, which starts with {}, could be column names or data; pass --header or "
                "--no-header",
                path.string(), quote_input(fmt::to_string(fmt::join(rows.front() | std::views::take(4), ", "))));
  }
  CsvLayout layout{.has_header = *has_header, .is_header_recognizable = is_header_recognizable(rows)};
  std::size_t column_count = rows.front().size();
  while (column_count > 1 && std::ranges::all_of(rows, [&](const Row& row) { return row[column_count - 1].empty(); })) {
    --column_count;
  }
  if (layout.has_header) check_header_is_first(rows, column_count, path);
  for (std::size_t index = 0; index < column_count; ++index) {
    layout.columns.push_back(describe_column(rows, index, layout.has_header));
  }
  return layout;
}

}  // namespace coreset
