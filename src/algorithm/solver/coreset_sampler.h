#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "algorithm/clusters/validation.h"
#include "algorithm/reservoir/compact_rows.h"
#include "algorithm/solver/clustering.h"

namespace coreset {

struct SampleRange {
  // Multiples of 1 / CoresetSampler::kRangeCount.
  double first_fraction = 0;
  double end_fraction = 1;
};

// Rows with one positive weight each.
struct WeightedRows {
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator WeightedView() const { return {points, weights}; }

  CompactRows points;
  std::vector<double> weights;
};

struct CoresetSample {
  WeightedRows rows;
  // One entry per row. Priority rows, anchors and the rows of earlier formats are certain.
  std::vector<RowRole> roles;
};

struct SearchedSample : CoresetSample {
  std::optional<SearchResult> search;
};

// Reads samples of a coreset whose rows arrive in ascending order of a fraction in [0, 1).
class CoresetSampler {
 public:
  static constexpr std::size_t kRangeCount = 16;

  virtual ~CoresetSampler() = default;

  // Returns the row count of the whole coreset. Does not wait for rows.
  [[nodiscard]] virtual std::uint64_t get_row_count() const = 0;

  // Waits for the rows in `range`, and returns them with weights that stand for all rows. Disjoint fractions
  // are independent samples, except that the priority rows are in all of them.
  [[nodiscard]] virtual CoresetSample read_rows(SampleRange range) = 0;

  // The same with a search among `centers` at choose_search_accuracy(), if the sampler can begin one in advance.
  [[nodiscard]] virtual SearchedSample read_searched_rows(SampleRange range, Float64MatrixView /*centers*/) {
    return {read_rows(range), std::nullopt};
  }

  [[nodiscard]] WeightedRows read_sample(double first_fraction, double end_fraction) {
    return read_rows({first_fraction, end_fraction}).rows;
  }
};

}  // namespace coreset
