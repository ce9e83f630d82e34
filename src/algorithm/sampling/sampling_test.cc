#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <optional>
#include <ranges>
#include <set>

#include "algorithm/reservoir/test_slices.h"
#include "algorithm/sampling/rounding_check.h"
#include "algorithm/sampling/test_run.h"
#include "base/matrix_operations.h"
#include "base/message.h"

namespace coreset::sampling_test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::deque<MemorySegmentSource> make_sites(const TestData& data, double size_share = kIndexSizeShare) {
  std::deque<MemorySegmentSource> sites;
  const std::size_t size = data.rows.get_row_count() / kSiteCount;
  for (std::size_t site = 0; site < kSiteCount; ++site) {
    sites.emplace_back(std::to_string(site), size_share)
        .add_partition("day", data.rows.get_view().slice_rows(site * size, size),
                       std::span(data.weights).subspan(data.weights.empty() ? 0 : site * size));
  }
  return sites;
}

TestRun expect_accurate_sample(TestData& data) {
  TestRun run(make_sites(data), data.parameters, data.projection_seed);
  expect_accurate_run(run, data);
  return run;
}

TEST(SamplingTest, RelayChecksItsSpaceForExactRowsAndForThePilot) {
  TestData data(1, 1, kRowCount / 8);
  // The heavy rows travel exactly.
  data.weights.assign(data.rows.get_row_count(), 1e-4);
  for (std::size_t row = 0; row < data.weights.size(); row += 200) data.weights[row] = 1;
  const TestRun run(make_sites(data), data.parameters);

  const MemorySliceCache& cache = run.nodes->regions[0].cache;
  const auto sum_sizes = [](const auto& files) {
    double size_bytes = 0;
    for (const auto& file : files) size_bytes += static_cast<double>(file->size());
    return testing::DoubleNear(size_bytes, 0.03 * size_bytes);
  };
  EXPECT_THAT(std::vector<double>(std::from_range, cache.checked_sizes),
              testing::ElementsAre(sum_sizes(cache.files | std::views::values), sum_sizes(cache.temporary_files)));
}

TEST(SamplingTest, OrdinaryRowsNeedOneDepthAndSixRoundTrips) {
  TestData data;
  const TestRun run = expect_accurate_sample(data);
  const auto size = static_cast<double>(SamplingPlan(run.job).reservoir_row_count);
  EXPECT_NEAR(run.outcome.reservoir_row_count, size, 0.02 * size);
  EXPECT_NEAR(run.outcome.seeding.index_row_count(), 4 * size, 0.04 * size);
  EXPECT_EQ(run.call_count, 6);
  for (const Reservoir& reservoir : run.reservoirs) {
    const auto row_count = static_cast<double>(reservoir.cells.size());
    EXPECT_NEAR(std::ranges::count_if(reservoir.relative_keys, [](float key) { return key < 0.25; }), row_count / 4,
                2 * std::sqrt(row_count));
  }
}

