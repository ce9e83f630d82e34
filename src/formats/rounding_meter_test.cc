#include "formats/rounding_meter.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <functional>

#include "base/random.h"

namespace coreset {
namespace {

// Returns whether a column of make_value(uniform) is refused beside an ordinary column, when the rows form two clusters
// at uniform = 0.5.
bool is_refused(const std::function<double(double)>& make_value, int row_count = 2000, std::uint64_t seed = 0) {
  RandomStream random{seed};
  RoundingMeter meter(2);
  std::array<double, 2> counts{};
  std::array<double, 2> means{};
  double cost = 0;
  for (int row = 0; row < row_count; ++row) {
    const double uniform = random.draw_uniform();
    const std::array values = {random.draw_normal(), make_value(uniform)};
    const std::array rounded = {static_cast<float>(values[0]), static_cast<float>(values[1])};
    meter.add_row(rounded, std::array{values[0] - rounded[0], values[1] - rounded[1]}, 1);
    const std::size_t cluster = uniform < 0.5 ? 0 : 1;
    const double difference = rounded[1] - means[cluster];
    means[cluster] += difference / ++counts[cluster];
    cost += values[0] * values[0] + difference * (rounded[1] - means[cluster]);
  }
  const std::optional<std::size_t> column = find_unresolved_column(meter.get_column_rounding(), {}, cost, 0.025);
  EXPECT_EQ(column.value_or(1), 1);
  return column.has_value();
}

// Returns whether a job in which each rounded value has its own center is refused.
bool is_zero_cost_refused(std::initializer_list<double> values) {
  RoundingMeter meter(1);
  for (const double value : values)
    meter.add_row(std::array{static_cast<float>(value)}, std::array{value - static_cast<float>(value)}, 1);
  return find_unresolved_column(meter.get_column_rounding(), {}, 0, 0.025).has_value();
}

TEST(RoundingMeterTest, CostOfZeroIsRefusedOnlyIfValuesWereMerged) {
  EXPECT_FALSE(is_zero_cost_refused({0.1, 0.1, 0.3, 0.1 + 0.2}));
  EXPECT_TRUE(is_zero_cost_refused({1.8e9, 0, 1.8e9 + 18}));
  EXPECT_TRUE(is_zero_cost_refused({1e-200, 2e-200}));
}

TEST(RoundingMeterTest, OrdinaryColumnsAreAccepted) {
  EXPECT_FALSE(is_refused([](double uniform) { return 1.7e9 + 86'400 * uniform; }));
  EXPECT_FALSE(is_refused([](double uniform) { return std::round(1.7e12 + 86'400e3 * uniform); }));
  EXPECT_FALSE(is_refused([](double uniform) { return 1.7e9 + 86'401 * std::floor(7 * uniform); }));
  EXPECT_FALSE(is_refused([](double uniform) { return std::floor(10 * uniform) / 10; }));
  EXPECT_FALSE(is_refused([](double uniform) { return 1e-30 * uniform; }));
}

TEST(RoundingMeterTest, ConstantColumnIsRefusedOnlyIfItsErrorIsLarge) {
  EXPECT_TRUE(is_refused([](double /*uniform*/) { return 1.7e9 + 0.1; }));
  EXPECT_FALSE(is_refused([](double /*uniform*/) { return 1.7e9 + 0.001; }));
}

TEST(RoundingMeterTest, Float64NoiseAroundAConstantIsAccepted) {
  EXPECT_FALSE(is_refused([](double uniform) { return 1 + 1e-14 * uniform; }));
}

TEST(RoundingMeterTest, WidenedFloat32ValuesAreAccepted) {
  EXPECT_FALSE(is_refused([](double uniform) { return static_cast<float>(1e9 + 500 * uniform); }));
}

TEST(RoundingMeterTest, ColumnThatIsNarrowByChanceInATinyFileIsAccepted) {
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    EXPECT_FALSE(is_refused([](double uniform) { return 1000 + uniform; }, 3, seed)) << seed;
  }
}

TEST(RoundingMeterTest, FlattenedColumnsAreRefused) {
  EXPECT_TRUE(is_refused([](double uniform) { return 1.7e9 + 600 * uniform; }));
  EXPECT_TRUE(is_refused([](double uniform) { return 1e9 + uniform; }, 3));
  EXPECT_TRUE(is_refused([](double uniform) { return 1e15 + 10 * uniform; }));
}

TEST(RoundingMeterTest, SeparatedGroupsThatEachCollapseAreRefused) {
  EXPECT_TRUE(is_refused([](double uniform) { return (uniform < 0.5 ? 1e9 : -1e9) + uniform; }));
  EXPECT_TRUE(is_refused([](double uniform) { return uniform < 0.5 ? 0 : 1.7e9 + 60 * uniform; }));
}

}  // namespace
}  // namespace coreset
