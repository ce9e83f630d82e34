#include "algorithm/center_matching.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/matrix_operations.h"
#include "base/value_scale.h"
#include "kernels/nearest_center.h"

namespace coreset {
namespace {

// A round pairs about half of the remaining centers, but on a chain of growing gaps only one.
constexpr std::size_t kMaxRoundCount = 32;

Matrix gather_scaled_rows(MatrixView source, const std::vector<std::size_t>& row_indexes, double value_scale) {
  Matrix rows = gather_rows(source, row_indexes);
  scale_values(rows.get_mutable_view(), value_scale);
  return rows;
}

}  // namespace

CenterMatching match_centers(MatrixView previous, MatrixView centers) {
  float max_magnitude = 0;
  for (const MatrixView rows : {previous, centers}) {
    for (const float value : rows.get_values()) max_magnitude = std::max(max_magnitude, std::abs(value));
  }
  const double value_scale = compute_value_scale(max_magnitude);
  const std::size_t unmatched = centers.row_count;
  CenterMatching matching{.order = std::vector<std::size_t>(centers.row_count, unmatched)};
  std::vector<bool> is_taken(centers.row_count);
  std::vector<std::size_t> open_ids(previous.row_count);
  std::vector<std::size_t> open_centers(centers.row_count);
  std::ranges::iota(open_ids, 0);
  std::ranges::iota(open_centers, 0);

  for (std::size_t round = 0; round < kMaxRoundCount && !open_ids.empty(); ++round) {
    const Matrix previous_rows = gather_scaled_rows(previous, open_ids, value_scale);
    const Matrix center_rows = gather_scaled_rows(centers, open_centers, value_scale);
    const Assignment forward = find_nearest_centers(previous_rows, center_rows);
    const Assignment backward = find_nearest_centers(center_rows, previous_rows);
    for (std::size_t index = 0; index < open_ids.size(); ++index) {
      if (backward.labels[forward.labels[index]] == index) {
        matching.order[open_ids[index]] = open_centers[forward.labels[index]];
        is_taken[open_centers[forward.labels[index]]] = true;
      } else if (round == 0) {
        matching.relocated_ids.push_back(static_cast<std::uint32_t>(index));
      }
    }
    std::erase_if(open_ids, [&](std::size_t id) { return matching.order[id] != unmatched; });
    std::erase_if(open_centers, [&](std::size_t center) { return is_taken[center]; });
  }
  auto next_center = open_centers.begin();
  for (std::size_t& center : matching.order) {
    if (center == unmatched) center = *next_center++;
  }
  return matching;
}

}  // namespace coreset
