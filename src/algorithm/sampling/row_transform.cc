#include "algorithm/sampling/row_transform.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "base/parallel.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockRowCount = 512;

// Sums differences from the first row, so that a large common offset cancels before anything is squared.
proto::FeatureMoments compute_block_moments(MatrixView rows) {
  const std::vector<double> origin(rows.get_row(0).begin(), rows.get_row(0).end());
  std::vector<double> sums(rows.dimension);
  std::vector<double> square_sums(rows.dimension);
  for (std::size_t row = 1; row < rows.row_count; ++row) {
    const std::span<const float> values = rows.get_row(row);
    for (std::size_t column = 0; column < values.size(); ++column) {
      const double difference = values[column] - origin[column];
      sums[column] += difference;
      square_sums[column] += difference * difference;
    }
  }
  proto::FeatureMoments moments;
  moments.set_row_count(rows.row_count);
  for (std::size_t column = 0; column < rows.dimension; ++column) {
    const double offset = sums[column] / static_cast<double>(rows.row_count);
    moments.add_means(origin[column] + offset);
    moments.add_scatters(square_sums[column] - offset * sums[column]);
  }
  return moments;
}

// In float64, which holds the square of any float32.
double compute_squared_norm(std::span<const float> row) {
  std::array<double, 16> sums{};
  for (; row.size() >= sums.size(); row = row.subspan(sums.size())) {
    for (std::size_t lane = 0; lane < sums.size(); ++lane) sums[lane] += double{row[lane]} * row[lane];
  }
  double sum = std::accumulate(sums.begin(), sums.end(), 0.0);
  for (const double value : row) sum += value * value;
  return sum;
}

}  // namespace

void add_feature_moments(proto::FeatureMoments& moments, MatrixView rows) {
  std::vector<proto::FeatureMoments> blocks((rows.row_count + kBlockRowCount - 1) / kBlockRowCount);
  run_parallel_blocks(rows.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    blocks[begin / kBlockRowCount] = compute_block_moments(rows.slice_rows(begin, end - begin));
  });
  for (const proto::FeatureMoments& block : blocks) merge_feature_moments(moments, block);
}

void merge_feature_moments(proto::FeatureMoments& moments, const proto::FeatureMoments& part) {
  if (moments.row_count() == 0) {
    moments.mutable_means()->resize(part.means_size(), 0);
    moments.mutable_scatters()->resize(part.means_size(), 0);
  }
  check_argument(part.means_size() == moments.means_size() && part.scatters_size() == moments.means_size(),
                 "cannot merge feature moments: mean_count={} and scatter_count={}, expected {}", part.means_size(),
                 part.scatters_size(), moments.means_size());
  if (part.row_count() == 0) return;
  const auto previous_row_count = static_cast<double>(moments.row_count());
  moments.set_row_count(moments.row_count() + part.row_count());
  const double share = static_cast<double>(part.row_count()) / static_cast<double>(moments.row_count());
  for (int column = 0; column < part.means_size(); ++column) {
    const double difference = part.means(column) - moments.means(column);
    moments.set_means(column, moments.means(column) + difference * share);
    moments.set_scatters(column, moments.scatters(column) + part.scatters(column) +
                                     difference * difference * previous_row_count * share);
  }
}

proto::RowTransform make_standardization(const proto::FeatureMoments& moments) {
  proto::RowTransform transform;
  *transform.mutable_means() = moments.means();
  for (const double scatter : moments.scatters()) {
    transform.add_scales(scatter > 0 ? std::sqrt(scatter / static_cast<double>(moments.row_count())) : 1);
  }
  return transform;
}

bool normalize_row(std::span<float> row) {
  const double squared_norm = compute_squared_norm(row);
  if (squared_norm == 0) return false;
  const double factor = 1 / std::sqrt(squared_norm);
  for (float& value : row) value = static_cast<float>(value * factor);
  return true;
}

RowTransformer::RowTransformer(proto::RowTransform transform, std::size_t dimension)
    : transform_(std::move(transform)) {
  check_argument(transform_.scales_size() == transform_.means_size() &&
                     (transform_.means().empty() || std::cmp_equal(transform_.means_size(), dimension)),
                 "cannot transform rows: mean_count={} and scale_count={}, expected 0 or dimension={}",
                 transform_.means_size(), transform_.scales_size(), dimension);
  for (const double scale : transform_.scales()) inverse_scales_.push_back(1 / scale);
}

std::vector<std::size_t> RowTransformer::transform_rows(MutableMatrixView rows) const {
  if (inverse_scales_.empty() && !transform_.should_normalize()) return {};
  const std::span<const double> means = transform_.means();
  std::vector<char> is_zero(rows.row_count);
  run_parallel_blocks(rows.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      const std::span<float> values = rows.get_row(row);
      for (std::size_t column = 0; column < means.size(); ++column) {
        values[column] = static_cast<float>((values[column] - means[column]) * inverse_scales_[column]);
      }
      if (transform_.should_normalize() && !normalize_row(values)) is_zero[row] = 1;
    }
  });
  std::vector<std::size_t> zero_rows;
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    if (is_zero[row] != 0) zero_rows.push_back(row);
  }
  return zero_rows;
}

}  // namespace coreset
