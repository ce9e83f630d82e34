#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <numeric>
#include <set>
#include <tuple>

#include "base/error.h"
#include "base/matrix_operations.h"
#include "sample_index/index_reader.h"
#include "sample_index/memory_segment_source.h"

namespace coreset {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

Matrix make_rows(std::size_t row_count, std::size_t dimension) {
  RandomStream random{row_count, dimension};
  Matrix rows(row_count, dimension);
  for (float& value : rows.get_mutable_view().get_values()) value = static_cast<float>(random.draw_uniform() - 0.5);
  return rows;
}

// A fifth of the rows are duplicates, and three are outliers.
Matrix make_irregular_rows(std::size_t row_count, std::size_t dimension) {
  Matrix rows = make_rows(row_count, dimension);
  for (std::size_t row = 10; row < row_count; row += 5)
    std::ranges::copy(rows.get_row(row % 3), rows.get_row(row).begin());
  for (const std::size_t row : {7, 501, 502}) rows.get_row(row)[0] = 1e4;
  return rows;
}

struct ReadRow {
  bool operator==(const ReadRow&) const = default;

  std::uint64_t identity;
  std::uint64_t value_hash;
  double weight;
  float score;
};

// Also checks that the rows' locations give the same values again.
std::vector<ReadRow> read_range(const SegmentSource& source, std::size_t dimension, double lower, double upper) {
  const IndexReader reader(source, dimension);
  std::vector<ReadRow> rows;
  std::vector<RowLocation> locations;
  reader.read_priority_range(
      0, std::vector(reader.get_summaries().size(), 1.0), lower, upper,
      [&](std::span<const IndexedRow> batch, MutableMatrixView values) {
        for (std::size_t index = 0; index < batch.size(); ++index) {
          const RecordHeader& header = batch[index].header;
          rows.push_back({header.identity, compute_checksum(values.get_row(index)), header.weight, header.score});
          locations.push_back(batch[index].location);
        }
      });
  Matrix values(rows.size(), dimension);
  reader.read_rows(locations, [&](std::size_t index, std::span<float> row) {
    std::ranges::copy(row, values.get_row(index).begin());
  });
  for (std::size_t row = 0; row < rows.size(); ++row)
    EXPECT_EQ(compute_checksum(values.get_row(row)), rows[row].value_hash);
  return rows;
}

std::set<std::uint64_t> read_identities(const std::string& site, const std::string& partition, MatrixView rows,
                                        double upper) {
  MemorySegmentSource source(site);
  source.add_partition(partition, rows);
  std::set<std::uint64_t> identities;
  for (const ReadRow& row : read_range(source, rows.dimension, 0, upper)) identities.insert(row.identity);
  return identities;
}

double count_common(const std::set<std::uint64_t>& left, const std::set<std::uint64_t>& right) {
  return static_cast<double>(
      std::ranges::count_if(left, [&](std::uint64_t identity) { return right.contains(identity); }));
}

TEST(RowIdentityTest, EqualRowsDifferWithinAndBetweenSegmentsPartitionsAndSites) {
  const Matrix rows(get_segment_row_count(4096) + 100, 4096, 1);
  const auto identities = read_identities("a", "1", rows, kInfinity);
  EXPECT_EQ(identities.size(), rows.get_row_count());
  EXPECT_EQ(count_common(identities, read_identities("a", "2", rows, kInfinity)), 0);
  EXPECT_EQ(count_common(identities, read_identities("b", "1", rows, kInfinity)), 0);
}

TEST(RowIdentityTest, OccurrencesRestartInEachGroup) {
  OccurrenceCounter counter;
  EXPECT_EQ(counter.count_occurrences(std::vector<std::uint64_t>(kOccurrenceGroupRowCount - 1, 0)).back(),
            kOccurrenceGroupRowCount - 2);
  EXPECT_EQ(counter.count_occurrences(std::vector<std::uint64_t>{0, 0, ~0ULL, 0}),
            (Buffer<std::uint32_t>{kOccurrenceGroupRowCount - 1, 0, 0, 1}));
  EXPECT_NE(compute_row_identity(1, 0, 2, 0), compute_row_identity(1, kOccurrenceGroupRowCount, 2, 0));
}

TEST(RowIdentityTest, RewriteThatReordersAndDeletesRowsKeepsTheSample) {
  const Matrix rows = make_irregular_rows(50'000, 24);
  std::vector<std::size_t> order(rows.get_row_count());
  std::ranges::iota(order, 0);
  RandomStream{1}.shuffle(std::span(order));
  order.resize(45'000);
  const auto before = read_identities("a", "1", rows, 0.1);
  const auto after = read_identities("a", "1", gather_rows(rows, order), 0.1);
  EXPECT_GT(count_common(after, before), 0.99 * static_cast<double>(after.size()));
}

TEST(SampleIndexTest, NarrowRecordsGiveTheSourceRows) {
  using enum ValueType;
  for (const auto& [type, scale, offset] :
       {std::tuple(kUint8, 1.0F, 150.0F), {kInt8, 1.0F, 0.0F}, {kFloat16, 0.125F, 0.0F}, {kBfloat16, 0x1p40F, 0.0F}}) {
    Matrix rows = make_rows(6000, 21);
    for (float& value : rows.get_mutable_view().get_values()) value = scale * (std::floor(200 * value) + offset);
    MemorySegmentSource without_records("a", 0);
    without_records.add_partition("1", rows);
    MemorySegmentSource source("a");
    source.add_partition("1", rows);
    const SummaryHeader header = decode_summary(source.list_segments()[0].summary).header;
    EXPECT_EQ(header.record_type, type);
    EXPECT_GT(header.prefix_count, 50);
    EXPECT_TRUE(read_range(source, 21, 0, 0.1) == read_range(without_records, 21, 0, 0.1));
  }
}

TEST(SampleIndexTest, RowsReadDependOnNeitherIndexSizeNorThreadCount) {
  for (const std::size_t dimension : {1, 3, 16, 70}) {
    Matrix rows = make_irregular_rows(20'000, dimension);
    for (std::size_t row = 0; row < rows.get_row_count(); row += 11) rows.get_row(row)[0] = -0.0F;
    std::vector<double> weights(rows.get_row_count());
    for (std::size_t row = 0; row < weights.size(); ++row) weights[row] = 0.25 * static_cast<double>(row % 8);
    std::vector<std::vector<ReadRow>> results;
    for (const double size_share : {0.0, kIndexSizeShare, 0.5, 10.0}) {
      set_thread_count(size_share == 0 ? 1 : 0);
      MemorySegmentSource source("a", size_share);
      source.add_partition("1", rows, weights);
      results.emplace_back();
      for (const auto& [lower, upper] : {std::pair(0.0, 0.002), {0.002, 0.03}, {0.03, 0.4}, {0.4, kInfinity}}) {
        results.back().append_range(read_range(source, dimension, lower, upper));
      }
      EXPECT_EQ(results.back().size(), 17'500);
      EXPECT_TRUE(results.back() == results.front()) << "dimension=" << dimension << ", size_share=" << size_share;
    }
  }
}

TEST(SampleIndexTest, PrefixNeedsNoSourceRowAndDeepReadSkipsMostOthers) {
  const Matrix rows = make_irregular_rows(100'000, 64);
  MemorySegmentSource source("a");
  source.add_partition("1", rows);
  for (const double threshold : {0.02, 0.2}) {
    const std::vector<ReadRow> sample = read_range(source, 64, 0, threshold);
    double row_count = 0;
    for (const ReadRow& row : sample) row_count += 1 / std::min(1.0, threshold * row.score);
    EXPECT_NEAR(row_count, 100'000, 4 * std::sqrt(100'000 / threshold));
    EXPECT_EQ(std::ranges::count(sample, std::numeric_limits<float>::infinity(), &ReadRow::score), 3);
    // read_range reads each row twice.
    EXPECT_LE(source.get_read_row_count(), threshold < 0.1 ? 0 : 2 * sample.size());
  }
}

TEST(SampleIndexTest, SummaryHasExactMomentsAndSetsOutliersAside) {
  Matrix rows = make_irregular_rows(10'000, 5);
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) rows.get_row(row)[4] = 1.7e9F;
  std::ranges::fill(rows.get_row(33), -0.0F);
  std::vector<double> weights(rows.get_row_count());
  std::ranges::iota(weights, 1);
  MemorySegmentSource source("a");
  source.add_partition("1", rows, weights);

  const SegmentSummary summary = decode_summary(source.list_segments()[0].summary);

  ColumnMoments expected;
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    if (row == 33 || rows.get_row(row)[0] > 1) continue;
    merge_moments(expected, {weights[row], {std::from_range, rows.get_row(row)}, std::vector(5, 0.0)});
  }
  EXPECT_EQ(summary.inliers.weight, expected.weight);
  for (std::size_t column = 0; column < 5; ++column) {
    EXPECT_NEAR(summary.inliers.means[column], expected.means[column], 1e-12);
    EXPECT_NEAR(summary.inliers.scatters[column], expected.scatters[column], 1e-12 * expected.scatters[column]);
  }
  EXPECT_EQ(summary.outliers.weight, 8 + 34 + 502 + 503);
  const SummaryHeader& header = summary.header;
  EXPECT_EQ(std::tuple(header.zero_vector_count, header.first_zero_vector_index, header.nonzero_weight),
            std::tuple(1U, 33U, expected.weight + 8 + 502 + 503));
}

TEST(SampleIndexTest, ExtremeMagnitudesGiveScoresThatSumToTheRowCount) {
  for (const double scale : {6e38, 1e-42, 0.0}) {
    Matrix rows = make_rows(1000, 20);
    scale_values(rows.get_mutable_view(), scale);
    MemorySegmentSource source("a");
    source.add_partition("1", rows);
    double score_sum = 0;
    for (const ReadRow& row : read_range(source, 20, 0, kInfinity)) score_sum += row.score;
    EXPECT_NEAR(score_sum, 1000, 1e-3) << scale;
  }
}

TEST(SampleIndexTest, IndexTakesUnderFourPercentOfDistinctRows) {
  for (const std::size_t dimension : {2, 16, 256}) {
    const Matrix rows = make_rows(20'000, dimension);
    MemorySegmentSource source("a");
    source.add_partition("1", rows);
    const SnapshotSegment& segment = source.list_segments()[0];
    EXPECT_LT(segment.summary.size() + segment.index_size_bytes, rows.get_view().get_values().size_bytes() / 25);
  }
}

TEST(SampleIndexTest, FormatVersionTwoIsUnchangedAndOthersAreRefused) {
  const Matrix rows = make_irregular_rows(3000, 21);
  MemorySegmentSource source("a");
  source.add_partition("1", rows);
  std::string summary = source.list_segments()[0].summary;
  const std::string body =
      source.read_index(std::vector{IndexRange{0, 0, source.list_segments()[0].index_size_bytes}})[0];

  EXPECT_EQ(compute_checksum(summary + body), 14205881602784944861U)
      << "increase kIndexFormatVersion and the algorithm version";
  EXPECT_THROW(std::ignore = decode_summary(summary.substr(0, summary.size() - 1)), Error);
  SegmentSummary without_row_table = decode_summary(summary);
  without_row_table.header.row_table_size_bytes = 0;
  EXPECT_THROW(std::ignore = decode_summary(encode_summary(without_row_table)), Error);
  ++summary[0];
  EXPECT_THROW(std::ignore = decode_summary(summary), Error);
}

}  // namespace
}  // namespace coreset
