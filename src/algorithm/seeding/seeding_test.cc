#include "algorithm/seeding/seeding.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/random.h"
#include "kernels/distance.h"
#include "kernels/sketch/projection.h"

namespace coreset {
namespace {

struct SeedingRun {
  std::vector<Sketch> seeds;  // As the sites decoded them, without the first, which is the origin.
  std::uint32_t round_count = 0;
  double max_staleness = 1;
};

// Each site has an equal share of `sketches`. A row's identity is its index.
SeedingRun run_seeding(std::span<const Sketch> sketches, std::size_t site_count, const SeedingLimits& limits,
                       std::uint64_t seed, std::span<const double> weights = {}) {
  std::vector<float> costs(sketches.size());
  std::vector<std::uint32_t> cells(sketches.size());
  std::vector<std::uint8_t> pivots(sketches.size());
  const std::size_t size = sketches.size() / site_count;
  std::vector<AssignedRows> sites;
  for (std::size_t first = 0; first < sketches.size(); first += size) {
    sites.push_back({SketchSpan(sketches.subspan(first, size)),
                     {&costs[first], size},
                     {&cells[first], size},
                     {&pivots[first], size}});
  }
  LazySeeding seeding(limits, site_count, {}, 1);
  SeedList seeds(1);
  seeds.append_seeds(encode_exact_sketch({}));
  CellAssignment assignment(1);
  SeedingRun run;
  std::vector<double> stale_costs(site_count);
  for (; !seeding.is_done(); ++run.round_count) {
    assignment.add_seeds(std::span(seeds.get_sketches()).subspan(assignment.get_seed_count()));
    const proto::DrawRequest request = seeding.plan_round(0, site_count);
    std::vector<proto::SiteCandidates> replies;
    for (const std::size_t site : list_asked_sites(request, site_count)) {
      assignment.update_rows(sites[site]);
      const auto get_row = [&](std::size_t row) {
        return std::pair(site * size + row, weights.empty() ? 1 : weights[site * size + row]);
      };
      replies.push_back(draw_candidates(sites[site], get_row, seeds, request.draw_rate(), {seed, request.round()}));
      run.max_staleness = std::max(run.max_staleness, stale_costs[site] / replies.back().fresh_cost());
      stale_costs[site] = replies.back().fresh_cost();
    }
    seeds.append_seeds(seeding.finish_round(replies));
  }
  EXPECT_EQ(seeds.get_sketches(), seeding.get_seeds());
  run.seeds.assign(seeds.get_sketches().begin() + 1, seeds.get_sketches().end());
  return run;
}

std::size_t find_nearest(std::span<const Sketch> sketches, const Sketch& target) {
  return std::ranges::min_element(sketches, {},
                                  [&](const Sketch& sketch) { return compute_sketch_distance(sketch, target); }) -
         sketches.begin();
}

// Sums (observed - expected) over draws whose distribution depends on the earlier ones. If the model is right, each
// category's sum is a martingale with the accumulated variance.
class DrawStatistics {
 public:
  explicit DrawStatistics(std::size_t category_count) : deviations_(category_count), variances_(category_count) {}

  void add_draw(std::span<const double> masses, std::size_t observed) {
    const double total = std::accumulate(masses.begin(), masses.end(), 0.0);
    for (std::size_t category = 0; category < masses.size(); ++category) {
      const double probability = masses[category] / total;
      deviations_[category] += (category == observed ? 1 : 0) - probability;
      variances_[category] += probability * (1 - probability);
    }
  }

  [[nodiscard]] double get_max_z_score() const {
    double max_score = 0;
    for (std::size_t category = 0; category < deviations_.size(); ++category) {
      max_score = std::max(max_score, std::abs(deviations_[category]) / std::sqrt(variances_[category] + 1));
    }
    return max_score;
  }

