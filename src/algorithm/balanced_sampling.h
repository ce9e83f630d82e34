#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/matrix.h"
#include "kernels/nearest_center.h"

namespace coreset {

// Selects row i with probability min(1, probabilities[i]), such that the sampling errors of nearby rows cancel.
// `weights` holds the weight that a row gets if selected. Returns the rows in ascending order of label; their count is
// within one of its expectation. Parallel.
std::vector<std::size_t> sample_balanced(MatrixView points, std::span<const double> weights,
                                         std::span<const double> probabilities, const Assignment& assignment,
                                         std::size_t label_count, std::uint64_t seed);

}  // namespace coreset
