#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/plan/error_budget.h"
#include "algorithm/reservoir/reservoir.h"
#include "proto/result.pb.h"

// A region's anchors are a rough clustering of its reservoir. They set the coreset's probabilities, and predict its
// rows for the codecs.
namespace coreset {

struct PilotRow {
  std::uint32_t slice;
  std::uint32_t row;  // Within the slice.
  std::uint32_t cell;
  double probability;
};

// The subsample of a reservoir from which its anchors are computed.
struct Pilot {
  std::vector<PilotRow> rows;
  std::vector<double> weights;  // That the rows stand for.
  double sample_count = 0;      // The sum of the whole reservoir's sample_counts.
  double reservoir_row_count = 0;
  ReservoirRows points;
};

// Leaves the points empty, and reads none. Selects by dither seed: a selection by key would make a row's coreset
// probability depend on its own key.
[[nodiscard]] Pilot select_pilot(std::span<const Reservoir* const> slices);

// Starts from the mean of each sketch cell, so that every outlier or cluster that has a cell has an anchor. A small
// region drops the anchors that its others fit about as well. If there are `initial_centers`, the anchors are those,
// followed by the others whose rows they fit badly, and are encoded as differences from them. An empty pilot has no
// anchors.
[[nodiscard]] proto::EncodedAnchors compute_anchors(const Pilot& pilot, MatrixView initial_centers,
                                                    const ErrorBudget& budget);

}  // namespace coreset
