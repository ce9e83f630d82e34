#pragma once

#include <cstdint>

#include "base/matrix.h"

namespace coreset {

// Reads samples of a coreset whose rows arrive in ascending order of a fraction in [0, 1).
class CoresetSampler {
 public:
  static constexpr std::size_t kSliceCount = 16;

  virtual ~CoresetSampler() = default;

  // Returns the row count of the whole coreset. Does not wait for rows.
  [[nodiscard]] virtual std::uint64_t get_row_count() const = 0;

  // Waits for the rows in [first_fraction, end_fraction), which are multiples of 1/16, and returns them with weights
  // that stand for all rows of the job. Disjoint ranges are independent samples, except that the rows that are sampled
  // with certainty are in all of them.
  [[nodiscard]] virtual WeightedPoints read_sample(double first_fraction, double end_fraction) = 0;
};

}  // namespace coreset
