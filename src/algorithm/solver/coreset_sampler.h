#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "algorithm/clusters/validation.h"
#include "algorithm/reservoir/compact_rows.h"
#include "algorithm/solver/clustering.h"

namespace coreset {

struct SampleRange {
  // Multiples of 1 / CoresetSampler::kRangeCount.
  double first_fraction = 0;
  double end_fraction = 1;
  // Only slices whose age is below this are read. A slice's age is the share of the job's weight that arrived after it.
  double end_age = 1;
};

// Rows with one positive weight each.
struct WeightedRows {
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator WeightedView() const { return {points, weights}; }

  CompactRows points;
  std::vector<double> weights;
};

struct CoresetSample {
  // Shares the values with this sample.
  [[nodiscard]] CoresetSample select_rows(std::span<const std::size_t> indexes) const {
    CoresetSample selected{{rows.points.select_rows(indexes)}};
    for (const std::size_t index : indexes) {
      selected.rows.weights.push_back(rows.weights[index]);
      selected.roles.push_back(roles[index]);
    }
    return selected;
  }

  WeightedRows rows;
  // One entry per row. Priority rows, anchors and the rows of earlier formats are certain.
  std::vector<RowRole> roles;
};

struct LabeledSample : CoresetSample {
  Assignment assignment;  // Exact.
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

  // Waits for the rows in `range`, and returns them with weights that stand for all rows of its slices. Disjoint
  // fractions are independent samples, except that the priority rows are in all of them.
  [[nodiscard]] virtual CoresetSample read_rows(SampleRange range) = 0;

  // The same with the rows' nearest `centers`, which a sampler may have found in advance.
  [[nodiscard]] virtual LabeledSample read_labeled_rows(SampleRange range, MatrixView centers) {
    LabeledSample sample{read_rows(range), {}};
    sample.assignment = find_nearest_centers(sample.rows.points, centers);
    return sample;
  }

  // The same with a search among `centers` at choose_search_accuracy(), if the sampler can begin one in advance.
  [[nodiscard]] virtual SearchedSample read_searched_rows(SampleRange range, Float64MatrixView /*centers*/) {
    return {read_rows(range), std::nullopt};
  }

  [[nodiscard]] WeightedRows read_sample(double first_fraction, double end_fraction) {
    return read_rows({first_fraction, end_fraction}).rows;
  }
};

}  // namespace coreset
