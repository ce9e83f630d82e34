#pragma once

#include <cstddef>
#include <span>

#include "base/matrix.h"

namespace coreset {

// Returns the cosine between the residuals of two rows, which is the share of cost that they have in common. `costs` is
// indexed like `points` and holds the rows' squared distances to their common anchor.
double compute_cosine(MatrixView points, std::span<const float> costs, std::size_t left, std::size_t right);

// How a cell's residuals are spread over directions.
struct CosineSpectrum {
  // The share of the variance along the principal axis. The other fields describe the rows without that axis.
  double axis_share = 0;
  // The mean squared cosine between two rows: about 1/m if the variance is spread over m directions.
  double concentration = 1;
  // The kurtosis of those cosines, less 3. It is positive if rows are sparse in any basis: most pairs then have nothing
  // in common, and a few have much.
  double excess_kurtosis = 0;
};

// Takes time quadratic in the size of `rows`, a random sample of at least 4 rows of one cell.
CosineSpectrum estimate_cosine_spectrum(MatrixView points, std::span<const float> costs,
                                        std::span<const std::size_t> rows);

}  // namespace coreset
