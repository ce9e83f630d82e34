#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/matrix.h"

namespace coreset {

// Returns about the share of the residuals' variance that k centers could remove because residuals repeat, also between
// cells. If each row is the sum of two categories' vectors, the anchors fit one category, and the result is near 1.
// Chance similarity does not count. `labels` holds each row's anchor. Parallel.
double estimate_residual_repetition(MatrixView points, std::span<const std::uint32_t> labels, MatrixView anchors,
                                    std::size_t k);

}  // namespace coreset
