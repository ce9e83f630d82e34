// Interprets the text of CSV fields: numbers, the header line and column types.
#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "formats/arrow/column_selection.h"
#include "formats/row_reader.h"

namespace coreset {

// Removes leading and trailing spaces and tabs.
std::string_view trim_field(std::string_view field);

// Parses a trimmed decimal number, NaN, infinity or boolean.
std::optional<double> parse_number(std::string_view field);

// Whether a field that parse_number refuses is a number in a display format, such as 1,250.5, 2,5, (4.75) or 12%.
bool is_formatted_number(std::string_view field);

// Whether a field is the usual label of a line of column sums.
bool is_total_label(std::string_view field);

struct CsvLayout {
  bool has_header = false;
  bool has_trailing_delimiter = false;     // The last field of every row is empty, and is not in `columns`.
  std::vector<ColumnDescription> columns;  // Named f0, f1 and so on without a header.
};

// `rows` holds the trimmed fields of the first rows: at least one row, all of equal length. Throws kInvalidArgument if
// the encoding or delimiter is evidently wrong, or if the first row could be either a header or data.
CsvLayout infer_csv_layout(const std::vector<std::vector<std::string_view>>& rows, const ReaderOptions& options,
                           const std::filesystem::path& path);

}  // namespace coreset
