#pragma once

#include "algorithm/solver/clustering.h"
#include "base/matrix.h"
#include "proto/refinement.pb.h"

// How a sample's cost under fixed centers divides among the clusters, and among directions. Lloyd's iteration amplifies
// the residuals' covariance, and the best number of centers for a group of rows follows its share of the cost. Showing
// that either has changed takes far fewer rows than finding the centers that gain from it.
namespace coreset {

// Pairing only the columns in one range of this size keeps time and bytes linear in the dimension.
inline constexpr std::size_t kMaxProfileColumnCount = 512;

// `assignment` has the rows' nearest `centers`. The rows whose label is kNoCenter instead have one share together, and
// no covariance. The covariance pairs only columns in one range of `column_count`, which
// divides kMaxProfileColumnCount. Equal rows count for the same half of every profile. Parallel.
proto::CostProfile measure_cost_profile(WeightedView rows, const Assignment& assignment, MatrixView centers,
                                        std::size_t column_count = kMaxProfileColumnCount);

// The squared change of the residuals' covariance over its squared norm, as a mean over disjoint groups of rows.
class CovarianceChange {
 public:
  // The group has `cost_share` of the cost. Throws kInvalidArgument if its profiles' shapes differ.
  CovarianceChange& add_group(const proto::CostProfile& before, const proto::CostProfile& after, double cost_share);

  // Returns whether it exceeds `min_change` and the sampling noise.
  [[nodiscard]] bool is_significant(double min_change) const;

 private:
  double change_ = 0;
  double variance_ = 0;
};

// Returns whether two profiles under the same centers differ by more than sampling noise, and enough to matter. Throws
// kInvalidArgument if their shapes differ.
bool has_profile_changed(const proto::CostProfile& before, const proto::CostProfile& after);

}  // namespace coreset