 private:
  std::vector<double> deviations_;
  std::vector<double> variances_;
};

TEST(LazySeedingTest, DrawsFollowExactDistributionDespiteStaleTotalsAndOneCostlySite) {
  constexpr std::size_t kSiteCount = 40;
  constexpr std::size_t kSiteRowCount = 8;
  // Sites are far apart, so each total collapses once the site has a seed. Site 0 has 40% of the cost after that.
  RandomStream random{1};
  std::vector<Sketch> sketches(kSiteCount * kSiteRowCount);
  for (std::size_t row = 0; row < sketches.size(); ++row) {
    RandomStream site_random{row / kSiteRowCount};
    const double radius = row < kSiteRowCount ? std::sqrt(0.4 / 0.6 * (kSiteCount - 1)) : 1;
    for (double& value : sketches[row])
      value = static_cast<float>(20 * site_random.draw_normal() + radius * random.draw_normal());
  }
  std::vector<double> weights(sketches.size());
  for (double& weight : weights) weight = 0.2 + random.draw_uniform();

  DrawStatistics row_statistics(sketches.size());
  DrawStatistics site_statistics(kSiteCount);
  DrawStatistics unsquared_statistics(kSiteCount);
  double max_staleness = 1;
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    const SeedingRun run = run_seeding(
        sketches, kSiteCount, {.seed_count = 56, .correction_count = 56, .round_count = 40, .candidate_count = 100000},
        seed, weights);
    ASSERT_LT(run.round_count, 40);
    max_staleness = std::max(max_staleness, run.max_staleness);
    std::vector<double> costs = weights;
    for (std::size_t row = 0; row < costs.size(); ++row) costs[row] *= compute_sketch_distance(sketches[row], {});
    for (const Sketch& drawn : run.seeds) {
      std::vector<double> site_costs(kSiteCount);
      std::vector<double> site_distances(kSiteCount);
      for (std::size_t row = 0; row < costs.size(); ++row) {
        site_costs[row / kSiteRowCount] += costs[row];
        site_distances[row / kSiteRowCount] += std::sqrt(costs[row]);
      }
      const std::size_t drawn_row = find_nearest(sketches, drawn);
      row_statistics.add_draw(costs, drawn_row);
      site_statistics.add_draw(site_costs, drawn_row / kSiteRowCount);
      unsquared_statistics.add_draw(site_distances, drawn_row / kSiteRowCount);
      for (std::size_t row = 0; row < costs.size(); ++row)
        costs[row] = std::min(costs[row], weights[row] * compute_sketch_distance(sketches[row], drawn));
    }
  }
  EXPECT_GT(max_staleness, 100);
  EXPECT_LT(row_statistics.get_max_z_score(), 4.5);
  EXPECT_LT(site_statistics.get_max_z_score(), 4);
  // The statistic can reject a wrong model.
  EXPECT_GT(unsquared_statistics.get_max_z_score(), 10);
}

class PlantedSeedingTest : public testing::TestWithParam<double> {};

TEST_P(PlantedSeedingTest, CellsCostSmallMultipleOfPlantedCostInAllDimensions) {
  constexpr std::uint32_t kClusterCount = 100;
  constexpr std::size_t kDimension = 128;
  Matrix rows(20000, kDimension);
  RandomStream random{2};
  double planted_cost = 0;
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    // Log-uniform indexes give Zipf cluster sizes.
    RandomStream center_random{static_cast<std::uint64_t>(std::pow(kClusterCount + 1, random.draw_uniform()))};
    for (float& value : rows.get_row(row)) {
      const double noise = random.draw_normal();
      value = static_cast<float>(GetParam() * center_random.draw_normal() + noise);
      planted_cost += noise * noise;
    }
  }
  std::vector<Sketch> sketches(rows.get_row_count());
  Projection(kDimension, 1).project_rows(rows, sketches);
  const SeedingRun run =
      run_seeding(sketches, 20, SamplingPlan({.dimension = kDimension, .k = kClusterCount}).seeding, 3);

  std::vector<std::size_t> seed_rows;
  seed_rows.reserve(run.seeds.size());
  for (const Sketch& seed : run.seeds) seed_rows.push_back(find_nearest(sketches, seed));
  double cost = 0;
  for (std::size_t row = 0; row < sketches.size(); ++row) {
    cost +=
        compute_squared_distance(rows.get_row(row), rows.get_row(seed_rows[find_nearest(run.seeds, sketches[row])]));
  }
  // A seed is a row and not a mean, which alone doubles the cost.
  EXPECT_LT(cost / planted_cost, 4);
  EXPECT_LE(run.round_count, 20);
}

INSTANTIATE_TEST_SUITE_P(CenterSpread, PlantedSeedingTest, testing::Values(0.5, 2, 30, 1e5));

TEST(LazySeedingTest, FewerDistinctRowsThanKEndsAtZeroCost) {
  std::vector<Sketch> sketches(600);
  for (std::size_t row = 0; row < sketches.size(); ++row) {
    RandomStream random{row % 30};
    for (double& value : sketches[row])
      value = static_cast<float>(std::ldexp(random.draw_normal(), static_cast<int>(row % 30)));
  }
  const SeedingRun run = run_seeding(sketches, 6, SamplingPlan({.dimension = 16, .k = 30}).seeding, 0);
  for (const Sketch& sketch : sketches) EXPECT_TRUE(std::ranges::contains(run.seeds, sketch));
}

}  // namespace
}  // namespace coreset
