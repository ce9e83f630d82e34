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
