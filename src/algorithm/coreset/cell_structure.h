#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/matrix.h"
#include "base/random.h"

namespace coreset {

// What sampling and quantization errors a center set could exploit in one anchor's cell. Each value is in [0, 1].
struct CellStructure {
  // The share of the variance along the principal axis. One axis exposes quantization errors, but few sampling errors.
  double axis_share = 0;
  // About 1/m if the rest is spread over m directions. Sparse rows count as concentrated too: a center can take the
  // share of one large coordinate from many of them.
  double concentration = 1;
  // The fraction of the cost that further centers could remove because the rows form sub-clusters. Hundreds of those
  // have a low concentration.
  double subcluster_share = 0;
  // The probability that two rows are so close that they would get the same quantization error.
  double coincidence = 0;
  // From estimate_alignments. estimate_cell_structure leaves it unchanged.
  double alignment = 1;
  // From estimate_residual_repetition, for the whole region. estimate_cell_structure leaves it unchanged.
  double repetition = 0;
};

// Estimates the structure of points[rows], which a center set might give `center_count` centers. `costs` is indexed
// like `points` and holds the rows' squared distances to their anchor. Too few rows count as fully concentrated.
CellStructure estimate_cell_structure(MatrixView points, std::span<const float> costs,
                                      std::span<const std::size_t> rows, std::size_t center_count, RandomStream random);

// If rows coincide often, finds the larger groups of coincident rows and sets groups[row] to a number from 1 for their
// members. `groups` is indexed like `points`.
void find_coincident_groups(MatrixView points, std::span<const float> costs, std::span<const std::size_t> rows,
                            const CellStructure& structure, RandomStream random, std::span<std::uint8_t> groups);

}  // namespace coreset
