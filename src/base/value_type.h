// The types in which rows are stored. Float32 holds every value of each, so a row's type affects no result.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <type_traits>

namespace coreset {

// Files store these numbers. Values are little-endian.
enum class ValueType : std::uint8_t { kFloat32, kBfloat16, kFloat16, kInt8, kUint8 };

constexpr bool is_value_type(std::uint32_t number) { return number <= static_cast<std::uint32_t>(ValueType::kUint8); }

constexpr std::size_t get_value_size_bytes(ValueType type) {
  return std::array<std::size_t, 5>{4, 2, 2, 1, 1}.at(static_cast<std::size_t>(type));
}

template <typename T>
constexpr std::optional<ValueType> find_value_type() {
  if (std::is_same_v<T, float>) return ValueType::kFloat32;
  if (std::is_same_v<T, _Float16>) return ValueType::kFloat16;
  if (std::is_same_v<T, std::int8_t>) return ValueType::kInt8;
  if (std::is_same_v<T, std::uint8_t>) return ValueType::kUint8;
  return std::nullopt;
}

// The types that hold some values exactly, including the sign of zero. Initially all types.
class ExactValueTypes {
 public:
  // Removes the types that lack one of the finite `values`.
  void add_values(std::span<const float> values);
  void intersect_types(const ExactValueTypes& other) { mask_ &= other.mask_; }

  [[nodiscard]] ValueType get_narrowest_type() const;

 private:
  std::uint8_t mask_ = 0x1f;  // Has a bit for each ValueType.
};

// Converts output.size() values of `type`, which need no alignment.
void widen_values(ValueType type, const char* bytes, std::span<float> output);

// Writes values.size() values of `type`. Rounds to the nearest for kFloat16; any other type must hold them exactly.
void narrow_values(ValueType type, std::span<const float> values, char* bytes);

}  // namespace coreset
