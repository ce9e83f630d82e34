#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/random.h"
#include "proto/sampling.pb.h"

namespace coreset {

// The weight and cost of the rows nearest to each of a set of seeds or anchors.
struct CellTotals {
  explicit CellTotals(std::size_t cell_count) : weights(cell_count), costs(cell_count) {}

  std::vector<double> weights;
  std::vector<double> costs;
};

// Adds a site's or a region's counts. Throws kInvalidArgument if their sizes do not match `totals`.
void add_cell_counts(CellTotals& totals, const proto::CellCounts& counts);
proto::CellCounts encode_cell_counts(const CellTotals& totals);

struct CellRate {
  double rate = 0;       // The probability of a row of weight 1 and mean cost.
  double mean_cost = 0;  // Per unit of weight.
};

// Divides `sample_size` among the non-empty cells: the fraction `equal_share` equally, and the rest by cost.
// With equal_share = 1/2 this is the four-term distribution of Bansal et al., "Sensitivity Sampling for k-Means".
std::vector<CellRate> compute_cell_rates(const CellTotals& totals, double sample_size, double equal_share);

// Returns a row's expected number of samples per unit of weight: half by count and half by cost. It may exceed 1.
inline double compute_probability(const CellRate& cell, double cost) {
  return cell.mean_cost > 0 ? cell.rate * (0.5 + 0.5 * cost / cell.mean_cost) : cell.rate;
}

// Returns the sum of compute_probability over the rows that `totals` describes.
double compute_expected_sample_size(const CellTotals& totals, std::span<const CellRate> rates);

// Rounds to bfloat16. Every node samples and weights with the decoded values, so the rounding adds no bias.
proto::SamplingRates encode_rates(std::span<const CellRate> rates);
std::vector<CellRate> decode_rates(const proto::SamplingRates& rates, std::size_t cell_count);

// Visits `order` and selects each index with probability min(1, probabilities[index]), such that every run of
// consecutive entries gets its expected number of selections to within one.
std::vector<std::size_t> sample_systematically(std::span<const std::size_t> order,
                                               std::span<const double> probabilities, RandomStream& random);

}  // namespace coreset
