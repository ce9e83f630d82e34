#include "codec/seed_codec.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/random.h"

namespace coreset {
namespace {

TEST(SeedCodecTest, OffsetErrorFollowsDistanceToParentAtEveryScale) {
  RandomStream random{1};
  std::vector<Sketch> seeds{Sketch{1e6, -0.1}};
  std::string bytes;
  append_exact_sketch(bytes, seeds.front());
  for (int exponent = 120; exponent >= -20; exponent -= 10) {
    Sketch sketch = seeds.front();
    for (double& value : sketch) value += std::ldexp(random.draw_normal(), exponent);
    const std::size_t size_before = bytes.size();
    seeds.push_back(append_offset_seed(bytes, sketch, seeds, 0));
    EXPECT_EQ(bytes.size() - size_before, kOffsetSeedSizeBytes);
    EXPECT_LT(compute_sketch_distance(seeds.back(), sketch), 1e-4 * compute_sketch_distance(seeds.front(), sketch));
  }
  std::vector<Sketch> decoded;
  decode_seeds(bytes, decoded);
  EXPECT_EQ(decoded, seeds);
}

TEST(SeedCodecTest, TruncatedBytesAndMissingParentAreRefused) {
  std::string bytes;
  std::ignore = append_offset_seed(bytes, Sketch{1}, {Sketch{}}, 0);
  std::vector<Sketch> seeds;
  EXPECT_THROW(decode_seeds(bytes, seeds), Error);
  seeds.emplace_back();
  EXPECT_THROW(decode_seeds(bytes.substr(0, bytes.size() - 1), seeds), Error);
}

}  // namespace
}  // namespace coreset
