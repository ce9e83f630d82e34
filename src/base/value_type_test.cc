#include "base/value_type.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace coreset {
namespace {

using enum ValueType;

ValueType find_narrowest_type(std::span<const float> values) {
  ExactValueTypes types;
  types.add_values(values);
  return types.get_narrowest_type();
}

TEST(ValueTypeTest, OneValueAtAnyIndexDecidesTheNarrowestType) {
  const std::vector<std::pair<float, ValueType>> cases{
      {255, kUint8},        {-1, kInt8},          {-128, kInt8},      {-129, kFloat16},
      {256, kFloat16},      {0.5, kFloat16},      {-0.0F, kFloat16},  {65504, kFloat16},
      {0x1p-24, kFloat16},  {0x1p-25, kBfloat16}, {65536, kBfloat16}, {-0x1p31F, kBfloat16},
      {0x1p127, kBfloat16}, {2049, kFloat32},     {0.1F, kFloat32},   {0x1p-149, kFloat32}};
  for (const auto& [value, expected] : cases) {
    for (const std::size_t index : {0, 7, 1023, 1024, 1034}) {
      std::vector<float> values(1035, 1);
      values[index] = value;
      EXPECT_EQ(find_narrowest_type(values), expected) << value << " at " << index;
    }
  }
}

TEST(ValueTypeTest, ValuesOfTwoTypesNeedATypeThatHoldsBoth) {
  EXPECT_EQ(find_narrowest_type(std::array{-1.0F, 200.0F}), kFloat16);
  EXPECT_EQ(find_narrowest_type(std::array{257.0F, 65536.0F}), kFloat32);
}

TEST(ValueTypeTest, EveryFiniteValueOfANarrowTypeSurvivesTheRoundTrip) {
  const auto check_type = [](ValueType type, const auto& convert) {
    const std::size_t size_bytes = get_value_size_bytes(type);
    std::string bytes;
    std::vector<float> expected;
    for (std::uint32_t bits = 3; bits < 1U << (8 * size_bytes); ++bits) {
      if (!std::isfinite(convert(bits))) continue;
      expected.push_back(convert(bits));
      bytes += view_bytes(std::span(&bits, 1)).substr(0, size_bytes);
    }
    std::vector<float> values(expected.size());
    widen_values(type, bytes.data(), values);
    EXPECT_EQ(view_bytes(values), view_bytes(expected));
    EXPECT_EQ(find_narrowest_type(values), type);
    std::string narrowed(bytes.size(), '\0');
    narrow_values(type, values, narrowed.data());
    EXPECT_EQ(narrowed, bytes);
  };
  check_type(kBfloat16, [](std::uint32_t bits) { return std::bit_cast<float>(bits << 16); });
  check_type(kFloat16, [](std::uint16_t bits) { return static_cast<float>(std::bit_cast<_Float16>(bits)); });
  check_type(kInt8, [](std::uint8_t bits) { return static_cast<float>(std::bit_cast<std::int8_t>(bits)); });
  check_type(kUint8, [](std::uint8_t bits) { return static_cast<float>(bits); });
}

}  // namespace
}  // namespace coreset
