#include "sample_index/segment_index.h"

#include <array>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/parallel.h"
#include "sample_index/index_format.h"
#include "sample_index/row_statistics.h"

namespace coreset {
namespace {

constexpr std::size_t kMedianSampleSize = 31;
constexpr std::size_t kRowsPerOutlier = 64;
constexpr double kOutlierDistanceRatio = 100;
constexpr float kOutlierScore = std::numeric_limits<float>::infinity();

std::vector<double> estimate_median(MatrixView rows) {
  RandomStream random{rows.row_count};
  Matrix sample(kMedianSampleSize, rows.dimension);
  // An insertion sort of all columns at once, without branches.
  for (std::size_t count = 0; count < kMedianSampleSize; ++count) {
    std::ranges::copy(rows.get_row(random.draw_index(rows.row_count)), sample.get_row(count).begin());
    for (std::size_t rank = count; rank > 0; --rank) {
      const std::span<float> lower = sample.get_row(rank - 1);
      const std::span<float> upper = sample.get_row(rank);
      for (std::size_t column = 0; column < rows.dimension; ++column) {
        const float first = lower[column];
        const float second = upper[column];
        lower[column] = std::min(first, second);
        upper[column] = std::max(first, second);
      }
    }
  }
  const std::span<const float> median = sample.get_row(kMedianSampleSize / 2);
  return {median.begin(), median.end()};
}

// Returns the squared distance above which a row is an outlier.
double find_outlier_limit(const Buffer<double>& distances) {
  // Most segments need no quantile, because even the lowest possible mean of the others leaves no outlier.
  const double max_distance = std::ranges::max(distances);
  const double mean = std::accumulate(distances.begin(), distances.end(), 0.0) / static_cast<double>(distances.size());
  if (max_distance <= kOutlierDistanceRatio * (mean - max_distance / kRowsPerOutlier)) return max_distance;
  Buffer<double> ordered = distances;
  const std::size_t inlier_count = distances.size() - distances.size() / kRowsPerOutlier;
  const auto quantile = ordered.begin() + static_cast<std::ptrdiff_t>(inlier_count - 1);
  std::ranges::nth_element(ordered, quantile);
  // In row order, because the order that nth_element leaves depends on the standard library.
  double sum = 0;
  std::size_t count = 0;
  for (const double distance : distances) {
    if (distance > *quantile) continue;
    sum += distance;
    ++count;
  }
  return std::max(*quantile, kOutlierDistanceRatio * sum / static_cast<double>(count));
}

class IndexBuilder {
 public:
  explicit IndexBuilder(const SegmentRows& segment)
      : segment_(segment),
        rows_(segment.rows),
        block_row_count_(std::max<std::size_t>(64, (std::size_t{1} << 17) / rows_.dimension)),
        identities_(rows_.row_count),
        scores_(rows_.row_count, 0) {}

  SegmentIndex build_index(OccurrenceCounter& counter, double size_share) {
    header_.dimension = static_cast<std::uint32_t>(rows_.dimension);
    header_.partition_key = segment_.partition_key;
    header_.first_row = segment_.first_row;
    header_.row_count = static_cast<std::uint32_t>(rows_.row_count);
    separate_outliers();
    const Buffer<std::uint64_t> value_hashes = score_inliers();
    occurrences_ = counter.count_occurrences(value_hashes);
    for (std::size_t row = 0; row < rows_.row_count; ++row) {
      identities_[row] =
          compute_row_identity(segment_.partition_key, segment_.first_row + row, value_hashes[row], occurrences_[row]);
    }
    std::string body = encode_body(size_share);
    return {encode_summary(summary_), std::move(body)};
  }

 private:
  [[nodiscard]] double get_weight(std::size_t row) const {
    return segment_.weights.empty() ? 1 : segment_.weights[row];
  }
  [[nodiscard]] bool is_outlier(std::size_t row) const { return scores_[row] == kOutlierScore; }

