#include "algorithm/analytics/rounding_offsets.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "algorithm/analytics/original_units.h"
#include "base/error.h"

namespace coreset {

std::vector<double> extract_rounding_offsets(std::span<ColumnRounding> rounding, const ColumnMoments& moments) {
  // float32 does not resolve a smaller error in the rows' distances from their mean either. One wide column can
  // dominate those, so they count as at most 1, which is also the unit of a standardized constant.
  const double negligible_error =
      kFloat32Distortion *
      std::min(moments.weight, std::accumulate(moments.scatters.begin(), moments.scatters.end(), 0.0));
  std::vector<double> offsets;
  for (std::size_t index = 0; index < rounding.size(); ++index) {
    ColumnRounding& column = rounding[index];
    if (column.squared_error_sum <= negligible_error || column.compute_scatter(moments.weight) > 0) continue;
    // A source value is a float64 value or an integer. Rounding to one removes the noise of the sums.
    const double mean = moments.means.at(index);
    const double error = column.error_sum / moments.weight;
    offsets.resize(rounding.size());
    offsets[index] = (mean + (std::abs(mean) < 0x1p53 ? error : std::round(error))) - mean;
    column = {};
  }
  return offsets;
}

void rebase_centers(proto::RowTransform& transform, Float64Matrix& centers, std::span<const double> row_offsets) {
  std::vector<double> shifts(std::from_range, transform.rounding_offsets());
  if (!transform.has_measured_offsets() || std::ranges::equal(shifts, row_offsets)) return;
  auto& means = *transform.mutable_means();
  for (const std::size_t size : {shifts.size(), row_offsets.size(), static_cast<std::size_t>(means.size())}) {
    check_argument(size == 0 || size == centers.get_dimension(),
                   "cannot apply rounding offsets: column_count={}, expected 0 or {}", size, centers.get_dimension());
  }
  shifts.resize(centers.get_dimension());
  std::ranges::transform(shifts, row_offsets, shifts.begin(), std::minus());
  if (means.empty()) translate_rows(centers, shifts, 1);
  std::ranges::transform(means, shifts, means.begin(), std::plus());
  transform.mutable_rounding_offsets()->Assign(row_offsets.begin(), row_offsets.end());
}

}  // namespace coreset
