#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/matrix.h"
#include "kernels/nearest/nearest_center.h"

// Centers that lie between float32 values. The kernels are float32, so rows and centers are translated by a nearby
// origin, relative to which float32 resolves both. Values are scaled as for kernels/nearest_center.h, and no result
// depends on the thread count or the instruction set.
namespace coreset {

// Returns whether every value equals a float32 value.
[[nodiscard]] bool is_float32(Float64MatrixView centers);

// Returns origins + offsets. `origins` has the shape of `offsets`, or no rows, which stands for zeros.
[[nodiscard]] Float64Matrix add_origins(MatrixView origins, MatrixView offsets);

// Returns centers - origins, for matrices of one shape.
[[nodiscard]] Matrix subtract_origins(Float64MatrixView centers, MatrixView origins);

// Centers that share an origin.
struct Frames {
  std::vector<std::size_t> origin_indexes;   // Per frame, the center that is its origin.
  std::vector<std::uint32_t> frame_indexes;  // Per center.
};

// Puts center i in the first frame whose origin is within a squared distance of max_costs[i], or in a new one.
[[nodiscard]] Frames group_centers(MatrixView centers, std::span<const double> max_costs);

[[nodiscard]] double compute_float64_cost(std::span<const float> row, std::span<const double> center);
[[nodiscard]] double compute_float64_cost(std::span<const double> row, std::span<const double> center);

// Replaces `assignment`, whose labels are those of the rounded centers, with the nearest of `centers`. Distances that
// differ by less than about 1e-5 of their cluster's RMS distance may count as ties. Changes nothing if
// is_float32(centers). Parallel.
void correct_assignment(MatrixView points, Float64MatrixView centers, Assignment& assignment);

// Has the result and nearly the speed of the float32 overload if is_float32(centers).
[[nodiscard]] Assignment find_nearest_centers(MatrixView points, Float64MatrixView centers);

}  // namespace coreset
