#include "kernels/nearest/principal_subspace.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <span>
#include <utility>
#include <vector>

#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "base/random.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxSampleSize = 6144;
constexpr std::size_t kIterationCount = 4;

void multiply_tile(MatrixView rows, const Float32Panels& panels, MutableMatrixView output) {
  std::array<const float*, kTileRowCount> pointers{};
  for (std::size_t row = 0; row < rows.row_count; ++row) pointers[row] = rows.get_row(row).data();
  multiply_rows(std::span(pointers).first(rows.row_count), panels, output);
}

Matrix multiply_matrix(MatrixView rows, const Float32Panels& panels) {
  Matrix products(rows.row_count, panels.vector_count);
  // There are only about a hundred rows, and whole tiles would occupy few threads.
  run_parallel_blocks(rows.row_count, kTileRowCount / 4, [&](std::size_t begin, std::size_t end) {
    Matrix tile(kTileRowCount, pad_to_multiple(panels.vector_count, kPanelSize));
    multiply_tile(rows.slice_rows(begin, end - begin), panels, tile.get_mutable_view());
    for (std::size_t row = begin; row < end; ++row)
      std::ranges::copy(tile.get_row(row - begin).first(panels.vector_count), products.get_row(row).begin());
  });
  return products;
}

// The size is a multiple of kChunkSize.
double compute_product(std::span<const double> first, std::span<const double> second) {
  std::array<double, kChunkSize> sums{};
  for (std::size_t begin = 0; begin < first.size(); begin += kChunkSize) {
    for (std::size_t lane = 0; lane < kChunkSize; ++lane) sums[lane] += first[begin + lane] * second[begin + lane];
  }
  return std::ranges::fold_left(sums, 0.0, std::plus());
}

// Gram-Schmidt, twice. A vector that depends on the earlier ones becomes zero.
Matrix orthonormalize_rows(MatrixView vectors) {
  Float64Matrix basis = convert_matrix<double>(vectors);
  for (std::size_t row = 0; row < vectors.row_count; ++row) {
    const std::span<double> vector = basis.get_row(row);
    const double initial_norm = std::sqrt(compute_product(vector, vector));
    for (std::size_t step = 0; step < 2 * row; ++step) {
      const std::span<const double> earlier = basis.get_row(step % row);
      const double product = compute_product(vector, earlier);
      for (std::size_t column = 0; column < vector.size(); ++column) vector[column] -= product * earlier[column];
    }
    const double norm = std::sqrt(compute_product(vector, vector));
    const double factor = norm > 1e-9 * initial_norm ? 1 / norm : 0;
    for (double& value : vector) value *= factor;
  }
  return convert_matrix<float>(basis.get_view());
}

// Subspace iteration on a sample of unit length, so that no outlier dominates.
Matrix find_principal_directions(RowView vectors, std::size_t direction_count) {
  const std::size_t sample_size = std::min(vectors.row_count, kMaxSampleSize);
  Matrix sample(sample_size, vectors.dimension);
  Matrix columns(vectors.dimension, sample_size);
  run_parallel_blocks(sample_size, kChunkSize, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      const std::span<float> vector = sample.get_row(row);
      vectors.copy_row(row * vectors.row_count / sample_size, vector);
      const float factor = 1 / std::max(std::sqrt(compute_squared_norm(vector)), 1e-15F);
      for (float& value : vector) value *= factor;
    }
    for (std::size_t column = 0; column < vectors.dimension; ++column) {
      for (std::size_t row = begin; row < end; ++row) columns.get_row(column)[row] = sample.get_row(row)[column];
    }
  });
  const Float32Panels column_panels(std::exchange(columns, {}), 0);
  const Float32Panels sample_panels(sample, 0);
  Matrix basis(direction_count, vectors.dimension);
  for (std::size_t row = 0; row < direction_count; ++row)
    std::ranges::copy(sample.get_row(row * sample_size / direction_count), basis.get_row(row).begin());
  for (std::size_t iteration = 0; iteration < kIterationCount; ++iteration)
    basis = orthonormalize_rows(multiply_matrix(multiply_matrix(basis, sample_panels), column_panels));
  return basis;
}

