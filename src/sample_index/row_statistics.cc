#include "sample_index/row_statistics.h"

#include <algorithm>

#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "sample_index/row_statistics.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<double> kTag;
constexpr hn::Rebind<float, decltype(kTag)> kFloatTag;
constexpr std::size_t kLaneCount = hn::MaxLanes(kTag);
// A row's sum has this many partial sums at every vector width, which fixes the summation order.
constexpr std::size_t kPartialSumCount = 8;
constexpr std::size_t kPartCount = kPartialSumCount / kLaneCount;
constexpr std::size_t kCacheLineValueCount = 16;
constexpr std::size_t kPrefetchValueCount = 2048;
using Vector = hn::Vec<decltype(kTag)>;

// Loads vector `part` of values[0, count); the other lanes are zero.
HWY_INLINE Vector load_part(const float* values, std::size_t count, std::size_t part) {
  const std::size_t first = std::min(count, part * kLaneCount);
  return hn::PromoteTo(kTag, first + kLaneCount <= count ? hn::LoadU(kFloatTag, values + first)
                                                         : hn::LoadN(kFloatTag, values + first, count - first));
}

HWY_INLINE double sum_parts(const Vector (&parts)[kPartCount]) {
  constexpr hn::FixedTag<double, 2> kPairTag;
#if HWY_MAX_BYTES == 64
  const auto sums = hn::LowerHalf(parts[0]) + hn::UpperHalf(hn::FixedTag<double, 4>(), parts[0]);
#else
  const auto sums = parts[0] + parts[1];
#endif
  return hn::ReduceSum(kPairTag, hn::LowerHalf(sums) + hn::UpperHalf(kPairTag, sums));
}

template <std::size_t kRowCount>
struct MomentTile {
  HWY_INLINE void add_columns(std::size_t column, std::size_t count) {
    HWY_UNROLL(2)
    for (std::size_t part = 0; part < kPartCount; ++part) {
      const std::size_t index = column + part * kLaneCount;
      const Vector origin = hn::Load(kTag, origins + index);
      Vector sum = hn::Load(kTag, sums + index);
      Vector square_sum = hn::Load(kTag, square_sums + index);
      HWY_UNROLL(8)
      for (std::size_t row = 0; row < kRowCount; ++row) {
        const Vector difference = load_part(rows.data + row * rows.dimension + column, count, part) - origin;
        const Vector weighted = difference * weights[row];
        sum += weighted;
        square_sum = hn::MulAdd(weighted, difference, square_sum);
        row_sums[row][part] = hn::MulAdd(difference, difference, row_sums[row][part]);
      }
      hn::Store(sum, kTag, sums + index);
      hn::Store(square_sum, kTag, square_sums + index);
    }
  }

  HWY_INLINE void add_rows(std::span<const double> row_weights, double* distances) {
    HWY_UNROLL(8)
    for (std::size_t row = 0; row < kRowCount; ++row) {
      weights[row] = hn::Set(kTag, row_weights.empty() ? 1 : row_weights[row]);
      for (Vector& part : row_sums[row]) part = hn::Zero(kTag);
    }
    std::size_t column = 0;
    for (; column + kPartialSumCount <= rows.dimension; column += kPartialSumCount) {
      for (std::size_t offset = 0; offset < kRowCount * kPartialSumCount; offset += kCacheLineValueCount) {
        __builtin_prefetch(rows.data + (rows.dimension + column) * kRowCount + offset + kPrefetchValueCount);
      }
      add_columns(column, kPartialSumCount);
    }
    if (column < rows.dimension) add_columns(column, rows.dimension - column);
    HWY_UNROLL(8)
    for (std::size_t row = 0; row < kRowCount; ++row) distances[row] = sum_parts(row_sums[row]);
  }

  MatrixView rows;
  const double* origins;
  double* sums;
  double* square_sums;
  Vector weights[kRowCount];
  Vector row_sums[kRowCount][kPartCount];
};

void add_row_moments(MatrixView rows, std::span<const double> weights, const double* origins, double* sums,
                     double* square_sums, double* distances) {
  constexpr std::size_t kTileRowCount = 4;
  const auto get_weights = [&](std::size_t row) { return weights.empty() ? weights : weights.subspan(row); };
  std::size_t row = 0;
  for (; row + kTileRowCount <= rows.row_count; row += kTileRowCount) {
    MomentTile<kTileRowCount>{rows.slice_rows(row, kTileRowCount), origins, sums, square_sums}.add_rows(
        get_weights(row), distances + row);
  }
  for (; row < rows.row_count; ++row) {
    MomentTile<1>{rows.slice_rows(row, 1), origins, sums, square_sums}.add_rows(get_weights(row), distances + row);
  }
}

struct ScoreSums {
  HWY_INLINE void add_columns(const float* values, const double* means, const double* inverse_variances,
                              std::size_t count) {
    HWY_UNROLL(4)
    for (std::size_t part = 0; part < 2 * kPartCount; ++part) {
      const Vector difference = load_part(values, count, part) - hn::Load(kTag, means + part * kLaneCount);
      const Vector square = difference * difference;
      sums[part] += square;
      maxima[part] = hn::Max(maxima[part], square * hn::Load(kTag, inverse_variances + part * kLaneCount));
    }
  }

  Vector sums[2 * kPartCount];
  Vector maxima[2 * kPartCount];
};

ScoreTerms compute_score_terms(std::span<const float> row, const double* means, const double* inverse_variances) {
  constexpr std::size_t kStep = 2 * kPartialSumCount;
  ScoreSums totals{};
  std::size_t column = 0;
  for (; column + kStep <= row.size(); column += kStep) {
    __builtin_prefetch(row.data() + column + kPrefetchValueCount);
    totals.add_columns(row.data() + column, means + column, inverse_variances + column, kStep);
  }
  if (column < row.size()) {
    totals.add_columns(row.data() + column, means + column, inverse_variances + column, row.size() - column);
  }
  Vector sums[kPartCount];
  Vector maximum = hn::Zero(kTag);
  for (std::size_t part = 0; part < kPartCount; ++part) {
    sums[part] = totals.sums[part] + totals.sums[kPartCount + part];
    maximum = hn::Max(maximum, hn::Max(totals.maxima[part], totals.maxima[kPartCount + part]));
  }
  return {sum_parts(sums), hn::ReduceMax(kTag, maximum)};
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {
namespace {

HWY_EXPORT(add_row_moments);
HWY_EXPORT(compute_score_terms);

Buffer<double> pad_columns(std::span<const double> values, std::size_t dimension) {
  Buffer<double> padded(hwy::RoundUpTo(dimension, 2 * HWY_NAMESPACE::kPartialSumCount), 0);
  std::ranges::copy(values, padded.begin());
  return padded;
}

}  // namespace

MomentAccumulator::MomentAccumulator(std::span<const double> origin)
    : dimension_(origin.size()),
      origin_(pad_columns(origin, dimension_)),
      sums_(origin_.size(), 0),
      square_sums_(origin_.size(), 0) {}

void MomentAccumulator::add_rows(MatrixView rows, std::span<const double> weights, std::span<double> distances) {
  for (std::size_t row = 0; row < rows.row_count; ++row) weight_ += weights.empty() ? 1 : weights[row];
  HWY_DYNAMIC_DISPATCH(add_row_moments)(rows, weights, origin_.data(), sums_.data(), square_sums_.data(),
                                        distances.data());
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
  return HWY_DYNAMIC_DISPATCH(compute_score_terms)(row, means_.data(), inverse_variances_.data());
}

}  // namespace coreset
#endif
