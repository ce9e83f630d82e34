#include <map>
#include <numeric>

#include "base/hash.h"
#include "formats/npy.h"
#include "formats/reader_test_fixture.h"
#include "kernels/instruction_set.h"
#include "kernels/nearest/nearest_center.h"
#include "synthetic/synthetic_export.h"
#include "synthetic/synthetic_source.h"

namespace coreset {
namespace {

using testing::HasSubstr;

const SyntheticParameters kParameters = {.row_count = 200'000, .dimension = 37, .k = 40, .site_count = 12, .seed = 5};

Matrix read_range(const RowSource& source, std::uint64_t first_row, std::uint64_t row_count) {
  std::vector<std::uint64_t> indexes(row_count);
  std::ranges::iota(indexes, first_row);
  Matrix rows(row_count, source.get_dimension());
  source.read_rows(indexes, rows.get_mutable_view());
  return rows;
}

Matrix read_all(const RowSource& source) { return read_range(source, 0, source.get_row_count()); }

// Returns the number of occurrences of each row, by checksum.
std::map<std::uint64_t, int> count_rows(MatrixView rows, std::map<std::uint64_t, int> counts = {}) {
  for (std::size_t row = 0; row < rows.row_count; ++row) ++counts[compute_checksum(rows.get_row(row))];
  return counts;
}

Assignment assign_rows(const RowFilter& filter) {
  return find_nearest_centers(read_all(*open_synthetic_rows(kParameters, filter)),
                              read_all(*open_planted_centers(kParameters)));
}

using SyntheticTest = ReaderTestFixture;

TEST_F(SyntheticTest, SiteSizesSumExactlyAndFollowTheShares) {
  SyntheticParameters parameters = get_workload_parameters("full");
  EXPECT_NEAR(static_cast<double>(plan_synthetic_sites(parameters).front().row_count) / 37.5e6, 4, 0.05);
  parameters.region_shares = {55, 25, 15, 5};
  std::vector<std::uint64_t> region_row_counts(4);
  for (const SyntheticSite& site : plan_synthetic_sites(parameters)) {
    region_row_counts[site.region_index] += site.row_count;
  }
  EXPECT_THAT(region_row_counts, testing::ElementsAre(16'500'000'000, 7'500'000'000, 4'500'000'000, 1'500'000'000));
}

// A failure means that stored descriptions now yield other rows: increment the generator version.
TEST_F(SyntheticTest, RowsMatchTheGeneratorVersionOnEveryInstructionSet) {
  for (const InstructionSet instruction_set : list_instruction_sets()) {
    set_instruction_set(instruction_set);
    EXPECT_EQ(compute_checksum(read_all(*open_synthetic_rows(kParameters, {})).get_view().get_values()),
              12869336639046172764U);
  }
  set_instruction_set(get_default_instruction_set());
}

TEST_F(SyntheticTest, Float16DescriptionGivesTheRoundedRows) {
  SyntheticParameters parameters = kParameters;
  Matrix expected = read_range(*open_synthetic_source(format_site_description(parameters, 1)), 0, 100);
  for (float& value : expected.get_mutable_view().get_values()) value = static_cast<_Float16>(value);
  parameters.is_float16 = true;
  EXPECT_EQ(read_range(*open_synthetic_source(format_site_description(parameters, 1)), 0, 100), expected);
}

TEST_F(SyntheticTest, RowsAbove32BitIndexesAreNew) {
  const auto source = open_synthetic_site({.row_count = 1ULL << 36, .dimension = 8, .k = 5, .site_count = 4}, 0);
  const auto counts = count_rows(read_range(*source, 1ULL << 32, 1000), count_rows(read_range(*source, 0, 1000)));
  EXPECT_GT(counts.size(), 1940);
}

TEST_F(SyntheticTest, OnlyThePlantedDuplicatesRepeat) {
  int duplicate_count = 0;
  int template_count = 0;
  for (const auto& [checksum, count] : count_rows(read_all(*open_synthetic_rows(kParameters, {})))) {
    duplicate_count += count > 1 ? count : 0;
    template_count += count > 1 ? 1 : 0;
  }
  EXPECT_NEAR(duplicate_count / 200'000.0, 0.03, 0.003);
  EXPECT_LE(template_count, 1024);
}

TEST_F(SyntheticTest, OutliersHoldFortyPercentOfTheCost) {
  const auto compute_cost = [](const RowFilter& filter) {
    const Assignment assignment = assign_rows(filter);
    return std::accumulate(assignment.costs.begin(), assignment.costs.end(), 0.0);
  };
  EXPECT_NEAR(compute_cost({.includes_inliers = false}) / compute_cost({}), 0.4, 0.05);
}

TEST_F(SyntheticTest, ClustersAreSkewedAndSomeAreRegional) {
  const Assignment all = assign_rows({});
  // At this seed cluster 1 overlaps no other, so its label count is its size: 1 / (2 * H(40)) of the rows.
  EXPECT_NEAR(static_cast<double>(std::ranges::count(all.labels, 1)) / 200'000, 0.117, 0.03);
  const Assignment region = assign_rows({.region_index = 0});
  EXPECT_GT(std::ranges::count(region.labels, 3), std::ranges::count(all.labels, 3) * 3 / 4);
}

TEST_F(SyntheticTest, ShuffledInliersAndOutliersPartitionTheRows) {
  const Matrix inliers = read_all(*shuffle_rows(open_synthetic_rows(kParameters, {.includes_outliers = false}), 1));
  const Matrix outliers = read_all(*open_synthetic_rows(kParameters, {.includes_inliers = false}));
  EXPECT_EQ(outliers.get_row_count(), 40);
  EXPECT_TRUE(count_rows(inliers, count_rows(outliers)) == count_rows(read_all(*open_synthetic_rows(kParameters, {}))));
}

TEST_F(SyntheticTest, ShuffledPrefixIsAUniformSample) {
  const Matrix sample = read_range(*shuffle_rows(open_synthetic_rows(kParameters, {}), 1), 0, 20'000);
  const auto region_counts = count_rows(read_all(*open_synthetic_rows(kParameters, {.region_index = 2})));
  int match_count = 0;
  for (std::size_t row = 0; row < sample.get_row_count(); ++row) {
    match_count += region_counts.contains(compute_checksum(sample.get_row(row))) ? 1 : 0;
  }
  // A quarter of the unique rows, and nearly all duplicates.
  EXPECT_NEAR(match_count / 20'000.0, 0.25 * 0.97 + 0.025, 0.012);
}

TEST_F(SyntheticTest, FilesAndDescriptionsGiveTheSameRows) {
  write_synthetic_dataset(kParameters, get_path("data"), {});
  EXPECT_TRUE(read_npy_matrix(get_path("data/region-1/site-0005/rows.npy")) ==
              read_all(*open_synthetic_source(format_site_description(kParameters, 5))));
  EXPECT_THAT(capture_refusal([&] { write_synthetic_dataset(kParameters, get_path("data"), {}); }),
              HasSubstr("is not empty"));
}

TEST_F(SyntheticTest, DailyFilesPartitionTheWindow) {
  SyntheticParameters parameters = kParameters;
  parameters.first_day = 40;
  write_synthetic_dataset(parameters, get_path("data"), {.day_count = kWindowDayCount, .site_indexes = {5}});
  EXPECT_FALSE(std::filesystem::exists(get_path("data/region-0")));
  std::map<std::uint64_t, int> counts;
  for (std::uint32_t day = 40; day < 40 + kWindowDayCount; ++day) {
    const Matrix rows = read_npy_matrix(get_path("data/region-1/site-0005/" + format_day_name(day) + "/rows.npy"));
    EXPECT_TRUE(rows == read_all(*open_synthetic_source(format_site_description(kParameters, 5, day))));
    counts = count_rows(rows, std::move(counts));
  }
  EXPECT_TRUE(counts == count_rows(read_all(*open_synthetic_site(parameters, 5))));
  EXPECT_EQ(format_day_name(59), "dt=2026-03-01");
}

TEST_F(SyntheticTest, LaterWindowsAndRevisionsReplaceTheirShareOfTheRows) {
  const auto original = count_rows(read_all(*open_synthetic_site(kParameters, 0)));
  const auto measure_new_share = [&](std::uint32_t first_day, std::uint32_t revision, double changed_share) {
    SyntheticParameters parameters = kParameters;
    parameters.first_day = first_day;
    parameters.revision = revision;
    parameters.changed_share = changed_share;
    const Matrix rows = read_all(*open_synthetic_source(format_site_description(parameters, 0)));
    return static_cast<double>(count_rows(rows, original).size() - original.size()) / rows.get_row_count();
  };
  // The planted duplicates, 3% of the rows, recur on every day.
  EXPECT_NEAR(measure_new_share(1, 0, 1), 0.97 / 28, 0.001);
  EXPECT_NEAR(measure_new_share(7, 0, 1), 0.97 / 4, 0.005);
  EXPECT_NEAR(measure_new_share(30, 0, 1), 0.97, 0.01);
  EXPECT_NEAR(measure_new_share(0, 1, 1), 0.97, 0.01);
  EXPECT_NEAR(measure_new_share(0, 2, 0.1), 0.097, 0.007);
}

// A changed checksum means that stored descriptions now yield other rows: increment the generator version.
TEST_F(SyntheticTest, EmbeddingsAreUnitRowsAroundThePlantedCenters) {
  SyntheticParameters parameters = {.row_count = 20'000, .dimension = 100, .k = 10, .site_count = 4};
  parameters.has_embeddings = true;
  for (const InstructionSet instruction_set : list_instruction_sets()) {
    set_instruction_set(instruction_set);
    const Matrix rows = read_all(*open_synthetic_rows(parameters, {}));
    EXPECT_EQ(compute_checksum(rows.get_view().get_values()), 2240387124813767305U);
    EXPECT_THAT(find_nearest_centers(rows, Matrix(1, 100, 0)).costs, testing::Each(testing::FloatNear(1, 1e-5)));
    // Noise has 1 / 1.49 of the variance, and the k clusters without a planted center have 19% of the rows.
    const Assignment assignment = find_nearest_centers(rows, read_all(*open_planted_centers(parameters)));
    EXPECT_NEAR(std::accumulate(assignment.costs.begin(), assignment.costs.end(), 0.0) / 20'000, 0.75, 0.04);
  }
  set_instruction_set(get_default_instruction_set());
}

TEST_F(SyntheticTest, DescriptionWithAnInvalidIntegerIsRefused) {
  for (const std::string_view value : {"1e104", "1.5", "-1", "4294967296"}) {
    std::string description =
        format_dataset_description({.row_count = 3, .dimension = 1, .k = 1, .site_count = 9, .revision = 777});
    description.replace(description.find("777"), 3, value);
    EXPECT_THROW(std::ignore = parse_synthetic_parameters(description), Error) << "revision=" << value;
  }
}

TEST_F(SyntheticTest, DatasetWithFewerRowsThanSitesIsComplete) {
  const SyntheticParameters parameters = {.row_count = 3, .dimension = 1, .k = 1, .site_count = 9};
  EXPECT_EQ(read_all(*shuffle_rows(open_synthetic_rows(parameters, {}), 0)).get_row_count(), 3);
}

TEST_F(SyntheticTest, MalformedDescriptionsAreRefused) {
  EXPECT_THAT(capture_refusal([] { open_synthetic_source("{"); }), HasSubstr("cannot parse"));
  EXPECT_THAT(capture_refusal([] { open_synthetic_source(R"({"generator_version": 99})"); }),
              HasSubstr("generator_version=99"));
  EXPECT_THAT(capture_refusal([] { open_synthetic_source(format_site_description(kParameters, 12)); }),
              HasSubstr("site_index=12"));
}

}  // namespace
}  // namespace coreset
