// Interprets the text of CSV fields: numbers, the header line and column types.
#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "formats/row_reader.h"
#include "formats/table/column_selection.h"

namespace coreset {

// Removes leading and trailing spaces and tabs.
std::string_view trim_field(std::string_view field);

// Parses a trimmed decimal number, NaN, infinity or boolean.
std::optional<double> parse_number(std::string_view field);

// Like parse_number, for numbers such as 2,5.
std::optional<double> parse_decimal_comma_number(std::string_view field);

// Returns `value`, which was parsed from `field`, or the exact integer that it has rounded if that fits 64 bits.
long double restore_integer_digits(std::string_view field, double value);

// Whether a field that parse_number refuses is a number in a display format, such as 1,250.5, 2,5, (4.75) or 12%.
bool is_formatted_number(std::string_view field);

struct CsvLayout {
  bool has_header = false;
  // Whether a later line that equals the header is certainly a repetition of it, and not a row.
  bool is_header_recognizable = false;
  // Named f0, f1 and so on without a header. Omits the last fields if they are empty in every row.
  std::vector<ColumnDescription> columns;
};

// `rows` holds the trimmed fields of the first rows: at least one row, all of equal length. Throws kInvalidArgument if
// the first row could be either a header or data. `has_quoted_names` is set if only that row quotes its numbers.
CsvLayout infer_csv_layout(const std::vector<std::vector<std::string_view>>& rows, bool has_quoted_names,
                           const ReaderOptions& options, const std::filesystem::path& path);

}  // namespace coreset
