#pragma once

#include <cstdint>
#include <cstring>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/error.h"

namespace coreset {

// Returns the bytes of a contiguous range. Every format in this project is little-endian.
template <std::ranges::contiguous_range Range>
std::string_view view_bytes(const Range& values) {
  return {reinterpret_cast<const char*>(std::ranges::data(values)),
          std::ranges::size(values) * sizeof(std::ranges::range_value_t<Range>)};
}

template <typename T>
  requires std::is_trivially_copyable_v<T>
void append_value(std::string& bytes, const T& value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof(T));
}

// Reads values from untrusted bytes. Every method throws kInvalidArgument rather than read past the end.
class ByteReader {
 public:
  // `description` names the input in error messages. Both views must outlive the reader.
  ByteReader(std::string_view bytes, std::string_view description) : bytes_(bytes), description_(description) {}

  [[nodiscard]] std::size_t get_remaining_size() const { return bytes_.size(); }

  std::string_view read_bytes(std::size_t count, std::size_t element_size = 1) {
    check_argument(count <= bytes_.size() / element_size,
                   "cannot decode {}: remaining_size_bytes={}, expected {} values of {} bytes", description_,
                   bytes_.size(), count, element_size);
    const std::string_view result = bytes_.substr(0, count * element_size);
    bytes_.remove_prefix(result.size());
    return result;
  }

  template <typename T>
  void read_values(std::span<T> output) {
    read_bytes(output.size(), sizeof(T)).copy(reinterpret_cast<char*>(output.data()), output.size_bytes());
  }

  template <typename T>
  T read_value() {
    T value{};
    read_values(std::span<T>(&value, 1));
    return value;
  }

  template <typename T>
  std::vector<T> read_vector(std::size_t count) {
    const std::string_view source = read_bytes(count, sizeof(T));
    std::vector<T> values(count);
    source.copy(reinterpret_cast<char*>(values.data()), source.size());
    return values;
  }

  void check_end() const {
    check_argument(bytes_.empty(), "cannot decode {}: trailing_size_bytes={}, expected 0", description_, bytes_.size());
  }

 private:
  std::string_view bytes_;
  std::string_view description_;
};

}  // namespace coreset
