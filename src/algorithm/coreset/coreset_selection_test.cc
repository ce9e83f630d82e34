#include "algorithm/coreset/coreset_selection.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <ranges>

#include "algorithm/coreset/anchors.h"
#include "algorithm/coreset/coreset_part.h"
#include "algorithm/coreset/coreset_plan.h"
#include "algorithm/coreset/explained_share.h"
#include "algorithm/plan/stale_plan.h"
#include "algorithm/sampling/plan_validity.h"
#include "base/random.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

constexpr std::size_t kDimension = 64;
constexpr std::uint32_t kClusterCount = 32;
constexpr double kRowWeight = 1024;

class CoresetSelectionTest : public testing::Test {
 protected:
  CoresetSelectionTest() {
    for (std::size_t row = 0; row < plan.error_budget.get_reservoir_row_count(); ++row) {
      const std::span<float> values = append_row(row % kClusterCount, kRowWeight, 1, 1);
      for (float& value : values) value = static_cast<float>(random.draw_normal());
      values[row % kClusterCount] += 30;
    }
  }

  std::span<float> append_row(std::uint32_t cell, double weight, float sample_count, float relative_variance) {
    reservoir.weights.push_back(weight);
    reservoir.sample_counts.push_back(sample_count);
    reservoir.relative_variances.push_back(relative_variance);
    reservoir.noise_costs.push_back(0);
    reservoir.cells.push_back(cell);
    reservoir.relative_keys.push_back(static_cast<float>(random.draw_uniform()));
    reservoir.dither_seeds.push_back(static_cast<std::uint16_t>(random.draw_bits()));
    points.resize_rows(reservoir.weights.size());
    return points.get_row(reservoir.weights.size() - 1);
  }

  void compute_anchors(MatrixView initial_centers = {}) {
    reservoir.points = points;
    Pilot pilot = select_pilot(std::array<const Reservoir*, 1>{&reservoir});
    pilot.points = reservoir.points.gather_rows(pilot.rows | std::views::transform(&PilotRow::row));
    anchors = decode_anchors(coreset::compute_anchors(pilot, initial_centers, plan.error_budget), kDimension,
                             initial_centers);
    Assignment assignment = find_nearest_centers(points, anchors);
    reservoir.anchor_labels = std::move(assignment.labels);
    reservoir.anchor_costs = std::move(assignment.costs);
    summary = selector.emplace(reservoir, reservoir.weights, anchors.get_row_count()).summarize_rates();
    summary.set_explained_share(estimate_explained_share(reservoir, anchors, plan.error_budget, 0));
  }

  CoresetSelection select_rows(double cost_factor = 1) {
    coreset_plan = selector->freeze_plan(plan_coreset(plan, {&summary, 1}, cost_factor * summary.cost()).front());
    coreset_plan.set_explained_share(summary.explained_share());
    return selector->select_rows(coreset_plan, RowQuantizer(kDimension, 0));
  }

  double estimate_error(const CoresetSelection& selection) {
    const DeliveredError error = merge_outcomes({&selection.outcome, 1}, coreset_plan);
    return plan.error_budget.estimate_error(summary.explained_share(), error, summary.cost()).get_total();
  }

  // Returns each reservoir row's weight in the coreset.
  std::vector<double> list_weights(const CoresetSelection& selection) {
    std::vector<double> weights(reservoir.weights.size());
    for (const SelectedRow& row : selection.rows) {
      const float factor =
          selection.anchor_weights.factors(static_cast<int>(reservoir.anchor_labels[row.reservoir_index]));
      weights[row.reservoir_index] += row.weight * (row.is_priority ? 1 : factor);
    }
    return weights;
  }

  JobPlan plan{JobShape{.row_count = 1 << 30, .dimension = kDimension, .k = kClusterCount}};
  RandomStream random{1};
  Matrix points{0, kDimension};
  Reservoir reservoir;
  Matrix anchors;
  std::optional<CoresetSelector> selector;
  proto::AnchorSummary summary;
  proto::CoresetPlan coreset_plan;
};

