#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/matrix.h"

namespace coreset {

enum class SolverEffort : std::uint8_t {
  kRough,  // For anchors: low latency, and a center in every separated cluster.
  kFull,
};

struct SolverOptions {
  std::size_t k = 0;
  std::uint64_t seed = 0;
  SolverEffort effort = SolverEffort::kFull;
  // At most k rows, scaled like the points. The solution that starts from them is returned unless the one from scratch
  // is clearly better.
  MatrixView initial_centers;
};

// Solves weighted k-means on the compute threads. Returns min(k, distinct rows) distinct centers; if there are at most
// k distinct rows, exactly those. The result depends on neither the thread count nor the instruction set.
//
// `points` is scaled by compute_value_scale(), and `weights` has one positive finite entry per row. Throws
// kInvalidArgument if k is 0 or the weights are invalid.
Matrix solve_kmeans(MatrixView points, std::span<const double> weights, const SolverOptions& options);

}  // namespace coreset
