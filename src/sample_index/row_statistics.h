#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/matrix.h"
#include "sample_index/column_moments.h"
#include "sample_index/index_format.h"

// The two passes over a segment's rows. They compute in float64, which holds the square of any float32, and give the
// same bits on every instruction set.
namespace coreset {

// Sums differences from an origin near the rows, so that a large common offset cancels before anything is squared.
class MomentAccumulator {
 public:
  explicit MomentAccumulator(std::span<const double> origin);

  // Adds `rows`, and writes their squared distances to the origin. `weights` is empty if all are 1.
  void add_rows(MatrixView rows, std::span<const double> weights, std::span<double> distances);

  [[nodiscard]] ColumnMoments get_moments() const;

 private:
  std::size_t dimension_;
  double weight_ = 0;
  // Padded with zeros to whole vectors.
  Buffer<double> origin_;
  Buffer<double> sums_;
  Buffer<double> square_sums_;
};

// See ScoreFactors.
struct ScoreTerms {
  double distance;
  double z_score;
};

// Immutable and thread-safe.
class RowScorer {
 public:
  RowScorer(const ColumnMoments& inliers, std::size_t dimension);

  [[nodiscard]] ScoreTerms compute_terms(std::span<const float> row) const;

 private:
  // Padded with zeros to whole vectors.
  Buffer<double> means_;
  Buffer<double> inverse_variances_;  // 0 for a constant column.
};

// Positive unless `weight` is 0.
inline float compute_score(const ScoreFactors& factors, const ScoreTerms& terms, double weight) {
  if (weight == 0) return 0;
  const double score =
      weight * (factors.constant + factors.distance * terms.distance + factors.z_score * terms.z_score);
  return std::max(static_cast<float>(score), std::numeric_limits<float>::min());
}

}  // namespace coreset
