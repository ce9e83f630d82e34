#include "algorithm/solver/cost_profile.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <ranges>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "kernels/outer_products.h"

namespace coreset {
namespace {

// A row counts for at most this multiple of the mean. The warm start's relocations deal with outliers.
constexpr double kMaxRowCostMultiple = 4;
constexpr std::size_t kBlockRowCount = 256;
constexpr std::size_t kPartialSumCount = 16;
constexpr std::size_t kPrefetchRowCount = 4;

// A change must exceed this many standard errors.
constexpr double kMinErrorMultiple = 3;
// The least squared changes that matter. In two dimensions, centers lose a quarter of the chi-squared distance of the
// clusters' shares. Weak topics gain 0.5% with this relative change of the covariance.
constexpr double kMinShareChange = 0.01;
constexpr double kMinCovarianceChange = 1e-4;

struct ProfileRow {
  std::size_t row;
  std::uint32_t label;
  float factor;  // Times the residual, it gives a vector whose squared norm is the row's share of the cost.
};

// Writes the rows' scaled residuals, in `width` columns from `first_column`, to `output`.
void compute_residuals(std::span<const ProfileRow> rows, RowView points, MatrixView centers, std::size_t first_column,
                       std::size_t width, Matrix& output) {
  Matrix buffer = points.make_buffer();
  for (std::size_t index = 0; index < rows.size(); ++index) {
    points.prefetch_row(rows | std::views::transform(&ProfileRow::row), index + kPrefetchRowCount);
    std::ranges::transform(
        points.read_row(rows[index].row, buffer).subspan(first_column, width),
        centers.get_row(rows[index].label).subspan(first_column, width), output.get_row(index).begin(),
        [factor = rows[index].factor](float value, float center) { return factor * (value - center); });
  }
}

// Appends the upper triangle of each range of `column_count` among the `width` columns from `first_column`.
void append_covariances(std::span<const ProfileRow> rows, RowView points, MatrixView centers, double total_share,
                        std::size_t first_column, std::size_t width, std::size_t column_count,
                        proto::HalfProfile& half) {
  std::vector<std::size_t> range_widths;
  for (std::size_t column = 0; column < width; column += column_count)
    range_widths.push_back(std::min(column_count, width - column));
  std::size_t entry_count = 0;
  for (const std::size_t range_width : range_widths) entry_count += count_triangle_entries(range_width);
  std::vector<std::vector<double>> partial_sums(std::min(kPartialSumCount, rows.size() / (4 * kBlockRowCount) + 1));
  run_parallel(partial_sums.size(), [&](std::size_t index) {
    partial_sums[index].resize(entry_count);
    Matrix residuals(kBlockRowCount, width + kOuterProductPadding, 0);
    for (std::size_t begin = index * kBlockRowCount; begin < rows.size();
         begin += partial_sums.size() * kBlockRowCount) {
      const std::size_t row_count = std::min(kBlockRowCount, rows.size() - begin);
      compute_residuals(rows.subspan(begin, row_count), points, centers, first_column, width, residuals);
      std::span<double> sums = partial_sums[index];
      for (std::size_t range = 0; range < range_widths.size(); ++range) {
        add_outer_products(residuals.get_view().slice_rows(0, row_count), range * column_count, range_widths[range],
                           sums);
        sums = sums.subspan(count_triangle_entries(range_widths[range]));
      }
    }
  });
  for (std::size_t entry = 0; const std::size_t range_width : range_widths) {
    for (std::size_t first = 0; first < range_width; ++first) {
      for (std::size_t second = first; second < range_width; ++second, ++entry) {
        double sum = 0;
        for (const std::vector<double>& sums : partial_sums) sum += sums[entry];
        half.add_covariances(static_cast<float>((first == second ? 1 : std::numbers::sqrt2) * sum / total_share));
      }
    }
  }
}

// Sums over the entries of a vector that was measured on both halves of two samples.
struct ChangeSums {
  // Of the two halves' changes. Their noise is independent, so this estimates the squared change without bias.
  double product = 0;
  // Of the square and the fourth power of one half's noise.
  double noise = 0;
  double squared_noise = 0;
  double squared_norm = 0;
};

ChangeSums sum_changes(const proto::CostProfile& before, const proto::CostProfile& after, const auto& get_values) {
  const std::array<std::span<const float>, 4> vectors{get_values(before.first()), get_values(after.first()),
                                                      get_values(before.second()), get_values(after.second())};
  for (const std::span<const float> values : vectors) {
    check_argument(values.size() == vectors[0].size(), "cannot compare cost profiles: value_count={}, expected {}",
                   values.size(), vectors[0].size());
  }
  ChangeSums sums;
  for (std::size_t entry = 0; entry < vectors[0].size(); ++entry) {
    const double first = vectors[1][entry] - vectors[0][entry];
    const double second = vectors[3][entry] - vectors[2][entry];
    const double noise = (first - second) * (first - second) / 2;
    sums.product += first * second;
    sums.noise += noise;
    sums.squared_noise += noise * noise;
    sums.squared_norm += vectors[0][entry] * vectors[2][entry];
  }
  return sums;
}

}  // namespace

proto::CostProfile measure_cost_profile(WeightedView rows, const Assignment& assignment, MatrixView centers,
                                        std::size_t column_count) {
  const auto [points, weights] = rows;
  std::vector<std::uint8_t> half_indexes(weights.size());
  run_parallel_blocks(weights.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Matrix buffer = points.make_buffer();
    for (std::size_t row = begin; row < end; ++row) {
      points.prefetch_row(std::views::iota(0UZ, end), row + kPrefetchRowCount);
      half_indexes[row] = compute_checksum(points.read_row(row, buffer)) % 2;
    }
  });
  double cost = 0;
  for (std::size_t row = 0; row < weights.size(); ++row) cost += weights[row] * assignment.costs[row];

