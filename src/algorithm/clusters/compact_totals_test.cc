#include "algorithm/clusters/compact_totals.h"

#include <gtest/gtest.h>

#include <cmath>

#include "algorithm/clusters/cluster_moments.h"
#include "base/error.h"
#include "base/random.h"

namespace coreset {
namespace {

std::vector<double> draw_totals(std::size_t count) {
  RandomStream random{1};
  std::vector<double> values(count);
  for (double& value : values) value = 1000 * std::exp(random.draw_uniform());
  return values;
}

TEST(CompactTotalsTest, AnyValuesAreRestoredWithinTheBound) {
  for (const std::vector<double>& values :
       {std::vector<double>(), std::vector<double>(5), std::vector{1e-320, 0.0, 1e308, 3.0}, draw_totals(200'000)}) {
    const std::string bytes = compress_totals(values);

    EXPECT_EQ(decompress_totals(bytes, values.size()), values);
    EXPECT_LE(bytes.size(), bound_compressed_totals(values.size()));
  }
}

TEST(CompactTotalsTest, RoundedEstimatesKeepTheirSumAndTakeTwoBytes) {
  constexpr std::size_t kCount = 10'000;
  // Rounding equal values to the nearest would err in one direction.
  for (const std::vector<double>& values : {draw_totals(kCount), std::vector(kCount, 1024.1)}) {
    std::vector<std::uint8_t> is_estimate(kCount, 1);
    is_estimate[7] = 0;
    std::vector<double> rounded = values;

    round_estimates(rounded, is_estimate, 12);

    EXPECT_EQ(rounded[7], values[7]);
    EXPECT_NEAR(sum_values(rounded), sum_values(values), 1e-12 * sum_values(values));
    for (std::size_t index = 0; index < kCount; ++index)
      ASSERT_NEAR(rounded[index], values[index], 0.04 * values[index]);
    EXPECT_LE(compress_totals(rounded).size(), 2 * kCount);
  }
}

TEST(CompactTotalsTest, MalformedBytesAndNegativeValuesAreRejected) {
  const std::string bytes = compress_totals(draw_totals(100));

  EXPECT_THROW(std::ignore = decompress_totals(bytes, 99), Error);
  EXPECT_THROW(std::ignore = decompress_totals(bytes, 101), Error);
  EXPECT_THROW(std::ignore = decompress_totals(bytes.substr(0, bytes.size() - 1), 100), Error);
  EXPECT_THROW(std::ignore = decompress_totals(compress_totals(std::array{-1.0}), 1), Error);
}

}  // namespace
}  // namespace coreset
