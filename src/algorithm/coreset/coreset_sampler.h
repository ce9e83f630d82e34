#pragma once

#include <cstdint>
#include <vector>

#include "algorithm/clusters/validation.h"
#include "base/matrix.h"

namespace coreset {

struct SampleRange {
  // Multiples of 1 / CoresetSampler::kRangeCount.
  double first_fraction = 0;
  double end_fraction = 1;
  // Only slices whose age is below this are read. A slice's age is the share of the job's weight that arrived after it.
  double end_age = 1;
};

struct CoresetSample {
  WeightedPoints rows;
  // One entry per row. Priority rows, anchors and the rows of earlier formats are certain.
  std::vector<RowRole> roles;
};

// Reads samples of a coreset whose rows arrive in ascending order of a fraction in [0, 1).
class CoresetSampler {
 public:
  static constexpr std::size_t kRangeCount = 16;

  virtual ~CoresetSampler() = default;

  // Returns the row count of the whole coreset. Does not wait for rows.
  [[nodiscard]] virtual std::uint64_t get_row_count() const = 0;

  // Waits for the rows in `range`, and returns them with weights that stand for all rows of its slices. Disjoint
  // fractions are independent samples, except that the priority rows are in all of them.
  [[nodiscard]] virtual CoresetSample read_rows(SampleRange range) = 0;

  [[nodiscard]] WeightedPoints read_sample(double first_fraction, double end_fraction) {
    return read_rows({first_fraction, end_fraction}).rows;
  }
};

}  // namespace coreset
