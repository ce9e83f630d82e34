#pragma once

#include <span>

#include "algorithm/clusters/validation.h"

namespace coreset {

// Turns the mean of a cluster's fitted rows into an estimate for all of its rows.
class FittedCluster {
 public:
  // `cost` is the row's squared distance from the cluster's center.
  void add_row(RowRole role, double weight, double cost) {
    training_weight_ += weight * get_training_factor(role);
    total_weight_ += weight;
    if (role != RowRole::kValidation) return;
    validation_weight_ += weight;
    validation_cost_ += weight * cost;
  }

  void add_part(const FittedCluster& part);

  [[nodiscard]] bool has_fitted_row() const { return training_weight_ > 0; }

  // `mean` is that of the rows with their training weights. The weight that those lack belongs to validation rows, and
  // is assumed at `mean`, but no farther from `center` than their cost allows. Otherwise a few light, distant rows
  // would get the weight of a heavy row beside the center.
  void limit_mean(std::span<double> mean, std::span<const double> center) const;

 private:
  double total_weight_ = 0;
  double training_weight_ = 0;
  double validation_weight_ = 0;
  double validation_cost_ = 0;
};

}  // namespace coreset
