#include "algorithm/sampling/site_sample.h"

#include <algorithm>
#include <limits>

#include "base/bytes.h"

namespace coreset {

SiteCells count_cells(const CellAssignment& assignment) {
  const std::size_t cell_count = assignment.get_seed_count();
  const std::span<const float> costs = assignment.get_costs();
  const std::span<const std::uint32_t> cells = assignment.get_cells();
  CellTotals totals(cell_count);
  std::vector<float> min_costs(cell_count, std::numeric_limits<float>::infinity());
  SiteCells result{.nearest_positions = std::vector<std::uint64_t>(cell_count)};
  for (std::uint64_t position = 0; position < costs.size(); ++position) {
    const std::uint32_t cell = cells[position];
    totals.weights[cell] += 1;
    totals.costs[cell] += costs[position];
    if (costs[position] < min_costs[cell]) {
      min_costs[cell] = costs[position];
      result.nearest_positions[cell] = position;
    }
  }
  result.counts = encode_cell_counts(totals);
  for (std::size_t cell = 0; cell < cell_count; ++cell) {
    if (totals.weights[cell] > 0) append_value(*result.counts.mutable_min_costs(), round_to_bfloat16(min_costs[cell]));
  }
  return result;
}

std::vector<SampledRow> sample_site(const CellAssignment& assignment, std::span<const CellRate> rates,
                                    RandomStream random) {
  struct Stratum {
    double offset;    // Of the next selection within its stratum.
    double distance;  // The probability mass until then.
  };
  std::vector<Stratum> strata(rates.size());
  for (Stratum& stratum : strata) stratum.distance = stratum.offset = random.draw_uniform();

  const std::span<const float> costs = assignment.get_costs();
  const std::span<const std::uint32_t> cells = assignment.get_cells();
  std::vector<SampledRow> sample;
  for (std::uint64_t position = 0; position < costs.size(); ++position) {
    const Bfloat16 rounded = round_to_bfloat16(compute_probability(rates[cells[position]], costs[position]));
    const double probability = widen_bfloat16(rounded);
    if (probability >= 1) {
      sample.push_back({assignment.get_row_index(position), position, rounded});
      continue;
    }
    Stratum& stratum = strata[cells[position]];
    for (stratum.distance -= probability; stratum.distance < 0;) {
      sample.push_back({assignment.get_row_index(position), position, rounded});
      const double offset = random.draw_uniform();
      stratum.distance += 1 - stratum.offset + offset;
      stratum.offset = offset;
    }
  }
  std::ranges::sort(sample, {}, &SampledRow::row_index);
  return sample;
}

}  // namespace coreset
