#pragma once

#include <cstddef>
#include <span>

#include "base/matrix.h"
#include "base/random.h"

namespace coreset {

// Estimates how concentrated the variance of points[rows] is in few directions, as the mean squared cosine between
// differences of random rows. The result is about 1/m if the variance is spread over m directions, and at least s² if
// one direction has the share s. Returns 1 if there are too few distinct rows to tell.
double estimate_concentration(MatrixView points, std::span<const std::size_t> rows, RandomStream random);

}  // namespace coreset
