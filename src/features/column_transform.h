#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/matrix.h"

namespace coreset {
namespace proto {
class RowTransform;
}

// Maps source rows, in float64, to the units of the centers: (x - means) / scales, then normalization to unit length.
// The sampler and the solver see the result minus `origin`, rounded to float32. No result depends on the thread count
// or the instruction set.
struct ColumnTransform {
  // Both empty unless rows are standardized.
  std::vector<double> means;
  std::vector<double> scales;
  bool is_cosine = false;
  bool skips_zero_vectors = false;
  // Empty stands for zeros, as in every Model.
  std::vector<double> origin;

  // Ignores `origin`.
  [[nodiscard]] bool is_identity() const { return means.empty() && !is_cosine; }

  // Whether the solver must keep its centers at unit length. Unit rows have an origin only if they are so close
  // together that their means have that length anyway.
  [[nodiscard]] bool has_unit_centers() const { return is_cosine && origin.empty(); }

  // Converts a finite row to the units of the centers. Returns false for a zero vector that is skipped, and throws
  // kInvalidArgument, naming `row_index`, for one that is not.
  bool transform_row(std::span<double> row, std::uint64_t row_index) const;

  // Replaces a stored row, whose source values are `row` + `row_origin`, by the row that the solver sees. Returns false
  // for a zero vector that cannot be normalized.
  bool round_row(std::span<float> row, std::span<const double> row_origin) const;

  // Converts the solver's `centers` to the units of the centers.
  void restore_centers(Float64Matrix& centers) const;

  bool operator==(const ColumnTransform&) const = default;
};

// Throws kInvalidArgument if `message` has another dimension.
[[nodiscard]] ColumnTransform decode_transform(const proto::RowTransform& message, std::size_t dimension);

// Returns the scale that standardizes a column. That is 1 if the column is constant apart from float64 noise.
[[nodiscard]] double choose_scale(double mean, double deviation);

}  // namespace coreset
