#pragma once

#include "algorithm/solver/clustering.h"

namespace coreset {

// Lowers the cost of `assignment`, a copy of the clustering's, by moving groups of rows from a cluster's boundary to
// the neighboring cluster, and returns whether it moved any. If a column has few values per cluster, all rows with one
// value can be almost equally far from two centers. Lloyd's iteration then stops, although moving them together gains
// much, and it need not stop on another sample. Parallel and deterministic.
bool move_boundary_rows(const Clustering& clustering, Assignment& assignment);

}  // namespace coreset
