#include "kernels/sketch/cell_assignment.h"

#include <gtest/gtest.h>

#include <limits>
#include <ranges>

#include "base/bytes.h"
#include "base/parallel.h"
#include "kernels/instruction_set.h"
#include "kernels/sketch/sketch_pivots.h"
#include "kernels/sketch/sketch_test_data.h"

namespace coreset {
namespace {

// The segments and state of one site.
struct TestSite {
  TestSite(MatrixView rows, std::initializer_list<std::size_t> split_rows = {})
      : sketches(project_test_rows(rows)), state(CellAssignment::get_state_size_bytes(rows.row_count)) {
    std::size_t first = 0;
    for (const std::size_t end : split_rows) {
      segment_bytes.push_back(build_sketch_segment(std::span(sketches).first(end).subspan(first), rows.dimension));
      first = end;
    }
    segment_bytes.push_back(build_sketch_segment(std::span(sketches).subspan(first), rows.dimension));
  }

  CellAssignment make_assignment(double cost_scale = 1) {
    std::ranges::fill(state, 0x55);
    std::vector<SketchSegment> segments;
    segments.reserve(segment_bytes.size());
    for (const auto& bytes : segment_bytes) segments.emplace_back(view_bytes(bytes));
    return {std::move(segments), state, cost_scale};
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
  Buffer<char> state;
  std::vector<Buffer<char>> segment_bytes;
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
  std::vector<double> total_costs;
  for (const InstructionSet instruction_set : list_instruction_sets()) {
    set_instruction_set(instruction_set);
    for (const std::size_t growth : {2, 7, 10'000}) {
      set_thread_count(growth == 7 ? 1 : 0);
      CellAssignment assignment = site.make_assignment(cost_scale);
      for (std::size_t size = growth / 2; assignment.get_seed_count() < seeds.size(); size *= growth) {
        assignment.add_seeds(seeds.first(std::min(size, seeds.size())).subspan(assignment.get_seed_count()));
      }
      total_costs.push_back(assignment.get_total_cost());
      EXPECT_EQ(total_costs.back(), total_costs.front());
      for (std::size_t position = 0; position < expected.size(); ++position) {
        const std::pair actual(assignment.get_costs()[position], assignment.get_cells()[position]);
        ASSERT_EQ(actual, expected[assignment.get_row_index(position)]) << "growth=" << growth;
      }
    }
  }
  set_instruction_set(get_default_instruction_set());
  double expected_total_cost = 0;
  for (const auto& [cost, cell] : expected) expected_total_cost += cost;
  EXPECT_NEAR(total_costs.front(), expected_total_cost, 1e-11 * expected_total_cost);
}

class CellAssignmentDataTest : public testing::TestWithParam<std::string_view> {};

TEST_P(CellAssignmentDataTest, MatchesScalarSearch) {
  const double cost_scale = GetParam() == "huge" ? 0x1p-170 : GetParam() == "tiny" ? 0x1p270 : 0.3;
  for (const std::size_t dimension : {1, 2, 5, 16, 48}) {
    SCOPED_TRACE(dimension);
    TestSite site(make_sketch_test_rows(GetParam(), 20'000, dimension, 150), {0, 1, 70, 70, 1000});
    expect_exact_assignment(site, site.draw_seeds(700), cost_scale);
  }
}

INSTANTIATE_TEST_SUITE_P(AllKinds, CellAssignmentDataTest, testing::ValuesIn(kSketchDataKinds),
                         [](const auto& info) { return std::string(info.param); });

TEST(CellAssignmentTest, BatchLargerThanFilterCapacityMatchesScalarSearch) {
  for (const std::string_view kind : {"separated", "tight"}) {
    TestSite site(make_sketch_test_rows(kind, 8000, 32, 3), {300});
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
      CellAssignment assignment = site.make_assignment();
      RandomStream random({dimension});
      std::vector<Sketch> seeds{site.sketches[0]};
      assignment.add_seeds(seeds);
      while (seeds.size() < 1500 && assignment.get_total_cost() > 0) {
        for (std::size_t count = 1 + seeds.size() / 16; count > 0; --count)
          seeds.push_back(assignment.get_sketch(assignment.draw_position(random.draw_uniform())));
        assignment.add_seeds(std::span(seeds).subspan(assignment.get_seed_count()));
      }
      double nearest_cost = 0;
      for (const Sketch& row : site.sketches) {
        nearest_cost += std::ranges::min(
            seeds | std::views::transform([&](const Sketch& seed) { return compute_sketch_distance(row, seed); }));
      }
      EXPECT_LE(assignment.get_total_cost(), 1.1 * nearest_cost) << kind << ", dimension=" << dimension;
    }
  }
}

TEST(CellAssignmentTest, DrawsAreProportionalToCost) {
  TestSite site(make_sketch_test_rows("duplicates", 9000, 4, 20), {100});
  CellAssignment assignment = site.make_assignment();
  assignment.add_seeds(std::span(site.sketches).first(4));
  constexpr std::size_t kDrawCount = 200'000;
  std::vector<double> counts(site.sketches.size());
  for (std::size_t draw = 0; draw < kDrawCount; ++draw)
    ++counts[assignment.draw_position(static_cast<double>(draw) / kDrawCount)];
  for (std::size_t position = 0; position < counts.size(); ++position) {
    const float cost = assignment.get_costs()[position];
    ASSERT_NEAR(counts[position], kDrawCount * cost / assignment.get_total_cost(), cost > 0 ? 1.001 : 0);
  }
  EXPECT_GT(assignment.get_costs()[assignment.draw_position(1 - 0x1p-53)], 0);
}

TEST(CellAssignmentTest, OneSeedPerDistinctRowGivesZeroCost) {
  TestSite site(make_sketch_test_rows("duplicates", 40'000, 100, 400), {3, 2000});
  CellAssignment assignment = site.make_assignment();
  assignment.add_seeds(std::span(site.sketches).first(1));
  while (assignment.get_total_cost() > 0)
    assignment.add_seeds(std::vector<Sketch>{assignment.get_sketch(assignment.draw_position(0.5))});
  EXPECT_EQ(assignment.get_seed_count(), 400);
  EXPECT_THROW(static_cast<void>(assignment.draw_position(0.5)), Error);
}

TEST(CellAssignmentTest, SiteWithoutRowsHasZeroCost) {
  CellAssignment assignment({}, {}, 1);
  assignment.add_seeds(std::vector<Sketch>{Sketch{}});
  EXPECT_EQ(assignment.get_seed_count(), 1);
  EXPECT_EQ(assignment.get_total_cost(), 0);
  EXPECT_TRUE(assignment.get_costs().empty());
}

TEST(CellAssignmentTest, NonFiniteSeedIsRefusedWithoutEffect) {
  TestSite site(Matrix(10, 2, 1));
  CellAssignment assignment = site.make_assignment();
  assignment.add_seeds(std::vector<Sketch>{Sketch{}});
  EXPECT_THROW(assignment.add_seeds(std::vector<Sketch>{Sketch{1, 1}, Sketch{std::nan("")}}), Error);
  EXPECT_EQ(assignment.get_seed_count(), 1);
  EXPECT_EQ(assignment.get_total_cost(), 20);
}

TEST(CellAssignmentTest, DamagedValuesKeepIndexesInRange) {
  for (const std::size_t damage_count : {100, 10'000, 1'000'000}) {
    TestSite site(make_sketch_test_rows("timestamp", 3000, damage_count == 100 ? 20 : 16, 10));
    RandomStream random({damage_count});
    Buffer<char>& bytes = site.segment_bytes[0];
    for (std::size_t index = 0; index < damage_count; ++index)
      bytes[64 + random.draw_index(bytes.size() - 64)] = static_cast<char>(random.draw_bits() | 0xf0);
    CellAssignment assignment = site.make_assignment();
    assignment.add_seeds(site.draw_seeds(500));
    for (std::size_t position = 0; position < 3000; ++position) {
      ASSERT_LT(assignment.get_cells()[position], 500);
      ASSERT_LT(assignment.get_row_index(position), 3000);
    }
  }
}

}  // namespace
}  // namespace coreset
