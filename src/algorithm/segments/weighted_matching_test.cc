#include "algorithm/segments/weighted_matching.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace coreset {
namespace {

constexpr std::uint32_t kTargetCount = 6;

double find_max_weight(std::span<const std::vector<WeightedEdge>> edges, std::uint32_t taken_mask) {
  if (edges.empty()) return 0;
  double max_weight = find_max_weight(edges.subspan(1), taken_mask);
  for (const WeightedEdge& edge : edges.front()) {
    if ((taken_mask >> edge.target & 1U) != 0) continue;
    max_weight = std::max(max_weight, edge.weight + find_max_weight(edges.subspan(1), taken_mask | 1U << edge.target));
  }
  return max_weight;
}

TEST(WeightedMatchingTest, WeightEqualsThatOfAnExhaustiveSearch) {
  for (std::uint32_t seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    std::vector<std::vector<WeightedEdge>> edges(1 + (random() % 7));
    for (std::vector<WeightedEdge>& source_edges : edges) {
      for (std::uint32_t target = 0; target < kTargetCount; ++target) {
        if (random() % 2 == 0) source_edges.push_back({target, static_cast<double>(1 + (random() % 9))});
      }
    }

    const std::vector<std::size_t> targets = find_max_weight_matching(edges, kTargetCount);

    double weight = 0;
    for (std::size_t source = 0; source < edges.size(); ++source) {
      ASSERT_EQ(std::ranges::count(targets, targets[source]), 1);
      for (const WeightedEdge& edge : edges[source]) weight += edge.target == targets[source] ? edge.weight : 0;
    }
    ASSERT_EQ(weight, find_max_weight(edges, 0)) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace coreset
