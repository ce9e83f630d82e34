#include "features/column_transform.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/error.h"
#include "features/original_units.h"
#include "features/row_values.h"

namespace coreset {
namespace {

// Returns false for a zero vector.
bool normalize_row(std::span<double> row) {
  const double squared_norm = sum_squares(row.size(), [&](std::size_t column) { return row[column]; });
  if (squared_norm == 0) return false;
  const double factor = 1 / std::sqrt(squared_norm);
  for (double& value : row) value *= factor;
  return true;
}

bool apply_transform(const ColumnTransform& transform, std::span<double> row) {
  for (std::size_t column = 0; column < transform.means.size(); ++column)
    row[column] = (row[column] - transform.means[column]) / transform.scales[column];
  return !transform.is_cosine || normalize_row(row);
}

}  // namespace

bool ColumnTransform::transform_row(std::span<double> row, std::uint64_t row_index) const {
  const bool is_valid = apply_transform(*this, row);
  check_argument(
      is_valid || skips_zero_vectors,
      "row_index={} is a zero vector, which has no cosine distance; remove it, or fit with skip_zero_vectors",
      row_index);
  return is_valid;
}

bool ColumnTransform::round_row(std::span<float> row, std::span<const double> row_origin) const {
  if (is_identity() && origin.empty() && row_origin.empty()) return true;
  thread_local Buffer<double> buffer;
  buffer.assign(row.begin(), row.end());
  const std::span<double> values = buffer;
  std::ranges::transform(values, row_origin, values.begin(), std::plus());
  const bool is_valid = apply_transform(*this, values);
  std::ranges::transform(values, origin, values.begin(), std::minus());
  std::ranges::transform(values, row.begin(), [](double value) { return static_cast<float>(value); });
  return is_valid;
}

void ColumnTransform::restore_centers(Float64Matrix& centers) const {
  translate_rows(centers, origin, 1);
  if (!is_cosine || has_unit_centers()) return;
  for (std::size_t row = 0; row < centers.get_row_count(); ++row) normalize_row(centers.get_row(row));
}

double choose_scale(double mean, double deviation) { return deviation > 0x1p-48 * std::abs(mean) ? deviation : 1; }

}  // namespace coreset
