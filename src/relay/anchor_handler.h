#pragma once

#include "algorithm/coreset/coreset_selection.h"
#include "relay/step_context.h"

namespace coreset {

// A region's reservoir after the anchor step.
struct AnchoredReservoir {
  // Rescales the weights of `sample`. It and `centers` must outlive the object.
  AnchoredReservoir(Reservoir& sample, const proto::CellFactors& cell_factors, const proto::EncodedAnchors& centers,
                    const JobPlan& plan);

  const Reservoir& reservoir;
  const proto::EncodedAnchors& encoded_centers;
  Matrix initial_centers;
  NearestCenterTracker tracker;
  Anchors anchors;
  CoresetSelector selector;
};

// Computes the anchors on first use. The result lives as long as `context.states`.
[[nodiscard]] AnchoredReservoir& get_anchored_reservoir(StepContext& context);

}  // namespace coreset
