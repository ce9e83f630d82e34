// Reads columns through Arrow's C data interface. That needs no Arrow library, so the Python extension can share a
// process with any version of PyArrow, Polars or DuckDB.
#pragma once

#include <arrow/c/abi.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "formats/table/column_selection.h"

namespace coreset {

// Owns an ArrowSchema, ArrowArray or ArrowArrayStream.
template <typename Structure>
struct ArrowOwner : Structure {
  ArrowOwner() : Structure{} {}
  // Moves from `source`, as the interface specifies.
  explicit ArrowOwner(Structure& source) : Structure(source) { source.release = nullptr; }
  ArrowOwner(const ArrowOwner&) = delete;
  ArrowOwner& operator=(const ArrowOwner&) = delete;
  ~ArrowOwner() {
    if (this->release != nullptr) this->release(this);
  }
};

// Describes the fields of a record batch.
std::vector<ColumnDescription> describe_arrow_columns(const ArrowSchema& schema);

// Returns the index of each stored value in the row-major order of a tensor's logical dimensions. The result is empty
// if the field has no permuted tensors, and unset if their metadata is invalid or ambiguous.
std::optional<std::vector<std::size_t>> list_tensor_coordinates(const ArrowSchema& field);

// Returns RowReader::get_tensor_layout() for a field that list_tensor_coordinates accepts.
std::string describe_tensor_layout(const ArrowSchema& field);

bool is_arrow_string(const ArrowSchema& field);
// Whether the field holds booleans as bytes, of which all but 0 are true.
bool is_arrow_bool8(const ArrowSchema& field);

// Returns kNone if a column of this type cannot hold IDs.
IdType find_arrow_id_type(const ArrowSchema& field);
// Returns RowReader::get_id_format() for such a column.
std::string find_arrow_id_format(const ArrowSchema& field);

// A view of a valid array. Its methods apply to the types that the functions above accept.
class ArrowColumn {
 public:
  // Skips the first `offset` values of `array`. See ReaderOptions::uses_earlier_conversions.
  ArrowColumn(const ArrowSchema& field, const ArrowArray& array, std::size_t offset, bool uses_earlier_conversions)
      : field_(&field),
        array_(&array),
        offset_(offset + static_cast<std::size_t>(array.offset)),
        is_bool8_(!uses_earlier_conversions && field.format[0] == 'c' && is_arrow_bool8(field)),
        uses_earlier_conversions_(uses_earlier_conversions) {}

  [[nodiscard]] bool may_have_nulls() const { return array_->null_count != 0 || field_->dictionary != nullptr; }
  [[nodiscard]] bool is_null(std::size_t index) const;
  [[nodiscard]] bool is_struct() const { return field_->format[0] == '+' && field_->format[1] == 's'; }

  // Calls visitor(std::span<const T>) with `count` numbers, of their own type where C++ has it.
  template <typename Visitor>
  void visit_numbers(std::size_t first_index, std::size_t count, const Visitor& visitor) const {
    const auto visit_range = [&](const auto* values) { visitor(std::span(values + first_index, count)); };
    if (field_->dictionary == nullptr && !is_bool8_ && visit_primitive_values(visit_range)) return;
    std::vector<long double> values(count);
    for (std::size_t index = 0; index < count; ++index) {
      if (!is_null(first_index + index)) values[index] = get_exact_number(first_index + index);
    }
    visitor(std::span<const long double>(values));
  }

  // Returns null unless the column holds plain float32 values.
  [[nodiscard]] const float* find_float32_values() const {
    return field_->dictionary == nullptr && field_->format[0] == 'f' ? get_buffer<float>(1) + offset_ : nullptr;
  }

  // These require that the value is not null.
  [[nodiscard]] double get_number(std::size_t index) const { return static_cast<double>(get_exact_number(index)); }
  [[nodiscard]] std::string_view get_string(std::size_t index) const;
  void format_id(std::size_t index, std::string& output) const;
  // Returns the elements of one list, and their count.
  [[nodiscard]] std::pair<ArrowColumn, std::size_t> get_list(std::size_t index) const;

  [[nodiscard]] ArrowColumn get_struct_member(std::size_t member_index) const {
    return {*field_->children[member_index], *array_->children[member_index], offset_, uses_earlier_conversions_};
  }

 private:
  template <typename T>
  [[nodiscard]] const T* get_buffer(std::size_t buffer_index) const {
    return static_cast<const T*>(array_->buffers[buffer_index]);
  }

  // Calls visitor(const T* first_value), or returns false if the type has no equivalent in C++.
  template <typename Visitor>
  [[nodiscard]] bool visit_primitive_values(const Visitor& visitor) const {
    const auto visit_if = [&]<typename T>(char format, T /*value*/) {
      if (field_->format[0] == format) visitor(get_buffer<T>(1) + offset_);
      return field_->format[0] == format;
    };
    return visit_if('f', float{}) || visit_if('g', double{}) || visit_if('e', _Float16{}) ||
           visit_if('l', std::int64_t{}) || visit_if('i', std::int32_t{}) || visit_if('s', std::int16_t{}) ||
           visit_if('c', std::int8_t{}) || visit_if('L', std::uint64_t{}) || visit_if('I', std::uint32_t{}) ||
           visit_if('S', std::uint16_t{}) || visit_if('C', std::uint8_t{});
  }

  // Holds 64-bit integers exactly. A decimal gives the same value as its digits in CSV.
  [[nodiscard]] long double get_exact_number(std::size_t index) const;
  [[nodiscard]] bool get_bit(std::size_t buffer_index, std::size_t index) const;
  // Reads a buffer of 32-bit or 64-bit offsets or sizes.
  [[nodiscard]] std::size_t get_offset(std::size_t buffer_index, std::size_t index, bool is_large) const;
  // Returns a column whose first value is the dictionary's entry for `index`.
  [[nodiscard]] ArrowColumn get_dictionary_entry(std::size_t index) const;

  const ArrowSchema* field_;
  const ArrowArray* array_;
  std::size_t offset_;
  bool is_bool8_;
  bool uses_earlier_conversions_;
};

}  // namespace coreset
