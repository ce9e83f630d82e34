#include "algorithm/clusters/center_arithmetic.h"

#include <algorithm>
#include <cmath>

#include "codec/ordered_sum.h"

namespace coreset {
namespace {

template <typename GetValue>
double sum_squares(std::size_t count, const GetValue& get_value) {
  return sum_terms(count, [&](std::size_t index) { return get_value(index) * get_value(index); });
}

}  // namespace

double compute_norm(std::span<const double> values) {
  return std::sqrt(sum_squares(values.size(), [&](std::size_t column) { return values[column]; }));
}

double compute_float64_cost(std::span<const double> first, std::span<const double> second) {
  return sum_squares(first.size(), [&](std::size_t column) { return first[column] - second[column]; });
}

bool is_float32(Float64MatrixView centers) {
  return std::ranges::all_of(centers.get_values(), [](double value) { return static_cast<float>(value) == value; });
}

void round_center(std::span<double> center, double max_error) {
  const auto get_error = [&](std::size_t column) { return center[column] - static_cast<float>(center[column]); };
  if (sum_squares(center.size(), get_error) > max_error) return;
  for (double& value : center) value = static_cast<float>(value);
}

void normalize_center(std::span<double> center) {
  const double norm = compute_norm(center);
  if (norm == 0) center.front() = 1;
  for (double& value : center) value /= norm > 0 ? norm : 1;
}

double compute_mean_offset(std::span<const double> mean, std::span<const double> center, bool is_cosine) {
  const double scale = is_cosine ? compute_norm(mean) : 1;
  return sum_squares(mean.size(), [&](std::size_t column) { return mean[column] - scale * center[column]; });
}

}  // namespace coreset