  // Marks the outliers, and computes both sets' moments. Only blocks that have an outlier are read twice.
  void separate_outliers() {
    const std::vector<double> median = estimate_median(rows_);
    Buffer<double> distances(rows_.row_count);
    std::vector<ColumnMoments> blocks((rows_.row_count + block_row_count_ - 1) / block_row_count_);
    const auto measure_rows = [&](std::size_t begin, std::size_t end, std::span<const double> weights) {
      MomentAccumulator accumulator(median);
      accumulator.add_rows(rows_.slice_rows(begin, end - begin), weights, std::span(distances).subspan(begin));
      return accumulator.get_moments();
    };
    run_parallel_blocks(rows_.row_count, block_row_count_, [&](std::size_t begin, std::size_t end) {
      blocks[begin / block_row_count_] =
          measure_rows(begin, end, segment_.weights.subspan(segment_.weights.empty() ? 0 : begin));
    });

    const double limit = find_outlier_limit(distances);
    MomentAccumulator outliers(median);
    std::vector<char> has_outlier(blocks.size());
    for (std::size_t row = 0; row < rows_.row_count; ++row) {
      if (distances[row] <= limit || get_weight(row) == 0) continue;
      scores_[row] = kOutlierScore;
      has_outlier[row / block_row_count_] = 1;
      ++header_.outlier_count;
      outliers.add_rows(rows_.slice_rows(row, 1), std::array{get_weight(row)}, std::span(distances).subspan(row));
    }
    run_parallel_blocks(rows_.row_count, block_row_count_, [&](std::size_t begin, std::size_t end) {
      if (has_outlier[begin / block_row_count_] == 0) return;
      std::vector<double> weights(end - begin);
      for (std::size_t row = begin; row < end; ++row) weights[row - begin] = is_outlier(row) ? 0 : get_weight(row);
      blocks[begin / block_row_count_] = measure_rows(begin, end, weights);
    });
    for (const ColumnMoments& block : blocks) merge_moments(summary_.inliers, block);
    summary_.outliers = outliers.get_moments();
  }

  // While each row is in the processor's cache, also counts the zero vectors and computes the returned value hashes.
  Buffer<std::uint64_t> score_inliers() {
    Buffer<std::uint64_t> value_hashes(rows_.row_count);
    const RowScorer scorer(summary_.inliers, rows_.dimension);
    Buffer<ScoreTerms> terms(rows_.row_count);
    Buffer<char> is_zero(rows_.row_count);
    run_parallel_blocks(rows_.row_count, block_row_count_, [&](std::size_t begin, std::size_t end) {
      for (std::size_t row = begin; row < end; ++row) {
        terms[row] = scorer.compute_terms(rows_.get_row(row));
        value_hashes[row] = compute_value_hash(rows_.get_row(row), segment_.checksums[row]);
        is_zero[row] = std::ranges::all_of(rows_.get_row(row), [](float value) { return value == 0; }) ? 1 : 0;
      }
    });
    ScoreTerms sums{};
    for (std::uint32_t row = 0; row < rows_.row_count; ++row) {
      if (is_zero[row] == 0) {
        header_.nonzero_weight += get_weight(row);
      } else if (header_.zero_vector_count++ == 0) {
        header_.first_zero_vector_index = row;
      }
      if (is_outlier(row)) continue;
      sums.distance += get_weight(row) * terms[row].distance;
      sums.z_score += get_weight(row) * terms[row].z_score;
    }
    const double term_count = 1 + (sums.distance > 0 ? 1 : 0) + (sums.z_score > 0 ? 1 : 0);
    const auto get_factor = [&](double sum) { return sum > 0 ? header_.row_count / (term_count * sum) : 0; };
    header_.score_factors = {get_factor(summary_.inliers.weight), get_factor(sums.distance), get_factor(sums.z_score)};
    for (std::size_t row = 0; row < rows_.row_count; ++row) {
      if (!is_outlier(row)) scores_[row] = compute_score(header_.score_factors, terms[row], get_weight(row));
    }
    return value_hashes;
  }