TEST_F(CoresetSelectionTest, SelectionDeliversThePlannedRowsNoiseAndWeight) {
  compute_anchors();
  const CoresetSelection selection = select_rows();

  const double share = summary.explained_share();
  EXPECT_NEAR(selection.rows.size() / plan.error_budget.get_effective_row_count(share), 1, 0.04);
  EXPECT_NEAR(selection.outcome.noise_cost() / summary.cost() / plan.error_budget.get_distortion(share), 1, 0.04);
  EXPECT_NEAR(estimate_error(selection), plan.error_budget.get_planned_error(), 0.001);
  const std::vector<double> weights = list_weights(selection);
  EXPECT_NEAR(std::reduce(weights.begin(), weights.end()) / weights.size() / kRowWeight, 1, 1e-6);
}

TEST_F(CoresetSelectionTest, StableRowsAreMostRowsOfEverySimilarPlan) {
  compute_anchors();
  std::ignore = select_rows();
  const RowQuantizer quantizer(kDimension, 0);
  const CoresetSelection stable = selector->select_stable_rows(coreset_plan, quantizer);

  for (const double rate_factor : {0.97, 1.0, 1.03}) {
    proto::CoresetPlan similar_plan = coreset_plan;
    similar_plan.set_rate(rate_factor * coreset_plan.rate());
    const CoresetSelection selection = selector->select_rows(similar_plan, quantizer);
    const auto get_key = [](const SelectedRow& row) {
      return std::pair(row.reservoir_index, row.precision.step_exponent);
    };
    EXPECT_TRUE(std::ranges::includes(selection.rows, stable.rows, {}, get_key, get_key)) << rate_factor;
    EXPECT_GT(static_cast<double>(stable.rows.size()), 0.85 * static_cast<double>(selection.rows.size()));
  }
}

TEST_F(CoresetSelectionTest, FrozenPlanSelectsEachRowAloneAndMatchesTheNewWeights) {
  compute_anchors();
  const CoresetSelection expected = select_rows();
  const std::size_t kept_row_count = reservoir.weights.size() / 2;
  for (std::size_t row = kept_row_count; row < reservoir.weights.size(); ++row) {
    reservoir.weights[row] *= 1.3;
    reservoir.anchor_costs[row] *= 3;
  }
  const std::vector<double> base_weights(std::from_range, reservoir.weights);
  for (double& weight : reservoir.weights) weight *= 1.1;

  const CoresetSelection selection = selector.emplace(reservoir, base_weights, anchors.get_row_count())
                                         .select_rows(coreset_plan, RowQuantizer(kDimension, 0));

  for (const auto [row, expected_row] : std::views::zip(selection.rows, expected.rows)) {
    if (std::min(row.reservoir_index, expected_row.reservoir_index) >= kept_row_count) break;
    ASSERT_EQ(
        std::tie(row.reservoir_index, row.precision, row.is_priority, row.weight),
        std::tie(expected_row.reservoir_index, expected_row.precision, expected_row.is_priority, expected_row.weight));
  }
  const std::vector<double> weights = list_weights(selection);
  EXPECT_NEAR(std::reduce(weights.begin(), weights.end()) / weights.size() / kRowWeight, 1.1 * 1.15, 1e-6);
}

TEST_F(CoresetSelectionTest, PlanIsRenewedIfItsCoresetGrowsOrIsTooSmallForTheRows) {
  compute_anchors();
  select_rows();
  proto::RegionHeader header;
  header.set_dimension(kDimension);
  *header.mutable_plan() = coreset_plan;
  const Buffer<float> costs = reservoir.anchor_costs;
  double explained_share = coreset_plan.explained_share();
  const auto find_reason = [&](const std::function<float(std::size_t)>& get_cost_factor) {
    for (std::size_t row = 0; row < costs.size(); ++row)
      reservoir.anchor_costs[row] = costs[row] * get_cost_factor(row);
    proto::PlanForecast forecast;
    *forecast.mutable_outcome() = CoresetSelector(reservoir, reservoir.weights, anchors.get_row_count())
                                      .select_rows(header, /*should_list_rows=*/false)
                                      .outcome;
    forecast.set_explained_share(explained_share);
    try {
      check_coreset_forecast(plan, {&coreset_plan, 1}, {&forecast, 1});
    } catch (const StalePlan& stale) {
      return stale.reason;
    }
    return std::string("none");
  };

  EXPECT_EQ(find_reason([](std::size_t) { return 1.05F; }), "none");
  EXPECT_THAT(find_reason([](std::size_t) { return 2.0F; }), testing::HasSubstr("coreset_row_count"));
  // The cost moves to one anchor, whose rows the reservoir cannot sample more often.
  EXPECT_THAT(find_reason([](std::size_t row) { return row % kClusterCount == 0 ? 30.0F : 0.7F; }),
              testing::HasSubstr("estimated_error"));
  explained_share = 1;
  EXPECT_THAT(find_reason([](std::size_t) { return 1.0F; }), testing::HasSubstr("estimated_error"));
}

