#include "codec/basis_training.h"

#include <Eigen/Eigenvalues>
#include <Eigen/QR>
#include <algorithm>
#include <cmath>
#include <vector>

#include "base/parallel.h"
#include "codec/logarithmic_code.h"

namespace coreset {
namespace {

using Eigen::Index;
using Eigen::MatrixXf;
// The sample's rows are the columns of a column-major matrix.
using SampleView = Eigen::Ref<const MatrixXf>;

constexpr std::size_t kMinTrainingRowCount = 128;
constexpr std::size_t kPartitionCount = 16;
constexpr double kBitsPerBasisInteger = 7;
// A basis must save this many bits per value to be worth its computation.
constexpr double kMinSavedBits = 0.005;
// Bases are compared at a lower distortion than requested. Directions too weak to receive bits then count too: their
// variance is preserved only if the basis separates them.
constexpr double kDistortionFactor = 1.0 / 8;

// Returns the sum of compute_term(part) over fixed parts of the columns of `sample`.
template <typename ComputeTerm>
MatrixXf sum_over_parts(const SampleView& sample, const ComputeTerm& compute_term) {
  std::vector<MatrixXf> terms(kPartitionCount);
  run_parallel(kPartitionCount, [&](std::size_t part) {
    const auto get_boundary = [&](std::size_t index) { return sample.cols() * Index(index) / Index{kPartitionCount}; };
    terms[part] = compute_term(sample.middleCols(get_boundary(part), get_boundary(part + 1) - get_boundary(part)));
  });
  for (std::size_t part = 1; part < kPartitionCount; ++part) terms[0] += terms[part];
  return terms[0] / static_cast<float>(sample.cols());
}

// Only the lower triangle is set.
MatrixXf compute_covariance(const SampleView& sample) {
  return sum_over_parts(sample, [](const SampleView& part) {
    MatrixXf term = MatrixXf::Zero(part.rows(), part.rows());
    term.selfadjointView<Eigen::Lower>().rankUpdate(part);
    return term;
  });
}

MatrixXf multiply_by_covariance(const SampleView& sample, const MatrixXf& vectors) {
  return sum_over_parts(sample, [&](const SampleView& part) { return MatrixXf(part * (part.transpose() * vectors)); });
}

// Estimates the bits per value that decorrelation saves, less what the sampling noise of a trained basis loses.
double estimate_saved_bits(const MatrixXf& covariance, Index sample_size) {
  const Index dimension = covariance.rows();
  double sum = 0;
  for (Index column = 0; column < dimension; ++column) {
    for (Index row = column + 1; row < dimension; ++row) {
      const double variance_product = double{covariance(row, row)} * covariance(column, column);
      if (variance_product == 0) continue;
      sum += double{covariance(row, column)} * covariance(row, column) / variance_product -
             1 / static_cast<double>(sample_size);
    }
  }
  return 0.72 * sum / static_cast<double>(dimension);
}

// Returns the eigenvectors, by descending eigenvalue.
MatrixXf compute_eigenvectors(const MatrixXf& covariance) {
  const Eigen::SelfAdjointEigenSolver<MatrixXf> solver(covariance);
  if (solver.info() != Eigen::Success) return MatrixXf::Identity(covariance.rows(), covariance.cols());
  return solver.eigenvectors().rowwise().reverse();
}

// Finds `count` leading directions of a high-dimensional sample by subspace iteration.
MatrixXf compute_leading_directions(const SampleView& sample, Index count) {
  MatrixXf subspace(sample.rows(), count);
  for (Index column = 0; column < count; ++column) subspace.col(column) = sample.col(column * sample.cols() / count);
  for (int iteration = 0; iteration < 2; ++iteration) {
    subspace = multiply_by_covariance(sample, subspace).householderQr().householderQ() *
               MatrixXf::Identity(sample.rows(), count);
  }
  return subspace * compute_eigenvectors(subspace.transpose() * multiply_by_covariance(sample, subspace));
}

// Returns the integers of reflectors that map the columns of `directions` to the axes. Each reflector is computed
// after the earlier, quantized ones were applied, so that quantization errors do not accumulate.
std::vector<std::int32_t> quantize_reflectors(MatrixXf directions, Index count) {
  std::vector<std::int32_t> integers;
  Eigen::VectorXf workspace(directions.cols());
  for (Index index = 0; index < count; ++index) {
    const Index length = directions.rows() - index;
    const auto leading_value = static_cast<float>(ReflectorBasis::get_leading_value(static_cast<std::size_t>(length)));
    Eigen::VectorXf tail(length - 1);
    float factor = 0;
    float norm = 0;
    directions.col(index).tail(length).makeHouseholder(tail, factor, norm);
    for (float& value : tail) {
      value = std::nearbyint(value * leading_value);
      integers.push_back(static_cast<std::int32_t>(value));
    }
    tail /= leading_value;
    directions.bottomRightCorner(length, directions.cols() - index)
        .applyHouseholderOnTheLeft(tail, 2 / (1 + tail.squaredNorm()), workspace.data());
  }
  return integers;
}

// Returns the bits per row of independent Gaussian coordinates with the variances of `rows` in `basis`, by reverse
// water-filling with a decoder that preserves variances.
double estimate_row_bits(const ReflectorBasis& basis, MatrixView rows, double relative_distortion) {
  std::vector<double> variances(rows.dimension);
  Tile tile(rows.dimension);
  const std::size_t row_count = rows.row_count / kTileRowCount * kTileRowCount;
  for (std::size_t first = 0; first < row_count; first += kTileRowCount) {
    for (std::size_t lane = 0; lane < kTileRowCount; ++lane) {
      for (std::size_t index = 0; index < rows.dimension; ++index)
        tile[index][lane] = rows.get_row(first + lane)[index];
    }
    basis.transform_tile(tile);
    for (std::size_t index = 0; index < rows.dimension; ++index) {
      float sum = 0;
      for (const float value : tile[index]) sum += value * value;
      variances[index] += sum / static_cast<double>(row_count);
    }
  }
  double level = relative_distortion;
  for (int iteration = 0; iteration < 8; ++iteration) {
    double distortion = 0;
    for (const double variance : variances) distortion += std::min(level, 2 * variance);
    level *= relative_distortion * static_cast<double>(rows.dimension) / distortion;
  }
  double bits = 0;
  for (const double variance : variances) bits += estimate_log2(1 + variance / level) / 2;
  return bits;
}

}  // namespace

std::size_t get_training_row_count(std::size_t dimension, std::uint64_t total_row_count) {
  if (dimension < 2 || total_row_count < kMinTrainingRowCount) return 0;
  // A basis trained on n rows loses about 0.36 * dimension / n bits per value.
  return std::clamp<std::size_t>(std::min(64 * dimension, (std::size_t{1} << 22) / dimension), 1024, 16384);
}

ReflectorBasis train_basis(MatrixView directions, double relative_distortion, std::uint64_t total_row_count) {
  if (directions.row_count < kMinTrainingRowCount) return {};
  const std::size_t dimension = directions.dimension;
  // Rows that did not train the basis decide how much of it to keep: its own rows overstate the gain.
  const MatrixView validation_rows = directions.slice_rows(0, std::min<std::size_t>(directions.row_count / 4, 1024));
  const Eigen::Map<const MatrixXf> all_rows(directions.data, Index(dimension), Index(directions.row_count));
  const SampleView sample = all_rows.rightCols(Index(directions.row_count - validation_rows.row_count));

  const std::size_t max_count = ReflectorBasis::get_max_reflector_count(dimension);
  MatrixXf principal_directions;
  if (dimension <= ReflectorBasis::kMaxReflectorCount * 3 / 2) {
    const MatrixXf covariance = compute_covariance(sample);
    if (estimate_saved_bits(covariance, sample.cols()) < kMinSavedBits) return {};
    principal_directions = compute_eigenvectors(covariance);
  } else {
    principal_directions = compute_leading_directions(sample, Index(max_count));
  }
  const std::vector<std::int32_t> integers = quantize_reflectors(std::move(principal_directions), Index(max_count));

  std::vector<std::size_t> counts = {0};
  for (std::size_t count = ReflectorBasis::kPanelWidth; count < max_count; count *= 2) counts.push_back(count);
  counts.push_back(max_count);
  std::vector<ReflectorBasis> bases(counts.size());
  std::vector<double> row_bits(counts.size());
  run_parallel(counts.size(), [&](std::size_t index) {
    const auto integer_count = static_cast<double>(ReflectorBasis::get_integer_count(dimension, counts[index]));
    bases[index] = ReflectorBasis(dimension, counts[index], integers);
    row_bits[index] = estimate_row_bits(bases[index], validation_rows, relative_distortion * kDistortionFactor) +
                      kBitsPerBasisInteger * integer_count / static_cast<double>(total_row_count) +
                      kMinSavedBits * static_cast<double>(counts[index]);
  });
  return std::move(bases[static_cast<std::size_t>(std::ranges::min_element(row_bits) - row_bits.begin())]);
}

}  // namespace coreset
