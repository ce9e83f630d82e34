#pragma once

#include <cstddef>
#include <span>

#include "base/matrix.h"

namespace coreset {

// add_outer_products() reads up to this many columns after its range.
inline constexpr std::size_t kOuterProductPadding = 16;

constexpr std::size_t count_triangle_entries(std::size_t width) { return width * (width + 1) / 2; }

// Adds the upper triangle of the outer products of `rows`, in the `width` columns from `first_column`, to the first
// count_triangle_entries(width) `sums`, in row-major order. The sum over `rows` has float32 precision.
void add_outer_products(MatrixView rows, std::size_t first_column, std::size_t width, std::span<double> sums);

}  // namespace coreset
