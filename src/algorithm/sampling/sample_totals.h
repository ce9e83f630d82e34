#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "proto/sampling.pb.h"

namespace coreset {

// Replaces the cells of `totals`. An estimate is rounded to 12 bits of mantissa, and then takes 4 bytes, as a count
// does.
void encode_cell_weights(std::span<const double> weights, bool is_estimate, proto::SampleTotals& totals);

// Adds the totals of sites, slices or regions, in the order of the calls.
class TotalsSum {
 public:
  explicit TotalsSum(std::size_t cell_count) : cell_weights(cell_count) {}

  // Both throw kInvalidArgument if `part` is malformed.
  void add_totals(const proto::SampleTotals& part);
  void add_totals(const proto::ReservoirTotals& part);

  [[nodiscard]] proto::ReservoirTotals encode_totals() const;

  std::vector<double> cell_weights;
  proto::ReservoirTotals totals;  // Without the cells.
};

}  // namespace coreset
