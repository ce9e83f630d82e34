#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/matrix.h"

namespace coreset {

// Like solve_kmeans(), but for a small k it also tries many starts on a subsample. With few centers the losses of a
// local optimum do not average out, and one start can end several percent above the best.
Matrix solve_kmeans_with_restarts(MatrixView points, std::span<const double> weights, std::size_t k,
                                  std::uint64_t seed);

}  // namespace coreset
