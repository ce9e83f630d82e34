#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "proto/sampling.pb.h"

// A row's rate is its expected number of samples in the reservoir. It may exceed 1.
namespace coreset {

// See proto::CellCounts.
struct CellCountSums {
  explicit CellCountSums(std::size_t cell_count) : weights(cell_count), costs(cell_count) {}

  // Adds a site's or a region's counts. Throws kInvalidArgument if they are malformed.
  void add_counts(const proto::CellCounts& counts);
  [[nodiscard]] proto::CellCounts encode_counts() const;
  [[nodiscard]] double compute_cost() const;

  std::vector<double> weights;
  std::vector<double> costs;
  double inlier_share = 0;
  std::uint64_t index_row_count = 0;
  std::uint64_t zero_vector_count = 0;
  std::uint64_t read_size_bytes = 0;
};

// Returns rates that sum to `sample_size` over all rows.
[[nodiscard]] proto::SamplingRates compute_sampling_rates(const CellCountSums& counts, const proto::IndexPlan& plan,
                                                          double sample_size);

// Returns SamplingRates.added_cell_rates that move the weight-based rates of each cell's saturated rows to its other
// rows, which have `unsaturated_counts`. Their sum is clamped to the two sizes. Empty if no cell has both kinds of row.
[[nodiscard]] std::string compute_added_cell_rates(const proto::SamplingRates& rates, const CellCountSums& counts,
                                                   const CellCountSums& unsaturated_counts, double min_sample_size,
                                                   double max_sample_size);

// Returns the samples that those rates give each cell at least, whatever its weight and cost.
[[nodiscard]] double compute_equal_cell_size(double sample_size, std::size_t cell_count);

// Decoded SamplingRates. Immutable and thread-safe.
class RateTable {
 public:
  // Throws kInvalidArgument if `rates` has another cell count.
  RateTable(const proto::SamplingRates& rates, std::size_t cell_count);

  // `share` is that of IndexSample::Row.
  [[nodiscard]] double compute_rate(std::uint32_t cell, double cost, double weight, double share,
                                    bool is_outlier) const {
    const double rate =
        weight * (cell_rates_[cell] + cost_rate_ * cost) + share * (is_outlier ? outlier_rate_ : inlier_rate_);
    const double added_rate = weight * added_cell_rates_[cell] + added_row_rate_;
    return std::max(rate, std::min(1.0, oversampling_factor_ * (rate + added_rate)));
  }

  // Whether `weight` alone gives a row a rate above 1.
  [[nodiscard]] bool is_saturated(std::uint32_t cell, double weight) const { return weight * cell_rates_[cell] > 1; }

  // Returns the part of a rate that follows the row's cost and its cell's mean cost.
  [[nodiscard]] double compute_cost_rate(std::uint32_t cell, double cost, double weight) const {
    return weight * cost_rate_ * (cost + mean_costs_[cell]);
  }

  [[nodiscard]] std::size_t get_cell_count() const { return cell_rates_.size(); }
  // Samples per unit of weight, and per unit of weighted cost.
  [[nodiscard]] double get_cell_rate(std::size_t cell) const { return cell_rates_[cell]; }
  [[nodiscard]] double get_cost_rate() const { return cost_rate_; }
  [[nodiscard]] double get_mean_cost(std::uint32_t cell) const { return mean_costs_[cell]; }

 private:
  std::vector<double> cell_rates_;
  std::vector<double> added_cell_rates_;
  std::vector<double> mean_costs_;
  double cost_rate_;
  double inlier_rate_;
  double outlier_rate_;
  double added_row_rate_;
  double oversampling_factor_;
};

// A rate code is 11 bits, and stands for a power of 2^(1/4).
inline constexpr int kRateCodeBitCount = 11;
[[nodiscard]] double decode_rate(std::uint32_t code);
// Returns the code nearest to `rate`. If `index_probability` is below 1, the code's rate is at most that.
[[nodiscard]] std::uint32_t encode_rate(double rate, double index_probability);

}  // namespace coreset
