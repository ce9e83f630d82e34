#include "algorithm/plan/seed_list.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/error.h"
#include "base/random.h"

namespace coreset {
namespace {

TEST(SeedListTest, OffsetErrorFollowsDistanceToParentAtEveryScale) {
  RandomStream random{1};
  const Sketch parent{1e6, -0.1};
  for (int exponent = 120; exponent >= -20; exponent -= 10) {
    const double cost_scale = std::ldexp(1.0, -2 * exponent);
    SeedList seeds(cost_scale);
    seeds.append_seeds(encode_exact_sketch(parent));
    Sketch sketch = parent;
    for (double& value : sketch) value += std::ldexp(random.draw_normal(), exponent);

    const std::string bytes = seeds.encode_offset(sketch, 0);
    seeds.append_seeds(bytes);

    EXPECT_EQ(bytes.size(), kOffsetSeedSizeBytes);
    EXPECT_EQ(seeds.get_sketches(), (std::vector{parent, seeds.decode_sketch(bytes)}));
    const double error = compute_sketch_distance(seeds.get_sketches()[1], sketch);
    EXPECT_LT(error, 1e-4 * compute_sketch_distance(parent, sketch));
    EXPECT_EQ(seeds.decode_sketch(seeds.encode_candidate(sketch, 1, round_sketch_cost(error * cost_scale))), sketch);
    EXPECT_FALSE(seeds.needs_correction(1, 0.01));
  }
}

TEST(SeedListTest, TruncatedBytesAndMissingParentAreRefused) {
  SeedList seeds(1);
  seeds.append_seeds(encode_exact_sketch({}));
  const std::string bytes = seeds.encode_offset(Sketch{1}, 0);
  EXPECT_THROW(SeedList(1).append_seeds(bytes), Error);
  EXPECT_THROW(seeds.append_seeds(bytes.substr(0, bytes.size() - 1)), Error);
}

}  // namespace
}  // namespace coreset
