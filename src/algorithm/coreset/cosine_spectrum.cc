#include "algorithm/coreset/cosine_spectrum.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "kernels/distance.h"

namespace coreset {
namespace {

constexpr int kPowerIterationCount = 6;
// A row whose squared norm is below this after centering and deflation has no measurable direction.
constexpr float kMinSquaredNorm = 1e-4F;

// Returns the inner products of the unit residuals, taken about their mean.
Matrix compute_gram_matrix(MatrixView points, std::span<const float> costs, std::span<const std::size_t> rows) {
  const std::size_t count = rows.size();
  Matrix gram(count, count, 1);
  for (std::size_t left = 0; left < count; ++left) {
    for (std::size_t right = 0; right < left; ++right) {
      gram.get_row(left)[right] = gram.get_row(right)[left] =
          static_cast<float>(compute_cosine(points, costs, rows[left], rows[right]));
    }
  }
  std::vector<float> means(count);
  for (std::size_t row = 0; row < count; ++row)
    means[row] = std::ranges::fold_left(gram.get_row(row), 0.0F, std::plus()) / static_cast<float>(count);
  const float total_mean = std::ranges::fold_left(means, 0.0F, std::plus()) / static_cast<float>(count);
  for (std::size_t left = 0; left < count; ++left) {
    for (std::size_t right = 0; right < count; ++right)
      gram.get_row(left)[right] += total_mean - means[left] - means[right];
  }
  return gram;
}

// Subtracts the principal component from `gram`, and returns its eigenvalue.
float remove_principal_axis(Matrix& gram) {
  const std::size_t count = gram.get_row_count();
  const std::vector<float> origin(count);
  const auto compute_product = [&](std::span<const float> left, std::span<const float> right) {
    return compute_centered_product(left, origin, right);
  };
  std::size_t start = 0;
  for (std::size_t row = 1; row < count; ++row) {
    if (compute_product(gram.get_row(row), gram.get_row(row)) >
        compute_product(gram.get_row(start), gram.get_row(start)))
      start = row;
  }
  std::vector<float> axis(count);
  std::vector<float> product(count);
  axis[start] = 1;
  float eigenvalue = 0;
  for (int iteration = 0; iteration < kPowerIterationCount; ++iteration) {
    for (std::size_t row = 0; row < count; ++row) product[row] = compute_product(gram.get_row(row), axis);
    eigenvalue = std::sqrt(compute_product(product, product));
    if (eigenvalue == 0) return 0;
    std::ranges::transform(product, axis.begin(), [&](float value) { return value / eigenvalue; });
  }
  for (std::size_t left = 0; left < count; ++left) {
    for (std::size_t right = 0; right < count; ++right)
      gram.get_row(left)[right] -= eigenvalue * axis[left] * axis[right];
  }
  return eigenvalue;
}

}  // namespace

double compute_cosine(MatrixView points, std::span<const float> costs, std::size_t left, std::size_t right) {
  const double distance = compute_squared_distance(points.get_row(left), points.get_row(right));
  const double norms = std::sqrt(double{costs[left]} * costs[right]);
  return norms > 0 ? std::clamp((double{costs[left]} + costs[right] - distance) / (2 * norms), -1.0, 1.0) : 0;
}

CosineSpectrum estimate_cosine_spectrum(MatrixView points, std::span<const float> costs,
                                        std::span<const std::size_t> rows) {
  Matrix gram = compute_gram_matrix(points, costs, rows);
  const auto count = static_cast<double>(rows.size());
  const double eigenvalue = remove_principal_axis(gram);
  double trace = 0;
  double second_moment = 0;
  double fourth_moment = 0;
  for (std::size_t left = 0; left < rows.size(); ++left) {
    const std::span<const float> products = gram.get_row(left);
    trace += std::max(0.0F, products[left]);
    for (std::size_t right = 0; right < left; ++right) {
      const float right_norm = gram.get_row(right)[right];
      // Centering leaves orthogonal rows with a cosine of -1 / count on average.
      const double cosine = std::min(products[left], right_norm) < kMinSquaredNorm
                                ? 1
                                : products[right] / std::sqrt(double{products[left]} * right_norm) + 1 / count;
      const double square = std::min(1.0, cosine * cosine);
      second_moment += square;
      fourth_moment += square * square;
    }
  }
  if (eigenvalue == 0 || second_moment == 0) return {};
  const double pair_count = count * (count - 1) / 2;
  // Any one of the rows would give the axis the share 1 / count.
  return {.axis_share = std::max(0.0, eigenvalue / (eigenvalue + trace) - 1 / count),
          .concentration = second_moment / pair_count,
          .excess_kurtosis = pair_count * fourth_moment / (second_moment * second_moment) - 3};
}

}  // namespace coreset
