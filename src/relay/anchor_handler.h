#pragma once

#include "algorithm/coreset/coreset_selection.h"
#include "algorithm/sampling/reservoir_collector.h"
#include "relay/step_context.h"

namespace coreset {

// A region's reservoir with the job's cell factors.
struct AnchoredReservoir {
  // Rescales the weights of `region_sample`, which must outlive the object.
  AnchoredReservoir(RegionSample& region_sample, const proto::CellFactors& cell_factors);
  // Has no cell factors. The arguments must outlive the object.
  AnchoredReservoir(const RegionSample& region_sample, const PartialReservoir& partial);

  [[nodiscard]] proto::AnchorSummary summarize_anchors() const;

  const RegionSample& sample;
  const Reservoir& reservoir;
  Buffer<double> base_weights;  // Before the cell factors.
  CoresetSelector selector;
};

// Builds the reservoir on first use. The result lives as long as `context.states`.
[[nodiscard]] AnchoredReservoir& get_anchored_reservoir(StepContext& context);

}  // namespace coreset