  proto::CostProfile profile;
  for (const std::uint8_t half_index : {0, 1}) {
    std::vector<ProfileRow> half_rows;
    std::vector<double> shares(centers.row_count);
    double unlabeled_share = 0;
    for (std::size_t row = 0; row < weights.size(); ++row) {
      if (half_indexes[row] != half_index || assignment.costs[row] == 0) continue;
      const double share = std::min(weights[row] * assignment.costs[row] / cost,
                                    kMaxRowCostMultiple / static_cast<double>(weights.size()));
      if (assignment.labels[row] == kNoCenter) {
        unlabeled_share += share;
        continue;
      }
      shares[assignment.labels[row]] += share;
      half_rows.push_back({row, assignment.labels[row], static_cast<float>(std::sqrt(share / assignment.costs[row]))});
    }
    const double labeled_share = half_rows.empty() ? 1 : sum_values(shares);
    const double total_share = labeled_share + unlabeled_share;
    shares.push_back(unlabeled_share);
    proto::HalfProfile& half = half_index == 0 ? *profile.mutable_first() : *profile.mutable_second();
    for (const double share : shares) half.add_share_roots(static_cast<float>(2 * std::sqrt(share / total_share)));
    for (std::size_t column = 0; column < points.dimension; column += kMaxProfileColumnCount) {
      append_covariances(half_rows, points, centers, labeled_share, column,
                         std::min(kMaxProfileColumnCount, points.dimension - column), column_count, half);
    }
  }
  profile.set_block_count((points.dimension + column_count - 1) / column_count);
  return profile;
}

CovarianceChange& CovarianceChange::add_group(const proto::CostProfile& before, const proto::CostProfile& after,
                                              double cost_share) {
  const ChangeSums sums =
      sum_changes(before, after, [](const proto::HalfProfile& half) { return std::span(half.covariances()); });
  if (sums.squared_norm <= 0) return *this;
  // Each range of columns shows an equal part of a change in random directions, but the norm is mostly the diagonal's.
  const double range_count = after.block_count();
  change_ += cost_share * range_count * sums.product / sums.squared_norm;
  // The errors are independent and normal along the principal axes, with variances in proportion to the products of two
  // eigenvalues, which sum to 1.
  const double error = cost_share * range_count * std::sqrt(2 * range_count) * sums.noise;
  variance_ += error * error;
  return *this;
}

bool CovarianceChange::is_significant(double min_change) const {
  return change_ > std::max(min_change, kMinErrorMultiple * std::sqrt(variance_));
}

bool has_profile_changed(const proto::CostProfile& before, const proto::CostProfile& after) {
  const ChangeSums shares =
      sum_changes(before, after, [](const proto::HalfProfile& half) { return std::span(half.share_roots()); });
  // The shares' errors are independent and normal.
  return shares.product > std::max(kMinShareChange, kMinErrorMultiple * std::sqrt(shares.squared_noise / 3)) ||
         CovarianceChange().add_group(before, after, /*cost_share=*/1).is_significant(kMinCovarianceChange);
}

}  // namespace coreset
