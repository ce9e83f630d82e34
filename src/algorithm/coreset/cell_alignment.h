#pragma once

#include <cstdint>
#include <vector>

#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/sampling/reservoir.h"
#include "base/matrix.h"

namespace coreset {

// Returns, for each anchor's cell, the share of cost by which the nearest other anchor fits the cell's rows better than
// it fits rows with the same mean and distances but random directions. It is about 0 for isotropic noise.
// Each value is lowered by its estimation error, but not below the mean over all rows.
//
// Quantization replaces part of each row by such noise, so it raises the cost of a center set in proportion to this
// value. It finds structure that spans many cells and is invisible within one, such as rows that are sums of a few
// vectors out of thousands.
std::vector<double> estimate_alignments(const Reservoir& reservoir, const ClusterRows& cells, MatrixView anchors,
                                        std::uint64_t seed);

}  // namespace coreset
