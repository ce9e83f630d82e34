#include "codec/entropy_coder.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/random.h"

namespace coreset {
namespace {

std::string expect_round_trip(const std::vector<std::int32_t>& values) {
  std::string bytes;
  append_integers(values, bytes);
  ByteReader reader(bytes, "integers");
  EXPECT_EQ(read_integers(reader, values.size()), values);
  EXPECT_EQ(reader.get_remaining_size(), 0);
  return bytes;
}

TEST(EntropyCoderTest, ValuesOfEveryMagnitudeRoundTrip) {
  RandomStream random({1});
  std::vector<std::int32_t> values = {INT32_MIN, INT32_MAX, 0, -1, 15, -16, 16, -17};
  for (int index = 0; index < 20000; ++index) {
    values.push_back(static_cast<std::int32_t>(random.draw_bits()) >> random.draw_index(32));
  }
  for (const std::size_t count : {0, 1, 2, 3, 4, 5, 20008}) expect_round_trip({values.begin(), values.begin() + count});
}

TEST(EntropyCoderTest, ConstantValuesCostOnlyTheOverhead) {
  EXPECT_LT(expect_round_trip(std::vector<std::int32_t>(100000, 3)).size(), 50);
}

TEST(EntropyCoderTest, SizeIsNearTheEntropy) {
  RandomStream random({2});
  std::vector<std::int32_t> values(200000);
  for (std::int32_t& value : values) value = static_cast<std::int32_t>(std::round(2 * random.draw_normal()));
  const double expected_bits = std::log2(2 * M_PI * M_E * (4 + 1.0 / 12)) / 2;
  EXPECT_NEAR(expect_round_trip(values).size() * 8.0 / values.size(), expected_bits, 0.01);
}

TEST(EntropyCoderTest, ReadingTooManyValuesThrows) {
  std::string bytes;
  append_integers(std::vector{1, 2, 3, 4}, bytes);
  ByteReader reader(bytes, "integers");
  EXPECT_THROW(read_integers(reader, 1000), Error);
}

}  // namespace
}  // namespace coreset