TEST_F(CoresetSelectionTest, LargerCoresetContainsTheSmallerOne) {
  compute_anchors();
  const std::vector<double> weights = list_weights(select_rows(0.7));

  EXPECT_GT(select_rows(0.7).rows.size(), 1.3 * select_rows().rows.size());
  for (const SelectedRow& row : select_rows().rows) ASSERT_GT(weights[row.reservoir_index], 0);
}

TEST_F(CoresetSelectionTest, OutlierAndDistantDuplicatesWithoutCostKeepTheirWeights) {
  std::ranges::fill(append_row(kClusterCount, 1, 280, 0), 1e5F);
  std::ranges::fill(append_row(kClusterCount + 1, 200, 200, 0), -1e4F);
  compute_anchors();

  const std::vector<double> weights = list_weights(select_rows());

  EXPECT_EQ(reservoir.anchor_costs.back(), 0);
  EXPECT_EQ(weights[weights.size() - 2], 1);
  EXPECT_EQ(weights.back(), 200);
}

TEST_F(CoresetSelectionTest, OutlierWithoutItsOwnCellDoesNotRaiseTheEstimate) {
  std::ranges::fill(append_row(0, 1, 10'000, 0), 4000);
  compute_anchors();

  ASSERT_GT(reservoir.anchor_costs.back(), summary.cost() / 5);
  EXPECT_LE(estimate_error(select_rows()), plan.epsilon);
}

TEST_F(CoresetSelectionTest, CertainOutliersDoNotTakeTheRateOfOtherRows) {
  const auto row_count = std::ssize(reservoir.weights);
  for (std::size_t row = 0; row < 40 * kClusterCount; ++row) {
    for (float& value : append_row(row % kClusterCount, 1, 15, 0))
      value = static_cast<float>(290 * random.draw_normal());
  }
  compute_anchors();

  const std::vector<double> weights = list_weights(select_rows());

  const double cost_share = static_cast<double>(row_count) * kRowWeight * kDimension / summary.cost();
  EXPECT_NEAR(cost_share, 0.3, 0.02);
  EXPECT_GT(row_count - std::count(weights.begin(), weights.begin() + row_count, 0),
            0.85 * cost_share * plan.error_budget.get_effective_row_count(summary.explained_share()));
  EXPECT_NEAR(estimate_error(select_rows()), plan.error_budget.get_planned_error(), 0.002);
}

TEST_F(CoresetSelectionTest, ClustersThatShareACellGetTheirOwnAnchors) {
  compute_anchors();
  const double cost = summary.cost();
  for (std::uint32_t& cell : reservoir.cells) {
    if (cell == 0) cell = kClusterCount + random.draw_index(16);
    if (cell == 1 || cell == 3) ++cell;
  }

  compute_anchors();

  EXPECT_LT(summary.cost(), 1.02 * cost);

  compute_anchors(/*initial_centers=*/Matrix(1, kDimension, 0));

  EXPECT_LT(summary.cost(), 1.02 * cost);
}

TEST_F(CoresetSelectionTest, SmallRegionKeepsOnlyTheAnchorsThatLowerItsCost) {
  constexpr std::uint32_t kCellsPerCluster = 64;
  compute_anchors();
  const double cost = summary.cost();
  for (std::uint32_t& cell : reservoir.cells) cell += kClusterCount * random.draw_index(kCellsPerCluster);
  for (std::uint32_t cell = 0; cell < 8; ++cell)
    std::ranges::fill(append_row(kCellsPerCluster * kClusterCount + cell, kRowWeight, 1, 1),
                      100.0F * static_cast<float>(cell + 1));
  plan = JobPlan(JobShape{.row_count = 1 << 30, .dimension = kDimension, .k = 64 * kClusterCount});

  compute_anchors();

  EXPECT_LT(anchors.get_row_count(), kCellsPerCluster * kClusterCount / 2);
  EXPECT_LT(summary.cost(), 1.02 * cost);
  for (const float row_cost : std::span(reservoir.anchor_costs).last(8)) EXPECT_EQ(row_cost, 0);
}

TEST_F(CoresetSelectionTest, SmallRegionKeepsClustersThatNoCellResolves) {
  compute_anchors();
  const double cost = summary.cost();
  for (std::uint32_t& cell : reservoir.cells) cell = random.draw_index(8 * kClusterCount);
  plan = JobPlan(JobShape{.row_count = 1 << 30, .dimension = kDimension, .k = 256 * kClusterCount});

  compute_anchors();

  EXPECT_LT(summary.cost(), 1.02 * cost);
}

TEST_F(CoresetSelectionTest, DistantCellsOfOneSampledRowKeepTheirAnchors) {
  for (std::uint32_t cell = kClusterCount; cell < kClusterCount + 8; ++cell)
    std::ranges::fill(append_row(cell, kRowWeight, 1, 1), static_cast<float>(100 * cell));

  compute_anchors();

  for (const float cost : std::span(reservoir.anchor_costs).last(8)) EXPECT_EQ(cost, 0);
}

TEST_F(CoresetSelectionTest, LightRowDoesNotReceiveTheWeightOfItsNeighbors) {
  for (std::uint32_t cell = kClusterCount; cell < kClusterCount + 40; ++cell) {
    for (const double weight : {1.0, kRowWeight, kRowWeight})
      std::ranges::fill(append_row(cell, weight, 1, 1), static_cast<float>(100 * cell));
  }
  compute_anchors();

  const std::vector<double> weights = list_weights(select_rows());

  for (std::size_t row = weights.size() - 120; row < weights.size(); row += 3) {
    EXPECT_LE(weights[row], 8.1);
    EXPECT_NEAR(weights[row] + weights[row + 1] + weights[row + 2], 2 * kRowWeight, 1.01);
  }
}

TEST_F(CoresetSelectionTest, CostlyRowThatWasSampledByChanceRaisesTheEstimate) {
  std::ranges::fill(append_row(0, kRowWeight, 1, 1), 100);
  compute_anchors();

  EXPECT_GT(estimate_error(select_rows()), plan.epsilon);
}

TEST_F(CoresetSelectionTest, WarmAnchorsAddOnlyTheCellOfANewOutlier) {
  Matrix initial_centers(kClusterCount, kDimension, 0);
  for (std::size_t center = 0; center < kClusterCount; ++center) initial_centers.get_row(center)[center] = 30;
  compute_anchors(initial_centers);
  const double cost = summary.cost();
  std::ranges::fill(append_row(kClusterCount, 1, 280, 0), 1e5F);

  compute_anchors(initial_centers);

  EXPECT_EQ(anchors.get_row_count(), kClusterCount + 1);
  EXPECT_NEAR(summary.cost() / cost, 1, 1e-4);
}

TEST_F(CoresetSelectionTest, ExplainedShareBoundsThatOfAFieldThatCrossesTheClusters) {
  compute_anchors();
  const double isotropic_share = summary.explained_share();
  for (std::size_t row = 0; row < reservoir.weights.size(); ++row)
    points.get_row(row)[kClusterCount + random.draw_index(kClusterCount)] += 8;

  compute_anchors();

  EXPECT_NEAR(isotropic_share, 0.34, 0.03);
  EXPECT_NEAR(summary.explained_share(), 0.62, 0.12);
}

}  // namespace
}  // namespace coreset
