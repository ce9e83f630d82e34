#include "formats/precision_checker.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <functional>

#include "base/random.h"

namespace coreset {
namespace {

// Returns whether a column of make_value(uniform) is refused beside an ordinary column.
bool is_refused(const std::function<double(double)>& make_value, int row_count = 2000, std::uint64_t seed = 0) {
  RandomStream random{seed};
  PrecisionChecker checker(2);
  for (int row = 0; row < row_count; ++row) {
    const std::array values = {random.draw_normal(), make_value(random.draw_uniform())};
    const std::array rounded = {static_cast<float>(values[0]), static_cast<float>(values[1])};
    checker.add_row(rounded, std::array{values[0] - rounded[0], values[1] - rounded[1]});
  }
  const std::optional<PrecisionLoss> loss = checker.find_loss();
  EXPECT_TRUE(!loss || loss->column_index == 1);
  return loss.has_value();
}

TEST(PrecisionCheckerTest, OrdinaryColumnsAreAccepted) {
  EXPECT_FALSE(is_refused([](double uniform) { return 1.7e9 + 86'400 * uniform; }));
  EXPECT_FALSE(is_refused([](double uniform) { return std::round(1.7e12 + 86'400e3 * uniform); }));
  EXPECT_FALSE(is_refused([](double uniform) { return 1.7e9 + 86'401 * std::floor(7 * uniform); }));
  EXPECT_FALSE(is_refused([](double /*uniform*/) { return 1.7e9 + 0.1; }));
  EXPECT_FALSE(is_refused([](double uniform) { return std::floor(10 * uniform) / 10; }));
  EXPECT_FALSE(is_refused([](double uniform) { return 1e-30 * uniform; }));
}

TEST(PrecisionCheckerTest, Float64NoiseAroundAConstantIsAccepted) {
  EXPECT_FALSE(is_refused([](double uniform) { return 1 + 1e-14 * uniform; }));
}

TEST(PrecisionCheckerTest, WidenedFloat32ValuesAreAccepted) {
  EXPECT_FALSE(is_refused([](double uniform) { return static_cast<float>(1e9 + 500 * uniform); }));
}

TEST(PrecisionCheckerTest, ColumnThatIsNarrowByChanceInATinyFileIsAccepted) {
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    EXPECT_FALSE(is_refused([](double uniform) { return 1000 + uniform; }, 3, seed)) << seed;
  }
}

TEST(PrecisionCheckerTest, FlattenedColumnsAreRefused) {
  EXPECT_TRUE(is_refused([](double uniform) { return 1.7e9 + 600 * uniform; }));
  EXPECT_TRUE(is_refused([](double uniform) { return 1e9 + uniform; }, 3));
  EXPECT_TRUE(is_refused([](double uniform) { return 1e15 + 10 * uniform; }));
  EXPECT_TRUE(is_refused([](double uniform) { return 1e-200 * uniform; }));
}

TEST(PrecisionCheckerTest, SeparatedGroupsThatEachCollapseAreRefused) {
  EXPECT_TRUE(is_refused([](double uniform) { return (uniform < 0.5 ? 1e9 : -1e9) + uniform; }));
  EXPECT_TRUE(is_refused([](double uniform) { return uniform < 0.1 ? 0 : 1.7e9 + 60 * uniform; }));
}

}  // namespace
}  // namespace coreset
