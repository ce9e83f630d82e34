#include "kernels/nearest/center_set.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <utility>

#include "base/hash.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "kernels/distance.h"
#include "kernels/distance_lanes.h"
#include "kernels/row_batches.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockRowCount = 256;

}  // namespace

CenterSet::CenterSet(MatrixView centers)
    : CenterSet(Values{.origins = Matrix(centers), .offset_norms = std::vector<float>(centers.row_count)}) {}

CenterSet::CenterSet(Float64MatrixView centers) : CenterSet(split_centers(centers)) {}

CenterSet::CenterSet(Values values)
    : values_(std::make_shared<const Values>(std::move(values))),
      origins_(values_->origins),
      offsets_(values_->offsets),
      offset_norms_(values_->offset_norms) {}

CenterSet::Values CenterSet::split_centers(Float64MatrixView centers) {
  Values parts{.origins = Matrix(centers.row_count, centers.dimension),
               .offset_norms = std::vector<float>(centers.row_count)};
  const auto split_center = [&](std::size_t center, std::span<float> offset) {
    const std::span<const double> values = centers.get_row(center);
    const std::span<float> origin = parts.origins.get_row(center);
    for (std::size_t column = 0; column < values.size(); ++column) {
      origin[column] = static_cast<float>(values[column]);
      offset[column] = static_cast<float>(values[column] - origin[column]);
    }
  };
  run_parallel_blocks(centers.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    std::vector<float> offset(centers.dimension);
    for (std::size_t center = begin; center < end; ++center) {
      split_center(center, offset);
      parts.offset_norms[center] = 1.01F * std::sqrt(compute_squared_norm(offset));
    }
  });
  if (std::ranges::all_of(parts.offset_norms, [](float norm) { return norm == 0; })) return parts;
  parts.offsets = Matrix(centers.row_count, centers.dimension);
  run_parallel_blocks(centers.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t center = begin; center < end; ++center) split_center(center, parts.offsets.get_row(center));
  });
  return parts;
}

float CenterSet::compute_offset_cost(std::span<const float> row, std::size_t center) const {
  const std::span<const float> origin = origins_.get_row(center);
  const std::span<const float> offset = offsets_.get_row(center);
  return sum_terms(row.size(), [&](std::size_t index, std::size_t count, __m256 sums) {
    const __m256 difference =
        (load_lanes(&row[index], count) - load_lanes(&origin[index], count)) - load_lanes(&offset[index], count);
    return _mm256_fmadd_ps(difference, difference, sums);
  });
}

void CenterSet::compute_costs(std::span<const float> row, std::span<const std::uint32_t> centers,
                              std::span<float> costs) const {
  compute_squared_distances(row, origins_, centers, costs);
  if (offsets_.row_count == 0) return;
  for (std::size_t index = 0; index < centers.size(); ++index) {
    if (offset_norms_[centers[index]] != 0) costs[index] = compute_offset_cost(row, centers[index]);
  }
}

float CenterSet::compute_movement(const CenterSet& other, std::size_t center) const {
  const std::span<const float> origin = origins_.get_row(center);
  if (offset_norms_[center] == 0) return other.compute_cost(origin, center);
  std::vector<float> other_offset(origin.size());
  other.subtract_origin(center, origin, other_offset);
  return compute_squared_distance(offsets_.get_row(center), other_offset);
}

std::uint64_t CenterSet::compute_center_checksum(std::size_t center) const {
  const std::uint64_t checksum = compute_checksum(origins_.get_row(center));
  return offset_norms_[center] == 0 ? checksum : compute_checksum(offsets_.get_row(center), checksum);
}

void CenterSet::subtract_origin(std::size_t center, std::span<const float> origin, std::span<float> difference) const {
  std::ranges::transform(origins_.get_row(center), origin, difference.begin(), std::minus());
  if (offset_norms_[center] > 0)
    std::ranges::transform(offsets_.get_row(center), difference, difference.begin(), std::plus());
}

CenterSet CenterSet::gather_centers(std::span<const std::uint32_t> indexes) const {
  Values subset;
  subset.origins = gather_rows(origins_, indexes);
  if (offsets_.row_count > 0) subset.offsets = gather_rows(offsets_, indexes);
  for (const std::uint32_t center : indexes) subset.offset_norms.push_back(offset_norms_[center]);
  return CenterSet(std::move(subset));
}

}  // namespace coreset
