// What a dataset remembers of its input files so that its outputs fit them. It never decides whether rows are accepted.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <string>
#include <string_view>

namespace coreset {

// An ID format is the numeric type of IDs that are stored as text: this one, or decimal(PRECISION,SCALE). It is empty
// for any other ID.
inline constexpr std::string_view kUint64IdFormat = "uint64";

struct DecimalType {
  int precision = 0;
  int scale = 0;
};

[[nodiscard]] inline std::string format_decimal_type(DecimalType type) {
  return fmt::format("decimal({},{})", type.precision, type.scale);
}

[[nodiscard]] inline std::optional<DecimalType> parse_decimal_type(std::string_view id_format) {
  constexpr std::string_view kPrefix = "decimal(";
  if (!id_format.starts_with(kPrefix) || !id_format.contains(',')) return std::nullopt;
  DecimalType type;
  std::from_chars(id_format.begin() + kPrefix.size(), id_format.end(), type.precision);
  std::from_chars(id_format.begin() + id_format.find(',') + 1, id_format.end(), type.scale);
  return type;
}

// Returns the format that holds the IDs of both. pandas infers a decimal's precision from each file's values.
[[nodiscard]] inline std::string merge_id_formats(std::string_view left, std::string_view right) {
  const std::optional<DecimalType> left_type = parse_decimal_type(left);
  const std::optional<DecimalType> right_type = parse_decimal_type(right);
  if (left_type && right_type && left_type->scale == right_type->scale)
    return format_decimal_type({std::max(left_type->precision, right_type->precision), left_type->scale});
  return std::string(left == right ? left : "");
}

// A column order lists the generated names, such as f1,f0, of a CSV file without a header whose columns are all
// features. It is this text if they keep the file's order, or if files differ in it, and empty for other input.
inline constexpr std::string_view kFileColumnOrder = "*";

// Both are a proto::DatasetSchema with rows.
template <typename Schema>
void merge_source_formats(const Schema& added, Schema& schema) {
  schema.set_id_format(merge_id_formats(added.id_format(), schema.id_format()));
  if (added.column_order().empty() || added.column_order() == schema.column_order()) return;
  schema.set_column_order(schema.column_order().empty() ? std::string_view(added.column_order()) : kFileColumnOrder);
}

}  // namespace coreset
