#include "formats/table/arrow_column.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/multiprecision/cpp_int.hpp>
#include <boost/uuid/uuid_io.hpp>
#include <charconv>
#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/source_format.h"
#include "formats/table/csv_layout.h"
#include "formats/validating_reader.h"

namespace coreset {
namespace {

constexpr std::string_view kTensorExtension = "arrow.fixed_shape_tensor";
constexpr std::string_view kUuidFormat = "w:16";

// The type of the values, also if they are dictionary-encoded.
std::string_view get_value_format(const ArrowSchema& field) {
  return field.dictionary != nullptr ? field.dictionary->format : field.format;
}

std::string_view get_name(const ArrowSchema* field) { return field->name != nullptr ? field->name : ""; }

std::span<ArrowSchema* const> get_children(const ArrowSchema& field) {
  return {field.children, static_cast<std::size_t>(field.n_children)};
}

bool has_scalar_format(const ArrowSchema& field, std::string_view first_characters) {
  return first_characters.contains(get_value_format(field).front());
}

bool is_number(const ArrowSchema& field) { return has_scalar_format(field, "bcCsSiIlLefgd"); }

bool is_list(const ArrowSchema& field) {
  return field.format[0] == '+' && std::string_view("lLwv").contains(field.format[1]);
}

bool is_number_list(const ArrowSchema& field) { return is_list(field) && is_number(*field.children[0]); }

bool is_spark_vector(const ArrowSchema& field) {
  constexpr auto kMemberNames = std::to_array<std::string_view>({"type", "size", "indices", "values"});
  return std::string_view(field.format) == "+s" &&
         std::ranges::equal(get_children(field), kMemberNames, {}, get_name) && is_number(*field.children[0]) &&
         is_number(*field.children[1]) && is_number_list(*field.children[2]) && is_number_list(*field.children[3]);
}

bool contains_number_list(const ArrowSchema* field) {
  return is_number_list(*field) || std::ranges::any_of(get_children(*field), contains_number_list);
}

bool contains_floating_point(const ArrowSchema* field) {
  return has_scalar_format(*field, "efg") || std::ranges::any_of(get_children(*field), contains_floating_point);
}

ColumnKind classify_field(const ArrowSchema& field) {
  if (is_number(field)) return ColumnKind::kNumber;
  if (is_number_list(field) || is_spark_vector(field)) return ColumnKind::kVector;
  if (field.format[0] == 'n') return ColumnKind::kNull;
  if (is_list(field) && field.children[0]->format[0] == 'n') return ColumnKind::kNullList;
  return contains_number_list(&field) ? ColumnKind::kNestedVector : ColumnKind::kOther;
}

std::string describe_type(const ArrowSchema& field) {
  // The first matching prefix applies.
  constexpr auto kNames = std::to_array<std::pair<const char*, const char*>>(
      {{"u", "string"},     {"U", "string"},          {"vu", "string"},   {"z", "binary"},  {"Z", "binary"},
       {"vz", "binary"},    {"w", "binary"},          {"n", "null"},      {"b", "bool"},    {"e", "float16"},
       {"f", "float32"},    {"g", "float64"},         {"d", "decimal"},   {"td", "date"},   {"tt", "time"},
       {"ts", "timestamp"}, {"tD", "duration"},       {"ti", "interval"}, {"+s", "struct"}, {"+m", "map"},
       {"+u", "union"},     {"+r", "run_end_encoded"}});
  for (const auto& [prefix, name] : kNames) {
    if (get_value_format(field).starts_with(prefix)) return name;
  }
  if (is_number(field)) return "integer";
  return field.n_children == 1 ? fmt::format("list<{}>", describe_type(*field.children[0])) : "dictionary";
}

// The metadata is a count of pairs, then each key and each value with its size. All integers are int32.
std::string_view find_metadata(const ArrowSchema& schema, std::string_view key) {
  const char* position = schema.metadata;
  const auto read_size = [&] {
    std::uint32_t size = 0;
    std::memcpy(&size, std::exchange(position, position + sizeof(size)), sizeof(size));
    return size;
  };
  const auto read_text = [&] {
    const std::size_t size = read_size();
    return std::string_view(std::exchange(position, position + size), size);
  };
  for (std::size_t pair_count = position == nullptr ? 0 : read_size(); pair_count > 0; --pair_count) {
    const bool is_match = read_text() == key;
    const std::string_view value = read_text();
    if (is_match) return value;
  }
  return {};
}

// Searches the field and its children. Ray's tensors are stored in row-major order.
std::string_view find_unknown_extension(const ArrowSchema& field) {
  const std::string_view name = find_metadata(field, "ARROW:extension:name");
  if (!name.empty() && name != kTensorExtension && !is_arrow_bool8(field) && !name.starts_with("ray.data.arrow_tensor"))
    return name;
  return field.n_children == 1 ? find_unknown_extension(*field.children[0]) : std::string_view();
}

struct Decimal {
  boost::multiprecision::int512_t unscaled_value;
  int scale = 0;
};

// `format` is d:PRECISION,SCALE or d:PRECISION,SCALE,BIT_COUNT.
Decimal read_decimal(std::string_view format, const std::uint8_t* values, std::size_t index) {
  Decimal decimal;
  unsigned bit_count = 128;
  const char* scale_end = std::from_chars(format.begin() + format.find(',') + 1, format.end(), decimal.scale).ptr;
  if (scale_end != format.end()) std::from_chars(scale_end + 1, format.end(), bit_count);
  const std::span bytes(values + index * (bit_count / 8), bit_count / 8);
  import_bits(decimal.unscaled_value, bytes.data(), bytes.data() + bytes.size(), 8, /*msv_first=*/false);
  if (bytes.back() >= 0x80) decimal.unscaled_value -= boost::multiprecision::int512_t(1) << bit_count;
  return decimal;
}

std::string format_decimal(const Decimal& decimal) {
  const auto fraction_length = static_cast<std::size_t>(std::max(0, decimal.scale));
  std::string digits = fmt::format("{:0>{}}", abs(decimal.unscaled_value).str(), fraction_length + 1);
  if (fraction_length > 0) digits.insert(digits.size() - fraction_length, ".");
  return fmt::format("{}{}{:0>{}}", decimal.unscaled_value < 0 ? "-" : "", digits, "", std::max(0, -decimal.scale));
}

long double convert_decimal(const Decimal& decimal) {
  // If float64 holds both operands, their quotient is the nearest float64.
  constexpr int kMaxExactPowerOfTen = 22;
  if (decimal.scale >= 0 && decimal.scale <= kMaxExactPowerOfTen && abs(decimal.unscaled_value) < (1ULL << 53U))
    return decimal.unscaled_value.convert_to<double>() / std::pow(10.0, decimal.scale);
  const std::string digits = format_decimal(decimal);
  return restore_integer_digits(digits, parse_number(digits).value_or(NAN));
}

}  // namespace

std::vector<ColumnDescription> describe_arrow_columns(const ArrowSchema& schema) {
  const auto pandas = nlohmann::json::parse(find_metadata(schema, "pandas"), nullptr, /*allow_exceptions=*/false);
  const nlohmann::json index_names = pandas.contains("index_columns") ? pandas["index_columns"] : nlohmann::json();
  std::vector<ColumnDescription> columns;
  for (const ArrowSchema* field : get_children(schema)) {
    const std::string name(get_name(field));
    columns.push_back({.name = name,
                       .kind = classify_field(*field),
                       .content = "type " + describe_type(*field),
                       .is_index = name.starts_with("__index_level_") ||
                                   std::ranges::any_of(index_names, [&](const auto& other) { return other == name; }),
                       .is_floating_point = contains_floating_point(field),
                       .unknown_extension = std::string(find_unknown_extension(*field))});
  }
  return columns;
}

std::optional<std::vector<std::size_t>> list_tensor_coordinates(const ArrowSchema& field) {
  using Indexes = std::vector<std::size_t>;
  if (find_metadata(field, "ARROW:extension:name") != kTensorExtension) return Indexes();
  Indexes shape;
  Indexes permutation;
  try {
    const auto metadata = nlohmann::json::parse(find_metadata(field, "ARROW:extension:metadata"));
    metadata.at("shape").get_to(shape);
    // Some writers give null for the identity.
    if (!metadata.value("permutation", nlohmann::json()).is_null()) metadata.at("permutation").get_to(permutation);
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
  if (std::ranges::is_sorted(permutation)) return Indexes();
  if (!std::ranges::is_permutation(permutation, std::views::iota(std::size_t{0}, shape.size()))) return std::nullopt;
  // PyArrow writes the inverse of the permutation that the format specifies, so the two must be equal.
  if (!std::ranges::is_sorted(permutation, {}, [&](std::size_t axis) { return permutation[axis]; }))
    return std::nullopt;
  // Logical dimension i is stored as dimension permutation[i].
  Indexes strides(shape.size());
  std::size_t value_count = 1;
  for (const std::size_t axis : permutation | std::views::reverse) {
    if (shape[axis] == 0 || shape[axis] > ValidatingReader::kMaxColumnCount / value_count) return std::nullopt;
    strides[axis] = std::exchange(value_count, value_count * shape[axis]);
  }
  Indexes coordinates(value_count);
  for (std::size_t index = 0; index < value_count; ++index) {
    for (std::size_t axis = shape.size(), rest = index; axis-- > 0; rest /= shape[axis])
      coordinates[index] += rest % shape[axis] * strides[axis];
  }
  return coordinates;
}

std::string describe_tensor_layout(const ArrowSchema& field) {
  if (find_metadata(field, "ARROW:extension:name") != kTensorExtension) return {};
  auto metadata = nlohmann::json::parse(find_metadata(field, "ARROW:extension:metadata"));
  const std::size_t rank = metadata["shape"].size();
  const nlohmann::json permutation = metadata["permutation"];
  std::string layout;
  for (const char* key : {"shape", "dim_names"}) {
    const nlohmann::json& stored = metadata[key];
    if (rank < 2 || !stored.is_array() || stored.size() != rank) break;
    nlohmann::json logical = stored;
    for (std::size_t axis = 0; permutation.size() == rank && axis < rank; ++axis)
      logical[axis] = stored[std::min(permutation[axis].get<std::size_t>(), rank - 1)];
    layout += fmt::format("{}{}={}", layout.empty() ? "" : " ", key, logical.dump());
  }
  return layout;
}

bool is_arrow_bool8(const ArrowSchema& field) { return find_metadata(field, "ARROW:extension:name") == "arrow.bool8"; }

bool is_arrow_string(const ArrowSchema& field) {
  return has_scalar_format(field, "uU") || get_value_format(field) == "vu";
}

IdType find_arrow_id_type(const ArrowSchema& field) {
  // kInteger promises that the IDs fit int64.
  if (has_scalar_format(field, "cCsSiIl")) return IdType::kInteger;
  const bool is_uuid = get_value_format(field) == kUuidFormat;
  return has_scalar_format(field, "Ld") || is_arrow_string(field) || is_uuid ? IdType::kString : IdType::kNone;
}

std::string find_arrow_id_format(const ArrowSchema& field) {
  const std::string_view format = get_value_format(field);
  if (format == "L") return std::string(kUint64IdFormat);
  if (!format.starts_with("d:")) return {};
  DecimalType type;
  std::from_chars(std::from_chars(format.begin() + 2, format.end(), type.precision).ptr + 1, format.end(), type.scale);
  // Parquet has no other decimals.
  return type.scale >= 0 && type.scale <= type.precision ? format_decimal_type(type) : "";
}

bool ArrowColumn::is_null(std::size_t index) const {
  if (field_->format[0] == 'n') return true;  // It has no buffers.
  if (array_->null_count != 0 && array_->buffers[0] != nullptr && !get_bit(0, index)) return true;
  return field_->dictionary != nullptr && get_dictionary_entry(index).is_null(0);
}

long double ArrowColumn::get_exact_number(std::size_t index) const {
  if (field_->dictionary != nullptr) return get_dictionary_entry(index).get_exact_number(0);
  long double number = 0;
  if (visit_primitive_values([&](const auto* values) { number = static_cast<long double>(values[index]); }))
    return is_bool8_ && number != 0 ? 1 : number;
  if (field_->format[0] == 'b') return get_bit(1, index) ? 1 : 0;
  const Decimal decimal = read_decimal(field_->format, get_buffer<std::uint8_t>(1), offset_ + index);
  if (!uses_earlier_conversions_) return convert_decimal(decimal);
  return static_cast<double>(decimal.unscaled_value.convert_to<long double>() / std::pow(10.0L, decimal.scale));
}

void ArrowColumn::format_id(std::size_t index, std::string& output) const {
  if (field_->dictionary != nullptr) return get_dictionary_entry(index).format_id(0, output);
  const auto format_integer = [&]<typename T>(const T* values) {
    if constexpr (std::is_integral_v<T>) output = fmt::format_int(+values[index]).c_str();
  };
  if (field_->format[0] == 'd') {
    output = format_decimal(read_decimal(field_->format, get_buffer<std::uint8_t>(1), offset_ + index));
  } else if (field_->format == kUuidFormat) {
    boost::uuids::uuid uuid;
    std::copy_n(get_buffer<std::uint8_t>(1) + (offset_ + index) * uuid.size(), uuid.size(), uuid.begin());
    output = to_string(uuid);
  } else if (!visit_primitive_values(format_integer)) {
    output = get_string(index);
  }
}

std::pair<ArrowColumn, std::size_t> ArrowColumn::get_list(std::size_t index) const {
  const std::string_view format = field_->format;
  std::size_t first_index = 0;
  std::size_t length = 0;
  if (format.starts_with("+w:")) {
    std::from_chars(format.begin() + 3, format.end(), length);
    first_index = (offset_ + index) * length;
  } else {
    const bool is_large = format.back() == 'L';
    first_index = get_offset(1, index, is_large);
    length = format[1] == 'v' ? get_offset(2, index, is_large) : get_offset(1, index + 1, is_large) - first_index;
  }
  return {{*field_->children[0], *array_->children[0], first_index, uses_earlier_conversions_}, length};
}

bool ArrowColumn::get_bit(std::size_t buffer_index, std::size_t index) const {
  return (get_buffer<std::uint8_t>(buffer_index)[(offset_ + index) / 8] & (1U << ((offset_ + index) % 8))) != 0;
}

std::size_t ArrowColumn::get_offset(std::size_t buffer_index, std::size_t index, bool is_large) const {
  return is_large ? get_buffer<std::uint64_t>(buffer_index)[offset_ + index]
                  : get_buffer<std::uint32_t>(buffer_index)[offset_ + index];
}

ArrowColumn ArrowColumn::get_dictionary_entry(std::size_t index) const {
  std::size_t entry_index = 0;
  static_cast<void>(
      visit_primitive_values([&](const auto* values) { entry_index = static_cast<std::size_t>(+values[index]); }));
  return {*field_->dictionary, *array_->dictionary, entry_index, uses_earlier_conversions_};
}

std::string_view ArrowColumn::get_string(std::size_t index) const {
  if (field_->dictionary != nullptr) return get_dictionary_entry(index).get_string(0);
  if (field_->format[0] != 'v') {
    const bool is_large = field_->format[0] == 'U';
    return {get_buffer<char>(2) + get_offset(1, index, is_large),
            get_buffer<char>(2) + get_offset(1, index + 1, is_large)};
  }
  // A string of up to 12 bytes is stored in its view, from `prefix` on.
  struct View {
    std::uint32_t size, prefix, buffer_index, offset;
  };
  const View& view = get_buffer<View>(1)[offset_ + index];
  if (view.size <= sizeof(View) - sizeof(view.size))
    return {reinterpret_cast<const char*>(&view) + sizeof(view.size), view.size};
  return {get_buffer<char>(2 + view.buffer_index) + view.offset, view.size};
}

}  // namespace coreset
