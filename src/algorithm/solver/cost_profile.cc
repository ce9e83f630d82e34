#include "algorithm/solver/cost_profile.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

// A row counts for at most this multiple of the mean. The warm start's relocations deal with outliers.
constexpr double kMaxRowCostMultiple = 4;
// Only columns in one block of this size are paired, which keeps time and bytes linear in the dimension.
constexpr std::size_t kBlockColumnCount = 512;
constexpr std::size_t kBlockRowCount = 256;
constexpr std::size_t kLaneCount = 16;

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

// Adds the upper triangle of the products of the rows' scaled residuals, in `width` columns from `first_column`.
void add_products(std::span<const ProfileRow> rows, MatrixView points, MatrixView centers, std::size_t first_column,
                  std::size_t width, std::span<double> sums) {
  Matrix columns(width, rows.size());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const auto values = points.get_row(rows[index].row).subspan(first_column);
    const auto center = centers.get_row(rows[index].label).subspan(first_column);
    for (std::size_t column = 0; column < width; ++column)
      columns.get_row(column)[index] = rows[index].factor * (values[column] - center[column]);
  }
  auto sum = sums.begin();
  for (std::size_t first = 0; first < width; ++first) {
    for (std::size_t second = first; second < width; ++second) {
      *sum++ += (first == second ? 1 : std::numbers::sqrt2) *
                compute_dot_product(columns.get_row(first), columns.get_row(second));
    }
  }
}

void append_covariances(std::span<const ProfileRow> rows, MatrixView points, MatrixView centers, double total_share,
                        proto::HalfProfile& half) {
  for (std::size_t first_column = 0; first_column < points.dimension; first_column += kBlockColumnCount) {
    const std::size_t width = std::min(kBlockColumnCount, points.dimension - first_column);
    Float64Matrix lane_sums(kLaneCount, width * (width + 1) / 2, 0);
    run_parallel(kLaneCount, [&](std::size_t lane) {
      for (std::size_t begin = lane * kBlockRowCount; begin < rows.size(); begin += kLaneCount * kBlockRowCount) {
        add_products(rows.subspan(begin, std::min(kBlockRowCount, rows.size() - begin)), points, centers, first_column,
                     width, lane_sums.get_row(lane));
      }
    });
    for (std::size_t entry = 0; entry < lane_sums.get_dimension(); ++entry) {
      double sum = 0;
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) sum += lane_sums.get_row(lane)[entry];
      half.add_covariances(static_cast<float>(sum / total_share));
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

proto::CostProfile measure_cost_profile(WeightedView rows, MatrixView centers) {
  const auto [points, weights] = rows;
  const Assignment assignment = CenterIndex(centers, SearchAccuracy::kApproximate).find_nearest(points);
  std::vector<std::uint8_t> half_indexes(weights.size());
  run_parallel_blocks(weights.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) half_indexes[row] = compute_checksum(points.get_row(row)) % 2;
  });
  double cost = 0;
  for (std::size_t row = 0; row < weights.size(); ++row) cost += weights[row] * assignment.costs[row];

  proto::CostProfile profile;
  for (const std::uint8_t half_index : {0, 1}) {
    std::vector<ProfileRow> half_rows;
    std::vector<double> shares(centers.row_count);
    for (std::size_t row = 0; row < weights.size(); ++row) {
      if (half_indexes[row] != half_index || assignment.costs[row] == 0) continue;
      const double share = std::min(weights[row] * assignment.costs[row] / cost,
                                    kMaxRowCostMultiple / static_cast<double>(weights.size()));
      shares[assignment.labels[row]] += share;
      half_rows.push_back({row, assignment.labels[row], static_cast<float>(std::sqrt(share / assignment.costs[row]))});
    }
    const double total_share = half_rows.empty() ? 1 : sum_values(shares);
    proto::HalfProfile& half = half_index == 0 ? *profile.mutable_first() : *profile.mutable_second();
    for (const double share : shares) half.add_share_roots(static_cast<float>(2 * std::sqrt(share / total_share)));
    append_covariances(half_rows, points, centers, total_share, half);
  }
  profile.set_block_count((points.dimension + kBlockColumnCount - 1) / kBlockColumnCount);
  return profile;
}

bool has_profile_changed(const proto::CostProfile& before, const proto::CostProfile& after) {
  const ChangeSums shares =
      sum_changes(before, after, [](const proto::HalfProfile& half) { return std::span(half.share_roots()); });
  const ChangeSums covariances =
      sum_changes(before, after, [](const proto::HalfProfile& half) { return std::span(half.covariances()); });
  // The shares' errors are independent and normal. So are the covariances' along the principal axes, with variances in
  // proportion to the products of two eigenvalues, which sum to 1.
  const double share_error = std::sqrt(shares.squared_noise / 3);
  const double covariance_error = std::sqrt(2.0 * after.block_count()) * covariances.noise;
  return shares.product > std::max(kMinShareChange, kMinErrorMultiple * share_error) ||
         covariances.product >
             std::max(kMinCovarianceChange, kMinErrorMultiple * covariance_error) * std::abs(covariances.squared_norm);
}

}  // namespace coreset