// Returns a random basis of the same space. Its coordinates have equal variances, which doubles their precision as
// int8.
Matrix mix_directions(MatrixView basis) {
  Matrix mixed(basis.row_count, basis.dimension, 0);
  RandomStream random{basis.row_count};
  for (std::size_t pair = 0; pair < basis.row_count * basis.row_count; ++pair) {
    const auto factor = static_cast<float>(random.draw_uniform() - 0.5);
    const std::span<float> sums = mixed.get_row(pair / basis.row_count);
    const std::span<const float> direction = basis.get_row(pair % basis.row_count);
    for (std::size_t column = 0; column < sums.size(); ++column) sums[column] += factor * direction[column];
  }
  return orthonormalize_rows(mixed);
}

Int8Panels quantize_basis(MatrixView basis) {
  Int8Rows rows(basis.row_count, basis.dimension, CodeRole::kCenter, 0);
  rows.quantize_rows(basis);
  Int8Panels panels(rows);
  std::ranges::fill(panels.squared_norms, 0.0F);
  return panels;
}

}  // namespace

PrincipalSubspace::PrincipalSubspace(RowView vectors, std::size_t reduced_dimension, Remainder remainder)
    : PrincipalSubspace(
          mix_directions(find_principal_directions(
              vectors, reduced_dimension - (remainder == Remainder::kIncluded ? kRemainderColumnCount : 0))),
          reduced_dimension) {}

PrincipalSubspace::PrincipalSubspace(const Matrix& basis, std::size_t reduced_dimension)
    : reduced_dimension_(reduced_dimension), basis_(basis, 0), int8_basis_(quantize_basis(basis)) {}

float PrincipalSubspace::append_remainder(std::span<float> values, float squared_norm) const {
  if (basis_.vector_count == reduced_dimension_) return 0;
  const float remainder =
      std::sqrt(std::max(0.0F, squared_norm - compute_squared_norm(values.first(basis_.vector_count))));
  std::ranges::fill(values.subspan(basis_.vector_count, kRemainderColumnCount), remainder / 2);
  return remainder;
}

void PrincipalSubspace::reduce_codes(const Int8Rows& rows, std::size_t row_count, Int8Rows& reduced) const {
  Matrix scores(rows.get_row_count(), int8_basis_.get_output_size());
  std::vector<LaneMinima> minima(rows.get_row_count());
  estimate_int8_costs(rows, row_count, int8_basis_, {0, basis_.vector_count}, scores.get_mutable_view(), minima);
  for (std::size_t row = 0; row < row_count; ++row) {
    const std::span<float> values = scores.get_row(row).first(pad_to_multiple(get_reduced_dimension(), kChunkSize));
    for (float& value : values) value *= -0.5F;
    reduced.set_remainder(row, append_remainder(values, rows.get_terms(row).squared_norm));
    reduced.quantize_row(row, values);
  }
}

void PrincipalSubspace::reduce_rows(MatrixView rows, Int8Rows& reduced, std::size_t first_row) const {
  Matrix buffer(kTileRowCount, pad_to_multiple(get_reduced_dimension(), kChunkSize), 0);
  // Bounds the norm of the coordinates' rounding errors, relative to the row's norm.
  const float relative_error =
      static_cast<float>(rows.dimension + 32) * 0x1p-24F * std::sqrt(static_cast<float>(basis_.vector_count));
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    if (row % kTileRowCount == 0)
      multiply_tile(rows.slice_rows(row, std::min(kTileRowCount, rows.row_count - row)), basis_,
                    buffer.get_mutable_view());
    const std::span<float> values = buffer.get_row(row % kTileRowCount);
    const float squared_norm = compute_squared_norm(rows.get_row(row));
    const float remainder = append_remainder(values, squared_norm);
    // The remainder's square is a difference, and its root magnifies the error where it is small.
    const float square_error = 3 * relative_error * squared_norm + 1e-36F;
    const float remainder_error = square_error / std::max(remainder, std::sqrt(square_error));
    reduced.set_remainder(first_row + row, remainder);
    reduced.quantize_row(first_row + row, values, relative_error * std::sqrt(squared_norm) + remainder_error);
  }
}

}  // namespace coreset
