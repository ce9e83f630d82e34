#include "algorithm/sampling/sensitivity.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/bfloat16.h"
#include "base/bytes.h"
#include "base/error.h"

namespace coreset {

void add_cell_counts(CellTotals& totals, const proto::CellCounts& counts) {
  const auto nonempty_count = std::ranges::count_if(counts.row_counts(), [](auto count) { return count > 0; });
  check_argument(
      std::cmp_equal(counts.row_counts_size(), totals.weights.size()) && nonempty_count == counts.mean_costs_size(),
      "cannot add cell counts: cell_count={}, expected {}; cost_count={}, expected {}", counts.row_counts_size(),
      totals.weights.size(), counts.mean_costs_size(), nonempty_count);
  int entry = 0;
  for (int cell = 0; cell < counts.row_counts_size(); ++cell) {
    const auto row_count = static_cast<double>(counts.row_counts(cell));
    if (row_count == 0) continue;
    totals.weights[cell] += row_count;
    totals.costs[cell] += row_count * counts.mean_costs(entry++);
  }
}

proto::CellCounts encode_cell_counts(const CellTotals& totals) {
  proto::CellCounts counts;
  for (std::size_t cell = 0; cell < totals.weights.size(); ++cell) {
    counts.add_row_counts(static_cast<std::uint64_t>(totals.weights[cell]));
    if (totals.weights[cell] > 0) counts.add_mean_costs(static_cast<float>(totals.costs[cell] / totals.weights[cell]));
  }
  return counts;
}

std::vector<CellRate> compute_cell_rates(const CellTotals& totals, double sample_size, double equal_share) {
  const auto nonempty_count =
      static_cast<double>(std::ranges::count_if(totals.weights, [](double weight) { return weight > 0; }));
  const double total_cost = std::accumulate(totals.costs.begin(), totals.costs.end(), 0.0);
  std::vector<CellRate> rates(totals.weights.size());
  for (std::size_t cell = 0; cell < rates.size(); ++cell) {
    if (totals.weights[cell] == 0) continue;
    const double cost_share = total_cost > 0 ? totals.costs[cell] / total_cost : 1 / nonempty_count;
    const double share = equal_share / nonempty_count + (1 - equal_share) * cost_share;
    rates[cell] = {sample_size * share / totals.weights[cell], totals.costs[cell] / totals.weights[cell]};
  }
  return rates;
}

double compute_expected_sample_size(const CellTotals& totals, std::span<const CellRate> rates) {
  double sample_size = 0;
  for (std::size_t cell = 0; cell < rates.size(); ++cell) {
    const double weight = totals.weights[cell];
    if (weight > 0) sample_size += weight * compute_probability(rates[cell], totals.costs[cell] / weight);
  }
  return sample_size;
}

proto::SamplingRates encode_rates(std::span<const CellRate> rates) {
  proto::SamplingRates encoded;
  for (const CellRate& cell : rates) {
    append_value(*encoded.mutable_rates(), round_to_bfloat16(cell.rate));
    // A subnormal mean would round too coarsely to bound the sample size; such a cell is sampled uniformly.
    const bool is_normal = std::isnormal(static_cast<float>(cell.mean_cost));
    append_value(*encoded.mutable_mean_costs(), round_to_bfloat16(is_normal ? cell.mean_cost : 0));
  }
  return encoded;
}

std::vector<CellRate> decode_rates(const proto::SamplingRates& rates, std::size_t cell_count) {
  ByteReader rate_reader(rates.rates(), "sampling rates");
  ByteReader cost_reader(rates.mean_costs(), "sampling mean costs");
  std::vector<CellRate> decoded(cell_count);
  for (CellRate& cell : decoded) {
    cell = {widen_bfloat16(rate_reader.read_value<Bfloat16>()), widen_bfloat16(cost_reader.read_value<Bfloat16>())};
  }
  rate_reader.check_end();
  return decoded;
}

std::vector<std::size_t> sample_systematically(std::span<const std::size_t> order,
                                               std::span<const double> probabilities, RandomStream& random) {
  std::vector<std::size_t> selected;
  double accumulator = random.draw_uniform();
  for (const std::size_t index : order) {
    if (probabilities[index] < 1) {
      accumulator += probabilities[index];
      if (accumulator < 1) continue;
      accumulator -= 1;
    }
    selected.push_back(index);
  }
  return selected;
}

}  // namespace coreset
