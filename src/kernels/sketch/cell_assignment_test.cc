#include "kernels/sketch/cell_assignment.h"

#include <gtest/gtest.h>

#include <limits>
#include <ranges>

#include "base/error.h"
#include "base/parallel.h"
#include "kernels/instruction_set.h"
#include "kernels/sketch/sketch_pivots.h"
#include "kernels/sketch/sketch_test_data.h"

namespace coreset {
namespace {

struct TestSite {
  // As at a site, the sketches of short rows are float32.
  explicit TestSite(MatrixView rows)
      : sketches(project_test_rows(rows)), costs(rows.row_count), cells(rows.row_count), pivots(rows.row_count) {
    if (rows.dimension > kSketchDimension) return;
    for (const Sketch& sketch : sketches) std::ranges::copy(sketch, float32_sketches.emplace_back().begin());
  }

  AssignedRows make_rows() {
    std::ranges::fill(costs, 0);
    return {float32_sketches.empty() ? SketchSpan(sketches) : SketchSpan(float32_sketches), costs, cells, pivots};
  }

  // Returns random rows, with repetition; a third of them are moved off the row.
  [[nodiscard]] std::vector<Sketch> draw_seeds(std::size_t count) const {
    RandomStream random({count});
    std::vector<Sketch> seeds(count);
    for (Sketch& seed : seeds) {
      seed = sketches[random.draw_index(sketches.size())];
      if (random.draw_index(3) == 0) seed[0] *= 1 + 1e-9 * random.draw_normal();
    }
    return seeds;
  }

