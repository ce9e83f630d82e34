#include "algorithm/sampling/sample_totals.h"

#include <bit>
#include <cmath>
#include <cstdint>

#include "base/error.h"

namespace coreset {

void encode_cell_weights(std::span<const double> weights, bool is_estimate, proto::SampleTotals& totals) {
  const std::uint64_t unit = is_estimate ? std::uint64_t{1} << 40 : 1;
  totals.clear_cell_increments();
  totals.clear_weight_codes();
  std::uint32_t previous_cell = 0;
  for (std::uint32_t cell = 0; cell < weights.size(); ++cell) {
    if (weights[cell] == 0) continue;
    totals.add_cell_increments(cell - previous_cell);
    totals.add_weight_codes(std::byteswap((std::bit_cast<std::uint64_t>(weights[cell]) + unit / 2) & ~(unit - 1)));
    previous_cell = cell;
  }
}

void TotalsSum::add_totals(const proto::SampleTotals& part) {
  check_argument(part.weight_codes_size() == part.cell_increments_size(),
                 "cannot add cell totals: weight_count={}, expected {}", part.weight_codes_size(),
                 part.cell_increments_size());
  std::size_t cell = 0;
  for (int entry = 0; entry < part.weight_codes_size(); ++entry) {
    cell += part.cell_increments(entry);
    const auto weight = std::bit_cast<double>(std::byteswap(part.weight_codes(entry)));
    check_argument(cell < cell_weights.size() && weight >= 0 && std::isfinite(weight),
                   "cannot add cell totals: cell={} of {} has weight={}", cell, cell_weights.size(), weight);
    cell_weights[cell] += weight;
  }
  proto::SampleTotals& sum = *totals.mutable_sample();
  sum.set_cost(sum.cost() + part.cost());
  sum.set_has_weights(sum.has_weights() || part.has_weights());
  sum.set_index_row_count(sum.index_row_count() + part.index_row_count());
  sum.set_zero_vector_count(sum.zero_vector_count() + part.zero_vector_count());
  sum.set_sample_size(sum.sample_size() + part.sample_size());
}

void TotalsSum::add_totals(const proto::ReservoirTotals& part) {
  add_totals(part.sample());
  totals.set_sketch_rounding_cost(totals.sketch_rounding_cost() + part.sketch_rounding_cost());
  totals.set_has_shared_cell(totals.has_shared_cell() || part.has_shared_cell());
  totals.set_undecoded_row_count(totals.undecoded_row_count() + part.undecoded_row_count());
}

proto::ReservoirTotals TotalsSum::encode_totals() const {
  proto::ReservoirTotals encoded = totals;
  encode_cell_weights(cell_weights, /*is_estimate=*/false, *encoded.mutable_sample());
  return encoded;
}

}  // namespace coreset