  // Returns the priorities and indexes of at least the first `count` inliers of positive weight, ascending.
  [[nodiscard]] std::vector<std::pair<double, std::uint32_t>> sort_lowest_priorities(
      std::span<const std::uint8_t> codes, std::size_t count) const {
    std::array<std::size_t, 256> code_counts{};
    for (const std::uint8_t code : codes) ++code_counts[code];
    std::partial_sum(code_counts.begin(), code_counts.end(), code_counts.begin());
    const auto max_code = std::ranges::lower_bound(code_counts, count + header_.outlier_count) - code_counts.begin();
    std::vector<std::pair<double, std::uint32_t>> order;
    for (std::uint32_t row = 0; row < rows_.row_count; ++row) {
      if (codes[row] > max_code || is_outlier(row) || scores_[row] == 0) continue;
      order.emplace_back(compute_priority(identities_[row], scores_[row]), row);
    }
    std::ranges::sort(order);
    return order;
  }

  std::string encode_body(double size_share) {
    Buffer<std::uint8_t> codes(rows_.row_count);
    for (std::size_t row = 0; row < rows_.row_count; ++row) {
      codes[row] = encode_priority(compute_priority(identities_[row], scores_[row]));
    }
    std::string row_table(view_bytes(codes).substr(0, get_priority_code_count(header_)));
    const std::size_t record_size_bytes = get_record_size_bytes(rows_.dimension);
    const std::size_t used_bytes = row_table.size() + header_.outlier_count * record_size_bytes;
    const auto size_bytes = static_cast<std::size_t>(size_share * static_cast<double>(rows_.get_values().size_bytes()));
    const std::size_t max_prefix_count = (std::max(size_bytes, used_bytes) - used_bytes) / record_size_bytes;
    append_occurrences(row_table, occurrences_);
    header_.row_table_size_bytes = static_cast<std::uint32_t>(row_table.size());

    const auto order = sort_lowest_priorities(codes, max_prefix_count + 1);
    header_.prefix_count = static_cast<std::uint32_t>(std::min(order.size(), max_prefix_count));
    header_.priority_limit =
        order.size() > max_prefix_count ? order[max_prefix_count].first : std::numeric_limits<double>::infinity();

    std::vector<std::uint32_t> record_rows;
    for (std::uint32_t row = 0; row < rows_.row_count; ++row) {
      if (is_outlier(row)) record_rows.push_back(row);
    }
    for (std::size_t rank = 0; rank < header_.prefix_count; ++rank) {
      if (rank % get_block_record_count(rows_.dimension) == 0) {
        summary_.block_priorities.push_back(std::nextafter(static_cast<float>(order[rank].first), 0.0F));
      }
      record_rows.push_back(order[rank].second);
    }
    return encode_records(record_rows) + row_table;
  }

  std::string encode_records(std::span<const std::uint32_t> record_rows) {
    if (segment_.allows_narrow_records && !record_rows.empty()) {
      ExactValueTypes types;
      for (const std::uint32_t row : record_rows) types.add_values(rows_.get_row(row));
      header_.record_type = types.get_narrowest_type();
      header_.format_version = get_index_format_version(header_.record_type);
    }
    const std::size_t record_size_bytes = get_record_size_bytes(header_);
    std::string bytes;
    bytes.reserve(record_rows.size() * record_size_bytes + header_.row_table_size_bytes);
    for (const std::uint32_t row : record_rows) {
      append_value(bytes, RecordHeader{identities_[row], get_weight(row), scores_[row], row});
      const std::size_t offset = bytes.size();
      bytes.resize(offset + record_size_bytes - sizeof(RecordHeader));
      narrow_values(header_.record_type, rows_.get_row(row), &bytes[offset]);
    }
    return bytes;
  }

  const SegmentRows& segment_;
  MatrixView rows_;
  std::size_t block_row_count_;
  Buffer<std::uint64_t> identities_;
  Buffer<float> scores_;
  Buffer<std::uint32_t> occurrences_;
  SegmentSummary summary_;
  SummaryHeader& header_ = summary_.header;
};

}  // namespace

SegmentIndex build_segment_index(const SegmentRows& segment, OccurrenceCounter& counter, double size_share) {
  const std::size_t row_count = segment.rows.row_count;
  check_argument(row_count > 0 && segment.checksums.size() == row_count &&
                     (segment.weights.empty() || segment.weights.size() == row_count),
                 "cannot index a segment: checksum_count={} and weight_count={}, expected a positive row_count={}",
                 segment.checksums.size(), segment.weights.size(), row_count);
  return IndexBuilder(segment).build_index(counter, size_share);
}

}  // namespace coreset
