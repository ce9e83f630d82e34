#pragma once

#include <cstdint>
#include <span>

#include "base/matrix.h"

// Kernels that combine one vector with several rows of the same dimension. The results are the same on every
// instruction set, and equal those of distance.h for single rows.
namespace coreset {

// Sets distances[i] to compute_squared_distance() of `vector` and row indexes[i].
void compute_squared_distances(std::span<const float> vector, MatrixView rows, std::span<const std::uint32_t> indexes,
                               std::span<float> distances);

// Sets products[i] to compute_dot_product() of `vector` and row i.
void compute_dot_products(std::span<const float> vector, MatrixView rows, std::span<float> products);

// Sets `sums` to the sum of weights[index] times row `index`, with fused multiply-adds in the order of `indexes`.
void sum_weighted_rows(MatrixView rows, std::span<const float> weights, std::span<const std::uint32_t> indexes,
                       std::span<float> sums);

// Adds weights[i] * (rows[i] - origin) to `sums`, with fused multiply-adds in ascending order of i.
void add_weighted_differences(std::span<const float* const> rows, std::span<const double> weights,
                              std::span<const double> origin, std::span<double> sums);

}  // namespace coreset
