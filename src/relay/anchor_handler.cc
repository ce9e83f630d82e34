#include "relay/anchor_handler.h"

#include <optional>
#include <utility>

#include "algorithm/coreset/coreset_part.h"
#include "algorithm/sampling/cell_factors.h"
#include "base/error.h"
#include "base/random.h"
#include "relay/sample_handlers.h"
#include "relay/step_handlers.h"

namespace coreset {

struct AnchorState {
  std::optional<AnchoredReservoir> anchored;
};

AnchoredReservoir::AnchoredReservoir(Reservoir& sample, const proto::CellFactors& cell_factors,
                                     const proto::EncodedAnchors& centers, const JobPlan& plan)
    : reservoir(sample),
      encoded_centers(centers),
      initial_centers(decode_anchors(encoded_centers, plan.dimension)),
      tracker(sample.points),
      anchors(initial_centers.get_row_count() == 0
                  ? compute_cold_anchors(sample, tracker)
                  : compute_warm_anchors(sample, tracker, initial_centers, plan.error_budget)),
      selector(sample,
               {std::from_range,
                std::exchange(sample.weights, Buffer<double>(std::from_range, rescale_weights(sample, cell_factors)))},
               anchors) {
  sample.anchor_labels = anchors.assignment.labels;
}

AnchoredReservoir& get_anchored_reservoir(StepContext& context) {
  const auto& cell_factors = context.get_entry(proto::RelayLogEntry::kCellFactors).cell_factors();
  const proto::RelayLogEntry* entry = context.find_entry(proto::RelayLogEntry::kInitialCenters);
  const auto& centers = entry != nullptr ? entry->initial_centers() : proto::EncodedAnchors::default_instance();
  const auto state = context.states.anchors.lock();
  if (state->anchored) return *state->anchored;
  Reservoir& reservoir = collect_sample(context).reservoir;
  check_argument(!reservoir.weights.empty(), "cannot compute anchors: the reservoir has row_count=0");
  return state->anchored.emplace(reservoir, cell_factors, centers, context.get_sites().get_plan());
}

std::string handle_anchors(StepContext& context) {
  const AnchoredReservoir& anchored = get_anchored_reservoir(context);
  const proto::RegionSetup& setup = context.get_sites().get_setup();
  proto::AnchorSummary summary = anchored.selector.summarize_rates();
  summary.set_explained_share(
      estimate_explained_share(anchored.reservoir, anchored.anchors, context.get_sites().get_plan().error_budget,
                               RandomStream{setup.job().seed(), setup.region_index()}.draw_bits()));
  return summary.SerializeAsString();
}

}  // namespace coreset