  Buffer<Sketch> sketches;
  Buffer<Float32Sketch> float32_sketches;
  Buffer<float> costs;
  Buffer<std::uint32_t> cells;
  Buffer<std::uint8_t> pivots;
};

using CostAndCell = std::pair<float, std::uint32_t>;

// Returns each row's cost and cell by a scalar search, and checks the cost's bound against the nearest of all seeds.
std::vector<CostAndCell> search_scalar(std::span<const Sketch> rows, std::span<const Sketch> seeds, double cost_scale) {
  const std::size_t pivot_count = std::min(seeds.size(), kPivotCount);
  const PivotSeedLists seed_lists =
      pivot_count < kPivotCount
          ? PivotSeedLists()
          : list_seeds_by_pivot(seeds.first<kPivotCount>(), seeds.subspan(kPivotCount), cost_scale);
  std::vector<CostAndCell> results(rows.size(), {std::numeric_limits<float>::infinity(), 0});
  run_parallel(rows.size(), [&](std::size_t row) {
    std::vector<float> costs(seeds.size());
    for (std::size_t seed = 0; seed < seeds.size(); ++seed)
      costs[seed] = round_sketch_cost(compute_sketch_distance(rows[row], seeds[seed]) * cost_scale);
    CostAndCell& result = results[row];
    for (std::uint32_t seed = 0; seed < pivot_count; ++seed) result = std::min(result, {costs[seed], seed});
    for (const std::uint32_t index : seed_lists[result.second])
      result = std::min(result, {costs[kPivotCount + index], kPivotCount + index});
    EXPECT_LE(result.first, 36 * (std::ranges::min(costs) + std::numeric_limits<float>::denorm_min())) << "row=" << row;
  });
  return results;
}

// Compares every batching and instruction set with a scalar search.
void expect_exact_assignment(TestSite& site, std::span<const Sketch> seeds, double cost_scale) {
  const std::vector<CostAndCell> expected = search_scalar(site.sketches, seeds, cost_scale);
  for (const InstructionSet instruction_set : list_instruction_sets()) {
    set_instruction_set(instruction_set);
    for (const std::size_t growth : {2, 7, 10'000}) {
      set_thread_count(growth == 7 ? 1 : 0);
      CellAssignment assignment(cost_scale);
      AssignedRows rows = site.make_rows();
      for (std::size_t size = growth / 2; assignment.get_seed_count() < seeds.size(); size *= growth) {
        assignment.add_seeds(seeds.first(std::min(size, seeds.size())).subspan(assignment.get_seed_count()));
        if (growth == 2) assignment.update_rows(rows);
      }
      assignment.update_rows(rows);
      for (std::size_t row = 0; row < expected.size(); ++row) {
        ASSERT_EQ(std::pair(rows.costs[row], rows.cells[row]), expected[row]) << "growth=" << growth;
      }
    }
  }
  set_instruction_set(get_default_instruction_set());
}

class CellAssignmentDataTest : public testing::TestWithParam<std::string_view> {};

TEST_P(CellAssignmentDataTest, MatchesScalarSearch) {
  const double cost_scale = GetParam() == "huge" ? 0x1p-170 : GetParam() == "tiny" ? 0x1p270 : 0.3;
  for (const std::size_t dimension : {1, 2, 5, 16, 48}) {
    SCOPED_TRACE(dimension);
    TestSite site(make_sketch_test_rows(GetParam(), 20'000, dimension, 150));
    expect_exact_assignment(site, site.draw_seeds(700), cost_scale);
  }
}

INSTANTIATE_TEST_SUITE_P(AllKinds, CellAssignmentDataTest, testing::ValuesIn(kSketchDataKinds),
                         [](const auto& info) { return std::string(info.param); });

TEST(CellAssignmentTest, BatchLargerThanFilterCapacityMatchesScalarSearch) {
  for (const std::string_view kind : {"separated", "tight"}) {
    TestSite site(make_sketch_test_rows(kind, 8000, 32, 3));
    expect_exact_assignment(site, site.draw_seeds(12'000), 1);
  }
}

TEST(CellAssignmentTest, SubnormalCostsTieToLowestIndex) {
  for (const std::string_view kind : {"separated", "tight"}) {
    TestSite site(make_sketch_test_rows(kind, 5000, 8, 5));
    for (const double cost_scale : {0x1p-146, 0x1p-152, 0x1p-178, 0x1p-400})
      expect_exact_assignment(site, site.draw_seeds(300), cost_scale);
  }
}

TEST(CellAssignmentTest, DistantSeedsMatchScalarSearch) {
  TestSite site(make_sketch_test_rows("separated", 5000, 16, 20));
  for (const double offset : {30.0, 1e4, 1e9, 1e17}) {
    std::vector<Sketch> seeds = site.draw_seeds(200);
    for (std::size_t seed = 0; seed < 190; ++seed) seeds[seed][seed % 2] += offset;
    expect_exact_assignment(site, std::span(seeds).first(190), 1);
    expect_exact_assignment(site, seeds, 1);
  }
}

TEST(CellAssignmentTest, ManyOutliersAroundDenseSeedsMatchScalarSearch) {
  for (const std::size_t dimension : {2, 16}) {
    Matrix rows = make_sketch_test_rows("separated", 10'000, dimension, 20);
    const std::vector<Sketch> seeds = TestSite(rows).draw_seeds(2000);
    for (float& value : rows.get_mutable_view().slice_rows(0, 6000).get_values()) value *= 100;
    TestSite site(rows);
    expect_exact_assignment(site, seeds, 1);
  }
}

// The largest norms on the grid, at which scores no longer fit in int16.
TEST(CellAssignmentTest, RowsNearCornersOfCubeMatchScalarSearch) {
  for (const std::size_t dimension : {7, 8, 9, 16}) {
    Matrix rows(5000, dimension);
    RandomStream random({dimension});
    for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
      const bool is_negated = random.draw_index(2) == 0;
      for (float& value : rows.get_row(row)) {
        const double sign = (random.draw_index(8) == 0) == is_negated ? 1 : -1;
        value = static_cast<float>(sign + 0.02 * random.draw_uniform());
      }
    }
    TestSite site(rows);
    expect_exact_assignment(site, site.draw_seeds(300), 1);
  }
}

TEST(CellAssignmentTest, TotalCostIsCloseToThatOfNearestSeeds) {
  for (const std::string_view kind : kSketchDataKinds) {
    if (kind == "huge" || kind == "tiny") continue;
    for (const std::size_t dimension : {2, 48}) {
      TestSite site(make_sketch_test_rows(kind, 10'000, dimension, 1000));
      CellAssignment assignment(1);
      AssignedRows rows = site.make_rows();
      RandomStream random({dimension});
      std::vector<Sketch> seeds{site.sketches[0]};
      std::vector<double> cumulative_costs(site.sketches.size());
      while (true) {
        assignment.add_seeds(std::span(seeds).subspan(assignment.get_seed_count()));
        assignment.update_rows(rows);
        std::inclusive_scan(rows.costs.begin(), rows.costs.end(), cumulative_costs.begin(), std::plus(), 0.0);
        if (seeds.size() >= 1500 || cumulative_costs.back() == 0) break;
        for (std::size_t count = 1 + seeds.size() / 16; count > 0; --count) {
          const auto drawn =
              std::ranges::upper_bound(cumulative_costs, random.draw_uniform() * cumulative_costs.back());
          seeds.push_back(site.sketches[drawn - cumulative_costs.begin()]);
        }
      }
      double nearest_cost = 0;
      for (const Sketch& row : site.sketches) {
        nearest_cost += std::ranges::min(
            seeds | std::views::transform([&](const Sketch& seed) { return compute_sketch_distance(row, seed); }));
      }
      EXPECT_LE(cumulative_costs.back(), 1.1 * nearest_cost) << kind << ", dimension=" << dimension;
    }
  }
}

TEST(CellAssignmentTest, NonFiniteSeedIsRefusedWithoutEffect) {
  CellAssignment assignment(1);
  assignment.add_seeds(std::vector<Sketch>{Sketch{}});
  EXPECT_THROW(assignment.add_seeds(std::vector<Sketch>{Sketch{1, 1}, Sketch{std::nan("")}}), Error);
  EXPECT_EQ(assignment.get_seed_count(), 1);
}

}  // namespace
}  // namespace coreset