TEST(SamplingTest, OutlierSiteWithFortyPercentOfTheCost) {
  // The index sets the fewer outliers aside. The others raise their segment's share.
  for (const std::size_t outlier_count : {1500, 30'000}) {
    TestData data;
    for (std::size_t row = 0; row < outlier_count; ++row) {
      data.add_noise(7 * row, std::sqrt(0.4 / 0.6 * kRowCount / static_cast<double>(outlier_count)));
    }
    const TestRun run = expect_accurate_sample(data);
    if (outlier_count > 1500) continue;
    // Outliers in the moments would divert the depth to their segment.
    const auto expected_count = static_cast<double>(4 * SamplingPlan(run.job).reservoir_row_count + outlier_count);
    EXPECT_NEAR(run.outcome.seeding.index_row_count(), expected_count, 0.01 * expected_count);
  }
}

TEST(SamplingTest, SmallDistantClusters) {
  for (const float distance : {4.0F, 12.0F, 60.0F}) {
    TestData data;
    for (std::size_t row = 0; row < kRowCount; row += static_cast<std::size_t>(2 * distance * distance) + 1) {
      RandomStream direction{row % 20};
      for (float& value : data.rows.get_row(row)) value = value / 10 + distance * draw_noise(direction);
    }
    expect_accurate_sample(data);
  }
}

TEST(SamplingTest, OneRareClusterKeepsItsCostAtEverySize) {
  for (const std::size_t stride : {101, 1009, 7001, 90'001}) {
    TestData data(1.5);
    for (std::size_t row = 0; row < kRowCount; row += stride) {
      std::ranges::fill(data.rows.get_row(row), std::sqrt(static_cast<float>(stride)));
    }
    expect_accurate_sample(data);
  }
}

TEST(SamplingTest, MillionsOfDuplicatesStoredTogether) {
  TestData data(1, 1, 2 * kRowCount);
  for (std::size_t row = 1; row < 2'400'000; ++row)
    std::ranges::copy(data.rows.get_row(0), data.rows.get_row(row).begin());
  expect_accurate_sample(data);
}

TEST(SamplingTest, RowsSortedByCluster) {
  TestData data(2, kRowCount / kClusterCount);
  expect_accurate_sample(data);
}

TEST(SamplingTest, StrayRowsBesideTightClustersForceADeepRead) {
  TestData data(2000);
  for (std::size_t row = 5; row < kRowCount; row += kRowCount / 7) data.add_noise(row, 400);
  EXPECT_EQ(expect_accurate_sample(data).outcome.seeding.index_row_count(), kRowCount);
}

TEST(SamplingTest, StrayRowsBesideAUnixTimeColumnForceADeepRead) {
  TestData data;
  for (std::size_t row = 0; row < kRowCount; ++row) {
    data.centers.get_row(row % kClusterCount)[0] = data.rows.get_row(row)[0] =
        1.7e9F + 86400.0F * static_cast<float>(row % kClusterCount);
  }
  for (std::size_t row = 5; row < kRowCount; row += kRowCount / 7) data.add_noise(row, 400);
  EXPECT_EQ(expect_accurate_sample(data).outcome.seeding.index_row_count(), kRowCount);
}

TEST(SamplingTest, HeavyTails) {
  for (const double exponent : {1.5, 2.2, 3.0}) {
    TestData data;
    for (std::size_t row = 0; row < kRowCount; ++row) {
      scale_values(data.rows.get_mutable_view().slice_rows(row, 1),
                   std::pow(1 - data.random.draw_uniform(), -1 / exponent));
    }
    expect_accurate_sample(data);
  }
}

TEST(SamplingTest, StandardizationFindsOutliersInColumnsOfTinyVariance) {
  TestData data;
  data.parameters.set_should_standardize(true);
  for (Matrix* rows : {&data.rows, &data.centers}) {
    for (std::size_t row = 0; row < rows->get_row_count(); ++row) {
      for (float& value : rows->get_row(row).first(20)) value *= 1e-6F;
    }
  }
  for (std::size_t column = 0; column < 20; ++column) data.rows.get_row(70'001 * column)[column] = 0.1;
  EXPECT_LT(expect_accurate_sample(data).outcome.seeding.index_row_count(), kRowCount / 3);
}

TEST(SamplingTest, OutliersInTheNullSpaceOfTheProjectionAreSampledWithEverySeed) {
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    TestData data;
    data.parameters.set_seed(seed);
    data.projection_seed = seed;
    for (std::size_t axis = 0; axis < 5; ++axis) move_in_null_space(data, axis * 200'003, axis, 1e4, seed);
    expect_accurate_sample(data);
  }
}

TEST(SamplingTest, WeightsSpanningManyOrdersOfMagnitude) {
  for (const double scale : {1e-30, 1e25}) {
    TestData data;
    for (std::size_t row = 0; row < kRowCount; ++row) {
      data.weights.push_back(scale * std::exp(3 * data.random.draw_normal() + data.rows.get_row(row)[0]));
    }
    data.weights[3] = 0;
    expect_accurate_sample(data);
  }
}

TEST(SamplingTest, CosineCountsZeroVectorsWithoutReadingThem) {
  TestData data;
  data.parameters.set_is_cosine(true);
  for (std::size_t row = 2; row < kRowCount; row += 5) std::ranges::fill(data.rows.get_row(row), 0);
  EXPECT_THAT([&] { expect_accurate_sample(data); }, ThrowsMessage<Error>(HasSubstr("row_index=2 is a zero vector")));

  data.parameters.set_should_skip_zero_vectors(true);
  const TestRun run = expect_accurate_sample(data);

  EXPECT_EQ(run.outcome.row_count, kRowCount / 5 * 4);
  EXPECT_LT(run.outcome.seeding.index_row_count(), kRowCount / 3);
}

TEST(SamplingTest, RowsThatStandardizationMakesZeroAreCountedExactly) {
  TestData data;
  data.parameters.set_is_cosine(true);
  data.parameters.set_should_standardize(true);
  data.parameters.set_should_skip_zero_vectors(true);
  for (std::size_t row = 0; row < kRowCount; ++row) {
    std::ranges::fill(data.rows.get_row(row), 5);
    if (row % 4 < 2) data.rows.get_row(row)[row / 4 % kDimension] = row % 4 == 0 ? 4 : 6;
  }
  EXPECT_EQ(expect_accurate_sample(data).outcome.row_count, kRowCount / 2);
}

TEST(SamplingTest, FewDistinctRowsKeepExactCountsIncludingASingleRow) {
  TestData data;
  for (std::size_t row = 0; row < kRowCount; ++row)
    std::ranges::copy(data.centers.get_row(row % 4), data.rows.get_row(row).begin());
  data.rows.get_row(1000)[0] = std::nextafter(data.rows.get_row(1000)[0], 0.0F);

  const TestRun run(make_sites(data), data.parameters);

  constexpr double kCount = kRowCount / 4.0;
  EXPECT_THAT(rescale_weights(run.reservoirs[0], run.outcome.cell_factors), testing::Contains(1));
  EXPECT_EQ(run.outcome.reservoir_row_count, 9);
  EXPECT_FALSE(run.outcome.has_shared_cell);
  const MatrixView centers = data.centers.get_view().slice_rows(0, 3);
  EXPECT_NEAR(run.estimate_cost(centers) / compute_cost(data.rows.get_view().slice_rows(3, 1), {}, centers), kCount,
              1e-9 * kCount);
}

TEST(SamplingTest, ResultDependsOnTheSeedButNotOnIndexSizeOrThreadCount) {
  TestData data(3);
  const TestRun expected(make_sites(data, 0), data.parameters);
  ASSERT_GT(expected.call_count, 6);
  for (const double size_share : {0.2, 2.0}) {
    set_thread_count(size_share < 1 ? 1 : 0);
    const TestRun run(make_sites(data, size_share), data.parameters);
    EXPECT_TRUE(read_all_rows(run.reservoirs[0].points) == read_all_rows(expected.reservoirs[0].points));
    EXPECT_EQ(run.reservoirs[0].relative_keys, expected.reservoirs[0].relative_keys);
    EXPECT_EQ(run.outcome.cell_factors.SerializeAsString(), expected.outcome.cell_factors.SerializeAsString());
  }
  data.parameters.set_seed(1);
  EXPECT_NE(TestRun(make_sites(data), data.parameters).reservoirs[0].relative_keys,
            expected.reservoirs[0].relative_keys);
}

TEST(SamplingTest, DepthCheckPredictsTheVarianceOfADeeperRead) {
  const TestData data(3);
  const auto sites = make_sites(data);
  const TestRun run(sites, data.parameters);
  MemoryRegions regions(std::array<const SegmentSource*, 1>{&sites[0]}, 1, run.job);
  proto::SamplingEntry entry;
  *entry.mutable_index_plan() = run.measured.index_plan;
  regions.append_entry(entry);
  entry.set_first_seed(encode_exact_sketch({}));
  regions.append_entry(entry);
  // The site has a sixth of the depth, and 60% of the sample follows costs.
  const auto check_depth = [&](double depth) {
    entry.set_depth(depth);
    regions.append_entry(entry);
    std::array<proto::SamplingRequest, 1> requests;
    requests[0].set_count(true);
    CellCountSums counts(1);
    counts.add_counts(parse_message<proto::CellCounts>(regions.call_regions(requests)[0]));
    *entry.mutable_rates() = compute_sampling_rates(counts, run.measured.index_plan, 50'000);
    regions.append_entry(entry);
    requests[0].set_check_depth(true);
    return parse_message<proto::DepthCheck>(regions.call_regions(requests)[0]);
  };

  const proto::DepthCheck first = check_depth(30'000);
  const proto::DepthCheck second = check_depth(120'000);

  // Rounding a probability down to a rate loses 8% on average.
  const double expected_variance = 30'000 * (30'000 / (0.92 * 5000) - 1);
  EXPECT_NEAR(first.variances(0), expected_variance, 0.1 * expected_variance);
  EXPECT_NEAR(first.variances(2), second.variances(0), 0.1 * second.variances(0));
  EXPECT_EQ(first.variances(5), 0);
  EXPECT_NEAR(first.sample_size_increments(0), 0.92 * 5000, 300);
}

// Returns the share of the second night's reservoir that the first night's has too.
double measure_sliding_window_overlap(std::optional<std::uint64_t> projection_seed) {
  constexpr std::size_t kDayCount = 28;
  constexpr std::size_t kDayRowCount = kRowCount / kSiteCount / (kDayCount + 1);
  const TestData data;
  // A row is recognized by its site and dither seed.
  std::array<std::set<std::pair<std::uint32_t, std::uint16_t>>, 2> samples;
  for (std::size_t night = 0; night < samples.size(); ++night) {
    std::deque<MemorySegmentSource> sites;
    for (std::size_t site = 0; site < kSiteCount; ++site) {
      sites.emplace_back(std::to_string(site));
      for (std::size_t day = night; day < night + kDayCount; ++day) {
        sites.back().add_partition(std::to_string(day), data.rows.get_view().slice_rows(
                                                            (day * kSiteCount + site) * kDayRowCount, kDayRowCount));
      }
    }
    const TestRun run(sites, data.parameters, projection_seed);
    for (const auto& [origin, dither_seed] :
         std::views::zip(run.reservoirs[0].origins, run.reservoirs[0].dither_seeds)) {
      samples[night].emplace(origin.site_index, dither_seed);
    }
  }
  const auto shared_count =
      std::ranges::count_if(samples[1], [&](const auto& row) { return samples[0].contains(row); });
  return static_cast<double>(shared_count) / static_cast<double>(samples[1].size());
}

TEST(SamplingTest, SlidingWindowKeepsMostOfTheReservoir) {
  // Keys and seeds follow the rows' identities.
  EXPECT_GT(measure_sliding_window_overlap(/*projection_seed=*/0), 0.93);
  // A job's projection changes with its rows, and the rates with it.
  EXPECT_GT(measure_sliding_window_overlap(std::nullopt), 0.83);
}

// Has the first segment of `source` many times, and then the others.
class RepeatedSource final : public SegmentSource {
 public:
  RepeatedSource(const SegmentSource& source, std::size_t copy_count)
      : source_(source), copy_count_(copy_count), segments_(copy_count, source.list_segments().front()) {
    segments_.append_range(source.list_segments());
  }

  [[nodiscard]] const std::vector<SnapshotSegment>& list_segments() const override { return segments_; }
  [[nodiscard]] std::vector<std::string> read_index(std::span<const IndexRange> ranges) const override {
    std::vector mapped(std::from_range, ranges);
    for (IndexRange& range : mapped) range.segment_index -= std::min(range.segment_index, copy_count_);
    return source_.read_index(mapped);
  }
  void read_rows(std::span<const std::uint64_t> /*row_indexes*/, MutableMatrixView /*output*/) const override {
    throw Error(ErrorCode::kInternal, "a source row was read");
  }
  [[nodiscard]] bool is_generated() const override { return false; }
  [[nodiscard]] std::vector<double> read_weights(std::size_t /*segment_index*/) const override { return {}; }

 private:
  const SegmentSource& source_;
  std::size_t copy_count_;
  std::vector<SnapshotSegment> segments_;
};

TEST(SamplingTest, FewFarRowsAmongABillionAreFoundInTheIndexAlone) {
  constexpr std::size_t kCopyCount = 700;
  TestData data;
  TestData last_day(1, 1, 60'000);
  for (std::size_t row = 0; row < 3; ++row) last_day.add_noise(9973 * row, 2e4);
  auto sites = make_sites(data);
  sites[0].add_partition("last", last_day.rows);
  std::vector<RepeatedSource> repeated_sites;
  repeated_sites.reserve(sites.size());
  for (const SegmentSource& site : sites) repeated_sites.emplace_back(site, kCopyCount);
  data.parameters.set_k(1);

  const TestRun run(repeated_sites, data.parameters);

  ASSERT_GT(run.job.row_count(), 1'000'000'000);
  const double cost =
      (kCopyCount + 1) * compute_cost(data.rows, {}, data.centers) + compute_cost(last_day.rows, {}, data.centers);
  EXPECT_NEAR(run.estimate_cost(data.centers) / cost, 1, kMaxError);
  EXPECT_NEAR(run.sum_weights() / static_cast<double>(run.job.row_count()), 1, 1e-10);
}

TEST(SamplingTest, TransformIsRefusedOnlyIfItsRoundingMatters) {
  for (const bool is_cosine : {false, true}) {
    for (const float distance : {1e4F, 1e7F, 1e8F, 1e12F}) {
      TestData data(0, 1, 6000);
      data.parameters.set_is_cosine(is_cosine);
      data.parameters.set_should_standardize(!is_cosine);
      std::ranges::fill(data.centers.get_row(1), distance);
      for (std::size_t row = 0; row < 6000; row += is_cosine ? 1 : 2) {
        for (float& value : data.rows.get_row(row)) value += distance;
      }
      const TestRun run(make_sites(data), data.parameters);
      const ColumnTransform transform = decode_transform(run.measured.index_plan.transform(), kDimension);
      for (std::size_t row = 0; row < data.centers.get_row_count(); ++row)
        transform.round_row(data.centers.get_row(row), {});
      const auto check_cost = [&] {
        const double cost = run.estimate_cost(data.centers);
        check_rounding_errors(run.job, run.measured, run.outcome, cost, cost == 0 && !run.outcome.has_shared_cell);
      };
      // Unit rows have an origin. Standardized ones lie in two groups.
      if (distance == 1e4F || is_cosine) {
        EXPECT_NO_THROW(check_cost()) << distance;
      } else {
        EXPECT_THAT(check_cost, ThrowsMessage<Error>(HasSubstr("float32 rounds column_index="))) << distance;
      }
    }
  }
}

}  // namespace
}  // namespace coreset::sampling_test
