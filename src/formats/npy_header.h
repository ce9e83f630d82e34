#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <type_traits>

#include "base/error.h"
#include "formats/input_file.h"

namespace coreset {

// A one-dimensional array has one column.
struct NpyHeader {
  std::string type_code;  // The dtype without its byte order, such as "f4".
  bool is_big_endian = false;
  bool is_fortran_order = false;
  std::uint64_t row_count = 0;
  std::uint64_t column_count = 1;
  std::uint64_t data_offset_bytes = 0;
};

// Throws kInvalidArgument unless `file` holds exactly one complete real array of one or two dimensions.
NpyHeader read_npy_header(const InputFile& file, const std::filesystem::path& path);

// Calls visitor(T{}) with the C++ type of `type_code`. Returns false if that is not a real type.
template <typename Visitor>
bool visit_npy_type(std::string_view type_code, const Visitor& visitor) {
  const auto visit_if = [&](std::string_view code, auto value) {
    if (type_code == code) visitor(value);
    return type_code == code;
  };
  return visit_if("f4", float{}) || visit_if("f8", double{}) || visit_if("f2", _Float16{}) || visit_if("f16", 0.0L) ||
         visit_if("b1", std::uint8_t{}) || visit_if("u1", std::uint8_t{}) || visit_if("i1", std::int8_t{}) ||
         visit_if("u2", std::uint16_t{}) || visit_if("i2", std::int16_t{}) || visit_if("u4", std::uint32_t{}) ||
         visit_if("i4", std::int32_t{}) || visit_if("u8", std::uint64_t{}) || visit_if("i8", std::int64_t{});
}

// Fills `output` in native byte order, starting at `first_index` in the file's storage order.
template <typename T>
void read_npy_values(const InputFile& file, const NpyHeader& header, std::uint64_t first_index, std::span<T> output) {
  file.read_bytes(header.data_offset_bytes + first_index * sizeof(T), std::as_writable_bytes(output));
  if (!header.is_big_endian) return;
  for (T& value : output) std::ranges::reverse(std::as_writable_bytes(std::span(&value, 1)));
}

}  // namespace coreset
