#include "sample_index/row_statistics.h"

#include <immintrin.h>

#include <algorithm>

namespace coreset {
namespace {

constexpr std::size_t kLaneCount = 4;
constexpr std::size_t kTileSize = 4;
constexpr std::size_t kPrefetchValueCount = 1024;

Buffer<double> pad_columns(std::span<const double> values, std::size_t dimension) {
  Buffer<double> padded((dimension + kLaneCount - 1) / kLaneCount * kLaneCount, 0);
  std::ranges::copy(values, padded.begin());
  return padded;
}

// Loads values[0, min(count, 4)); the other lanes are zero.
__m256d load_lanes(const float* values, std::size_t count) {
  if (count >= kLaneCount) return _mm256_cvtps_pd(_mm_loadu_ps(values));
  const __m128i mask = _mm_cmpgt_epi32(_mm_set1_epi32(static_cast<int>(count)), _mm_setr_epi32(0, 1, 2, 3));
  return _mm256_cvtps_pd(_mm_maskload_ps(values, mask));
}

double sum_lanes(__m256d lanes) { return (lanes[0] + lanes[2]) + (lanes[1] + lanes[3]); }

}  // namespace

MomentAccumulator::MomentAccumulator(std::span<const double> origin)
    : dimension_(origin.size()),
      origin_(pad_columns(origin, dimension_)),
      sums_(origin_.size(), 0),
      square_sums_(origin_.size(), 0) {}

template <std::size_t kRowCount>
void MomentAccumulator::add_tile(const float* rows, std::span<const double> weights, double* distances) {
  __m256d row_weights[kRowCount];
  __m256d row_sums[kRowCount]{};
  for (std::size_t row = 0; row < kRowCount; ++row) {
    row_weights[row] = _mm256_set1_pd(weights.empty() ? 1 : weights[row]);
    weight_ += row_weights[row][0];
  }
  const std::size_t dimension = dimension_;
  const auto add_columns = [&, origins = origin_.data(), sums = sums_.data(), square_sums = square_sums_.data()](
                               std::size_t column, std::size_t count) {
    const __m256d origin = _mm256_load_pd(origins + column);
    __m256d sum = _mm256_load_pd(sums + column);
    __m256d square_sum = _mm256_load_pd(square_sums + column);
    __builtin_prefetch(rows + (dimension + column) * kRowCount + kPrefetchValueCount);
    for (std::size_t row = 0; row < kRowCount; ++row) {
      const __m256d difference = load_lanes(rows + row * dimension + column, count) - origin;
      const __m256d weighted = difference * row_weights[row];
      sum += weighted;
      square_sum = _mm256_fmadd_pd(weighted, difference, square_sum);
      row_sums[row] = _mm256_fmadd_pd(difference, difference, row_sums[row]);
    }
    _mm256_store_pd(sums + column, sum);
    _mm256_store_pd(square_sums + column, square_sum);
  };
  std::size_t column = 0;
  for (; column + kLaneCount <= dimension; column += kLaneCount) add_columns(column, kLaneCount);
  if (column < dimension) add_columns(column, dimension - column);
  for (std::size_t row = 0; row < kRowCount; ++row) distances[row] = sum_lanes(row_sums[row]);
}

void MomentAccumulator::add_rows(MatrixView rows, std::span<const double> weights, std::span<double> distances) {
  const auto get_weights = [&](std::size_t row) { return weights.empty() ? weights : weights.subspan(row); };
  std::size_t row = 0;
  for (; row + kTileSize <= rows.row_count; row += kTileSize) {
    add_tile<kTileSize>(rows.get_row(row).data(), get_weights(row), &distances[row]);
  }
  for (; row < rows.row_count; ++row) add_tile<1>(rows.get_row(row).data(), get_weights(row), &distances[row]);
}

ColumnMoments MomentAccumulator::get_moments() const {
  if (weight_ == 0) return {};
  ColumnMoments moments{weight_, std::vector<double>(dimension_), std::vector<double>(dimension_)};
  for (std::size_t column = 0; column < dimension_; ++column) {
    const double offset = sums_[column] / weight_;
    moments.means[column] = origin_[column] + offset;
    moments.scatters[column] = std::max(0.0, square_sums_[column] - offset * sums_[column]);
  }
  return moments;
}

RowScorer::RowScorer(const ColumnMoments& inliers, std::size_t dimension)
    : means_(pad_columns(inliers.means, dimension)), inverse_variances_(pad_columns(inliers.scatters, dimension)) {
  for (double& value : inverse_variances_) value = value > 0 ? std::min(inliers.weight / value, 0x1p600) : 0;
}

ScoreTerms RowScorer::compute_terms(std::span<const float> row) const {
  __m256d sums[kTileSize]{};
  __m256d maxima[kTileSize]{};
  const auto add_columns = [&](std::size_t part, std::size_t column, std::size_t count) {
    const __m256d difference = load_lanes(&row[column], count) - _mm256_load_pd(&means_[column]);
    const __m256d square = difference * difference;
    sums[part] += square;
    maxima[part] = _mm256_max_pd(maxima[part], square * _mm256_load_pd(&inverse_variances_[column]));
  };
  std::size_t column = 0;
  for (; column + kTileSize * kLaneCount <= row.size(); column += kTileSize * kLaneCount) {
    __builtin_prefetch(row.data() + column + kPrefetchValueCount);
    for (std::size_t part = 0; part < kTileSize; ++part) add_columns(part, column + part * kLaneCount, kLaneCount);
  }
  for (; column < row.size(); column += kLaneCount) add_columns(0, column, row.size() - column);
  const __m256d maximum = _mm256_max_pd(_mm256_max_pd(maxima[0], maxima[1]), _mm256_max_pd(maxima[2], maxima[3]));
  return {sum_lanes((sums[0] + sums[1]) + (sums[2] + sums[3])),
          std::max(std::max(maximum[0], maximum[1]), std::max(maximum[2], maximum[3]))};
}

}  // namespace coreset
