// Labels rows with scaled columns. Rows and centers are scaled by compute_value_scale().
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/solver/clustering.h"
#include "base/buffer.h"
#include "base/matrix.h"
#include "base/parallel.h"

namespace coreset {

using RowLabels = Buffer<std::uint32_t>;
// Multiplies each column in a distance. 0 omits it. In a search none exceeds 1, which keeps distances within float32.
using ColumnFactors = std::vector<double>;

// Returns `factors` divided by the largest one.
[[nodiscard]] ColumnFactors normalize_factors(ColumnFactors factors);

template <typename T>
[[nodiscard]] BasicMatrix<T> scale_columns(BasicMatrixView<const T> rows, const ColumnFactors& factors) {
  BasicMatrix<T> scaled(rows.row_count, rows.dimension);
  run_parallel_blocks(rows.row_count, 256, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      std::ranges::transform(rows.get_row(row), factors, scaled.get_row(row).begin(),
                             [](T value, double factor) { return static_cast<T>(value * factor); });
    }
  });
  return scaled;
}

[[nodiscard]] RowLabels find_labels(RowView points, Float64MatrixView centers, const ColumnFactors& factors);

// Returns for each of `rows` the index of the first equal one of `others`, or kNoCenter.
[[nodiscard]] std::vector<std::uint32_t> find_equal_rows(Float64MatrixView rows, Float64MatrixView others);

// Returns the nearest of `previous` for `points`, which have `labels` among other centers. `equal_ids` is
// find_equal_rows() of those and `previous`. The time follows the number of centers that differ.
[[nodiscard]] RowLabels find_previous_labels(RowView points, const RowLabels& labels, Float64MatrixView previous,
                                             std::span<const std::uint32_t> equal_ids);

// Each row's label under one set of centers, and its float64 cost. `rows` and `centers` outlive it.
struct Labeling {
  Labeling(WeightedView labeled_rows, Float64MatrixView label_centers, RowLabels row_labels,
           const ColumnFactors& factors);

  // Returns the column with the largest mean share of a row's cost. Unlike in a total, a few extreme rows do not
  // decide.
  [[nodiscard]] std::size_t find_costliest_column(const ColumnFactors& factors) const;

  // Return the lower weighted median, or 0 without rows.
  [[nodiscard]] double find_median_cost(std::span<const std::size_t> row_indexes) const;
  [[nodiscard]] double find_median_cost() const;

  WeightedView rows;
  Float64MatrixView centers;
  RowLabels labels;
  std::vector<double> costs;
};

}  // namespace coreset
