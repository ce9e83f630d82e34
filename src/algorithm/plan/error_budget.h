#pragma once

#include <cstddef>

// Divides ε between sampling and quantization noise. docs/error-budget.md derives every constant. η is the explained
// share: an estimate from above of the share of the residuals that another k-partition can explain.
namespace coreset {

// The errors of a coreset, in units of cost.
struct DeliveredError {
  double anchor_cost = 0;
  // Of the sum of weight times sensitivity over the coreset's rows.
  double variance = 0;
  // The sum of weight times squared quantization error.
  double noise_cost = 0;
  // u: the cost that one sample stands for, averaged by variance. Rows that are sampled with certainty do not lower it.
  double sample_cost = 0;
};

// Relative errors of the cost of centers that were fitted to the coreset.
struct ErrorEstimate {
  // Centers that tie on the true rows are not fitted to the sample, so that error does not add to the others.
  [[nodiscard]] double get_total() const;

  double sampling_error = 0;
  double noise_error = 0;
  double tie_error = 0;
};

class ErrorBudget {
 public:
  ErrorBudget(std::size_t k, std::size_t dimension, double epsilon);

  // Errors average out over centers, so a job with few centers is sized as if it had this many.
  [[nodiscard]] std::size_t get_sizing_center_count() const { return center_count_; }
  [[nodiscard]] std::size_t get_reservoir_row_count() const;

  // t·k: a coreset may have the variance of a sensitivity sample of this many rows from unlimited data.
  [[nodiscard]] double get_effective_row_count(double explained_share) const;
  // D: the permitted noise cost over the cost.
  [[nodiscard]] double get_distortion(double explained_share) const;
  // Returns the noise cost of each of `row_count` coreset rows, over the cost.
  [[nodiscard]] double get_row_distortion(double explained_share, double row_count) const;

  // Returns the estimate for a coreset that has exactly those sizes.
  [[nodiscard]] double get_planned_error() const;
  [[nodiscard]] double get_planned_sampling_error() const;
  // `cost` is that of the best known k centers.
  [[nodiscard]] ErrorEstimate estimate_error(double explained_share, const DeliveredError& delivered,
                                             double cost) const;

 private:
  // f: centers that are fitted to t rows each exploit sampling by f/√t.
  [[nodiscard]] double get_sampling_factor(double explained_share) const;
  // Returns the squared error on tied centers per unit of distortion.
  [[nodiscard]] double get_tie_factor() const;

  std::size_t center_count_;
  std::size_t dimension_;
  double epsilon_;
};

}  // namespace coreset
