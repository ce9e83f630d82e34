#include "algorithm/clusters/fitted_cluster.h"

#include <algorithm>
#include <cmath>

#include "algorithm/clusters/center_arithmetic.h"
#include "base/value_scale.h"

namespace coreset {
namespace {

// The mean of rows lies within the root of their mean cost from the center. This margin leaves the mean of identical
// rows exact although their costs are rounded.
constexpr double kCostMargin = 2;

}  // namespace

void FittedCluster::add_part(const FittedCluster& part) {
  total_weight_ += part.total_weight_;
  training_weight_ += part.training_weight_;
  validation_weight_ += part.validation_weight_;
  validation_cost_ += part.validation_cost_;
}

void FittedCluster::limit_mean(std::span<double> mean, std::span<const double> center) const {
  if (!has_fitted_row() || training_weight_ >= total_weight_) return;
  const double max_cost =
      kCostMargin * std::max<double>(validation_cost_ / validation_weight_, compute_min_resolved_cost(mean.size()));
  const double cost = compute_float64_cost(mean, center);
  if (cost <= max_cost) return;
  const double factor = std::lerp(std::sqrt(max_cost / cost), 1.0, training_weight_ / total_weight_);
  for (std::size_t column = 0; column < mean.size(); ++column)
    mean[column] = std::lerp(center[column], mean[column], factor);
}

}  // namespace coreset
