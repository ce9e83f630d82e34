#pragma once

#include <span>

#include "base/matrix.h"

namespace coreset {

// Returns unit-length centers for `points` that stand for unit-length rows: scales `centers` to unit length, then runs
// Lloyd's iteration with that constraint. With few centers it also tries other starts, and so may return unrelated
// centers. The result depends on neither the thread count nor the instruction set.
[[nodiscard]] Matrix fit_unit_centers(MatrixView points, std::span<const double> weights, Matrix centers);

}  // namespace coreset
